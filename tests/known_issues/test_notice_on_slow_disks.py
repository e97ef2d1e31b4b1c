"""Leaving takes two epochs and a hand-over, each of several synced rounds: journal/slow-disks.md."""

from tests.known_issues.verdict import demand, known
from tests.peer.test_slow_drain import notice_while_a_ring_on_slow_disks_grows
from tests.peer.watched import events


@known("with syncs of 2 s, a hand-over that takes three rounds leaves no time for the removal", strict=False)
def test_every_peer_leaves_within_its_notice_while_a_ring_on_slow_disks_grows():
    run = notice_while_a_ring_on_slow_disks_grows(seed=6)
    demand(len(events(run, "left")) == 2, [event.fields["message"] for event in events(run, "not_left")])
