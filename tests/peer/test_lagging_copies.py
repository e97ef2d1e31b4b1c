"""A peer evaluates no faster than its slowest healthy holder takes its islands and its history (P2)."""

import asyncio

from msgspec.structs import replace

from evoring.model.search import ArchiveSettings, IslandSettings
from evoring.peer.archive.outbox import Outbox
from evoring.peer.island_replication.replicator import Replicator
from evoring.peer.ports import History
from evoring.proving.faults import Partition
from evoring.proving.workload import Shape
from tests.peer.fixtures.founding import play
from tests.peer.fixtures.history_copies import ROWS_A_FILE, SMALL, disks  # noqa: F401
from tests.peer.fixtures.narrow_uplinks import busy_ring
from tests.peer.watched import calm, evolving, watch


def test_the_third_copy_of_the_islands_keeps_up_too(monkeypatch):
    monkeypatch.setattr(Outbox, "post", lambda *_, **__: None)  # the link is left to the islands

    async def script(ask, machines):
        lacking = []
        await asyncio.sleep(5)
        for _ in range(90):
            await asyncio.sleep(1)
            nodes = evolving(machines)
            copied = [each.version.evaluations for id in (1, 2, 3) for each in nodes[id].snapshots.of(0)]
            lacking.append(nodes[0].state.evaluations - min(copied))
        return max(lacking), nodes[0].state.evaluations

    islands = IslandSettings(count=1, population=400, founders=400)
    scenario = busy_ring(islands, ArchiveSettings(size=1), duration_s=97, mb_s=1.5)
    lacking, made = play(replace(scenario, settle_s=1), script, must_pass=False)[1]
    assert lacking < 60 and made > 80  # 60 results are 12 s of work


def test_a_peer_does_not_outrun_the_copies_of_its_history(disks, monkeypatch):  # noqa: F811
    keep, threads = History.keep, {}

    async def keep_two_rows_a_second(history, name, offset, content):
        async with threads.setdefault(history, asyncio.Lock()):
            await asyncio.sleep(len(content) / 2)
        return await keep(history, name, offset, content)

    async def script(ask, machines):
        await asyncio.sleep(150)
        nodes = evolving(machines)
        copied = sum(len(rows) for name, rows in disks[nodes[1].ctx.history].items() if name.startswith("0-"))
        return nodes[0].state.evaluations, copied

    monkeypatch.setattr(History, "keep", keep_two_rows_a_second)
    scenario = calm(2, SMALL, workload=Shape(cost_s=0.2, weights_bytes=100), warm_up=0, duration_s=152, settle_s=1)
    made, copied = play(scenario, script, must_pass=False)[1]
    assert made - copied < 100 and copied > 150


def test_a_flood_of_rows_is_never_more_than_15_seconds_of_work_for_a_narrow_holder(disks, monkeypatch):  # noqa: F811
    add, keep, threads, listeners = History.add, History.keep, {}, {}

    def add_and_announce(history, order, output, number, *rest):
        add(history, order, output, number, *rest)
        if number % ROWS_A_FILE == 0:
            listeners[history]()

    async def keep_a_file_a_second(history, name, offset, content):
        async with threads.setdefault(history, asyncio.Lock()):
            await asyncio.sleep(len(content) / ROWS_A_FILE)
        return await keep(history, name, offset, content)

    async def script(ask, machines):
        lacking = []
        await asyncio.sleep(3)
        for _ in range(60):
            await asyncio.sleep(1)
            nodes = evolving(machines)
            copied = sum(len(rows) for name, rows in disks[nodes[1].ctx.history].items() if name.startswith("0-"))
            lacking.append(nodes[0].state.evaluations - copied)
        return max(lacking), copied

    monkeypatch.setattr(History, "add", add_and_announce)
    monkeypatch.setattr(History, "keep", keep_a_file_a_second)
    monkeypatch.setattr(History, "watch_segments", lambda history, listener: listeners.update({history: listener}))
    scenario = calm(2, SMALL, workload=Shape(cost_s=0.025, weights_bytes=100), warm_up=0, duration_s=65, settle_s=1)
    lacking, copied = play(scenario, script, must_pass=False)[1]
    assert lacking <= 15 * ROWS_A_FILE and copied > 40 * ROWS_A_FILE


def test_members_that_died_while_a_holder_pulled_slowly_are_not_sent(monkeypatch):
    monkeypatch.setattr(Outbox, "post", lambda *_, **__: None)
    read_blobs, withheld = Replicator.read_blobs, []

    def note(replicator, wanted, room_bytes):
        blobs = read_blobs(replicator, wanted, room_bytes)
        offered = replicator._sending.get(wanted.receiver)
        if offered and (ref := wanted.names[0]) in offered[0].snapshot.records and not (blobs and blobs[0].name == ref):
            withheld.append(ref in replicator.committed.records)
        return blobs

    monkeypatch.setattr(Replicator, "read_blobs", note)
    islands, cut = IslandSettings(count=1, population=20, founders=20), Partition(at_s=10, for_s=12, victims=(3,))
    watch(
        replace(busy_ring(islands, ArchiveSettings(size=1), cut, duration_s=60, mb_s=1.5), settle_s=0), must_pass=False
    )
    assert withheld and not any(withheld)  # none of them was alive
