"""Orders of many children become blocks of rows, which outlast packing, copying and damage."""

import os
from random import Random

import msgspec
import pytest

from evoring.host.history import batching, files
from evoring.host.history.folder import find, sizes
from evoring.model import segments
from evoring.model.candidate import Origin, Result
from evoring.model.history import Store, catalogue, inherited, size_of
from evoring.model.record import seal
from evoring.model.rows import Block, Evaluation, Stretch
from evoring.model.vitals import Build, Gauge
from evoring.peer.orders import Evaluate, Evaluated, Failed
from tests.host.fixtures.history import add, read, session, single_rows  # noqa: F401


def parent(number, lineage):
    return seal(bytes([number]) * 16, b"{}", (b"g" * 16,), Result(0.0), Origin(0, 0.0, "", lineage))


def numbers(*folders, count):
    rows, history = read(folders, {0: count})
    return [row.number for row in rows], history.notes


def in_blocks(folder, blocks, size=10):
    async def work(log):
        for first in range(1, blocks * size, size):
            add(log, range(first, first + size))
            await log.sizes()

    session(folder, work)
    return max(folder.iterdir())


def test_the_parts_of_an_order_come_back_as_rows_with_their_own_columns(tmp_path):
    a, b, twin = parent(1, "first"), parent(2, "second"), parent(1, "other")
    ids, parents = [bytes([100 + n]) * 16 for n in range(6)], [(a, b), (), (b,), (a,), (twin, b, a), (b, a)]
    order = Evaluate(70, ids, [b"[%d]" % n for n in range(6)], parents, [0.0] * 6, peer=4)

    def work(log):
        log.add(order, Evaluated(73, [3.5, 4.5, 5.5], [3.0, 4.0, 5.0], [0.3, 0.4, 0.5], {1: {"m": 4}}, {}), 1, 9, 11)
        log.add(order, Failed(72, "stopped", "", 0.2, infeasible=True, pruned={"step": 2}), 4, 9, 14)
        log.add(order, Evaluated(70, [0.5, 1.5], [0.0, 1.0], [0.0, 0.1], {0: {"m": 0}}, {}), 8, 9, 15)

    session(tmp_path, work)
    rows = sorted(read([tmp_path], {4: 9})[0], key=lambda row: row.id)
    assert [(row.id, row.structure) for row in rows] == [(id.hex(), [n]) for n, id in enumerate(ids)]
    assert [row.parents for row in rows] == [tuple(p.id.hex() for p in each) for each in parents]
    assert [(r.number, r.place, r.fitness, r.cost_s, r.lineage, r.metrics, r.outcome, r.error) for r in rows] == [
        (8, 15, 0.5, 0.0, "first", {"m": 0}, "ok", None),
        (9, 16, 1.5, 0.1, ids[1].hex(), {}, "ok", None),
        (4, 14, None, 0.2, "", {"step": 2}, "pruned", "stopped"),
        (1, 11, 3.5, 0.3, "first", {}, "ok", None),
        (2, 12, 4.5, 0.4, "other", {"m": 4}, "ok", None),
        (3, 13, 5.5, 0.5, "second", {}, "ok", None),
    ]
    assert {(row.peer, row.session, row.purpose) for row in rows} == {(4, 9, "search")} and rows[5].time == 5.0


def test_objectives_a_niche_a_violation_and_a_blob_stay_with_their_row_when_frames_are_merged():
    def frame(first, **sparse):
        stretch = Stretch(0, 0, "search", first + 1, 0, 1)
        block = Block([stretch], [b"i"], [0], [0], [b"1"], [1.0], [""], [0], **sparse)
        return segments.frame_of(block.encode(), first, 1, segments.QUICK)

    full = frame(1, objectives={0: (1.0, 2.0)}, niches={0: (3, 7)}, violations={0: 0.5}, blobs={0: "ab"})
    (merged,) = segments.packed([frame(0), full, frame(2)])
    plain = Evaluation(0, 1, "69", 0.0, 0.0, (), msgspec.Raw(b"1"), 1.0)
    rich = msgspec.structs.replace(plain, number=2, objectives=(1.0, 2.0), niche=(3, 7), violation=0.5, blob="ab")
    assert list(segments.rows_in([merged])) == [plain, rich, msgspec.structs.replace(plain, number=3)]


def test_any_flipped_byte_costs_at_most_its_block_and_is_reported(tmp_path):
    whole = (segment := in_blocks(tmp_path, 3, size=2)).read_bytes()
    outcomes = set()
    for at in range(len(whole)):
        segment.write_bytes(whole[:at] + bytes([whole[at] ^ 0x41]) + whole[at + 1 :])
        found, notes = numbers(tmp_path, count=6)
        assert len(found) == 6 or notes[0] == f"{segment.name}, of {tmp_path}, is damaged, which costs 2 of its rows"
        outcomes.add(tuple(found))
    assert outcomes == {(1, 2, 3, 4, 5, 6), (3, 4, 5, 6), (1, 2, 5, 6), (1, 2, 3, 4)}


def test_a_cut_anywhere_leaves_the_blocks_before_it(tmp_path):
    whole = (segment := in_blocks(tmp_path, 3, size=2)).read_bytes()
    ends = [whole.index(frame.whole) + len(frame.whole) for frame in segments.frames_in(whole)]
    for at in range(1, len(whole)):
        segment.write_bytes(whole[:at])
        found, notes = numbers(tmp_path, count=6)
        assert found == list(range(1, 1 + 2 * sum(end - segments.TRAILER_BYTES <= at for end in ends)))
        assert sizes(tmp_path) == {segment.name: len(found)} and (at in ends or "is torn" in notes[0])


def test_damaged_copies_fill_each_others_gaps_also_for_a_backup(tmp_path):
    whole = (segment := in_blocks(one := tmp_path / "one", 4)).read_bytes()
    (two := tmp_path / "two").mkdir()
    segment.write_bytes(whole[:50] + bytes(9) + whole[59:])
    (two / segment.name).write_bytes(whole[:-50] + bytes(9) + whole[-41:])
    assert numbers(one, two, count=40) == (list(range(1, 41)), [])
    stores = [Store("", lambda f=f: sizes(f), lambda name, f=f: find(f, name)[name]) for f in (one, two)]
    assert catalogue(stores).read(segment.name) == whole
    assert size_of(segment.name, catalogue(stores[:1]).read(segment.name)) == 30


def test_a_copy_whose_end_is_damaged_finds_out_when_it_is_asked_and_is_mended(tmp_path):
    whole = (segment := in_blocks(tmp_path, 3)).read_bytes()
    segment.write_bytes(whole[:-50] + bytes(9) + whole[-41:])

    async def work(log):
        assert (await log.sizes(), await log.find(segment.name, 20)) == ({segment.name: 30}, {segment.name: b""})
        assert await log.keep(segment.name, 0, b"") == 20 and await log.keep(segment.name, 20, whole) == 30

    session(tmp_path, work)
    assert numbers(tmp_path, count=30) == (list(range(1, 31)), [])


def test_a_slow_peers_segment_is_packed_and_still_extends_a_copy_that_is_not(tmp_path, monkeypatch, single_rows):  # noqa: F811
    whole = (segment := in_blocks(one := tmp_path / "one", 30)).read_bytes()
    monkeypatch.setattr(files, "IDLE_S", -1.0)
    files.Files(one, 1e9).make_room()
    assert segment.stat().st_size < len(whole) / 4 and sizes(one) == {segment.name: 300}
    holder = files.Files(two := tmp_path / "two", 1e9)
    assert holder.keep(segment.name, 0, segments.joined(segments.frames_in(whole)[:123])) == 123
    assert holder.keep(segment.name, 123, find(one, segment.name, 123)[segment.name]) == 300
    assert numbers(two, count=300) == numbers(one, count=300) == (list(range(1, 301)), [])


def test_a_full_folder_fetches_no_segment_that_it_would_delete_at_once(tmp_path):
    holder = files.Files(tmp_path, 4_000_000)
    for time in range(10, 400):
        holder.keep(f"1-{time}.rows", 0, segments.frame_of(os.urandom(10_000), 0, 1, segments.THOROUGH).whole)
    assert "1-10.rows" not in holder.sizes and "2-0.rotated" not in holder.sizes
    assert holder.keep("2-500.rows", 0, b"") == 0 and holder.keep("2-11.rows", 0, b"") == files.UNWANTED
    assert "2-0.rotated" in sizes(tmp_path)
    holder.discard("1-399.rows", 1), holder.discard("1-398.rows", 1), holder.discard("1-397.rows", 1)
    assert holder.keep("2-11.rows", 0, b"") == 0


@pytest.mark.parametrize("keeps", [True, False])
def test_a_fork_inherits_the_rows_without_their_numbers(tmp_path, keeps):
    segment = in_blocks(tmp_path, 2, size=2)
    segment.write_bytes(inherited(segment.name, segment.read_bytes(), lambda peer: keeps))
    rows = [(row.purpose, row.number, row.fitness, row.metrics.get("old_fitness")) for row in read([tmp_path], {})[0]]
    assert rows == [("inherited", 0, *((n, None) if keeps else (None, n))) for n in range(1, 5)]


def test_a_flood_is_written_whole_and_its_full_segments_are_announced(tmp_path):
    rng, full = Random(0), []

    async def work(log):
        log.watch_segments(lambda: full.append(True))
        for first in range(1, 100_000, 500):
            ids = [rng.randbytes(16) for _ in range(500)]
            order = Evaluate(0, ids, [b'"%s"' % id.hex().encode() for id in ids], [()] * 500, [0.0] * 500)
            log.add(order, Evaluated(0, [rng.random() for _ in ids], [0.0] * 500, [0.0] * 500, {}, {}), first)
            assert log._batcher._bytes < batching.BLOCK_BYTES
        return await log.sizes()

    assert len(session(tmp_path, work)) - 1 == len(full) > 1
    rows, history = read([tmp_path], {0: 100_000})
    assert len(rows) == 100_000 and not history.notes and all(row.structure == row.id == row.lineage for row in rows)


@pytest.mark.parametrize("count", [1, 9, 90])
def test_the_share_of_failures_does_not_depend_on_the_size_of_orders(count):
    gauge = Gauge()
    for _ in range(9000 // count):
        for _ in range(count):
            gauge.note(True, 1e-4)
        gauge.note(False, 1e-4, 3 * count)
    vitals = gauge.read(Build())
    assert 22 <= vitals.failing_percent <= 26 and vitals.seen == 36_000
