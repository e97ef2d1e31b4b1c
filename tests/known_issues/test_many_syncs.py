"""A finish takes about ten syncs in a row."""

from evoring.proving.faults import SlowDisk, Stop
from evoring.proving.workload import Shape
from tests.known_issues.verdict import demand, known
from tests.peer.fixtures.stalled_deliveries import ARCHIVE
from tests.peer.fixtures.true_reasons import SMALL, Steps
from tests.peer.watched import calm, events, watch


@known("the last results, their pins, the reports and the change of config each wait for the one before")
def test_a_run_finishes_within_30_s_of_a_stop_if_a_sync_takes_5_s():
    faults = SlowDisk(at_s=0, for_s=120, sync_s=5, victims="everyone"), Stop(at_s=20)
    scenario = calm(3, SMALL, ARCHIVE, workload=Shape(cost_s=0.1), faults=faults, warm_up=1, duration_s=120)
    run = watch(scenario, problem=Steps(1), must_pass=False)
    took_s = events(run, "finished")[0].time - events(run, "stopping")[0].time
    demand(took_s < 30, took_s)
