"""P5, P6 and P7."""

import pytest

from evoring.model.search import StopRules
from evoring.proving import history as h
from tests.proving.check.story import Story, key


def finished(peers=7, done=None, by=0):
    story = Story(peers)
    for peer in range(peers) if done is None else done:
        story.event(10, peer, "done")
    story.event(50, by, "finished", declared=True)
    return story


def test_a_peer_that_is_down_still_counts():
    assert finished().outcome("P5") == "kept"
    story = finished(done=range(6))
    story.kill(5, 6)
    assert "[6] were neither done nor retired" in story.evidence("P5")


def test_only_an_operator_retires_a_peer():
    story = finished(done=range(6))
    story.event(20, 0, "retired", peer=6)
    assert "no operator" in story.evidence("members")
    story.call(19, 0, "retire", argument="6")
    assert story.outcome("P5") == "kept" and not story.evidence("members")


def test_a_status_that_says_finished_counts_as_the_end():
    story = finished()
    story.call(8, 3, "status", state="finished")
    assert story.outcome("P5") == "breached"


def test_done_is_final():
    story = finished()
    story.kill(20, 3)
    story.launch(21, 3)
    story.evaluate(30, 3)
    assert "after it was done" in story.evidence("P5")


@pytest.mark.parametrize(("gone", "outcome"), [((), "breached"), ((3,), "not exercised")])
def test_the_run_must_end_unless_a_peer_is_gone_and_not_retired(gone, outcome):
    story = Story(must_finish=True)
    story.kill(5, *gone)
    story.audit(100, [])
    assert story.outcome("P5") == outcome


@pytest.mark.parametrize(("peers", "side", "outcome"), [(7, 3, "breached"), (7, 4, "kept"), (6, 3, "breached")])
def test_only_the_larger_side_may_declare(peers, side, outcome):
    story = finished(peers)
    story.cut_off(20, 100, *range(side))
    assert story.outcome("P7") == outcome


@pytest.mark.parametrize(("at", "peer", "outcome"), [(49, 0, "kept"), (40, 0, "breached"), (49, 1, "breached")])
def test_a_lone_peer_may_complete_a_finish_only_within_its_own_recover(at, peer, outcome):
    story = finished()
    story.cut_off(20, 100, 0, 1)
    story.call(at, peer, "recover", argument="True", took_s=2, down=(2, 3, 4, 5, 6))
    assert story.outcome("P7") == outcome


def test_a_finish_may_be_declared_a_moment_after_its_poll():
    story = finished()
    story.cut_off(49, 100, 0)
    assert story.outcome("P7") == "kept"


def test_a_one_way_cut_splits_the_ring_and_a_bridge_joins_it():
    one_way, bridged = finished(), finished()
    one_way.cut_off(20, 100, 0, 1, one_way=True)
    bridged.fault(20, 100, "partition", sides=((0, 1), (3, 4, 5, 6)))
    assert (one_way.outcome("P7"), bridged.outcome("P7")) == ("breached", "not exercised")


def test_peers_that_are_down_do_not_make_a_majority():
    story = finished()
    story.kill(20, 3, 4, 5, 6)
    assert "only 3 of 7" in story.evidence("P7")


@pytest.mark.parametrize(("until", "outcome"), [(60, "kept"), (40, "breached")])
def test_a_side_of_one_keeps_evolving(until, outcome):
    story = Story()
    story.event(1, 0, "started")
    story.cut_off(20, 60, 0)
    story.work(1, until, 0)
    story.pulses(0, 70, 1)
    assert story.outcome("P7") == outcome


def token_lost(replaced_at):
    story = Story()
    for peer in range(7):
        story.event(1, peer, "started")
    story.pulses(2, 10, 0)
    story.kill(11, 0)
    story.event(replaced_at, 1, "token_replaced", generation=2)
    story.pulses(replaced_at, 100, 1, generation=2)
    return story


@pytest.mark.parametrize(("replaced_at", "outcome"), [(30, "kept"), (33, "breached")])
def test_the_token_is_replaced_within_20_s_of_its_loss(replaced_at, outcome):
    assert token_lost(replaced_at).outcome("P6") == outcome


@pytest.mark.parametrize(("paused", "outcome"), [((), "kept"), ((1, 2, 3, 4, 5), "breached")])
def test_one_peer_that_is_well_is_enough_to_replace_the_token(paused, outcome):
    story = token_lost(50)
    story.fault(11, 40, "pause", peers=paused)
    assert story.outcome("P6") == outcome


def test_each_side_needs_its_own_token():
    story = token_lost(16)
    story.cut_off(40, 80, 5, 6)
    assert "its side of 2" in story.evidence("P6")
    story.pulses(50, 80, 5, generation=3)
    assert story.outcome("P6") == "kept"


@pytest.mark.parametrize(
    ("resent_at", "said_so", "outcome"), [(14, False, "kept"), (12, True, "kept"), (12, False, "not exercised")]
)
def test_a_token_that_is_sent_again_counts_as_replaced(resent_at, said_so, outcome):
    story = Story()
    story.pulses(2, 10, 0)
    story.call(10.85, 0, "peer", holds_token=said_so)
    story.kill(11, 0)
    story.pulses(resent_at, 40, 1)
    assert story.outcome("P6") == outcome


@pytest.mark.parametrize(("full", "outcome"), [((), "breached"), ((1,), "breached"), ((1, 2, 3, 4), "kept")])
def test_a_few_full_disks_do_not_excuse_a_late_finish(full, outcome):
    story = finished()
    story.call(5, 0, "stop")
    for peer in full:
        story.fault(2, 45, "full_disk", peers=(peer,))
    assert story.outcome("P5") == outcome


@pytest.mark.parametrize(("other", "begin", "is_excused"), [(0, 20, True), (2, 20, False), (0, 60, False)])
def test_a_partition_excuses_only_the_other_sides_work_and_only_until_it_is_heard_of(other, begin, is_excused):
    story = Story(stop=StopRules(evaluations=20))
    story.cut_off(5, 40, 0)
    story.work(20, 35, other)
    story.work(begin, begin + 15, 1)
    assert ("of a budget of 20" in story.evidence("P5")) != is_excused


@pytest.mark.parametrize(("found", "outcome"), [(10, "kept"), (None, "breached")])
def test_only_a_record_that_is_being_checked_puts_off_the_finish(found, outcome):
    story = Story()
    story.call(5, 0, "stop")
    story.add(h.Evaluation(1, 29, 0, story.pid[0], key(1), "new", 1.0, 9.0, found=found))
    for peer in range(story.peers):
        story.event(30, peer, "done")
    story.event(57, 0, "finished", declared=True)
    assert story.outcome("P5") == outcome


@pytest.mark.parametrize(("wished_at", "is_excused"), [(14.5, True), (5, False)])
def test_a_leaver_is_excused_only_the_work_that_it_had_begun(wished_at, is_excused):
    story = Story(stop=StopRules(evaluations=10))
    story.work(10, 15, 0)
    story.event(wished_at, 0, "wish", to="go")
    story.work(20, 26, 1)
    assert ("of a budget of 10" in story.evidence("P5")) != is_excused
