"""What a notice obliges a peer to."""

import pytest

from evoring.proving import history as h
from tests.proving.check.story import Story


@pytest.mark.parametrize(("crossing_s", "is_due"), [(0.0, True), (0.2, True), (0.3, False)])
def test_leavers_are_excused_only_if_their_heirs_link_cannot_carry_their_islands_in_time(crossing_s, is_due):
    """Six peers have 15 s to give ten bundles each to the seventh."""
    story = Story(islands=2, population=5, bundle_crossing_s=crossing_s)
    for peer in range(6):
        story.add(h.Notice(30, peer, 15))
        story.event(45, peer, "not_left")
        story.add(h.Exit(45, peer, story.pid[peer], "term", asked_at=30))
    story.add(h.Mark(100, "calm"))
    assert ("did not leave" in story.evidence("departures")) == is_due
