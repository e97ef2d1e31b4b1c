"""Leaving takes two epochs, each of several synced rounds: journal/mass-drain.md."""

from evoring.proving.faults import Join, SlowDisk, Terminate
from tests.known_issues.verdict import demand, known
from tests.peer.watched import calm, events, watch


@known("with syncs of 2 s, a ring that is letting others in does not agree on a leave within 30 s")
def test_a_peer_leaves_within_its_notice_while_a_ring_on_slow_disks_grows():
    slow, join = SlowDisk(at_s=0, victims="everyone", sync_s=2.0), Join(at_s=5, victims=(8, 9, 10))
    notice = Terminate(at_s=13, victims=(1, 2), leave_within_s=30)
    for seed in range(8):  # about half of them fail
        run = watch(calm(8, spare=3, duration_s=55, settle_s=10, faults=(slow, join, notice), seed=seed))
        demand(len(events(run, "left")) == 2, [event.fields["message"] for event in events(run, "not_left")])
