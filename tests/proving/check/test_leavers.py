"""A process that leaves the ring is not one that fails."""

import pytest

from evoring.peer.termination.finish import EXHAUSTED
from evoring.proving import history as h
from evoring.proving.check.extent import early_exhaustion
from evoring.proving.check.facts import Facts
from evoring.proving.check.progress import _ousted_by_a_full_disk
from tests.proving.check.story import Story, key


@pytest.mark.parametrize(("wish", "kept"), [("go", 9), ("leave", 6)])
def test_what_a_leaver_had_handed_over_is_kept_though_it_is_then_killed(wish, kept):
    story = Story()
    story.work(0, 10, 0)
    story.event(9.5, 0, "wish", to=wish)
    story.kill(10, 0)
    facts = Facts(story.history)
    assert facts.kept[facts.machines.of_peer[0][0]] == kept


@pytest.mark.parametrize(("error", "breaches"), [("", 0), ("a newer process runs as peer 0", 1)])
def test_a_peer_that_is_drained_has_not_given_way_to_its_twin(error, breaches):
    story = Story()
    story.fault(9, 20, "full_twin_disk", peers=(0,))
    story.add(h.Exit(12, 0, story.pid[0], "exited", error))
    story.launch(10, 0, "empty")
    assert len(list(_ousted_by_a_full_disk(Facts(story.history)))) == breaches


@pytest.mark.parametrize(("has_copies", "breaches"), [(True, 0), (False, 1)])
def test_a_result_with_copies_is_part_of_the_space_though_its_peer_never_reports_on_it(has_copies, breaches):
    story = Story(space=1)
    story.evaluate(9, 0, key(1))
    if has_copies:
        story.event(9.5, 0, "replicated", id=key(1), fitness=1.0, holders=[1, 2, 3])
    for peer in range(story.peers):
        story.event(9.8, peer, "stopping", reason=EXHAUSTED)
    story.kill(10, 0)
    story.event(20, 1, "finished", declared=True)
    assert len(list(early_exhaustion(Facts(story.history)))) == breaches
