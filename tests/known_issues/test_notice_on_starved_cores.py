"""A wave of notice on a full core can take the majority with it: journal/bugs/wave-on-starved-cores.md."""

import pytest

from evoring.proving.history import Exit
from tests.known_issues.verdict import demand, known
from tests.peer.fixtures.notice_on_starved_cores import GRACE_S, STARVED, wave


@known("the leavers exit before the epoch that takes their votes is complete")
def test_a_ring_needs_no_recovery_though_one_epoch_takes_the_whole_notice(monkeypatch):
    _, recoveries = wave(monkeypatch, 26, must_pass=False)  # such a core may also refuse the audit's reads
    demand(not recoveries, recoveries)


@known("likewise, on about one seed in ten")
def test_a_ring_needs_no_recovery_on_a_core_that_is_twenty_times_as_slow():
    for seed in range(24):
        with pytest.MonkeyPatch.context() as patch:
            demand(not wave(patch, 20, must_pass=False, seed=seed)[1], seed)


@known("the last saves and the exit slow down with the core, and their share of the grace does not grow")
def test_peers_that_could_not_leave_exit_within_their_grace(monkeypatch):
    run, _ = wave(monkeypatch, STARVED)
    took_s = [each.time - each.asked_at for each in run.history.all(Exit) if each.peer < 9]
    assert len(took_s) == 9
    demand(max(took_s) < GRACE_S, took_s)
