"""It is a result that is archived, and not every result of its structure (P1)."""

import asyncio

import pytest

from evoring.model.candidate import Result
from evoring.model.record import seal
from evoring.peer.archive.store import label_of
from evoring.peer.archive.writes import Writer
from evoring.peer.search.better import BetterResults
from evoring.peer.storage import archive
from evoring.peer.storage.archive import Retention
from tests.peer.fixtures import census as census_fixtures
from tests.peer.fixtures.configure import follow
from tests.peer.fixtures.submits import ISLANDS, QUICK, Inheriting
from tests.peer.watched import calm, evolving


def test_a_better_result_that_was_called_archived_outlives_its_first_holder(monkeypatch):
    async def keep(writer, request, sender, plain=Writer._keep):
        is_lost = request.record.fitness == better and writer._ctx.me != 0
        return None if is_lost else await plain(writer, request, sender)

    async def script(stage, machines):
        async def offer(api):
            node = api.node
            results = BetterResults(node.ctx, node.state.islands, node.archive, node.writer, node.index)
            node.ctx.spawn(results._keep(record, node.archive.label(record.id), 0))
            while node.archive.score(record.id) != better:
                await asyncio.sleep(0.01)

        id = (await machines[0].request("submit", {"f": worse})).id
        record = seal(bytes.fromhex(id), b'{"f":%d}' % worse, (), Result(better))
        await census_fixtures.ask(stage, machines[0], offer)
        before = await machines[0].request("get", id)
        machines[0].take_down("kill")
        await asyncio.sleep(10)
        return before, await machines[1].request("get", id)

    worse, better = -2, -1
    monkeypatch.setattr(Writer, "_keep", keep)
    before, after = follow(calm(3, ISLANDS, workload=QUICK, warm_up=0, duration_s=30), script, Inheriting())[1]
    assert not before.archived or after.fitness >= before.fitness
    assert after.archived


@pytest.mark.parametrize("worse", [-100, 100])
def test_a_better_result_is_shown_as_archived_once_it_has_its_copies_and_no_sooner(worse):
    async def script(stage, machines):
        id = (await machines[0].request("submit", {"f": worse})).id
        record, seen = seal(bytes.fromhex(id), b'{"f":%d}' % worse, (), Result(worse + 1)), []
        await asyncio.sleep(5)
        await census_fixtures.ask(
            stage, machines[0], lambda api: api.node.archive.put([record], {record.id: Retention.LEADER})
        )
        for _ in range(30):
            found = await machines[1].request("get", id)
            copies = sum(node.archive.score(record.id) == worse + 1 for node in evolving(machines).values())
            seen.append((found.fitness, found.archived, copies))
            await asyncio.sleep(0.5)
        return seen

    seen = follow(calm(3, ISLANDS, workload=QUICK, warm_up=0, duration_s=30), script, Inheriting())[1]
    assert (seen[0], seen[-1]) == ((worse + 1, False, 1), (worse + 1, True, 3))
    assert all(copies == 3 for _, archived, copies in seen if archived)


@pytest.mark.parametrize("news", ["label", "record", "label during the write"])
def test_news_that_a_worse_result_is_archived_only_pins_the_better(news):
    id = bytes(16)
    worse, better = (seal(id, b"1", (), Result(fitness)) for fitness in (-2, -1))

    async def tell(api):
        store, spawn = api.node.archive, api.node.ctx.spawn
        await store.put([worse], {id: Retention.PINNED})
        writing = spawn(store.put([better], {id: Retention.LEADER}))
        await (asyncio.sleep(0) if news == "label during the write" else writing)
        if news == "record":
            await store.put([worse], {id: Retention.ARCHIVED})
        else:
            await store.follow_retentions([label_of(worse, 1, Retention.ARCHIVED)])
        await writing
        label, on_disk = store.label(id), await api.node.ctx.store.read(lambda c: archive.retention_of(c, id))
        await store.drop([label])
        return label.score, label.retention, on_disk

    async def script(stage, machines):
        await asyncio.sleep(2)
        return await census_fixtures.ask(stage, machines[0], tell)

    found = follow(calm(3, ISLANDS, workload=QUICK, warm_up=0, duration_s=5), script, Inheriting())[1]
    assert found == (-1, Retention.PINNED, Retention.PINNED)
