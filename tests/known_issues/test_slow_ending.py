"""Ending a run takes about ten syncs in a row."""

from evoring.proving.faults import SlowDisk, Stop
from tests.known_issues.verdict import demand, known
from tests.peer.fixtures.history_copies import SMALL
from tests.peer.watched import calm, events, watch


@known("each step of the finish waits for its own syncs")
def test_a_stopped_run_finishes_in_30_s_if_every_sync_takes_5_s():
    faults = SlowDisk(at_s=1, sync_s=5, victims="everyone"), Stop(at_s=20)
    run = watch(calm(6, SMALL, duration_s=150, faults=faults))
    demand((took_s := min(each.time for each in events(run, "finished")) - run.zero_s - 20) < 30, took_s)
