"""Ending a run takes about ten syncs in a row."""

from evoring.proving.faults import Partition, SlowDisk, Stop
from evoring.proving.workload import Shape
from tests.known_issues.verdict import demand, known
from tests.peer.fixtures import stalled_deliveries, true_reasons
from tests.peer.fixtures.history_copies import SMALL
from tests.peer.watched import calm, events, watch


@known("each step of the finish waits for its own syncs")
def test_a_stopped_run_finishes_in_30_s_if_every_sync_takes_5_s():
    faults = SlowDisk(at_s=1, sync_s=5, victims="everyone"), Stop(at_s=20)
    run = watch(calm(6, SMALL, duration_s=150, faults=faults))
    demand((took_s := min(each.time for each in events(run, "finished")) - run.zero_s - 20) < 30, took_s)


@known("records that are repeated at the stop can cost one more sync")
def test_a_run_that_improves_until_its_stop_finishes_in_30_s_if_every_sync_takes_3_s():
    slow = SlowDisk(at_s=0, for_s=90, sync_s=3, victims="everyone")
    changes = {"faults": (slow, Partition(at_s=0, for_s=45, victims=(0,)), Stop(at_s=50)), "duration_s": 90}
    for seed in range(6):
        settings = true_reasons.SMALL, stalled_deliveries.ARCHIVE
        scenario = calm(3, *settings, workload=Shape(cost_s=0.1), warm_up=1, seed=seed, **changes)
        run = watch(scenario, problem=true_reasons.Steps(1))
        demand((took_s := events(run, "finished")[0].time - events(run, "stopping")[0].time) < 30, took_s)
