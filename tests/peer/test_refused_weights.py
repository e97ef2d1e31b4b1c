"""Results whose large weights a full disk refuses are in no saved state (P2)."""

from evoring.proving.faults import FullDisk, Kill
from evoring.proving.history import Evaluation
from tests.peer.fixtures.bundles import heavy
from tests.peer.watched import events, watch


def test_a_restart_does_not_date_its_state_after_results_that_it_lacks():
    faults = FullDisk(at_s=10, for_s=40, victims=(0,)), Kill(at_s=40, for_s=1, victims=(0,))
    run = watch(heavy(size=1000, duration_s=55, faults=faults))
    refused = min(each.end for each in run.history.all(Evaluation) if each.peer == 0 and each.end > run.zero_s + 10)
    report = events(run, "restart", 0)[1].fields
    assert report["outcome"] == "recovered"
    assert report["state_time"] < refused + 1
