"""The history's files, and what a reader makes of them."""

import asyncio
import errno
import os
import random
import threading
import time

import pytest

from evoring.host.history import writer
from evoring.host.history.folder import find, sizes
from evoring.host.history.log import HistoryLog
from evoring.host.history.tables import CAUSES, OTHER_CAUSES
from evoring.model import causes
from evoring.model.errors import Unsure
from evoring.model.views import Cause
from evoring.model.vitals import Build, Gauge, Vitals, outliers
from evoring.peer.orders import Failed
from tests.host.fixtures.history import (
    add,
    read,
    session,
    single_rows,  # noqa: F401
)

# ruff: noqa: F811


def test_rows_come_back_in_order_across_restarts_and_without_weights(tmp_path):
    session(tmp_path, lambda log: add(log, range(1, 301)))
    session(tmp_path, lambda log: add(log, range(301, 601)))
    rows, history = read([tmp_path], {0: 600})
    assert [row.fitness for row in rows] == list(range(1, 601)) and (history.missing, history.notes) == (0, [])
    last = rows[-1]
    assert (last.structure, last.metrics, last.parents) == ({"x": 2**64 + 1}, {"size": 2.0}, (last.id,))
    assert (last.time, last.cost_s, last.outcome, last.purpose) == (5.0, 0.25, "ok", "search")
    assert not any(b"weights" in path.read_bytes() for path in tmp_path.iterdir())


def test_a_torn_end_costs_its_row_and_rolled_back_rows_hide_no_gap(tmp_path, single_rows):
    session(tmp_path, lambda log: add(log, range(1, 11)))
    (segment,) = tmp_path.iterdir()
    segment.write_bytes(segment.read_bytes()[:-20] + bytes(50))
    session(tmp_path, lambda log: add(log, [4, 5, 11, 12]))
    rows, history = read([tmp_path], {0: 12})
    assert [row.number for row in rows] == [*range(1, 10), 4, 5, 11, 12]
    assert history.notes == [
        f"{segment.name}, of {tmp_path}, is torn at its end; the rows before that were read",
        "1 rows were lost with a crash or a failing disk: peer 0",
    ]


def test_the_oldest_rows_make_room_and_are_said_to_have(tmp_path):
    async def work(log):
        for first in range(1, 20_000, 500):
            add(log, range(first, first + 500))
            await log.sizes()
            assert sum(path.stat().st_size for path in tmp_path.iterdir()) < 1.25 * 300_000

    session(tmp_path, work, limit_bytes=300_000)
    rows, history = read([tmp_path], {0: 20_000})
    assert 4000 < len(rows) < 20_000 and [row.number for row in rows] == list(range(20_001 - len(rows), 20_001))
    assert history.notes == [f"{20_000 - len(rows):,} rows were rotated away: peer 0"]


def test_copies_count_once_and_damage_and_absences_are_named(tmp_path):
    one, two = tmp_path / "one", tmp_path / "two"
    for numbers in (range(1, 6), range(6, 11), range(11, 16)):
        session(one, lambda log, numbers=numbers: add(log, numbers, peer=7))
    files = find(one, "*")

    async def keep(log):
        with pytest.raises(Unsure):
            await log.keep("../peer.db", 0, b"x")
        assert all([await log.keep(name, 0, content) for name, content in files.items()])

    session(two, keep)
    first, second, _ = files
    for path in (one / first, one / second, two / second):
        path.write_bytes(path.read_bytes()[:40] + path.read_bytes()[41:])
    rows, history = read([one, two], {1: 40}, total=55)
    assert [row.number for row in rows] == [*range(1, 6), *range(11, 16)] and history.missing == 45
    assert history.notes == [
        f"{second}, of {one}, is damaged, which costs 5 of its rows",
        "40 rows were lost with an early crash, or are on a disk that was wiped, replaced or not read: peer 1",
        "5 rows are of peers that have left the ring or were retired",
    ]


def test_a_kill_before_the_first_write_is_named_as_a_cause(tmp_path):
    session(tmp_path, lambda log: add(log, range(6, 11)))
    (note,) = read([tmp_path], {0: 10})[1].notes
    assert note.startswith("5 rows were lost with an early crash")


def test_a_copy_grows_by_what_it_lacks_in_any_order_and_the_largest_is_read(tmp_path):
    one, two = tmp_path / "one", tmp_path / "two"

    async def work(log):
        holder, held, pieces = HistoryLog(two, 1e9), 0, []
        for first in range(1, 40, 10):
            add(log, range(first, first + 10))
            ((name, size),) = (await log.sizes()).items()
            pieces.append((held, (await log.find(name, held))[name]))
            held = size
        answers = [await holder.keep(name, *pieces[at]) for at in (1, 0, 2, 1, 0, 1, 2)]
        assert answers == [0, pieces[1][0], pieces[1][0], *[pieces[2][0]] * 3, pieces[3][0]]
        assert await holder.keep(name, pieces[3][0], pieces[3][1][:-12]) == pieces[3][0]
        await holder.discard(name, pieces[2][0])
        holder.close()

    session(one, work)
    assert [row.number for row in read([two], {0: 40})[0]] == list(range(1, 31))
    for folders in ([one, two], [two, one]):
        assert [row.number for row in read(folders, {0: 40})[0]] == list(range(1, 41))


def test_a_peer_that_goes_on_under_another_id_keeps_the_rows_apart(tmp_path):
    session(tmp_path, lambda log: add(log, range(1, 6), peer=3) or add(log, range(1, 4), peer=9))
    rows, history = read([tmp_path], {9: 3}, total=8)
    assert (len(rows), history.notes, [name[0] for name in sizes(tmp_path)]) == (8, [], ["3", "9"])


def test_rows_wait_while_the_disk_is_full_and_none_is_written_twice(tmp_path, monkeypatch, single_rows):
    write, room = os.write, [1000]

    def filling(descriptor, data):
        if not room[0]:
            raise OSError(errno.ENOSPC, "No space left on device")
        room[0] -= (written := write(descriptor, data[: room[0]]))
        return written

    async def work(log):
        add(log, range(1, 51))
        await log.sizes()
        assert 0 < len(read([tmp_path], {0: 50})[0]) < 10
        room[0] = 10**9

    monkeypatch.setattr(os, "write", filling)
    session(tmp_path, work)
    assert [row.number for row in read([tmp_path], {0: 50})[0]] == list(range(1, 51))


def test_a_hung_disk_costs_rows_but_neither_time_nor_memory(tmp_path, monkeypatch, single_rows):
    write, thawed = os.write, threading.Event()
    monkeypatch.setattr(os, "write", lambda *arguments: thawed.wait() and write(*arguments))
    monkeypatch.setattr(writer, "BACKLOG_BYTES", 20_000)

    async def work(log):
        add(log, [1])
        with pytest.raises(TimeoutError):
            await asyncio.wait_for(log.sizes(), 0.1)
        began = time.monotonic()
        add(log, range(2, 1001))
        assert time.monotonic() - began < 5
        thawed.set()
        await log.sizes()
        add(log, [1001])

    session(tmp_path, work)
    rows, history = read([tmp_path], {0: 1001})
    assert 50 < len(rows) < 200 and rows[-1].number == 1001 and history.missing == 1001 - len(rows)


def test_an_unreadable_folder_is_not_an_empty_one(tmp_path):
    (tmp_path / "file").touch()
    with pytest.raises(Unsure):
        session(tmp_path / "file", lambda log: add(log, [1]) or log.sizes())


def fail(log, errors, peer=0):
    for error in errors:
        log.add_failure(peer, bytes(16), b'{"x":1}', Failed(1, error, f"Traceback of {error}", 0.0))


def test_failures_are_counted_by_cause_across_restarts_and_peers(tmp_path):
    session(tmp_path, lambda log: fail(log, [f"ValueError: loss {n}.5e-{n} at 0x7f{n}a" for n in range(500)]))
    session(tmp_path, lambda log: fail(log, ["KeyError: 'lr'", "ValueError: loss -3 at 0xff"]))
    session(tmp_path, lambda log: fail(log, ["ValueError: loss 7 at 0x1"], peer=1))
    headlines = [Cause("KeyError: 'lr'", 0, 1.0), Cause("its last words", 2, 1.0)]
    found = causes.gathered(find(tmp_path, "*.failures.json"), headlines, []).causes
    assert [(each.error, each.count, each.peers) for each in found] == [
        ("ValueError: loss 7 at 0x1", 502, {0: 501, 1: 1}),
        ("KeyError: 'lr'", 1, {0: 1}),
        ("its last words", 1, {2: 1}),
    ]
    assert (found[1].traceback, found[1].structure) == ("Traceback of KeyError: 'lr'", {"x": 1})


def test_endless_causes_keep_the_table_small_and_its_total_true(tmp_path):
    rng = random.Random(0)
    errors = ["".join(rng.choices("ghijklmnop", k=12)) for _ in range(1000)]
    session(tmp_path, lambda log: fail(log, ["common"] * 5 + errors))
    found = causes.gathered(find(tmp_path, "*"), [], []).causes
    assert len(found) <= CAUSES + 2 and sum(each.count for each in found) == 1005
    assert [each.error for each in found[:2]] == [OTHER_CAUSES, "common"] and errors[-1] in [e.error for e in found]


def gauged(rng, failing=0.0, cost_s=0.8, evaluations=200):
    gauge = Gauge()
    for _ in range(evaluations):
        gauge.note(rng.random() < failing, cost_s * rng.lognormvariate(0, 1))
    return gauge.read(Build())


def named(peers):
    return [(each.kind, each.peers) for each in outliers(dict(enumerate(peers)), [])]


@pytest.mark.parametrize("evaluations", [5, 25, 500])
def test_six_hundred_like_peers_raise_no_alarm(evaluations):
    rng = random.Random(0)
    assert named([gauged(rng, 0.05, evaluations=evaluations) for _ in range(600)]) == []


def test_peers_that_fail_or_are_slow_far_more_than_the_rest_are_named():
    rng = random.Random(0)
    assert named([gauged(rng), gauged(rng, failing=0.25), gauged(rng, cost_s=4), Vitals()]) == [
        ("failing", [1]),
        ("slow", [2]),
    ]
    assert named([gauged(rng), gauged(rng, cost_s=4)]) == [("slow", [1])]
    assert named([gauged(rng, failing=0.5)] * 3) == [("failing", [])]
    assert named([gauged(rng, cost_s=1e-4), gauged(rng, cost_s=1e-2)]) == []


def test_a_lost_segment_of_a_peer_that_has_rotated_is_not_called_rotated(tmp_path):
    async def work(log):
        for first in range(1, 20_000, 500):
            add(log, range(first, first + 500))
            await log.sizes()

    session(tmp_path, work, 300_000)
    _, *between, _ = sorted(tmp_path.glob("*.rows"))
    between[-1].unlink()
    notes = read([tmp_path], {0: 20_000})[1].notes
    assert any("lost" in each for each in notes), notes
    assert len(list(tmp_path.glob("*.rotated"))) == 2
