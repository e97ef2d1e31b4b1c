"""A finish takes several steps in a row, and each step waits for up to two syncs."""

import pytest

from evoring.proving.faults import Partition, SlowDisk, Stop
from evoring.proving.workload import Shape
from tests.peer.fixtures.stalled_deliveries import ARCHIVE
from tests.peer.fixtures.true_reasons import SMALL, Steps
from tests.peer.watched import calm, events, watch


@pytest.mark.parametrize("seed", range(6))
def test_a_run_on_slow_disks_finishes_within_30_seconds_of_a_stop_after_a_cut(seed):
    slow = SlowDisk(at_s=0, for_s=90, sync_s=3, victims="everyone")
    faults = slow, Partition(at_s=0, for_s=45, victims=(0,)), Stop(at_s=50)
    scenario = calm(3, SMALL, ARCHIVE, workload=Shape(cost_s=0.1), faults=faults, warm_up=1, duration_s=90, seed=seed)
    run = watch(scenario, problem=Steps(1))
    took_s = events(run, "finished")[0].time - events(run, "stopping")[0].time
    assert took_s < 30
