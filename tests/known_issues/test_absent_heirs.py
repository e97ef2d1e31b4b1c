"""A peer is to leave while one of the three members that stay is down."""

import pytest

from evoring.proving.faults import Drain, Kill
from tests.known_issues.verdict import demand, known
from tests.peer.fixtures.copies_beside_leavers import with_submits
from tests.peer.fixtures.history_copies import SMALL
from tests.peer.fixtures.notice import notice
from tests.peer.fixtures.poor_links import acknowledged
from tests.peer.watched import calm, events, evolving, watch


@known("a peer with notice goes in any case, and no third disk can take a copy")
def test_a_peer_that_leaves_on_notice_leaves_three_copies_with_the_members():
    held = {}

    def look(stage, machines):
        if stage.now() < 35:  # neither is back yet
            held.update((peer, acknowledged(node)) for peer, node in evolving(machines).items())

    faults = Kill(at_s=12, for_s=30, victims=(3,)), notice([0], at_s=16)
    run = watch(with_submits(4, warm_up=0, duration_s=45, faults=faults), look)
    members = held.keys() - {each.peer for each in events(run, "left")}
    fewest = min(sum(id in held[peer] for peer in members) for id in held[0])
    assert fewest >= 2
    demand(fewest == 3, fewest)


@known("a drain wants three copies, and has no deadline")
@pytest.mark.parametrize("peers", [4, 5])
def test_a_drain_ends_while_one_of_few_that_stay_is_down(peers):
    faults = Drain(at_s=12, victims=(3,)), Kill(at_s=12.05, for_s=60, victims=(0,))
    run = watch(calm(peers, SMALL, warm_up=0, duration_s=90, faults=faults))
    (left,) = events(run, "left")
    demand(left.time < events(run, "boot", 0)[1].time, left.time)
