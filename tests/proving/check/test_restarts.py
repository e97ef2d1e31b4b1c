"""P2. Peer 0 works until it loses power at 60 s, and is launched again at 70 s."""

import pytest

from evoring.proving.history import Evaluation, Event, Unspooled
from tests.proving.check.story import Story, key


def restart(disk, outcome, kept, state_time=None, peers=7, how="power_loss"):
    story = Story(peers)
    story.event(0.6, 0, "started")
    life = story.work(0, 60, 0)
    story.kill(60.5, 0, how=how)
    story.launch(70, 0, disk, 20 if disk == "old" else None)
    story.report(72, 0, outcome, {life: kept} if kept else {}, state_time)
    return story


@pytest.mark.parametrize(("disk", "outcome"), [("intact", "resumed"), ("empty", "recovered"), ("old", "resumed")])
@pytest.mark.parametrize(("kept", "verdict"), [(45, "kept"), (44, "breached")])
def test_fifteen_seconds_is_the_edge(disk, outcome, kept, verdict):
    assert restart(disk, outcome, kept).outcome("P2") == verdict


def test_an_intact_disk_must_be_fresh_even_if_nobody_can_be_reached():
    story = restart("intact", "recovered", 20)
    story.cut_off(1, 100, 0)
    assert "its own disk" in story.evidence("P2")


@pytest.mark.parametrize("how", ["kill", "term"])
@pytest.mark.parametrize(("kept", "verdict"), [(60, "kept"), (59, "breached")])
def test_a_process_that_ends_on_a_working_disk_loses_no_finished_result(how, kept, verdict):
    assert restart("intact", "recovered", kept, how=how).outcome("P2") == verdict


@pytest.mark.parametrize(
    ("how", "unspooled", "lost", "verdict"),
    [
        ("kill", [True], 1, "kept"),
        ("kill", [True, True], 2, "kept"),
        ("kill", [False], 1, "breached"),  # however shortly before the kill
        ("kill", [False, True], 2, "breached"),
        ("term", [True], 1, "breached"),
    ],
)
def test_a_kill_may_take_only_what_is_logged_as_not_yet_spooled(how, unspooled, lost, verdict):
    story = Story(cost="burnt", slots=2)
    life = story.work(0, 60, 0)
    for is_unspooled in unspooled:
        id = story.evaluate(60.4998, 0, cost_s=0.001)
        if is_unspooled:
            story.add(Unspooled(0, life, id))
    story.kill(60.5, 0, how=how)
    story.launch(70, 0)
    story.report(72, 0, "resumed", {life: 60 + len(unspooled) - lost})
    assert story.outcome("P2") == verdict


def test_a_pause_before_the_crash_does_not_age_the_state():
    story = restart("intact", "resumed", 30)
    story.fault(32, 59, "pause", peers=(0,))
    assert story.outcome("P2") == "kept"


@pytest.mark.parametrize(("outcome", "kept"), [("lost", 0), ("recovered", 20)])
@pytest.mark.parametrize(("holders_wiped", "verdict"), [(2, "breached"), (3, "kept")])
def test_a_loss_is_a_breach_while_one_fresh_copy_is_in_reach(outcome, kept, holders_wiped, verdict):
    story = restart("empty", outcome, kept)
    story.wipe(60.5, *story.order[1 : 1 + holders_wiped])
    assert story.outcome("P2") == verdict


def test_work_done_while_cut_off_may_be_lost_if_the_peer_says_so():
    story = restart("empty", "recovered", 20, state_time=20)
    story.cut_off(20, 65, 0)
    assert story.outcome("P2") == "kept"


def test_a_statement_of_loss_may_not_understate_it():
    story = restart("empty", "recovered", 20, state_time=58)
    story.cut_off(20, 65, 0)
    assert "understated" in story.evidence("P2")


@pytest.mark.parametrize(("cut_from", "verdict"), [(20, "kept"), (45, "breached")])
def test_an_old_disk_passes_for_current_only_if_nobody_heard_of_newer_work(cut_from, verdict):
    story = restart("old", "resumed", 20)
    story.cut_off(cut_from, 62, 0)
    assert story.outcome("P2") == verdict


def test_starting_over_is_a_breach_whoever_can_be_reached():
    story = restart("empty", "new", 0)
    story.cut_off(1, 100, 0)
    assert "started over" in story.evidence("P2")


def test_a_loss_that_was_reported_is_not_held_against_the_next_restart():
    story = restart("empty", "lost", 0)
    story.cut_off(1, 80, 0)
    life = story.work(72, 120, 0)
    story.kill(120.5, 0)
    story.launch(121, 0)
    story.report(122, 0, "resumed", {life: 48})
    assert story.outcome("P2") == "kept"


def test_the_report_comes_before_the_first_evaluation():
    story = restart("intact", "resumed", 60)
    story.evaluate(71.5, 0)
    assert "before it reported" in story.evidence("P2")


@pytest.mark.parametrize(("members", "verdict"), [((1, 2), "kept"), ((2, 3), "breached"), ((1,), "breached")])
def test_what_a_report_claims_must_be_in_the_islands(members, verdict):
    story = Story(population=2)
    fitness = {1: 3.0, 2: 2.0, 3: 1.0}
    for n in fitness:
        story.evaluate(5 + n, 0, key(n), fitness[n])
    life = story.pid[0]
    story.kill(10, 0)
    story.launch(11, 0)
    story.report(12, 0, "resumed", {life: 3})
    story.call(20, 0, "islands", islands=(tuple((key(n), fitness[n]) for n in members),))
    assert story.outcome("P2") == verdict


@pytest.mark.parametrize(
    ("how", "full_from", "verdict"), [("power_loss", 5, "kept"), ("power_loss", 9, "breached"), ("kill", 5, "breached")]
)
def test_a_power_cut_may_leave_any_part_of_several_spools(how, full_from, verdict):
    story = Story(population=2, slots=2)
    for n, fitness in {1: 3.0, 2: 2.0, 4: 1.0, 5: 0.5}.items():
        story.evaluate(5 + n, 0, key(n), fitness)
    life = story.pid[0]
    story.fault(full_from, 11, "full_disk", peers=(0,))
    story.kill(10.5, 0, how=how)
    story.launch(11, 0)
    story.report(12, 0, "recovered", {life: 3})
    story.call(20, 0, "islands", islands=(((key(2), 2.0), (key(4), 1.0)),))
    assert story.outcome("P2") == verdict


@pytest.mark.parametrize(("better", "full_from", "verdict"), [(2, 4, "kept"), (1, 4, "breached"), (2, 9, "breached")])
def test_a_result_may_have_lost_to_migrants_that_a_bad_disk_did_not_save(better, full_from, verdict):
    story = Story(population=2)
    for n in range(better):
        story.evaluate(5, 1, key(10 + n), 9.0)
    story.evaluate(8, 0, key(1), 3.0)
    life = story.pid[0]
    story.fault(full_from, 11, "full_disk", peers=(0,))
    story.kill(10.5, 0)
    story.launch(11, 0)
    story.report(12, 0, "recovered", {life: 1})
    story.call(20, 0, "islands", islands=(((key(2), 2.0), (key(4), 1.0)),))
    assert story.outcome("P2") == verdict


@pytest.mark.parametrize(("holders_wiped", "verdict"), [(2, "breached"), (3, "kept")])
def test_candidates_may_be_given_up_as_unreadable_only_if_no_holder_has_them(holders_wiped, verdict):
    story = restart("damaged", "recovered", 60)
    story.event(73, 0, "restart", **story.history.all(Event)[-1].fields, unreadable=60, source="copy")
    story.call(80, 0, "islands", islands=((),))
    story.wipe(60.5, *story.order[1 : 1 + holders_wiped])
    assert story.outcome("P2") == verdict


@pytest.mark.parametrize(
    ("holders_damaged", "at", "verdict"), [(2, 40, "breached"), (3, 40, "kept"), (3, 20, "breached")]
)
def test_a_holder_may_lack_a_candidate_that_was_damaged_until_it_has_had_time_to_mend(holders_damaged, at, verdict):
    story = restart("damaged", "recovered", 60)
    story.event(73, 0, "restart", **story.history.all(Event)[-1].fields, unreadable=60, source="copy")
    for holder in story.order[1 : 1 + holders_damaged]:
        story.kill(at, holder)
        story.launch(at + 1, holder, "damaged")
    assert story.outcome("P2") == verdict


@pytest.mark.parametrize(
    ("made", "disk", "after", "verdict"),
    [
        (59, "damaged", 1, "kept"),
        (40, "damaged", 1, "breached"),
        (59, "intact", 1, "breached"),
        (59, "damaged", 4, "breached"),
    ],
)
def test_the_newest_copy_may_lack_a_new_candidate_if_its_holder_is_damaged_too(made, disk, after, verdict):
    story = restart("damaged", "recovered", 60)
    given_up = [each.id for each in story.history.all(Evaluation) if each.end == made]
    story.event(73, 0, "restart", **story.history.all(Event)[-1].fields, unreadable=1, source="copy", given_up=given_up)
    story.kill(61, story.order[after])
    story.launch(62, story.order[after], disk)
    assert story.outcome("P2") == verdict


@pytest.mark.parametrize(("made", "holders_wiped", "verdict"), [(40, 2, "breached"), (40, 3, "kept"), (55, 2, "kept")])
def test_a_damaged_disk_must_be_mended_with_all_that_a_holder_must_have(made, holders_wiped, verdict):
    story = restart("damaged", "recovered", 60)
    given_up = [each.id for each in story.history.all(Evaluation) if each.end == made]
    story.event(73, 0, "restart", **story.history.all(Event)[-1].fields, unreadable=1, source="disk", given_up=given_up)
    story.wipe(60.5, *story.order[1 : 1 + holders_wiped])
    assert story.outcome("P2") == verdict


@pytest.mark.parametrize(("unreadable_in_the_end", "verdict"), [(1, "kept"), (0, "breached")])
def test_a_candidate_that_was_mended_has_outdone_nothing_unseen(unreadable_in_the_end, verdict):
    story = Story(population=1)
    for unreadable in (1, unreadable_in_the_end):
        story.event(2 - unreadable, 0, "restart", outcome="lost", lives={}, life=story.pid[0], unreadable=unreadable)
    story.evaluate(5, 0, key(1), 2.0)
    life = story.pid[0]
    story.kill(10, 0)
    story.launch(11, 0)
    story.report(12, 0, "resumed", {life: 1})
    story.call(20, 0, "islands", islands=(((key(2), 1.0),),))
    assert story.outcome("P2") == verdict


@pytest.mark.parametrize(("wiped", "retired", "verdict"), [(10, (), "kept"), (9, (), "breached"), (9, (9,), "kept")])
def test_new_is_true_only_if_every_disk_is_lost(wiped, retired, verdict):
    story = restart("empty", "new", 0, peers=10)
    story.wipe(60.5, *range(1, wiped))
    story.kill(60.5, *range(wiped, 10))
    for peer in retired:
        story.retire(71, peer)
    story.report(78, 0, "lost")
    assert story.outcome("P2") == verdict


def test_a_rebuilt_database_is_a_restart_inside_one_process():
    story = Story()
    life = story.work(0, 60, 0)
    story.event(60.5, 0, "disk_rebuilt")
    story.event(61, 0, "restart", outcome="recovered", life=99, lives={life: 30}, state_time=30)
    assert "on its damaged disk without the 30 results" in story.evidence("P2")


@pytest.mark.parametrize(("unannounced", "verdict"), [(1, "kept"), (2, "breached")])
def test_one_job_may_outlive_a_rebuild(unannounced, verdict):
    story = Story()
    life = story.work(0, 10, 0)
    story.event(10.5, 0, "disk_rebuilt")
    story.work(11, 11 + unannounced, 0)
    story.event(14, 0, "restart", outcome="recovered", life=99, lives={life: 10}, state_time=10)
    assert story.outcome("P2") == verdict


@pytest.mark.parametrize(("cut_off", "verdict"), [(False, "breached"), (True, "kept")])
def test_new_is_untrue_once_a_backup_in_reach_has_brought_the_run_back(cut_off, verdict):
    story = Story()
    story.event(1, 1, "started")
    story.wipe(30, *range(7))
    story.kill(35, 1)
    story.launch(36, 1, "old", copied_at=20)
    if cut_off:
        story.cut_off(33, 70, 1)
    story.wipe(50, 0)
    story.report(52, 0, "new")
    assert ("had the run" in story.evidence("P2")) == (verdict == "breached")


@pytest.mark.parametrize(("until", "verdict"), [(22, "kept"), (40, "breached")])
@pytest.mark.parametrize("fault", ["full_disk", "stalled_disk", "unreadable_disk"])
def test_a_peer_that_can_save_nowhere_must_stop_evaluating(fault, until, verdict):
    story = Story()
    story.fault(10, 46, fault)
    life = story.work(0, until, 0)
    story.kill(45, *range(7))
    story.launch(47, 0)
    story.report(48, 0, "resumed", {life: 10})
    assert story.outcome("P2") == verdict


def test_a_disk_that_works_again_long_before_a_power_cut_has_saved_what_it_had_refused():
    story = Story(population=2, slots=2)
    for time, fitness in {6: 3.0, 7: 2.0, 19: 1.0, 20: 0.5}.items():
        story.evaluate(time, 0, key(time), fitness)
    life = story.pid[0]
    story.fault(5, 8, "full_disk", peers=(0,))
    story.kill(20.5, 0, how="power_loss")
    story.launch(21, 0)
    story.report(22, 0, "recovered", {life: 3})
    story.call(30, 0, "islands", islands=(((key(7), 2.0), (key(19), 1.0)),))
    assert story.outcome("P2") == "breached"


@pytest.mark.parametrize(("made", "verdict"), [(10, "kept"), (45, "breached")])
def test_damage_to_a_holder_excuses_no_candidate_that_was_made_afterwards(made, verdict):
    story = restart("damaged", "recovered", 60)
    given_up = [each.id for each in story.history.all(Evaluation) if each.end == made]
    story.event(73, 0, "restart", **story.history.all(Event)[-1].fields, unreadable=1, source="disk", given_up=given_up)
    for holder in story.order[1:4]:
        story.kill(40, holder)
        story.launch(41, holder, "damaged")
    assert story.outcome("P2") == verdict


def test_migrants_excuse_nothing_on_a_disk_that_worked_again_before_the_crash():
    story = Story(population=2)
    for n in range(2):
        story.evaluate(5, 1, key(10 + n), 9.0)
    story.evaluate(8, 0, key(1), 3.0)
    life = story.pid[0]
    story.fault(4, 9, "full_disk", peers=(0,))
    story.kill(20, 0)
    story.launch(21, 0)
    story.report(22, 0, "recovered", {life: 1})
    story.call(30, 0, "islands", islands=(((key(2), 2.0), (key(4), 1.0)),))
    assert story.outcome("P2") == "breached"
