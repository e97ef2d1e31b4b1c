"""A peer is to leave while one of the few members that stay is down. Three copies do not fit on two disks."""

from evoring.proving.faults import Drain, Kill
from tests.peer.fixtures.copies_beside_leavers import with_submits
from tests.peer.fixtures.history_copies import SMALL
from tests.peer.fixtures.notice import notice
from tests.peer.fixtures.poor_links import acknowledged
from tests.peer.watched import calm, events, evolving, watch


def test_a_peer_with_notice_leaves_a_copy_on_every_member_that_is_up_and_the_third_follows():
    before, after = {}, {}

    def look(stage, machines):
        held = before if stage.now() < 35 else after  # by then neither is back
        held.update((peer, acknowledged(node)) for peer, node in evolving(machines).items())

    faults = Kill(at_s=12, for_s=30, victims=(3,)), notice([0], at_s=16)
    run = watch(with_submits(4, warm_up=0, duration_s=45, faults=faults), look)
    assert events(run, "left", 0) and events(run, "few_copies", 0)
    assert before[0] and before[0] <= before[1] & before[2]
    assert min(sum(id in held for held in after.values()) for id in before[0]) >= 3


def left_and_back(peers):
    faults = Drain(at_s=12, victims=(3,)), Kill(at_s=12.05, for_s=60, victims=(0,))
    run = watch(calm(peers, SMALL, warm_up=0, duration_s=90, faults=faults))
    (left,) = events(run, "left")
    return left.time, events(run, "boot", 0)[1].time


def test_a_drain_ends_while_one_of_four_that_stay_is_down():
    left_at, back_at = left_and_back(5)
    assert left_at < back_at


def test_a_drain_waits_for_the_third_of_three_that_stay_and_then_ends():
    left_at, back_at = left_and_back(4)
    assert back_at < left_at < back_at + 10
