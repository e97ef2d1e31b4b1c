"""What journal/bugs/late-backup-stops-a-recovered-ring.md leaves open."""

from evoring.proving.faults import Kill, Leave, Partition, Recover
from tests.known_issues.verdict import demand, known
from tests.peer.test_late_disks import KEPT, settings_after_a_late_disk

LATE = Kill(at_s=40, for_s=30, victims=(1,))


@known("a member that has run all along skips no epochs, though it was cut off and has missed some")
def test_a_late_disk_undoes_nothing_after_a_recover_at_a_member_that_was_cut_off():
    cut = Partition(at_s=14, for_s=30, victims=(0,))
    found = settings_after_a_late_disk(cut, LATE, Leave(at_s=40, victims=(2,)), must_pass=False)
    demand(found == KEPT, f"sizes and voters: {found}")


@known("two histories that have each skipped epochs once are ordered by their other epochs")
def test_a_disk_from_after_an_earlier_restore_undoes_nothing():
    earlier = Leave(at_s=10, victims=(2,)), Kill(at_s=10, for_s=1, victims=(1,)), Recover(at_s=14, victims=(1,))
    found = settings_after_a_late_disk(Kill(at_s=10, for_s=34, victims=(0,)), *earlier, LATE, must_pass=False)
    demand(found == KEPT, f"sizes and voters: {found}")
