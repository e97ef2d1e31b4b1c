"""Right answers, and progress after the faults."""

import pytest

from evoring.proving import history as h
from evoring.proving.workload import weights_of
from tests.proving.check.story import Story, key

ID, OTHER = key(1), key(2)


def archived(**setup):
    story = Story(**setup)
    story.archive(10, ID, (0, 1, 2))
    story.archive(10, OTHER, (0, 1, 2), fitness=2.0)
    return story


def test_right_answers_pass():
    story = archived()
    story.call(20, 0, "get", [(ID, 1.0)], argument=ID, proof=ID)
    story.call(20, 0, "weights", argument=ID, proof=h.digest(weights_of(bytes.fromhex(ID), 10)))
    story.call(20, 0, "top", [(OTHER, 2.0), (ID, 1.0)])
    assert story.outcome("answers") == "kept"


@pytest.mark.parametrize(
    ("time", "operation", "answer", "evidence"),
    [
        (20, "best", {"candidates": [(ID, 1.5)]}, "had given [1.0]"),
        (20, "best", {"candidates": [(key(3), 1.0)]}, "had given []"),
        (5, "best", {"candidates": [(ID, 1.0)]}, "had given []"),
        (20, "best", {"candidates": [(ID, 1.0)], "proof": OTHER}, "with the structure of"),
        (20, "get", {"candidates": [(ID, 1.0)], "argument": OTHER}, "answered get of"),
        (20, "weights", {"argument": ID, "proof": h.digest(bytes(10))}, "never made"),
        (20, "top", {"candidates": [(ID, 1.0), (OTHER, 2.0)]}, "not best first"),
        (20, "islands", {"islands": (((ID, 1.0), (ID, 1.0)),)}, "1 of them distinct"),
        (20, "best", {"status": 503, "message": "this peer met a bug, and has logged it"}, "met a bug"),
        (20, "submit", {"argument": ID, "status": 422}, "no evaluation of it did"),
    ],
)
def test_wrong_answers_are_named(time, operation, answer, evidence):
    story = archived()
    story.call(time, 0, operation, **answer)
    assert evidence in story.evidence("answers")


def audited(holders=3, **setup):
    story = archived(**setup)
    story.add(h.Mark(30, "calm"))
    story.audit(100, [(ID, 1.0), (OTHER, 2.0)])
    for peer in range(7):
        story.add(h.Holdings(102, peer, (ID, OTHER) if peer < holders else ()))
    return story


def test_copies_must_be_restored():
    assert audited().outcome("storage") == "kept"
    assert "3 copies are due" in audited(holders=2).evidence("storage")


@pytest.mark.parametrize(("until", "outcome"), [(44, "kept"), (60, "breached")])
def test_a_second_token_must_go(until, outcome):
    story = audited()
    story.pulses(2, 90, 0, generation=2)
    story.pulses(21, until, 1, generation=1)
    assert story.outcome("progress") == outcome


@pytest.mark.parametrize(("down", "outcome"), [((), "breached"), ((3, 4, 5, 6), "kept")])
def test_a_refusal_is_right_only_without_a_majority(down, outcome):
    story = audited()
    story.kill(20, *down)
    story.call(101, 0, "best", status=503)
    assert story.outcome("progress") == outcome


def after_a_power_cut(disk="intact", retired_at=None):
    """Peer 9 of 10 is gone. The rest vote, but none is sure."""
    story = Story(10)
    story.kill(20, *range(10))
    for peer in range(9):
        story.launch(21, peer, disk)
        story.event(22, peer, "voting")
    if retired_at:
        story.retire(retired_at, 9)
    story.audit(100, [])
    story.call(101, 0, "best", status=503)
    return story


@pytest.mark.parametrize(
    ("disk", "retired_at", "outcome"),
    [("intact", None, "kept"), ("intact", 10, "breached"), ("empty", 10, "kept"), ("empty", 30, "breached")],
)
def test_after_a_power_cut_reads_wait_only_for_peers_that_are_not_known_to_be_retired(disk, retired_at, outcome):
    assert after_a_power_cut(disk, retired_at).outcome("progress") == outcome


@pytest.mark.parametrize(
    ("down", "at", "outcome"), [(3, 31, "breached"), (3, 29, "not exercised"), (4, 31, "not exercised")]
)
def test_a_sure_majority_must_answer_reads_while_others_are_away(down, at, outcome):
    story = archived()
    story.event(1, 6, "started")
    story.kill(20, *range(down))
    story.call(at, 6, "best", status=503)
    assert story.outcome("progress") == outcome


@pytest.mark.parametrize(("boot", "outcome"), [(50, "breached"), (1, "kept")])
def test_a_new_boot_id_ends_a_vote_only_if_an_earlier_life_outranks_the_old_one(boot, outcome):
    story = audited()
    story.kill(20, 0, 1, 2, 3)
    story.launch(21, 3, "empty", boot=boot)
    story.report(22, 3, "lost")
    story.catch_up(22, 3)
    story.event(25, 3, "renumbered", boot=51)
    story.call(101, 6, "best", status=503)
    assert story.outcome("progress") == outcome


def test_the_final_best_is_the_archives():
    story = audited()
    story.call(101, 0, "best", [(ID, 1.0)])
    assert "the archive lists 2.0" in story.evidence("progress")


def test_a_peer_may_not_fail_by_itself():
    story = archived()
    story.add(h.Exit(20, 3, story.pid[3], "exited", "KeyError: 7"))
    assert "KeyError: 7" in story.evidence("progress")


@pytest.mark.parametrize(("error", "is_excused"), [("peer 3 could not save its results", True), ("KeyError: 7", False)])
def test_a_full_disk_at_sigterm_excuses_only_the_failure_to_save(error, is_excused):
    story = archived()
    story.fault(15, 25, "full_disk", peers=(3,))
    story.add(h.Exit(20, 3, story.pid[3], "term", error, asked_at=19))
    assert (error not in story.evidence("progress")) == is_excused


@pytest.mark.parametrize(("down", "outcome"), [((6,), "breached"), ((), "kept"), ((3, 4, 5, 6), "kept")])
def test_a_peer_that_is_gone_can_be_retired_while_there_is_a_majority(down, outcome):
    story = audited()
    story.kill(20, *down)
    story.call(40, 0, "retire", argument="6", status=409)
    assert story.outcome("progress") == outcome
