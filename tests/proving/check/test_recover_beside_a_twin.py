"""A `recover` may be carried out by either of two processes at one place."""

import pytest
from msgspec.structs import replace

from evoring.proving import history as h
from tests.proving.check.fixtures.excuses import decide
from tests.proving.check.story import Story


@pytest.mark.parametrize("was_asked", [True, False])
def test_a_twin_that_knows_of_no_ring_does_not_hide_a_recover(was_asked):
    story = Story()
    story.kill(10, 3, 4, 5, 6)
    story.add(h.Launch(11, 0, 100, "empty"))
    if was_asked:
        story.call(30, 0, "recover", took_s=1, down=(3, 4, 5, 6))
    fewer = replace(story.config.without((3, 4, 5, 6)), retired=(3, 4, 5, 6))
    decide(story, 30.5, fewer.succeeding(story.config), 0, 1, 2)
    assert ("no operator had asked" in story.evidence("members")) != was_asked
