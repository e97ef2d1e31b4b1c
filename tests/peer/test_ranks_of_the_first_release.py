"""0.2.0 dropped results that beat its bar, and format 2 forgot that bar. Neither leaves a trace on a disk (P8)."""

import asyncio
import sqlite3
from contextlib import closing
from pathlib import Path

import pytest

from evoring.migrate import format1, index
from evoring.migrate.step import Source
from evoring.model.search import ArchiveSettings, IslandSettings
from evoring.peer.search.breeder import Breeder
from evoring.peer.storage import leaders, meta, schema
from evoring.proving.faults import PowerLoss
from evoring.proving.workload import Shape
from tests.peer.fixtures.configure import follow
from tests.peer.fixtures.recover import insist
from tests.peer.watched import calm

LOW_BAR = [(-1e9, bytes([number]) * 16) for number in range(64)]


@pytest.mark.parametrize(("bar", "size", "sure"), [(LOW_BAR, 300, 256), ([], 300, 150), (LOW_BAR, 100, 100)])
def test_only_ranks_that_cannot_have_been_dropped_are_exact_until_the_search_passes_them(monkeypatch, bar, size, sure):
    read, run, is_resting = leaders.read, Breeder.run, [True]

    def migrate_and_read(connection):
        with closing(sqlite3.connect(":memory:")) as old:
            schema.create(old)
            meta.put(old, format1.BAR, bar)
            index.gather(old, Source(Path(), archive=ArchiveSettings(size=size)))
            coverage, ranks = read(connection)
            return coverage.merge(read(old)[0]), ranks

    async def run_later(breeder):
        while is_resting:
            await asyncio.sleep(0.5)
        await run(breeder)

    async def script(stage, machines):
        async def exact_to():
            return (await insist(machines[0], "top", size)).exact_to

        await asyncio.sleep(12)
        seen = [await exact_to()]
        monkeypatch.setattr(leaders, "read", migrate_and_read)
        monkeypatch.setattr(Breeder, "run", run_later)
        await asyncio.sleep(16)
        seen.append(await exact_to())
        is_resting.clear()
        await asyncio.sleep(12)
        return [*seen, await exact_to()]

    upgrade = PowerLoss(at_s=15, for_s=1, victims=(0, 1, 2))
    times = {"warm_up": 0, "duration_s": 45, "settle_s": 1, "finish_within_s": 1}
    islands, workload = IslandSettings(count=1, population=2), Shape(cost_s=0.08, weights_bytes=100, trend=5)
    scenario = calm(3, islands, ArchiveSettings(size=size), faults=(upgrade,), workload=workload, **times)
    assert follow(scenario, script)[1] == [size, sure, size]
