"""P8."""

import pytest

from evoring.proving import history as h
from tests.proving.check.story import Story, key

BEST, SECOND, THIRD = (key(1), 9.0), (key(2), 8.0), (key(3), 7.0)


def found(*results, at=20, **setup):
    story = Story(**{"archive_size": 3} | setup)
    for id, fitness in results:
        story.evaluate(at, 0, id, fitness)
    return story


def top(story, time, shown, exact_to=3, **answer):
    story.call(time, 1, "top", shown, exact_to=exact_to, **answer)
    return story.outcome("P8")


@pytest.mark.parametrize(
    ("time", "shown", "exact_to", "outcome"),
    [
        (26, [BEST, SECOND, THIRD], 3, "kept"),
        (26, [BEST, THIRD], 3, "breached"),
        (26, [BEST, SECOND], 3, "breached"),
        (24, [BEST, THIRD], 3, "kept"),
        (26, [BEST, THIRD], 1, "breached"),
    ],
)
def test_top_is_at_most_5_s_behind_and_vouches_for_all_that_fits(time, shown, exact_to, outcome):
    assert top(found(BEST, SECOND, THIRD), time, shown, exact_to) == outcome


@pytest.mark.parametrize(("kind", "details"), [("pause", {}), ("network", {"loss": 0.4})])
@pytest.mark.parametrize(("victim", "outcome"), [(5, "breached"), (0, "kept"), (1, "kept")])
def test_only_trouble_at_the_finder_or_the_asked_peer_excuses_a_gap(kind, details, victim, outcome):
    story = found(BEST, SECOND, THIRD)
    story.fault(19, 30, kind, peers=(victim,), **details)
    assert top(story, 26, [BEST, THIRD]) == outcome


@pytest.mark.parametrize(("exact_to", "outcome"), [(2, "kept"), (1, "breached")])
def test_a_slow_verification_excuses_only_the_ranks_from_its_result_down(exact_to, outcome):
    story = found(BEST, SECOND, THIRD)
    story.evaluate(27, 2, key(4), 7.5)
    story.event(31, 2, "fitness_verified", id=key(4))
    assert top(story, 30, [BEST, SECOND, THIRD], exact_to) == outcome


def test_ties_may_be_broken_in_any_way():
    assert top(found(BEST, SECOND, THIRD, (key(4), 7.0)), 26, [BEST, SECOND, THIRD]) == "kept"


def test_the_direction_counts():
    assert top(found(BEST, THIRD, direction="minimize", archive_size=1), 26, [THIRD], 1) == "kept"
    assert top(found(BEST, THIRD, direction="minimize", archive_size=1), 26, [BEST], 1) == "breached"


def test_fewer_ranks_are_exact_if_fewer_fit():
    assert top(found(BEST, SECOND, THIRD, archive_disk_mb=0.05), 26, [BEST, THIRD], 1) == "kept"


@pytest.mark.parametrize(("time", "outcome"), [(39, "kept"), (51, "breached")])
def test_a_smaller_sides_results_are_owed_after_the_heal(time, outcome):
    story = found(BEST, SECOND)
    story.cut_off(10, 40, 0)
    assert top(story, time, [SECOND]) == outcome


@pytest.mark.parametrize(("kept", "outcome"), [(True, "breached"), (False, "kept")])
def test_a_result_without_copies_is_owed_only_while_it_is_in_its_finders_state(kept, outcome):
    story = found(SECOND, BEST)
    life = story.pid[0]
    for time, count in ((21, 2), (24, 2 if kept else 1)):
        story.wipe(time, 0)
        story.report(time + 1.5, 0, "recovered", {life: count})
    assert top(story, 60, [SECOND]) == outcome


@pytest.mark.parametrize(("fate", "outcome"), [("kill", "breached"), ("wipe", "kept")])
def test_a_leader_is_owed_until_its_disks_are_lost(fate, outcome):
    story = found(SECOND, BEST)
    story.event(21, 0, "replicated", id=BEST[0], fitness=BEST[1], holders=[4, 5, 6])
    getattr(story, fate)(22, 4, 5, 6)
    story.kill(22, 0)
    assert top(story, 40, [SECOND]) == outcome


@pytest.mark.parametrize(
    ("shown", "archived", "outcome"),
    [([BEST, SECOND], 2, "kept"), ([BEST], 1, "breached"), ([BEST, SECOND], 1, "breached")],
)
def test_at_the_finish_top_is_exact_and_archived(shown, archived, outcome):
    story = found(BEST, SECOND, at=49)
    story.event(50, 0, "finished", declared=True)
    story.add(h.Mark(50.5, "audit"))
    story.add(h.Listing(52, 1, (BEST, SECOND), 0))
    assert top(story, 51, shown, archived=(BEST[0], SECOND[0])[:archived]) == outcome
