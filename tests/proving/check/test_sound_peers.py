"""Peers with sound links must keep evaluating while others have poor ones."""

import pytest

from tests.proving.check.story import Story


def evidence(sound_until, poor=(0, 1), **setup):
    story = Story(**setup)
    story.fault(10, 40, "network", peers=poor, loss=0.01, delay_s=0.1)
    for peer in range(7):
        story.work(1, 10 if peer in poor else sound_until, peer)
    story.work(40, 45, 6)
    return story.evidence("progress")


def test_those_with_poor_links_may_stop():
    assert evidence(sound_until=40) == ""


def test_the_others_may_not():
    assert "evaluated at 50% of their rate" in evidence(sound_until=25)


@pytest.mark.parametrize("case", [{"poor": (0, 1, 2, 3)}, {"zones": tuple("aabbbbb")}])
def test_unless_their_copies_need_a_poor_link(case):
    assert evidence(sound_until=25, **case) == ""
