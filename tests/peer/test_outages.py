"""Faults that pass must not end a peer, or be taken for an empty disk."""

import sqlite3

import pytest
from msgspec.structs import replace

from evoring import Result
from evoring.model.candidate import structure_id
from evoring.model.record import seal
from evoring.peer.orders import Failed
from evoring.peer.ports import DiskError
from evoring.peer.storage import blobs, schema
from evoring.peer.storage.errors import translate
from evoring.peer.storage.salvage import salvage
from evoring.peer.storage.store import Store, Unreadable
from evoring.proving.history import Evaluation
from evoring.proving.scenario import Load, load
from evoring.proving.sim import simulate
from evoring.proving.sim.disk import Medium
from evoring.proving.sim.evaluator import _Worker
from tests.host.support import on_uvloop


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


def test_a_ring_outlasts_a_spell_in_which_every_evaluation_fails(monkeypatch):
    finish, failed_repeats = _Worker._finish_repeat, []

    def note_a_failure(worker, *arguments):
        answer = worker._repeats[0][2]
        finish(worker, *arguments)
        failed_repeats.append(isinstance(answer.result(), Failed))

    monkeypatch.setattr(_Worker, "_finish_repeat", note_a_failure)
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
    assert sum(each.fitness is None for each in evaluations) + sum(failed_repeats) == 300
    assert len({each.peer for each in evaluations[-200:] if each.fitness is not None}) == 5


class Flaky:
    """A disk on which reads, writes or both fail while a test says so."""

    def __init__(self):
        self.connection = Medium().connection
        self.reads_fail = self.writes_fail = False

    async def flush(self):
        pass

    async def read(self, work):
        return self._run(work, self.reads_fail)

    async def write(self, work, commit_delay_s=0.0):
        return self._run(work, self.writes_fail)

    def _run(self, work, fails):
        if fails:
            raise DiskError("disk I/O error")
        try:
            return work(self.connection)
        except sqlite3.Error as error:
            raise translate(error) from None


def a_store(disk):
    return Store(disk, lambda *_, **__: None)


@on_uvloop
async def test_only_an_absent_value_reads_as_absent():
    store = a_store(disk := Flaky())
    await store.open()
    await store.put("key", 1)
    assert await store.get("other", int) is None
    disk.reads_fail = True
    for read in (store.get("key", int), store.get("other", int), a_store(disk).open()):
        with pytest.raises(Unreadable, match="I/O error"):
            await read
    disk.reads_fail = False
    disk.connection.execute("UPDATE meta SET value = x'02'")
    with pytest.raises(Unreadable, match="damaged"):
        await store.get("key", int)
    assert store.damaged.is_set()


@on_uvloop
async def test_a_database_that_cannot_be_upgraded_is_not_an_empty_one():
    disk = Flaky()
    disk.writes_fail = True
    await (empty := a_store(disk)).open()
    assert await empty.get("key", int) is None
    schema.create(disk.connection)
    disk.connection.execute("PRAGMA user_version = 0")
    with pytest.raises(Unreadable):
        await a_store(disk).open()


def test_salvage_steps_over_a_damaged_page_however_high_the_row_numbers():
    old = Medium().connection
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
    new = Medium().connection
    salvage(old, new)
    assert 750 < len(blobs.inventory(new).get(0, ())) < 800


def test_a_subclass_of_str_is_the_same_structure():
    assert structure_id([type("Name", (str,), {})("relu")]) == structure_id(["relu"])
