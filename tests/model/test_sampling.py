import gzip
from collections import Counter
from random import Random

import msgspec
import pytest

from evoring.model import sampling, segments
from evoring.model.history import Store
from evoring.model.rows import Block, Evaluation, Stretch
from evoring.results.report import FILES, sample_of


def segment(rows, structure=b"1", first=0, **columns):
    block = Block(
        [Stretch(0, 1, "search", 1, 1, rows)],
        [at.to_bytes(16) for at in range(first, first + rows)],
        *([each] * rows for each in (0, 0, structure, 1.0, "", 0)),
        **columns,
    )
    return segments.frame_of(block.encode(), first, rows, segments.NO_EFFORT).whole


def test_a_short_history_gives_each_feasible_result_once():
    content = segment(7, outcomes={1: "failed", 2: "pruned"}, violations={3: 0.5}) + segment(300, first=7)
    sample = sample_of([Store("a copy", lambda: {"0-1.rows": 307}, lambda _: content)] * 2)
    assert sorted(int(each.id, 16) for each in sample.points) == [0, *range(4, 307)]
    assert sample.drawn == sample.listed == 307


def test_millions_of_rows_cost_a_few_files_and_frames(monkeypatch):
    content, read, decoded = b"".join(segment(3000, first=3000 * at) for at in range(20)), [], []
    rows = Block.decode(segments.frames_in(content)[0].encoded()).rows()
    monkeypatch.setattr(segments, "rows_in", lambda frames: decoded.extend(each.first for each in frames) or rows)
    sizes = {f"{at % 8}-{at}.rows": 60_000 for at in range(8 * FILES)}
    sample = sample_of([Store("disk", lambda: sizes, lambda name: read.append(name) or content)])
    assert (sample.listed, len(sample.points), len(read)) == (30_720_000, sampling.ROWS, FILES)
    assert len(decoded) <= FILES * sampling.FRAMES_A_FILE
    assert {name[0] for name in read} == set("01234567")


def test_a_row_of_a_small_file_is_as_likely_as_one_of_a_large_file():
    sizes, taken = {f"0-{at}.rows": 9000 if at % 2 else 1000 for at in range(100)}, Counter()
    for seed in range(300):
        for name, wanted in sampling.Sample().plan(sizes, 16, Random(seed)).items():
            taken[sizes[name]] += wanted
    assert taken[1000] / taken.total() == pytest.approx(0.1, abs=0.015)


def test_a_file_of_lines_is_counted_once_it_is_read():
    lines = msgspec.json.Encoder().encode_lines([Evaluation(0, 1, "a" * 900, 0, 0, (), msgspec.Raw(b"1"), 1.0)] * 50)
    sample = sample_of([Store("disk", lambda: {"0-1.jsonl.gz": len(lines)}, lambda _: gzip.compress(lines))])
    assert sample.listed == sample.drawn == len(sample.points) == 50


def test_large_structures_make_a_smaller_sample():
    content = segment(2000, msgspec.json.encode("x" * 20_000))
    sample = sample_of([Store("disk", lambda: {"0-1.rows": 2000}, lambda _: content)])
    assert 190 < len(sample.points) == sample.drawn < 210
