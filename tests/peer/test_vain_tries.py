"""What a peer does with evaluations that have no outcome."""

from unittest.mock import MagicMock

import pytest

from evoring.peer.island_replication.manifest import Waiting
from evoring.peer.orders import Failed
from evoring.peer.search import failures as module
from evoring.peer.search.retries import Retries

OUTAGE = Failed(1, "no licence", "", 0.0, began=False)
FULL = Failed(1, "full", "", 0.0, began=False, may_be_at_fault=True)


@pytest.fixture
def clock(monkeypatch):
    monkeypatch.setattr(module, "now", clock := MagicMock(return_value=1.0))
    return clock


@pytest.fixture
def failures(clock):
    return module.Failures(MagicMock(spawn=lambda work: work.close()), Retries(), MagicMock(), lambda: True, print)


def child(number):
    return Waiting(0, bytes([number]), b"1", (), 0)


def test_tries_without_an_outcome_count_once_when_their_structure_fails(failures):
    for number in (1, 1, 2):
        failures.note_vain_try(child(number), OUTAGE)
    assert failures.in_a_row == 3
    failures.note(child(1), Failed(1, "full", "", 0.0))
    assert failures.in_a_row == 2


def test_a_peer_rests_during_an_outage_and_no_structure_keeps_the_front_of_the_line(failures):
    aside = [failures.note_vain_try(child(number // 3), OUTAGE) for number in range(9)]
    assert aside == [False, False, True] * 3 and failures.room == 0
    failures.note_successes([b"other"])
    assert not failures.are_many


def test_one_structure_that_was_set_aside_is_tried_at_a_time_until_one_has_an_outcome(failures, clock):
    assert sum(failures.note_vain_try(child(number // 3), FULL) for number in range(12)) == 4
    for _ in range(3):
        failures.note_successes([b"other"])
    assert failures.due == [child(0)]
    failures.note_vain_try(failures.due.pop(), FULL)
    clock.return_value += 1
    failures.note_successes([b"other"])
    failures.note_successes([failures.due.pop().id])
    assert failures.due == [child(2), child(3)]


@pytest.mark.parametrize(("is_awaited", "patience_s"), [(False, 3600), (True, 60)])
def test_a_structure_that_always_fills_a_volume_counts_in_the_end(failures, clock, is_awaited, patience_s):
    failures.note_successes([b"other"])
    counted = []
    for clock.return_value in (0, patience_s - 1, patience_s):
        counted += [failures.with_patience(b"id", each, True, is_awaited).began for each in (FULL, OUTAGE)]
    assert counted == [False, False, False, False, True, False]
