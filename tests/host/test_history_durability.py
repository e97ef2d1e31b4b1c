"""Rows outlast a power cut, and a copy is given up only for copies that are intact."""

import asyncio
import errno
import os
import threading
from unittest.mock import MagicMock

import pytest

from evoring.host.history import folder, writer
from evoring.host.history.log import HistoryLog
from evoring.peer.replication.history import HistoryCopies
from evoring.peer.replication.offers import Stored
from evoring.peer.replication.transfer import Wanted
from tests.host.fixtures.bundles import flip
from tests.host.fixtures.history import add, read, session, single_rows  # noqa: F401
from tests.host.fixtures.unreadable_bundles import failing
from tests.host.support import until


def test_rows_and_their_files_name_are_synced_though_no_more_come(tmp_path, monkeypatch):
    synced = set()
    monkeypatch.setattr(writer, "SYNC_AFTER_S", 0.05, raising=False)
    monkeypatch.setattr(os, "fsync", lambda descriptor: synced.add(os.fstat(descriptor).st_ino))

    async def work(log):
        add(log, [1])
        (name,) = await log.sizes()
        paths = tmp_path, tmp_path / "history", tmp_path / "history" / name
        await until(lambda: synced >= {path.stat().st_ino for path in paths})

    session(tmp_path / "history", work)


@pytest.mark.parametrize("is_leaving", [False, True])
@pytest.mark.parametrize("are_both_damaged", [False, True])
@pytest.mark.usefixtures("single_rows")
def test_a_holder_fills_its_gaps_from_a_copy_that_is_about_to_go(tmp_path, is_leaving, are_both_damaged):
    stays, goes = tmp_path / "stays", tmp_path / "goes"

    async def work(log):
        async def pull(_, wanted, names, keep):
            return await keep(await sender._read(Wanted(wanted[1], names, 0), 10**6))

        other = HistoryLog(goes, 1e9)
        holder, sender = (
            HistoryCopies(MagicMock(history=each), int, MagicMock(), MagicMock(pull=pull)) for each in (log, other)
        )
        add(log, range(1, 11))
        ((name, content),) = (await log.find("*")).items()
        await other.keep(name, 0, content)
        flip(stays / name, len(content) // 10 * 3 + 60)
        if are_both_damaged:
            flip(goes / name, len(content) // 10 * 6 + 60)
        sender._ctx.members.stays.return_value = not is_leaving
        sender._dropping.update([] if is_leaving else [name])
        stored = await holder._take(sender._offer(name, 10, 0), 1)
        other.close()
        return stored

    assert session(stays, work) == Stored.YES
    assert [row.number for row in read([stays], {0: 10})[0]] == list(range(1, 11))


def test_a_file_that_cannot_be_read_holds_up_no_other_and_is_not_dropped(tmp_path, monkeypatch):
    session(tmp_path, lambda log: add(log, range(1, 6)))
    (old,) = os.listdir(tmp_path)

    async def work(log):
        with monkeypatch.context() as patch:
            patch.setattr(folder, "end_of", failing(errno.EACCES))
            add(log, range(6, 11))
            await log.discard(old, (await log.sizes())[old])
            assert len(os.listdir(tmp_path)) == 2
        assert list((await log.sizes()).values()) == [5, 5]

    session(tmp_path, work)


def test_rows_that_a_full_disk_refuses_are_offered_at_each_look_and_written_later(tmp_path, monkeypatch):
    async def work(log):
        copies = HistoryCopies(MagicMock(history=log), int, MagicMock(), MagicMock())
        with monkeypatch.context() as patch:
            patch.setattr(os, "write", failing(errno.ENOSPC))
            for rows in (5, 10):
                add(log, range(rows - 4, rows + 1))
                await copies._list()
                assert list(copies._sizes.values()) == [rows]
        await copies._list()
        assert [row.number for row in read([tmp_path], {0: 10})[0]] == list(range(1, 11))

    session(tmp_path, work)


def test_a_commit_can_wait_until_its_rows_are_in_the_file(tmp_path, monkeypatch):
    def append_when_waited_for(self, append=writer.Writer.append):
        is_waiting.wait()
        append(self)

    async def work(log):
        add(log, [1, 2])
        log.write_now()
        asyncio.get_running_loop().call_soon(is_waiting.set)
        await log.written()
        return read([tmp_path], {0: 2})[0]

    is_waiting = threading.Event()
    monkeypatch.setattr(writer.Writer, "append", append_when_waited_for)
    monkeypatch.setattr("evoring.host.history.log.STALLED_S", 60)
    assert len(session(tmp_path, work)) == 2
