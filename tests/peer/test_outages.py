"""Faults that pass must not end a peer, or be taken for an empty disk."""

import asyncio
import sqlite3

from msgspec.structs import replace

from evoring import Result
from evoring.model.candidate import structure_id
from evoring.model.record import seal
from evoring.peer.ports import DiskError
from evoring.peer.storage import blobs, schema, store
from evoring.peer.storage.salvage import salvage
from evoring.proving.history import Evaluation
from evoring.proving.scenario import Load, load
from evoring.proving.sim import simulate


class FileServerGoesAway:
    """Evaluations 100 to 399, counted over the whole ring, fail."""

    calls = 0

    def random(self, rng):
        return rng.getrandbits(48)

    def breed(self, parents, rng):
        return rng.getrandbits(48)

    def evaluate(self, structure, parents):
        self.calls += 1
        if 100 <= self.calls < 400:
            raise OSError("the file server is away")
        return Result(structure / 2**48)


def test_a_ring_outlasts_a_spell_in_which_every_evaluation_fails():
    calm = load("calm")
    scenario = replace(
        calm,
        ring=replace(calm.ring, peers=5),
        workload=replace(calm.workload, cost_s=0.05),
        clients=Load(per_second=1, submit=0),
        duration_s=120.0,
    )
    run = simulate(scenario, FileServerGoesAway())
    assert run.passed, run.failure
    evaluations = run.history.all(Evaluation)
    assert sum(each.fitness is None for each in evaluations) == 300
    assert len({each.peer for each in evaluations[-200:] if each.fitness is not None}) == 5


def test_a_read_that_fails_once_is_tried_again(monkeypatch):
    monkeypatch.setattr(store, "READ_RETRY_S", 0)
    connection = sqlite3.connect(":memory:")
    schema.create(connection)

    class Hiccups:
        reads = 0

        async def read(self, work):
            self.reads += 1
            if self.reads % 2:
                raise DiskError("disk I/O error")
            return work(connection)

    async def read():
        opened = store.Store(Hiccups(), lambda *_, **__: None)
        await opened.open()
        return await opened.read(lambda _: "there")

    assert asyncio.run(read()) == "there"


def test_salvage_steps_over_a_damaged_page_however_high_the_row_numbers():
    old = sqlite3.connect(":memory:", isolation_level=None)
    schema.create(old)
    blobs.put(old, 0, [seal(n.to_bytes(16), b"1", (), Result(n, bytes(200))) for n in range(800)])
    old.execute("UPDATE blobs SET rowid = rowid + 3000000")
    image = bytearray(old.serialize())
    (root,) = old.execute("SELECT rootpage FROM sqlite_schema WHERE name = 'blobs'").fetchone()
    page = (root - 1) * 4096
    first_cell = page + int.from_bytes(image[page + 12 : page + 14])
    first_leaf = (int.from_bytes(image[first_cell : first_cell + 4]) - 1) * 4096
    image[first_leaf : first_leaf + 4096] = bytes(4096)
    old.deserialize(bytes(image))
    new = sqlite3.connect(":memory:")
    salvage(old, new)
    assert 750 < len(blobs.inventory(new).get(0, ())) < 800


def test_a_subclass_of_str_is_the_same_structure():
    assert structure_id([type("Name", (str,), {})("relu")]) == structure_id(["relu"])
