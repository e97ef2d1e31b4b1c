"""The standing order is due on time, whatever happens to the peers that watch the clock."""

import asyncio

import pytest
from msgspec.structs import replace

from evoring.model.search import MemberSettings
from evoring.peer.consensus.register import Register
from evoring.peer.membership.placement import ring_order
from evoring.peer.reconfiguration import standing_order
from evoring.peer.reconfiguration.coordinator import Coordinator
from evoring.peer.termination.token import TokenRing
from evoring.proving.faults import ClockJump, Join, Leave, Partition, PowerLoss, Terminate
from tests.peer.fixtures.standing_order import retired_at
from tests.peer.watched import calm, events, evolving, watch


def ordered(after_s, **changes):
    scenario = calm(8, **changes)
    search = replace(scenario.search, members=MemberSettings(retire_after_s=after_s))
    return replace(scenario, search=search)


def test_it_is_on_time_though_no_machine_lives_that_long():
    swaps = [
        (Terminate(at_s=2 + 2 * n, victims=(n + 1,), leave_within_s=10), Join(at_s=2 * n, victims=(n + 8,)))
        for n in range(20)
    ]
    faults = (Leave(at_s=1, victims=(0,)), *(fault for swap in swaps for fault in swap))
    times = retired_at(watch(ordered(30, spare=20, duration_s=50, faults=faults)))
    assert list(times) == [0] and 31 < times[0] < 41


def test_its_clock_outlasts_a_requeue_and_it_ends_the_wait_after_it():
    requeue = Terminate(at_s=16, for_s=30, victims=tuple(range(1, 8)))
    run = watch(ordered(20, duration_s=70, faults=(Leave(at_s=1, victims=(0,)), requeue)))
    assert 49 < retired_at(run)[0] < 60  # 15 s of the 20 had passed, and none while the ring was down
    assert all(events(run, "voting", peer)[-1].time - run.zero_s < 62 for peer in range(1, 8))


def test_the_heal_of_a_split_retires_nobody():
    faults = Partition(at_s=1, for_s=30, victims=(0, 1, 2)), PowerLoss(at_s=35, for_s=1, victims=(3,))
    assert retired_at(watch(ordered(10, duration_s=45, faults=faults))) == {}


def test_no_second_counts_twice_among_peers_whose_clocks_tick_apart():
    def gossip(stage, machines):
        tables = [node.ctx.members for node in evolving(machines).values()]
        for table in tables:
            table.merge([row for other in tables if (row := other.rows.get(0)) and not row.up])

    skews = (ClockJump(victims=(peer,), by_s=peer / 8) for peer in range(1, 8))
    run = watch(ordered(20, duration_s=35, faults=(*skews, Leave(at_s=1, victims=(0,)))), gossip, every_s=0.05)
    assert 21 < retired_at(run)[0] < 31


def test_it_does_not_wait_for_a_token_that_is_lost(monkeypatch):
    monkeypatch.setattr(TokenRing, "_make", lambda ring, event: None)
    scenario = ordered(4, duration_s=15, finish_within_s=1, faults=(Leave(at_s=1, victims=(0,)),))
    assert 5 < retired_at(watch(scenario, must_pass=False))[0] < 11


@pytest.mark.parametrize("second", [ring_order(8)[1], 7])
def test_it_is_on_time_whoever_dies_just_before(second):
    faults = Leave(at_s=1, victims=(0,)), Leave(at_s=7.5, victims=(second,))
    assert retired_at(watch(ordered(4, duration_s=12, settle_s=0, faults=faults)))[0] < 11


def test_it_goes_on_while_no_config_can_be_agreed(monkeypatch):
    monkeypatch.setattr(Coordinator, "ask", lambda coordinator: asyncio.sleep(3600))
    monkeypatch.setattr(standing_order, "ACTORS", 1)
    faults = Leave(at_s=1, victims=(3,)), Leave(at_s=6, victims=(5,))
    assert retired_at(watch(ordered(4, duration_s=18, settle_s=0, faults=faults)))[5] < 16


def test_it_does_not_go_by_the_answers_of_peers_that_have_died_since(monkeypatch):
    quorum_round = Register.quorum_round

    async def slow(register, *arguments, thorough=False, **options):
        replies = await quorum_round(register, *arguments, thorough=thorough, **options)
        await asyncio.sleep(12 * (thorough and len(register._ctx.members.up) == 7))
        return replies

    monkeypatch.setattr(Register, "quorum_round", slow)
    faults = Leave(at_s=1, victims=(7,)), PowerLoss(at_s=12, for_s=13, victims=(1, 2))
    assert not retired_at(watch(ordered(4, duration_s=26, settle_s=0, faults=faults), must_pass=False))
