"""Notice, while a member that stays is down, or for a peer that has been given up."""

import asyncio

import pytest

from evoring.peer.reconfiguration.joining import Joining
from evoring.proving.faults import Kill, Partition, Retire, Terminate
from evoring.proving.workload import Shape
from tests.peer.fixtures.notice import notice, outcome
from tests.peer.watched import calm, events, watch


@pytest.mark.parametrize(("peers", "going", "down"), [(7, 4, 1), (6, 4, 1), (7, 4, 2)])
def test_a_wave_leaves_though_fewer_than_three_that_stay_are_up(peers, going, down):
    crash = Kill(at_s=1, for_s=27, victims=tuple(range(peers - down, peers)))
    run, config, margin = outcome(calm(peers, duration_s=32, faults=(crash, notice(range(going), at_s=6))))
    assert len(events(run, "left")) == going and not events(run, "not_left")
    assert sorted(config.by_id) == list(range(going, peers)) and margin >= 0


def test_a_retired_peer_that_is_not_let_in_again_says_that_it_has_not_handed_over(monkeypatch):
    def never_let_in(stage, machines):
        monkeypatch.setattr(Joining, "apply", lambda *_, **__: asyncio.sleep(3600))

    faults = Partition(at_s=1, for_s=10, victims=(4,)), Retire(at_s=7, victims=(4,)), notice([4], at_s=18)
    run = watch(calm(5, duration_s=32, settle_s=1, finish_within_s=1, faults=faults), never_let_in, 5, must_pass=False)
    assert events(run, "removed", 4) and not events(run, "left")
    assert ["had been retired" in event.fields["message"] for event in events(run, "not_left", 4)] == [True]


@pytest.mark.parametrize(("down_s", "are_few"), [(55, False), (110, True)])
def test_a_peer_with_long_notice_waits_for_a_member_that_reboots_and_still_leaves_in_time(down_s, are_few):
    faults = Kill(at_s=1, for_s=down_s, victims=(3,)), Terminate(at_s=6, for_s=120, victims=(0,), leave_within_s=100)
    run = watch(calm(4, workload=Shape(cost_s=2), duration_s=130, faults=faults))
    assert events(run, "left", 0) and not events(run, "not_left")
    assert bool(events(run, "few_copies")) == are_few
