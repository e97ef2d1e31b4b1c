"""A fork takes the results that are neither entries nor members: the spare copy of the best, and those in the spool."""

import sqlite3
from contextlib import closing

import msgspec

from evoring import Result
from evoring.evaluate.checks.memory import Memory
from evoring.evaluate.checks.state import Passes, Standing
from evoring.evaluate.protocol import Scored
from evoring.evaluate.workers.spool import Spool, SpoolWriter
from evoring.host.folder import DATABASE, SPOOL
from evoring.launch.folder import RingFolder
from evoring.model.candidate import structure_id
from evoring.model.record import seal
from evoring.peer.archive import best_copy
from evoring.peer.storage import meta
from tests.ring.fixtures.forks import entries, write_search
from tests.ring.harness import evoring


def result(x, fitness, origin):
    return seal(structure_id({"x": x}), msgspec.json.encode({"x": x}), (), Result(fitness, b"weights"), origin)


def test_both_are_imported_and_a_score_that_was_in_doubt_is_not_kept(tmp_path):
    old, new = RingFolder(tmp_path / "old"), RingFolder(tmp_path / "new")
    evoring("run", write_search(tmp_path / "project", evaluations=8), "--peers", 1, "--dir", old.path)
    origin = next(iter(entries(old).values())).origin
    spare, held = result(0.25, 0.0, origin), result(0.5, 1000.0, origin)
    with closing(sqlite3.connect(old.data(0) / DATABASE, isolation_level=None)) as connection:
        meta.put(connection, best_copy.KEY, spare)
    stem = bytes(Spool(old.data(0) / SPOOL).new_stem())
    SpoolWriter(stem).append(msgspec.msgpack.encode(Scored(1, held, 0.1, (b"inputs",))))
    with closing(Memory(old.data(0))) as memory:
        memory.keep(Passes(standing=Standing.IN_DOUBT))
    evoring("run", write_search(tmp_path / "project"), "--from", old.path, "--peers", 1, "--dir", new.path)
    found = {id: each.fitness for id, each in entries(new).items()}
    assert (found.get(spare.id.hex()), found.get(held.id.hex())) == (0.0, -0.25)
