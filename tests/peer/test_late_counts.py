"""`status` never shows a loss as 0: not on a full core, nor after the finish. Nor does it show one that is over."""

import asyncio

import pytest

from evoring.model.candidate import structure_id
from evoring.peer.archive.promotion import Promoter
from evoring.peer.rpc.health import Health
from evoring.peer.search.islands import Islands
from evoring.proving.faults import Choice, Partition, Stop
from evoring.proving.sim.disk import Medium
from tests.peer.fixtures.census import ask
from tests.peer.fixtures.configure import follow
from tests.peer.fixtures.lost_entries import PEERS, an_entry, holders_of, ring, said, wipe
from tests.peer.fixtures.submits import Inheriting, poor
from tests.peer.fixtures.true_status import as_known
from tests.peer.watched import evolving

ID = structure_id(poor(61)[-1])
PROMOTE = Promoter.run


@pytest.fixture(autouse=True)
def only_the_archive_has_it(monkeypatch):
    add, note_best = Islands.add, Islands.note_best  # an island would bring the poor entry back
    monkeypatch.setattr(Islands, "add", lambda own, at, new, *more: new.id != ID and add(own, at, new, *more))
    monkeypatch.setattr(Islands, "note_best", lambda own, new, *more: new.id != ID and note_best(own, new, *more))
    monkeypatch.setattr(Promoter, "run", lambda _: asyncio.sleep(0))


def test_an_unfound_entry_is_counted_until_it_is_called_lost(monkeypatch):
    async def script(stage, machines):
        await asyncio.sleep(10)
        holders = holders_of(machines, await an_entry(machines))
        for peer in holders:
            machines[peer].take_down("kill")
        await asyncio.sleep(15)
        survivor, counts = machines[min(evolving(machines))], []
        for peer in holders:
            machines[peer].medium = Medium()
            machines[peer].launch([each.address for each in machines], "empty")
        for second in range(30):
            monkeypatch.setattr(Health, "is_overloaded", second < 15)
            status = await ask(stage, survivor, as_known)
            counts.append((status.unfound_entries, status.lost_entries))
            await asyncio.sleep(1)
        return counts

    counts = follow(ring(size=1), script, Inheriting())[1]
    assert (counts[0], counts[-1]) == ((1, 0), (0, 1))
    assert (0, 0) not in counts


@pytest.mark.parametrize("state", ["is_overloaded", "is_crowded"])
def test_a_loss_is_counted_in_time_on_a_full_core_while_readers_take_every_census(monkeypatch, state):
    async def script(stage, machines):
        await asyncio.sleep(10)
        holders = holders_of(machines, await an_entry(machines))
        reader = next(machines[peer] for peer in range(PEERS) if peer not in holders)
        await asyncio.sleep(5)
        monkeypatch.setattr(Health, state, True)
        await wipe(machines, holders)
        for _ in range(15):
            await ask(stage, reader, lambda api: api.node.census.take())
            await asyncio.sleep(1)
        return await said(stage, machines)

    assert follow(ring(size=1, duration_s=35), script, Inheriting())[1] == {1}


def test_a_finished_ring_that_keeps_serving_counts_the_unfound(monkeypatch):
    monkeypatch.setattr(Promoter, "run", PROMOTE)

    async def script(stage, machines):
        await asyncio.sleep(10)
        holders = holders_of(machines, await an_entry(machines))
        await asyncio.sleep(10)
        assert evolving(machines)[0].register.finished
        for peer in holders:
            machines[peer].take_down("kill")
        await asyncio.sleep(15)
        return await said(stage, machines, "unfound_entries")

    (count,) = follow(ring(Stop(at_s=13), size=1, duration_s=40), script, Inheriting())[1]
    assert count >= 1


def test_no_leaders_are_called_lost_once_their_holders_are_back():
    async def script(stage, machines):
        seen = set()
        await asyncio.sleep(10)
        while stage.now() < 24:
            status = await ask(stage, machines[0], as_known)
            seen.add((bool(status.down), any(each.kind == "lost_leaders" for each in status.obstacles)))
            await asyncio.sleep(0.05)
        return seen

    cut = Partition(at_s=10, for_s=8, victims=Choice(choose="neighbours", first=0, skip=3, count=3))
    seen = follow(ring(cut, size=100, duration_s=25), script, Inheriting())[1]
    assert (True, True) in seen and (False, True) not in seen
