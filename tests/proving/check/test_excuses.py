"""An injected fault excuses only what it can have caused."""

import pytest
from msgspec.structs import replace

from evoring.model.search import StopRules
from evoring.peer.membership.config import Leaving, Phase
from evoring.proving import history as h
from evoring.proving.check.archive import acknowledgements
from evoring.proving.check.facts import Facts
from tests.proving.check.fixtures.excuses import admit, decide, recover, with_size
from tests.proving.check.story import Story, key


def restart_everyone(story, time, disk):
    story.kill(time, *range(story.peers))
    for peer in range(story.peers):
        story.pid[peer] += 100
        story.add(h.Launch(time + 1, peer, story.pid[peer], disk))


@pytest.mark.parametrize(("wiped", "is_excused"), [((6,), False), ((0,), True), ((3, 4, 5, 6), True)])
def test_a_lost_disk_excuses_only_its_own_peers_share_of_a_budget(wiped, is_excused):
    story = Story(stop=StopRules(evaluations=20))
    story.wipe(5, *wiped)
    story.work(10, 40, 0)
    assert ("of a budget of 20" in story.evidence("P5")) != is_excused


@pytest.mark.parametrize(("disk", "is_excused"), [("intact", False), ("empty", True)])
def test_starting_anew_excuses_nothing_that_the_disks_still_have(disk, is_excused):
    story = Story()
    story.call(10, 0, "best", [(key(1), 2.0)])
    restart_everyone(story, 20, disk)
    story.add(h.Mark(30, "anew"))
    decide(story, 31, replace(story.config, ring=2), *range(7))
    story.call(40, 0, "best", [(key(2), 1.0)])
    assert (story.outcome("P4") == "breached") != is_excused
    assert ("advised `start --anew`" in story.evidence("members")) != is_excused


def test_a_recover_that_gave_up_nobody_excuses_no_second_config():
    story = Story()
    story.call(10, 0, "recover")
    decide(story, 20, with_size(story.config, 1), 0)
    decide(story, 21, with_size(story.config, 2), 1)
    assert "another config was decided" in story.evidence("members")


@pytest.mark.parametrize(("first_at", "outcome"), [(0, "breached"), (6, "kept")])
def test_a_mistaken_recover_excuses_a_fall_only_between_its_two_sides(first_at, outcome):
    story = Story()
    story.cut_off(5, 50, 0, 1, 2)
    recovered = recover(story, 20, 3, 4, 5, 6)
    story.call(30, first_at, "best", [(key(1), 2.0)])
    decide(story, 35, with_size(recovered, 1), 0, 1, 2)
    story.call(40, 1, "best", [(key(2), 1.0)])
    assert story.outcome("P4") == outcome


def test_a_recover_on_the_larger_side_does_not_excuse_itself():
    story = Story()
    story.cut_off(5, 50, 6)
    recover(story, 30, 6)
    assert "though the ring worked" in story.evidence("remedies")


def test_a_mistaken_recover_does_not_excuse_forgetting_what_its_own_side_had():
    story = Story()
    story.call(10, 6, "best", [(key(1), 2.0)])
    story.cut_off(15, 50, 0, 1, 2)
    recover(story, 20, 3, 4, 5, 6)
    story.call(40, 1, "best", [(key(2), 1.0)])
    assert story.outcome("P4") == "breached"


def test_an_id_that_both_sides_gave_out_is_the_one_that_the_acknowledging_peer_means():
    story = Story()
    story.cut_off(5, 50, 0, 1, 2)
    admit(story, 30, recover(story, 20, 2, 3, 4, 5, 6), 2, 0, 1)
    admit(story, 35, story.config, 6, 3, 4, 5)
    story.archive(40, key(1), (0, 1, 7))
    assert acknowledgements(Facts(story.history))[key(1)][0].holders == (0, 1, 2)


def test_a_peer_that_gets_its_id_back_from_the_other_side_has_restarted():
    story = Story()
    first = story.work(1, 20, 0)
    story.event(21, 0, "removed")
    story.event(22, 0, "boot", life=99, boot=99)
    story.event(22, 0, "restart", outcome="resumed", lives={first: 19}, state_time=21, life=99)
    story.work(23, 50, 0)
    story.kill(51, 0)
    story.launch(52, 0)
    story.report(53, 0, "resumed", {first: 19, 99: 27})
    assert story.outcome("P2") == "kept"


@pytest.mark.parametrize(("asked_at", "is_excused"), [(19.9, True), (21.1, False)])
def test_a_404_is_excused_if_the_holder_lacked_the_entry_at_some_moment_of_the_call(asked_at, is_excused):
    story = Story()
    story.archive(10, key(1), (0, 1, 2))
    story.wipe(15, 0, 1, 2)
    story.kill(20, 0)
    story.launch(21, 0, "old", copied_at=12)
    story.call(asked_at, 3, "get", argument=key(1), status=404, took_s=2)
    assert (story.outcome("P1") == "breached") != is_excused


@pytest.mark.parametrize(
    ("apart_s", "cut_off", "is_excused"), [(10, False, True), (40, False, False), (40, True, True)]
)
def test_lost_disks_add_up_only_without_time_for_repair(apart_s, cut_off, is_excused):
    story = Story()
    story.evaluate(4, 0, key(1))
    story.call(5, 0, "get", [(key(1), 1.0)], argument=key(1), archived=(key(1),))
    for peer in range(3):
        story.wipe(10 + peer * apart_s, peer)
    if cut_off:
        story.cut_off(10, 100, 1, 2)
    story.call(200, 3, "get", argument=key(1), status=404)
    assert (story.outcome("P1") == "breached") != is_excused


@pytest.mark.parametrize(("heard_by", "is_excused"), [(6, True), (1, False)])
def test_a_recover_may_decide_again_what_only_the_dead_had_heard_of(heard_by, is_excused):
    story = Story()
    decide(story, 10, with_size(story.config, 1), heard_by)
    story.kill(11, 3, 4, 5, 6)
    recover(story, 30, 3, 4, 5, 6)
    assert ("another config was decided" in story.evidence("members")) != is_excused


def test_a_recover_may_leave_only_a_member_whose_retirement_was_not_completed():
    story = Story()
    story.cut_off(1, 2, 6)
    story.retire(5, 0, at=1)
    story.kill(6, *range(1, 7))
    recover(story, 30, *range(1, 7))
    story.event(50, 0, "finished", declared=True)
    assert "smaller side" not in story.evidence("members")


@pytest.mark.parametrize(("is_gone", "outcome"), [(True, "kept"), (False, "breached")])
def test_the_other_side_of_a_fork_must_be_heard_from_only_if_it_is_up(is_gone, outcome):
    story = Story()
    story.cut_off(5, 50, 0, 1, 2)
    story.add(h.Mark(50, "calm"))
    recover(story, 20, 3, 4, 5, 6)
    story.call(30, 6, "best", [(key(1), 2.0)])
    story.kill(40, *(3, 4, 5, 6) * is_gone)
    story.call(80, 1, "best", [(key(2), 1.0)])
    assert story.outcome("P4") == outcome


def test_a_404_may_come_from_a_side_that_recovered_during_the_call():
    story = Story()
    story.cut_off(5, 50, 0)
    admit(story, 10, story.config, 6, 1, 2, 3, 4, 5)
    decide(story, 11, with_size(Facts(story.history).epochs.at(11), 1), *range(1, 7))
    story.archive(12, key(1), (1, 2, 7))
    recover(story, 20, *range(1, 7))
    story.call(20.2, 0, "get", argument=key(1), status=404, took_s=1)
    assert "404" not in story.evidence("P1")


@pytest.mark.parametrize(("why", "is_excused"), [("nothing", False), ("full", True), ("removed", True)])
def test_a_ring_may_be_started_anew_beside_a_disk_that_is_no_members(why, is_excused):
    story = Story()
    if why == "full":
        story.fault(0, 21, "full_disk", peers=(0,))
    if why == "removed":
        decide(story, 10, story.config.without({0}).succeeding(story.config), *range(7))
    story.kill(20, *range(7))
    story.pid[0] += 100
    story.add(h.Launch(22, 0, story.pid[0], "intact"))
    story.add(h.Mark(30, "anew"))
    decide(story, 31, replace(story.config, ring=2), 0)
    assert ("advised `start --anew`" in story.evidence("members")) != is_excused


def test_a_recover_may_not_decide_again_what_its_own_peer_had_built_on():
    story = Story()
    decide(story, 11, with_size(decide(story, 10, with_size(story.config, 1), 6), 2), 6, 1)
    story.kill(12, 3, 4, 5, 6)
    recover(story, 30, 3, 4, 5, 6)
    assert "another config was decided" in story.evidence("members")


@pytest.mark.parametrize("has_recovered", [True, False])
@pytest.mark.parametrize(("declarer", "is_larger"), [(0, True), (4, False)])
def test_retired_members_count_for_both_sides_until_they_are_removed(has_recovered, declarer, is_larger):
    story = Story()
    for peer in (1, 2, 3):
        story.retire(5, peer)
    story.cut_off(10, 100, 0, 1, 2, 3)
    if has_recovered:
        story.call(20, 0, "recover")
    story.event(50, declarer, "finished", declared=True)
    assert ("smaller side" in story.evidence("members")) != is_larger


@pytest.mark.parametrize(
    ("done_at", "recovers", "is_excused"), [(9, True, True), (9, False, False), (30, True, False), (None, True, False)]
)
def test_a_recover_may_complete_a_finish_that_most_could_have_accepted(done_at, recovers, is_excused):
    story = Story()
    for peer in range(7) if done_at else ():
        story.event(done_at, peer, "done", reason="an operator asked for the stop")
    story.cut_off(10, 100, 0, 1)
    if recovers:
        story.call(49.5, 0, "recover", took_s=1, down=(2, 3, 4, 5, 6))
    decide(story, 50, replace(story.config, phase=Phase.FINISHED).succeeding(story.config), 0)
    story.event(50, 0, "finished", declared=True)
    assert ("smaller side" in story.evidence("members")) != is_excused


@pytest.mark.parametrize(("time", "is_excused"), [(27, True), (60, False)])
def test_a_check_of_the_fitness_that_never_ends_does_not_excuse_the_lack_of_a_majority(time, is_excused):
    story = Story(cost_s=1.0)
    story.kill(10, 3, 4, 5, 6)
    story.pid[3] += 100
    story.add(h.Launch(20, 3, story.pid[3], "empty"))
    story.event(20.5, 3, "applying", life=1000)
    story.event(20.5, 3, "fitness_checking")
    story.call(time, 0, "status", obstacles=("no_majority",))
    assert ("advised `recover`" in story.evidence("remedies")) != is_excused


@pytest.mark.parametrize(
    ("leaving", "votes", "event", "is_excused"),
    [
        (Leaving.ON_EXIT, False, "retired", True),
        (Leaving.ON_EXIT, False, "finished", False),
        (Leaving.ON_EXIT, True, "retired", False),
        (Leaving.DRAINED, False, "retired", False),
        (Leaving.NO, False, "retired", False),
    ],
)
def test_only_a_retirement_may_do_without_members_and_only_without_the_resigned(leaving, votes, event, is_excused):
    story = Story()
    decide(story, 5, replace(story.config.changed(range(4), leaving=leaving, voter=votes), epoch=2), *range(7))
    story.cut_off(10, 100, 0, 1, 2, 3)
    story.event(50, 4, event, declared=True, peer=0)
    assert ("smaller side" in story.evidence("members")) != is_excused
