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


@pytest.mark.parametrize(
    ("time", "shown_before", "outcome"), [(27.9, THIRD, "kept"), (28.1, THIRD, "breached"), (26, BEST, "breached")]
)
def test_only_a_record_is_excused_and_only_for_one_repeat(time, shown_before, outcome):
    """Its evaluation took 1 s, so its repeat takes 3."""
    story = found(shown_before, at=5, repeats_records=True)
    story.event(8, 0, "record_repeated", id=shown_before[0], fitness=shown_before[1], again=shown_before[1])
    story.call(14, 1, "best", [shown_before])
    story.evaluate(20, 0, *SECOND)
    assert top(story, time, [shown_before]) == outcome


@pytest.mark.parametrize(("killed_at", "time", "outcome"), [(40, 30, "breached"), (25, 45, "not exercised")])
def test_a_crash_of_a_records_finder_excuses_only_the_lists_after_it(killed_at, time, outcome):
    """Its evaluation took 10 s, so it is not late before 50."""
    story = found(THIRD, at=5, repeats_records=True)
    story.event(8, 0, "record_repeated", id=THIRD[0], fitness=THIRD[1], again=THIRD[1])
    story.event(8, 0, "replicated", id=THIRD[0], fitness=THIRD[1], holders=[4, 5, 6])
    story.call(14, 1, "best", [THIRD])
    story.evaluate(20, 0, *SECOND, cost_s=10)
    story.kill(killed_at, 0)
    story.launch(killed_at + 1, 0)
    assert top(story, time, [THIRD], exact_to=0) == outcome


def test_ties_may_be_broken_in_any_way():
    assert top(found(BEST, SECOND, THIRD, (key(4), 7.0)), 26, [BEST, SECOND, THIRD]) == "kept"


def test_the_direction_counts():
    assert top(found(BEST, THIRD, direction="minimize", archive_size=1), 26, [THIRD], 1) == "kept"
    assert top(found(BEST, THIRD, direction="minimize", archive_size=1), 26, [BEST], 1) == "breached"


def test_fewer_ranks_are_exact_if_fewer_fit():
    assert top(found(BEST, SECOND, THIRD, archive_disk_mb=0.05), 26, [BEST, THIRD], 1) == "kept"


def test_that_holds_too_if_the_first_config_is_known_only_after_it_was_decided():
    story = found(BEST, SECOND, THIRD, archive_disk_mb=0.05)
    for known in [each for each in story.history.all(h.Event) if each.event == "epoch"]:
        story.history.all(h.Event).remove(known)
        story.event(known.time + 0.01, known.peer, "epoch", **known.fields)
    assert top(story, 26, [BEST, THIRD], 1) == "kept"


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


@pytest.mark.parametrize(("time", "outcome"), [(40, "kept"), (53, "kept"), (57, "breached")])
def test_a_lost_leader_ends_the_exact_ranks_until_it_has_been_copied_again(time, outcome):
    story = found(BEST, THIRD, at=10)
    story.archive(10, SECOND[0], [4, 5, 6], SECOND[1])
    story.wipe(12, 4, 5, 6)
    story.archive(50, SECOND[0], [1, 2, 3], SECOND[1])
    assert top(story, time, [BEST, SECOND, THIRD], 1) == outcome


@pytest.mark.parametrize(("segments", "outcome"), [([6, 6, 6, 6], "kept"), ([3, 4, 5, 6], "breached")])
def test_newer_results_that_fill_a_segment_leave_room_for_fewer(segments, outcome):
    older = [(key(1, segment), 5.0) for segment in range(6)]
    story, newer = found(*older, archive_size=6, archive_disk_mb=0.1), []
    for number, segment in enumerate(segments):
        newer.append((key(10 + number, segment), 9.0))
        story.archive(25, newer[-1][0], [1, 2, 3], 9.0)
    assert top(story, 26, newer, 4) == outcome


@pytest.mark.parametrize(("wiped", "outcome"), [((1, 2, 3, 4), "breached"), ((0, 1, 2, 3), "kept")])
def test_a_lost_majority_excuses_few_exact_ranks_only_if_it_took_a_leader_with_it(wiped, outcome):
    story = Story(archive_size=3)
    for (id, fitness), holders in zip((BEST, SECOND, THIRD), ((4, 5, 6), (4, 5, 6), (0, 1, 2)), strict=True):
        story.archive(20, id, holders, fitness)
    story.wipe(30, *wiped)
    for peer in wiped:
        story.catch_up(32, peer)
    assert top(story, 60, [BEST, SECOND, THIRD], exact_to=1) == outcome


@pytest.mark.parametrize(("left", "at", "outcome"), [(3, 49.5, "breached"), (2, 49.5, "kept"), (2, 50.2, "breached")])
def test_a_leader_may_stay_unarchived_only_if_too_few_members_are_left_for_its_copies(left, at, outcome):
    story = found(BEST, SECOND, at=49)
    story.event(50, 0, "finished", declared=True)
    story.kill(at, *range(left, story.peers))
    story.add(h.Mark(50.5, "audit"))
    story.add(h.Listing(52, 1, (BEST, SECOND), 0))
    assert top(story, 51, [BEST, SECOND], archived=(BEST[0],)) == outcome


def test_too_few_members_do_not_excuse_a_leader_that_is_not_listed():
    story = found(BEST, SECOND, at=49)
    story.event(50, 0, "finished", declared=True)
    story.kill(49.5, *range(2, story.peers))
    story.add(h.Mark(50.5, "audit"))
    story.add(h.Listing(52, 1, (BEST,), 0))
    assert top(story, 51, [BEST, SECOND], archived=(BEST[0],)) == "breached"


@pytest.mark.parametrize(("time", "is_paused", "is_excused"), [(30, False, True), (50, False, False), (50, True, True)])
def test_a_wild_record_excuses_inexact_lists_only_for_as_long_as_its_check_may_take(time, is_paused, is_excused):
    story = found(SECOND, THIRD, at=15)
    story.add(h.Evaluation(24, 100, 0, story.pid[0], BEST[0], "new", BEST[1], 1.0, found=25))
    if is_paused:
        story.fault(26, 38, "pause", peers=(0,))
    assert (top(story, time, [SECOND, THIRD], 0) != "breached") == is_excused


@pytest.mark.parametrize(("lost_at", "outcome"), [(10, "kept"), (20, "breached")])
def test_a_leader_from_the_first_seconds_is_in_the_index_once_the_ring_has_settled(lost_at, outcome):
    story = Story(peers=9, archive_size=1)
    story.archive(2, BEST[0], [4, 5, 6], BEST[1])
    story.archive(2, SECOND[0], [1, 2, 3], SECOND[1])
    story.wipe(lost_at, 4, 5, 6)
    assert top(story, 40, [SECOND], 1) == outcome


@pytest.mark.parametrize(("cut_off", "outcome"), [((4, 5, 6), "kept"), ((3, 5, 6), "breached")])
def test_a_leader_may_be_archived_after_the_finish_if_all_its_holders_were_cut_off(cut_off, outcome):
    story = found(BEST)
    story.event(21, 0, "replicated", id=BEST[0], fitness=BEST[1], holders=[4, 5, 6])
    story.cut_off(30, 60, *cut_off)
    story.event(50, 0, "finished", declared=True)
    story.event(51, 5, "archived", id=BEST[0], fitness=BEST[1], holders=[4, 5, 6])
    story.add(h.Mark(80, "audit"))
    assert top(story, 81, [BEST], archived=(BEST[0],)) == outcome


@pytest.mark.parametrize(
    ("crossing_s", "time", "outcome"),
    [(0.1, 34, "kept"), (0.1, 36, "breached"), (1, 42, "kept"), (1, 44, "breached")],
)
def test_bundles_excuse_few_exact_ranks_only_until_their_finders_link_can_have_carried_them(crossing_s, time, outcome):
    """Three results at 20 s have six copies each."""
    story = found(BEST, SECOND, THIRD, bundle_bytes=1000, bundle_crossing_s=crossing_s)
    assert top(story, time, [BEST], exact_to=1) == outcome


@pytest.mark.parametrize(("asked", "outcome"), [(1, "breached"), (7, "kept")])
def test_only_a_member_must_call_ranks_exact(asked, outcome):
    story = found(BEST, SECOND, THIRD, spare=1)
    story.launch(1, 7, "empty")
    story.call(26, asked, "top", [BEST], exact_to=1)
    assert story.outcome("P8") == outcome


def test_a_finder_whose_link_is_always_busy_must_still_copy_its_leaders():
    story = found(BEST, SECOND, THIRD, bundle_bytes=1000, bundle_crossing_s=1)
    for time in range(25, 200, 5):
        story.evaluate(time, 0)
    assert top(story, 100, [BEST], exact_to=1) == "breached"
