"""A planted breach that the checker still passes: journal/changed-tests.md, on the two bounded excuses."""

from evoring.proving import history as h
from tests.known_issues.verdict import demand, known
from tests.proving.check.story import Story, key

ID, OTHER = key(1), (key(2), 4.0)


def evidence(*wiped):
    story = Story(archive_size=2)
    story.evaluate(10, 3, *OTHER)
    story.evaluate(20, 0, ID, 9.0)
    story.wipe(420, *wiped)
    story.event(500, 3, "finished", declared=True)
    story.add(h.Mark(500.5, "audit"))
    story.add(h.Listing(502, 3, (OTHER,), 0))
    story.call(501, 3, "top", [(ID, 9.0), OTHER], exact_to=2, archived=(OTHER[0],))
    return story.evidence("P8")


@known("the loss of the finder's disk excuses a missing best, however long that had lacked copies")
def test_a_best_that_had_no_copy_for_minutes_in_a_calm_ring_is_a_breach():
    assert ID in evidence(4)
    demand(ID in evidence(0), evidence(0))
