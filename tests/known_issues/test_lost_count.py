"""When `status` is late to count lost entries. See journal/blackbox-on-0.6.0.md."""

import asyncio

import pytest

from evoring.model.candidate import structure_id
from evoring.peer.archive.promotion import Promoter
from evoring.peer.rpc.health import Health
from evoring.peer.search.islands import Islands
from evoring.proving.sim.disk import Medium
from tests.known_issues.verdict import demand, known
from tests.peer.fixtures.census import ask
from tests.peer.fixtures.configure import follow
from tests.peer.fixtures.lost_entries import an_entry, holders_of, ring
from tests.peer.fixtures.submits import Inheriting, poor
from tests.peer.fixtures.true_status import as_known
from tests.peer.watched import evolving

ID = structure_id(poor(61)[-1])


@pytest.fixture(autouse=True)
def only_the_archive_has_it(monkeypatch):
    add, note_best = Islands.add, Islands.note_best  # an island would bring the poor entry back
    monkeypatch.setattr(Islands, "add", lambda own, at, new, *more: new.id != ID and add(own, at, new, *more))
    monkeypatch.setattr(Islands, "note_best", lambda own, new, *more: new.id != ID and note_best(own, new, *more))
    monkeypatch.setattr(Promoter, "run", lambda _: asyncio.sleep(0))


@known("the last verdict is hidden once every member is up, and an overloaded peer puts off the next")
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
    demand((0, 0) not in counts, f"{counts.count((0, 0))} s without a count")
