"""Rows that wait in memory for the disk."""

import asyncio
import errno
import os

from evoring.host.history import batching, writer
from evoring.host.history import log as log_module
from evoring.host.history.files import Files
from evoring.model import segments
from evoring.model.history import FAILURES, SEGMENT, table_size
from evoring.peer.orders import Failed
from tests.host.fixtures.history import add, read, session


def test_a_healthy_disk_takes_every_row_however_many_come_between_two_timed_writes(tmp_path, monkeypatch):
    scale = 50_000 / writer.BACKLOG_BYTES
    monkeypatch.setattr(batching, "BLOCK_BYTES", scale * batching.BLOCK_BYTES)
    monkeypatch.setattr(writer, "BACKLOG_BYTES", scale * writer.BACKLOG_BYTES)
    monkeypatch.setattr(log_module, "WRITE_AFTER_S", 3600.0)

    async def work(log):
        for first in range(1, 2001, 200):  # about 25 KB at a time
            add(log, range(first, first + 200))
            async with asyncio.timeout(20):
                while len(log._backlog.blocks) > 5:
                    await asyncio.sleep(0.01)

    session(tmp_path, work)
    assert [row.number for row in read([tmp_path], {0: 2000})[0]] == list(range(1, 2001))


def test_what_a_full_disk_has_refused_can_be_handed_over_and_is_written_later_only_once(tmp_path, monkeypatch):
    def full(*arguments):
        raise OSError(errno.ENOSPC, "No space left on device")

    async def work(log):
        with monkeypatch.context() as patch:
            patch.setattr(os, "write", full)
            patch.setattr(Files, "put", full)
            add(log, range(1, 51))
            log.add_failure(0, None, None, Failed(1, "ValueError: bad", "", 0.0))
            await log.set_aside()
            sizes = {name: size for name, size in (await log.sizes()).items() if size}
        (segment,), (table,) = ([name for name in sizes if name.endswith(end)] for end in (SEGMENT, FAILURES))
        for offset in (0, 10):
            rows = segments.rows_in(segments.frames_in((await log.find(segment, offset))[segment]))
            assert [row.number for row in rows] == list(range(1, 51)) and sizes[segment] == 50
        assert table_size((await log.find(f"*{FAILURES}"))[table]) == sizes[table] == 1
        add(log, [51])
        assert (await log.sizes())[segment] == sizes[segment]

    session(tmp_path, work)
    assert [row.number for row in read([tmp_path], {0: 51})[0]] == list(range(1, 52))
