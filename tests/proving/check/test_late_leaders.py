"""A structure that scores better after the finish was due in the archive only if its earlier result ranked."""

import pytest

from evoring.proving import history as h
from tests.proving.check.story import Story, key


@pytest.mark.parametrize(("earlier", "was_due"), [(1.0, False), (2.0, True), (3.0, True)])
def test_a_better_result_after_the_finish_may_be_archived_then(earlier, was_due):
    story = Story()
    story.archive(5, key(1), (0, 1, 2), fitness=2.0)
    story.evaluate(6, 0, key(2), earlier)
    story.event(7, 0, "replicated", id=key(2), fitness=earlier, holders=[0, 1, 2])
    story.event(20, 0, "finished", declared=True)
    story.archive(30, key(2), (0, 1, 2), fitness=3.0)
    story.add(h.Mark(40, "audit"))
    story.call(41, 0, "top", [(key(2), 3.0), (key(1), 2.0)], exact_to=2)
    assert ("only after the run had finished" in story.evidence("P8")) == was_due
