"""The ring remembers what it has evaluated, beyond what fits in memory, and never passes a child over unevaluated."""

import asyncio
import sqlite3
from random import Random

import pytest

from evoring.peer.search import claims, grants, known
from evoring.peer.search.packed import pack
from evoring.peer.storage import meta, schema
from evoring.proving.faults import Kill
from evoring.proving.history import Evaluation
from tests.peer.fixtures.failures import Small, ran_out, scored, search
from tests.peer.watched import calm, evolving, watch

SPACE = 1500


@pytest.fixture(autouse=True)
def little_memory(monkeypatch):
    monkeypatch.setattr(known, "IN_MEMORY", 50)
    monkeypatch.setattr(claims, "SAVE_EVERY_S", 2.0)
    monkeypatch.setattr("evoring.peer.search.idset.GENERATION", 0)  # so that breeders remember nothing themselves


@pytest.mark.parametrize("disk", [None, "intact", "empty"])
def test_ids_on_disk_are_known_and_return_to_a_peer_that_lost_them(disk):
    faults = tuple(Kill(at_s=7 + 5 * peer, victims=(peer,), for_s=1, disk=disk) for peer in range(4) if disk)
    run, seen = search(Small(SPACE), faults=faults, peers=4)
    assert len(scored(run)) > SPACE - 5 and ran_out(run)
    assert len(run.history.all(Evaluation)) < SPACE + 10 + 40 * len(faults)  # a crash voids its last 2 s of grants
    assert not any(obstacle.kind == "forgetting" for obstacle in seen[0].obstacles)


def test_a_restart_fetches_only_what_was_missed(monkeypatch):
    fetched, tail = [], known.KnownIds.tail

    async def noted(self, *given):
        fetched.append(await tail(self, *given))
        return fetched[-1]

    monkeypatch.setattr(known.KnownIds, "tail", noted)
    search(Small(10**9), duration_s=60, faults=(Kill(at_s=50, victims=(1,), for_s=1),))
    assert 0 < sum(map(len, fetched)) // known.MARK_BYTES < 500  # of 3,000


def test_status_says_when_ids_are_forgotten(monkeypatch):
    monkeypatch.setattr(known, "REMEMBERED", 100)
    _, seen = search(Small(10**9), duration_s=10)
    assert [obstacle.peers for obstacle in seen[0].obstacles if obstacle.kind == "forgetting"] in (
        [[0, 1, 2]],
        [[0, 2, 1]],
    )


def test_grants_beyond_the_limit_are_forgotten_and_not_taken_for_results(monkeypatch):
    monkeypatch.setattr(grants, "MEMORY_BYTES", 2 * (grants.BATCH_BYTES + grants.INDEXED_ID_BYTES))
    verdicts = []

    def look(stage, machines):
        if 5 < stage.now() < 6.5:
            table, boot = evolving(machines)[0].claims, evolving(machines)[1].ctx.members.mine.incarnation
            ids = [bytes([n, len(verdicts)]) * 8 for n in range(10)]
            verdicts.extend(table._decide((1, boot, 2**60 + n), [id], set()) for n, id in enumerate(ids))
            table.settle()
            assert not table.known.recent_among(ids) and table.known.forgetting
            verdicts.extend(table._decide((1, boot, 2**61), [id], set()) for id in ids[:8])
            verdicts.extend(table._decide((1, boot, 2**60 + n), [ids[n]], set()) for n in (8, 9))  # the latest

    watch(calm(peers=3, duration_s=8), look)
    assert verdicts and not any(verdicts)


def test_a_late_duplicate_of_a_refused_claim_is_not_granted():
    verdicts = []

    def look(stage, machines):
        if stage.now() > 5 and not verdicts:
            nodes, id = evolving(machines), bytes(16)
            first, second = ((peer, nodes[peer].ctx.members.mine.incarnation, 2**60) for peer in (1, 2))
            table = nodes[0].claims
            verdicts.extend(table._decide(grant, [id], set()) for grant in (first, second))
            table._grants.pop(first)  # as when its breeder restarts
            verdicts.extend(table._decide(grant, [id], set()) for grant in (second, (*second[:2], 2**61)))

    watch(calm(peers=3, duration_s=8), look)
    assert list(map(bool, verdicts)) == [False, True, True, False]


def test_a_save_seldom_writes_the_whole_table_and_a_restart_knows_every_id(monkeypatch):
    monkeypatch.setattr(known, "IN_MEMORY", 1200)
    schema.create(connection := sqlite3.connect(":memory:"))
    rng, ids, tables = Random(1), [], set()

    class Store:
        async def write(self, work, commit_delay_s=0.0):
            return work(connection)

        async def get(self, key, kind):
            return meta.get(connection, key, kind)

        read = write

    async def restart():
        await (table := known.KnownIds(Store())).load()
        recent = table.recent_among(ids)
        assert {*recent, *await table.older_among(table.to_look_up(ids))} == set(ids)
        return table

    async def main():
        table = known.KnownIds(Store())
        for turn in range(100):
            ids.extend(new := [rng.randbytes(16) for _ in range(10 if turn else 1200)])
            table.add(pack(new))
            await table.make_room(10)
            await table.save(0.0, is_last=False)
            tables.add(connection.execute("SELECT checksum FROM meta WHERE key = ?", (known.KEY,)).fetchone())
            table = await restart() if turn % 7 == 6 else table
        assert sum(table.counts_from(0, known.BUCKETS)) == len(ids)

    asyncio.run(main())
    assert 5 < len(tables) < 20
