"""A leaver goes once every state that it holds is on three peers that stay, and no sooner. Those make the rest."""

import pytest
from msgspec.structs import replace

from evoring.peer.island_replication.replica import SavedStateReplica
from evoring.peer.membership.placement import ring_order
from evoring.peer.replication.offers import Answer, Stored
from evoring.proving.faults import Drain, Kill
from tests.peer.fixtures.history_copies import SMALL
from tests.peer.watched import calm, events, evolving, watch

OWNER, DRAINED, SECOND, THIRD, HEIR, LAST = ring_order(6)
HELD_UP_UNTIL_S = 16


def drain(monkeypatch, of, is_held_up, *faults, bundle_bytes=0, **ring):
    """Some peers take no copy of one state for a while. Gives when the leaver went, and each second's holders."""
    on_offer, times, holders = SavedStateReplica._on_offer, [0], {}

    def late(replica, owner, *rest):
        is_late = owner == of and times[-1] < HELD_UP_UNTIL_S and is_held_up(replica._ctx)
        return Answer(Stored.NOT_YET) if is_late else on_offer(replica, owner, *rest)

    def look(stage, machines):
        times.append(round(stage.now()))
        holders[times[-1]] = {id for id, node in evolving(machines).items() if node.snapshots.of(of)} - {of, DRAINED}

    monkeypatch.setattr(SavedStateReplica, "_on_offer", late)
    scenario = calm(6, SMALL, warm_up=0, duration_s=35, faults=(Drain(at_s=10, victims=(DRAINED,)), *faults))
    workload = replace(scenario.workload, bundle_bytes=bundle_bytes)
    run = watch(replace(scenario, ring=replace(scenario.ring, **ring), workload=workload), look)
    return events(run, "left")[0].time, holders


def test_the_owner_gives_its_state_a_third_holder_once_a_drained_one_has_gone(monkeypatch):
    left_at, holders = drain(monkeypatch, OWNER, lambda ctx: ctx.me in (HEIR, LAST))
    assert left_at < HELD_UP_UNTIL_S and all(holders[time] >= {SECOND, THIRD} for time in range(10, 35))
    assert holders[HELD_UP_UNTIL_S + 3] >= {SECOND, THIRD, HEIR}


def test_a_drained_holder_waits_while_only_the_owner_would_have_its_state(monkeypatch):
    left_at, _ = drain(monkeypatch, OWNER, lambda ctx: ctx.me != DRAINED)
    assert left_at > HELD_UP_UNTIL_S


def test_a_drained_holder_waits_while_the_owner_would_have_one_holder(monkeypatch):
    left_at, _ = drain(monkeypatch, OWNER, lambda ctx: ctx.me not in (DRAINED, SECOND))
    assert HELD_UP_UNTIL_S < left_at < HELD_UP_UNTIL_S + 5


@pytest.mark.parametrize("bundle_bytes", [0, 200_000])
def test_a_drained_peer_waits_for_a_third_copy_of_its_own_islands(monkeypatch, bundle_bytes):
    left_at, _ = drain(monkeypatch, DRAINED, lambda ctx: ctx.me not in (SECOND, THIRD), bundle_bytes=bundle_bytes)
    assert HELD_UP_UNTIL_S < left_at < HELD_UP_UNTIL_S + 5


def test_a_drained_holder_waits_for_two_others_if_the_owner_is_down(monkeypatch):
    down = Kill(at_s=6, for_s=20, victims=(OWNER,))
    left_at, _ = drain(monkeypatch, OWNER, lambda ctx: ctx.me not in (DRAINED, SECOND), down)
    assert left_at > HELD_UP_UNTIL_S


def test_a_drained_peer_waits_for_a_second_copy_of_its_own_islands(monkeypatch):
    left_at, _ = drain(monkeypatch, DRAINED, lambda ctx: ctx.me != SECOND)
    assert left_at > HELD_UP_UNTIL_S


@pytest.mark.parametrize("is_remote", [False, True])
def test_two_copies_in_one_zone_do_not_let_a_drained_peer_go(monkeypatch, is_remote):
    left_at, _ = drain(monkeypatch, DRAINED, lambda ctx: ctx.is_remote(DRAINED) == is_remote, sites=2, zones=True)
    assert left_at > HELD_UP_UNTIL_S


@pytest.mark.parametrize("of", [OWNER, DRAINED])
def test_nor_do_two_copies_on_one_machine(monkeypatch, of):
    """Its three peers may have a single disk."""

    def is_held_up(ctx):
        return ctx.me != DRAINED and ctx.config.place_of(ctx.me).host != ctx.config.place_of(of).host

    left_at, _ = drain(monkeypatch, of, is_held_up, hosts=2)
    assert left_at > HELD_UP_UNTIL_S
