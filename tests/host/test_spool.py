import os
import random
from pathlib import Path

import msgspec
import pytest

from evoring import Result
from evoring.evaluate.protocol import Scored
from evoring.evaluate.workers import spool
from evoring.evaluate.workers.spool import Spool, SpoolWriter, read_entries
from evoring.model.record import seal


def write(folder, numbers):
    writer = SpoolWriter(os.fsencode(Spool(folder).new_stem()))
    records = [Scored(n, seal(n.to_bytes(16), b"1", (), Result(n, bytes(100))), 0.0) for n in numbers]
    for scored in records:
        writer.append(msgspec.msgpack.encode(scored))
    return records


@pytest.mark.parametrize("count", range(990, 1001))  # every place in a lap
def test_the_spool_is_bounded_and_keeps_an_unbroken_tail(tmp_path, monkeypatch, count):
    monkeypatch.setattr(spool, "FILE_BYTES", 2000)
    records = write(tmp_path, range(count))
    laps, lap_bytes = [[]], 0
    for each in records:
        if lap_bytes >= 2000:
            laps, lap_bytes = [laps[-1], []], 0
        laps[-1].append(each)
        lap_bytes += (entry_bytes := spool._HEADER.size + len(msgspec.msgpack.encode(each)))
    assert Spool(tmp_path).salvage() == laps[0] + laps[1]
    assert sum(path.stat().st_size for path in tmp_path.iterdir()) < 2 * (2000 + entry_bytes)


def test_entries_are_kept_for_seconds(tmp_path, monkeypatch):
    clock = iter(range(0, 10**12, 10**8))
    monkeypatch.setattr(spool, "time", type("Clock", (), {"monotonic_ns": lambda: next(clock)}))
    records = write(tmp_path, range(1001))
    assert Spool(tmp_path).salvage() == records[-52:]


def test_only_the_previous_process_is_salvaged(tmp_path):
    write(tmp_path, [1, 2])
    (tmp_path / "notes.txt").touch()
    assert write(tmp_path, [3]) == Spool(tmp_path).salvage()


def test_damage_never_gives_a_wrong_record(tmp_path):
    records = [scored.record for scored in write(tmp_path, range(8))]
    content = next(tmp_path.iterdir()).read_bytes()
    rng = random.Random(1)
    counts = set()
    for _ in range(5000):
        damaged = bytearray(content[: rng.choice([len(content), rng.randrange(1, len(content))])])
        for _ in range(rng.randrange(3)):
            damaged[rng.randrange(len(damaged))] = rng.randrange(256)
        found = [scored.record for _, scored in read_entries(bytes(damaged))]
        assert all(record in records for record in found)
        counts.add(len(found))
    assert counts == set(range(9))


def test_the_spool_of_a_release_is_read():
    entries = Spool(Path(__file__).parent.parent / "stored/format-1/data/spool").salvage()
    assert entries and all(each.record.is_intact() for each in entries)
