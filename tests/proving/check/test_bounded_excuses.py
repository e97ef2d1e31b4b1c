"""Planted breaches at the edge of two excuses: a best that is lost, and a result that waits for a full disk."""

import pytest

from evoring.model.search import StopRules
from evoring.proving import history as h
from tests.proving.check.story import Story, key

ID, OTHER = key(1), (key(2), 4.0)


@pytest.mark.parametrize("listed", [[(ID, 5.0), OTHER], [OTHER]])
@pytest.mark.parametrize(
    ("holders", "wiped", "is_excused"),
    [
        ((), (), False),
        ((), (4,), False),
        ((), (0,), True),
        ((0, 1, 2), (), False),
        ((0, 1, 2), (0, 1), False),
        ((0, 1, 2), (0, 1, 2), True),
    ],
)
def test_the_finished_archive_lacks_the_best_only_if_its_disks_were_lost(listed, holders, wiped, is_excused):
    story = Story(archive_size=2)
    story.evaluate(10, 3, *OTHER)
    story.evaluate(10, 3, ID, 5.0)
    story.evaluate(20, 0, ID, 9.0)
    if holders:
        story.event(21, 0, "replicated", id=ID, fitness=9.0, holders=list(holders))
    story.wipe(22, *wiped)
    story.event(50, 3, "finished", declared=True)
    story.add(h.Mark(50.5, "audit"))
    story.add(h.Listing(52, 3, tuple(listed), 0))
    story.call(51, 3, "top", [(ID, 9.0), OTHER], exact_to=2, archived=(OTHER[0],))
    assert (f"showed {ID} as a leader after the finish" in story.evidence("P8")) != is_excused


@pytest.mark.parametrize(
    ("made", "every_s", "killed_after_s", "is_excused"),
    [(3, 1, 100, True), (3, 1, 140, False), (300, 1, 1, False), (300, 0.2, 1, False), (300, 0.03, 100, False)],
)
def test_a_full_disk_hides_few_results_from_the_budget_and_not_for_long(made, every_s, killed_after_s, is_excused):
    story = Story(stop=StopRules(evaluations=made), bundle_bytes=10**6)
    story.fault(5, 1000, "full_disk", peers=(0,))
    for number in range(made):
        story.evaluate(last := 10 + number * every_s, 0, cost_s=every_s)
    life, killed = story.pid[0], int(last + killed_after_s)
    story.kill(killed, 0)
    story.work(killed + 1, killed + 1 + made, 1)
    story.launch(1001, 0)
    story.report(1002, 0, "resumed", {str(life): made}, state_time=killed)
    assert (f"of a budget of {made}" in story.evidence("P5")) != is_excused


@pytest.mark.parametrize(("listed", "is_whole"), [((9.5, 9.0), True), ((9.5, 5.0), False), ((), False)])
def test_nor_does_it_lack_a_later_rank_or_all_of_them(listed, is_whole):
    story, ids = Story(archive_size=2), (OTHER[0], ID)
    for id, fitness in ((OTHER[0], 9.5), (ID, 5.0), (ID, 9.0)):
        story.evaluate(10 + fitness, 3, id, fitness)
    story.event(50, 3, "finished", declared=True)
    story.add(h.Mark(50.5, "audit"))
    story.add(h.Listing(52, 3, tuple(zip(ids, listed, strict=False)), 0))
    story.call(51, 3, "top", zip(ids, (9.5, 9.0), strict=True), exact_to=2, archived=ids)
    assert ("as a leader after the finish" in story.evidence("P8")) != is_whole


def uncopied_best(*wiped, cut_until=0):
    story = Story(archive_size=2)
    story.evaluate(10, 3, *OTHER)
    story.evaluate(20, 0, ID, 9.0)
    if cut_until:
        story.cut_off(19, cut_until, 0)
    story.wipe(420, *wiped)
    story.event(500, 3, "finished", declared=True)
    story.add(h.Mark(500.5, "audit"))
    story.add(h.Listing(502, 3, (OTHER,), 0))
    story.call(501, 3, "top", [(ID, 9.0), OTHER], exact_to=2, archived=(OTHER[0],))
    return story.evidence("P8")


@pytest.mark.parametrize("wiped", [(4,), (0,), (0, 1, 2)])
def test_a_best_that_had_no_copy_for_minutes_in_a_calm_ring_is_a_breach(wiped):
    assert ID in uncopied_best(*wiped)


@pytest.mark.parametrize(("cut_until", "is_excused"), [(300, False), (410, True), (450, True)])
def test_a_cut_excuses_it_only_until_the_healed_ring_has_had_the_time(cut_until, is_excused):
    assert (ID in uncopied_best(0, cut_until=cut_until)) != is_excused
