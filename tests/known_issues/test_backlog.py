"""The finish waits for a backlog of leaders, which a cut (P7) or a very slow disk leaves."""

from evoring.proving.faults import Partition, SlowDisk, Stop
from evoring.proving.workload import Shape
from tests.known_issues.verdict import demand, known
from tests.peer.test_stalled_deliveries import ARCHIVE, finish_with_one_slow_disk_s
from tests.peer.test_true_reasons import SMALL, Steps
from tests.peer.watched import calm, events, watch


@known("the finish waits for all the leaders that were found during a cut")
def test_a_run_on_slow_disks_finishes_within_30_seconds_of_a_stop_after_a_cut():
    slow = SlowDisk(at_s=0, for_s=90, sync_s=3, victims="everyone")
    faults = slow, Partition(at_s=0, for_s=45, victims=(0,)), Stop(at_s=50)
    scenario = calm(3, SMALL, ARCHIVE, workload=Shape(cost_s=0.1), faults=faults, warm_up=1, duration_s=90)
    run = watch(scenario, problem=Steps(1), must_pass=False)
    took_s = events(run, "finished")[0].time - events(run, "stopping")[0].time
    demand(took_s < 30, took_s)


@known("every leader waits for the slow disk, and so does each step of the finish")
def test_a_ring_of_three_finishes_within_30_seconds_of_a_stop_though_one_disk_takes_3_seconds_to_sync():
    took_s = finish_with_one_slow_disk_s(3)
    demand(took_s < 30, took_s)
