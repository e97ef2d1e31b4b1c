"""What a ring answers, acknowledges and archives around a join, a split or a restore (P1, P8)."""

import asyncio

import pytest
from msgspec.structs import replace

from evoring import Result
from evoring.model.record import seal
from evoring.peer.archive import writes
from evoring.peer.archive.writes import Kept, Writer
from evoring.peer.membership.placement import ring_order
from evoring.proving.faults import Join, Kill, Partition, PowerLoss, Stop
from evoring.proving.history import Call, Exit
from tests.peer.fixtures.changing_rings import ring
from tests.peer.fixtures.founding import play
from tests.peer.watched import events, evolving, watch


def test_ranks_are_exact_soon_after_a_join_while_other_members_are_absent():
    async def script(ask, machines):
        await asyncio.sleep(24)
        return [await ask(peer, "top", 10) for peer in (0, 7, 8)]

    faults = PowerLoss(at_s=5, for_s=25, victims=(2, 4)), Join(at_s=12, victims=(7, 8))
    _, tops = play(ring(7, *faults, spare=2, duration_s=30), script)
    assert [top.exact_to for top in tops] == [10] * 3


@pytest.mark.parametrize("healed_s", [9, 12, 20])
def test_a_run_that_is_stopped_during_a_split_finishes_with_every_leader_archived(healed_s):
    split = Partition(at_s=3, for_s=healed_s - 3, victims=tuple(ring_order(7)[:3]))
    run = watch(ring(7, split, Stop(at_s=8), duration_s=healed_s))
    finished = events(run, "finished")[0].time
    archived = {event.fields["id"] for event in events(run, "archived") if event.time <= finished}
    top = [call for call in run.history.all(Call) if call.operation == "top"][-1]
    assert top.exact_to == 10 and {id for id, _ in top.candidates[:10]} <= archived


def test_a_write_that_its_coordinator_gave_too_few_copies_is_not_acknowledged(monkeypatch):
    """As from a coordinator that still knows a ring of two."""
    coordinate, written = Writer._coordinate, []
    records = [seal(bytes([number]) * 16, b"1", (), Result(-1.0)) for number in range(2)]

    async def two_copies_of_the_first(writer, request, sender):
        kept = await coordinate(writer, request, sender)
        return Kept(kept.holders[:2]) if request.record.id == records[0].id else kept

    async def write(node):
        written.extend([await node.writer.write(record, True, False) for record in records])

    def look(stage, machines):
        if round(stage.now()) == 6:
            node = evolving(machines)[0]
            stage.clock.post(stage.now(), machines[0].processes[0].loop, lambda: node.ctx.spawn(write(node)))

    monkeypatch.setattr(Writer, "_coordinate", two_copies_of_the_first)
    watch(ring(4, duration_s=8), look, must_pass=False)  # the checker does not know these records
    assert written[0] is None and len(written[1].holders) == 3


def test_a_write_is_not_acknowledged_if_the_ring_grows_just_after_its_coordinator_has_answered(monkeypatch):
    first_successes, writers, written = writes.first_successes, [], []

    async def then_a_third_member_joins(*arguments):
        successes = await first_successes(*arguments)
        for task, node in writers:
            if task is asyncio.current_task() and written:
                node.register.copies = 3
        return successes

    async def write(node):
        writers.append((asyncio.current_task(), node))
        for number in range(2):
            written.append(await node.writer.write(seal(bytes([number]) * 16, b"1", (), Result(-1.0)), True, False))
        node.register.copies = 2

    def look(stage, machines):
        if round(stage.now()) == 6:
            node = evolving(machines)[0]
            stage.clock.post(stage.now(), machines[0].processes[0].loop, lambda: node.ctx.spawn(write(node)))

    monkeypatch.setattr(writes, "first_successes", then_a_third_member_joins)
    watch(ring(2, duration_s=8), look, must_pass=False)  # the checker does not know these records
    assert len(written[0].holders) == 2 and written[1] is None


@pytest.mark.parametrize("backups", ["files", "snapshots"])
def test_no_peer_exits_when_restored_founders_take_a_newcomer_and_the_later_members_return(backups):
    later = (3, 4, 5, 6)
    faults = (
        Join(at_s=5, victims=later),
        Kill(at_s=20, for_s=2, victims=(0, 1, 2), disk="old", old_by_s=17),
        PowerLoss(at_s=20, for_s=20, victims=later),
        Join(at_s=26, victims=(7,)),
    )
    scenario, ids = ring(3, *faults, spare=5, duration_s=90), []

    def look(stage, machines):
        ids.append(sorted(node.ctx.me for node in evolving(machines).values()))

    run = watch(replace(scenario, machines=replace(scenario.machines, backups=backups)), look, every_s=85)
    assert len(set(ids[0])) == 8
    assert {each.how for each in run.history.all(Exit)} == {"kill", "power_loss"}
