"""See journal/aged-disks.md."""

from msgspec.structs import replace

from evoring.model.search import ArchiveSettings
from evoring.proving.faults import SlowDisk
from tests.known_issues.verdict import demand, known
from tests.peer.test_history_copies import SMALL
from tests.peer.watched import calm, events, watch


@known("a holder that is only as slow as all the others gets a stand-in")
def test_disks_that_are_all_slow_are_given_no_spare_copies_of_whole_segments():
    fault = SlowDisk(at_s=1, for_s=50, sync_s=14, victims="everyone")
    scenario = calm(8, SMALL, ArchiveSettings(size=100), warm_up=5, duration_s=55, faults=(fault,))
    ring, workload = replace(scenario.ring, aged_archive_mb=0.5), replace(scenario.workload, weights_bytes=2000)
    supplied = (each.fields for each in events(watch(replace(scenario, ring=ring, workload=workload)), "supplied"))
    copies = {(each["segment"], each["holder"]) for each in supplied if each["entries"] > 40}
    assert len(copies) >= 8 * 3
    demand(len(copies) == 8 * 3, len(copies))
