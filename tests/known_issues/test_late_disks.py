"""What journal/bugs/late-backup-stops-a-recovered-ring.md leaves open."""

import asyncio

from evoring.proving.faults import Join, Kill, Leave, Partition, Recover
from tests.known_issues.verdict import demand, known
from tests.peer.test_founding import play
from tests.peer.test_late_disks import KEPT, context, settings_after_a_late_disk
from tests.peer.watched import calm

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


@known("a progress row does not say which history gave out its id")
def test_a_late_disk_does_not_hide_the_work_of_a_newcomer_whose_id_it_knew_as_another_peers():
    async def script(_, machines):
        await asyncio.sleep(95)
        newcomer = context(machines[4])
        assert newcomer.me == 3
        return {each.processes[0].peer.node.progress.rows[3].session for each in machines[:2]} == {newcomer.session}

    before = Kill(at_s=10, for_s=34, victims=(0,)), Join(at_s=14, victims=(3,)), Kill(at_s=22, for_s=1, victims=(3,))
    loss = Leave(at_s=40, victims=(2, 3)), Kill(at_s=40, for_s=30, victims=(1,))
    after = Recover(at_s=50, victims=(0,)), Join(at_s=58, victims=(4,))
    _, is_heard = play(calm(3, spare=2, warm_up=0, duration_s=100, faults=(*before, *loss, *after)), script)
    demand(is_heard, "the others keep the dead peer's progress row")
