"""A drain is two changes of config and a hand-over, and each of their steps waits for the disks."""

import asyncio
import contextvars

import pytest
from msgspec.structs import replace

from evoring.peer.archive.repair import Repair
from evoring.peer.archive.writes import Writer
from evoring.peer.consensus.register import Register
from evoring.peer.membership.members import Wish
from evoring.peer.reconfiguration.command import Command
from evoring.peer.reconfiguration.coordinator import Coordinator
from evoring.peer.waiting import now
from evoring.proving.faults import Join, SlowDisk, Terminate
from evoring.proving.workload import Shape
from tests.peer.fixtures.configure import follow
from tests.peer.fixtures.history_copies import SMALL
from tests.peer.watched import calm, events, evolving, watch


def drain_on_slow_disks_s(seed=0):
    async def script(stage, machines):
        await asyncio.sleep(19.8)
        node = evolving(machines)[2]
        node.ctx.spawn(node.operator.drain(Command(None), [1]))
        return stage.now()

    slow = SlowDisk(at_s=8, sync_s=2.5, victims="everyone")
    scenario = calm(7, SMALL, workload=Shape(cost_s=0.3), warm_up=0, duration_s=80, settle_s=0, faults=(slow,))
    run, began = follow(replace(scenario, seed=seed), script)
    return events(run, "left")[0].time - began


@pytest.mark.parametrize("seed", range(24))
def test_a_drain_takes_under_30_s_with_syncs_of_two_and_a_half_seconds(seed):
    assert drain_on_slow_disks_s(seed) < 30


def test_a_leaver_confirms_no_pin_that_it_syncs_after_its_hand_over_has_begun(monkeypatch):
    on_promote, confirmed = Writer._on_promote, []

    async def note(writer, request, sender):
        ids = await on_promote(writer, request, sender)
        if not writer._ctx.members.stays(writer._ctx.me):
            confirmed.append(ids)
        return ids

    monkeypatch.setattr(Writer, "_on_promote", note)
    for seed in (2, 3, 6):
        drain_on_slow_disks_s(seed)
    assert confirmed and not any(confirmed)


@pytest.mark.parametrize("seed", range(8))
def test_a_peer_leaves_within_its_notice_while_a_ring_on_slow_disks_grows(seed):
    slow, join = SlowDisk(at_s=0, victims="everyone", sync_s=2.0), Join(at_s=5, victims=(8, 9, 10))
    notice = Terminate(at_s=13, victims=(1, 2), leave_within_s=30)
    run = watch(calm(8, spare=3, duration_s=55, settle_s=10, faults=(slow, join, notice), seed=seed))
    assert len(events(run, "left")) == 2, [event.fields["message"] for event in events(run, "not_left")]


def test_the_removal_waits_neither_for_a_promise_nor_for_a_best_to_be_written_back(monkeypatch):
    quorum_round, read, waits = Register.quorum_round, Register.read_with_writeback, []
    changing = contextvars.ContextVar("changing", default=False)

    async def note_the_caller(register, *arguments, **options):
        changing.set(len(arguments) > 3)  # only a change says whether it needs the scores
        return await read(register, *arguments, **options)

    async def note_a_wait(register, *arguments, **options):
        began, wishes = now(), {row.wish for row in register._ctx.members.table()}
        is_removal = Wish.GO in wishes or len(register._ctx.config.members) == 6
        replies = await quorum_round(register, *arguments, **options)
        if changing.get() and is_removal and now() - began > 1 and not register.run_state.stop_reason:
            waits.append(now() - began)
        return replies

    def outlast_the_promise(repair, *arguments, has_handed_over=Repair.has_handed_over):
        """A quicker hand-over leaves no time to promise ahead."""
        asked_at.append(now())
        return has_handed_over(repair, *arguments) and now() > asked_at[0] + 10

    asked_at = []
    monkeypatch.setattr(Repair, "has_handed_over", outlast_the_promise)
    monkeypatch.setattr(Register, "read_with_writeback", note_the_caller)
    monkeypatch.setattr(Register, "quorum_round", note_a_wait)
    drain_on_slow_disks_s()
    assert len(waits) == 2  # the proposal and the decision. The leaver has no vote by then, so nothing is joint


def test_votes_wait_while_peers_with_notice_hand_over_on_slow_disks(monkeypatch):
    wishes_of, is_vote_considered = Coordinator._wishes, []

    def note(coordinator):
        members, wishes = coordinator._ctx.members, wishes_of(coordinator)
        wished = {row.peer: row.wish for row in members.table()}
        is_handing_over = any(wished.get(peer) == Wish.LEAVE and not members.stays(peer) for peer in (1, 2))
        if is_handing_over and coordinator._reconfigurer.has_slow_disks and 8 in wished:  # as if 8 had just caught up
            rows = [replace(row, wish=Wish.VOTE) if row.peer == 8 else row for row in members.table()]
            with monkeypatch.context() as patch:
                patch.setattr(type(members), "table", lambda _: rows)
                is_vote_considered.append(8 in wishes_of(coordinator))
        return wishes

    monkeypatch.setattr(Coordinator, "_wishes", note)
    slow, join = SlowDisk(at_s=0, victims="everyone", sync_s=2.0), Join(at_s=5, victims=(8, 9, 10))
    notice = Terminate(at_s=13, victims=(1, 2), leave_within_s=30)
    watch(calm(8, spare=3, duration_s=55, settle_s=10, faults=(slow, join, notice)))
    assert is_vote_considered and not any(is_vote_considered)
