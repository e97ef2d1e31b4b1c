"""What a torn segment that a release wrote is taken to hold, and how much a folder holds."""

import asyncio
import gzip
import os

from evoring.host.history.files import SEGMENT_BYTES
from evoring.host.history.folder import find, sizes
from evoring.host.history.log import HistoryLog
from evoring.model import segments
from tests.host.fixtures.history import session

NAME = "0-1.jsonl.gz"


def test_a_file_that_is_cut_short_passes_for_no_large_one_and_is_refilled(tmp_path):
    rows = b"".join(b"%d\n" % number for number in range(5000))
    whole = gzip.compress(rows)
    cut = next(at for at in range(len(whole) // 2, len(whole)) if whole[at - 1] >= 128)
    (tmp_path / NAME).write_bytes(whole[:cut])
    assert sizes(tmp_path) == {NAME: 1}
    assert session(tmp_path, lambda log: log.keep(NAME, 1, whole[:-1])) == 1
    assert session(tmp_path, lambda log: log.keep(NAME, 1, whole)) == len(rows)
    assert gzip.decompress(find(tmp_path, NAME)[NAME]) == rows


def test_a_file_that_really_is_large_has_its_size(tmp_path):
    (tmp_path / NAME).write_bytes(gzip.compress(bytes(3 * SEGMENT_BYTES)))
    assert sizes(tmp_path) == {NAME: 3 * SEGMENT_BYTES}


def test_a_widened_folder_keeps_that_many_times_the_rows(tmp_path):
    async def kept(times):
        log = HistoryLog(tmp_path / str(times), 400_000)
        log.widen(times)
        log.widen(1.0)
        for time in range(10, 80):
            await log.keep(f"1-{time}.rows", 0, segments.frame_of(os.urandom(10_000), 0, 1, segments.THOROUGH).whole)
        sizes = await log.sizes()
        log.close()
        return sum(name.endswith(".rows") for name in sizes)

    assert asyncio.run(kept(1.0)) < 40 and asyncio.run(kept(3.0)) == 70
