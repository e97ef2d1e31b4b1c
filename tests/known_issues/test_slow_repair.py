"""A copy takes a read and a write, and each waits for the syncs before it. Real disks sync more often than these."""

from tests.known_issues.verdict import demand, known
from tests.peer.test_slow_repair import without_a_new_copy_after_30_s


@known("a copy waits for several syncs in a row")
def test_entries_get_a_third_copy_within_30_s_on_very_slow_disks():
    lacking = without_a_new_copy_after_30_s(12, 210, 400_000)
    demand(not lacking, len(lacking))
