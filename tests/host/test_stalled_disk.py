"""A disk that hangs or is full stops neither the evaluators nor the loop, and fails no structure.

A named pipe that nobody reads stands for a file on a disk that hangs.
"""

import asyncio
import logging
import os
import re
import shutil
import subprocess
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest

from evoring.client import Client
from evoring.evaluate.workers import slot, spool
from evoring.evaluate.workers.child import WorkerProcess
from evoring.evaluate.workers.spool import Spool
from evoring.host import disk as disk_module
from evoring.host.history.files import Files
from evoring.host.history.writer import Backlog, Encoded, Writer
from evoring.model.errors import Unsure
from evoring.model.segments import frames_in
from evoring.peer.orders import Evaluated
from evoring.peer.ports import DiskError
from evoring.system import relay
from tests.host.fixtures.disk import a_disk, create, put, rows
from tests.host.fixtures.evaluator import a_pool, evaluate
from tests.host.fixtures.process import OnePeer
from tests.host.support import on_uvloop, until, wait_for

FILLING = """
class Count(Count):
    def evaluate(self, structure, parents):
        if structure < 0:
            open("/dev/full", "wb", 0).write(b"x")
        return super().evaluate(structure, parents)
"""
PRINTING = """
class Count(Count):
    def evaluate(self, structure, parents):
        print("x" * 50_000)
        subprocess.run(["echo", "from a program"], check=True)
        return super().evaluate(structure, parents)
"""


@on_uvloop
async def test_evaluation_goes_on_while_the_spool_hangs_and_the_next_process_learns_of_it(tmp_path):
    with a_pool(tmp_path) as pool:
        (tmp_path / "spool").mkdir()
        os.mkfifo(tmp_path / "spool" / "1-1.0")
        outputs = await evaluate(pool, *(f"Result({n})" for n in range(20)))
        assert [each.record.fitness for each in outputs] == list(range(20))
    (tmp_path / "spool" / "1-1.0").unlink()
    with a_pool(tmp_path) as pool:
        with pytest.raises(DiskError, match="stalled"):
            await pool.salvage()
        await evaluate(pool, "Result(1)")
        await until(lambda: not list(spool.MARKS.glob(spool._mark_of(tmp_path / "spool" / "*").name)))


def test_spool_files_are_deleted_off_the_callers_thread(tmp_path, monkeypatch):
    (tmp_path / "1-1.0").touch()
    threads = []
    monkeypatch.setattr("pathlib.Path.unlink", lambda path: threads.append(threading.current_thread()))
    (files := Spool(tmp_path)).forget_earlier()
    files.forget(files.new_stem())
    wait_for(lambda: len(threads) >= 3)
    assert threading.current_thread() not in threads


@on_uvloop
async def test_a_worker_that_cannot_be_killed_is_replaced_and_fails_no_structure(tmp_path, monkeypatch):
    monkeypatch.setattr(slot, "REAP_S", 0.1, raising=False)
    with a_pool(tmp_path) as pool:
        with monkeypatch.context() as stuck:
            stuck.setattr(WorkerProcess, "reap", lambda process: None)
            (failure,) = await evaluate(pool, "os._exit(1)")
        assert not failure.began and "stuck" in failure.error
        assert isinstance((await evaluate(pool, "Result(1)"))[0], Evaluated)


def test_a_submit_that_the_disk_fails_is_not_called_a_failure(tmp_path, held):
    one = OnePeer(tmp_path, held)
    with (tmp_path / "problems.py").open("a") as module:
        module.write(FILLING)
    one.launch()
    one.start()
    wait_for(lambda: one.ask("best"))
    with Client(one.run, one.http) as client, pytest.raises(Unsure, match="No space"):
        client.submit(-1)


def test_the_mark_of_a_stall_goes_once_the_disk_has_worked_for_a_while(tmp_path, monkeypatch):
    mended = threading.Event()
    monkeypatch.setattr(spool, "MARKS", tmp_path)
    monkeypatch.setattr(spool, "STALLED_S", 0.0)
    monkeypatch.setattr(spool, "KEEP_S", 0.5)
    (spooler := spool.Spooler(bytes(tmp_path / "1-1")))._writer.append = lambda entry: mended.wait()
    spooler.append(b"a result")
    spooler._mark.touch()  # in case the thread had looked before it took the entry
    mended.set()
    wait_for(lambda: not list(tmp_path.iterdir()))


def test_the_spool_and_the_history_go_on_in_new_files_once_theirs_are_deleted(tmp_path):
    writer = spool.SpoolWriter(bytes(tmp_path / "spool" / "1-1"))
    history = Writer(files := Files(tmp_path / "history", 1e6), backlog := Backlog())
    for row in (b"earlier\n", b"later\n"):
        for folder in tmp_path.iterdir():
            shutil.rmtree(folder)
        writer.append(row)
        backlog.add(Encoded(0, len(row), row, 1.0))
        history.append()
    history.close()
    (segment,) = tmp_path.glob("history/*")
    assert [path.read_bytes()[-6:] for path in tmp_path.glob("*/*") if path != segment] == [b"later\n"]
    assert [frame.encoded() for frame in frames_in(segment.read_bytes())] == [b"later\n"]
    assert list(files.sizes.values()) == [6]


@pytest.mark.parametrize("log", ["is full", "hangs"])
def test_a_problem_may_print_whatever_becomes_of_the_log(tmp_path, held, log):
    one = OnePeer(tmp_path, held)
    with (tmp_path / "problems.py").open("a") as module:
        module.write(PRINTING)
    output = held.enter_context(open("/dev/full", "wb")) if log == "is full" else subprocess.PIPE  # noqa: SIM115
    process = held.enter_context(subprocess.Popen([*one.command, "--id", "0"], stderr=output))
    held.callback(process.kill)
    one.start()
    wait_for(lambda: len(one.evaluations()) > 20 or process.poll() is not None)
    assert wait_for(lambda: one.ask("status"))["failures"] == 0 and not one.events("evaluation_failed")
    process.terminate()
    assert process.wait(60) == 0


def test_what_a_problem_prints_reaches_the_log_whole(tmp_path, held):
    one = OnePeer(tmp_path, held)
    with (tmp_path / "problems.py").open("a") as module:
        module.write(PRINTING)
    with (tmp_path / "log").open("ab") as log:
        process = held.enter_context(subprocess.Popen([*one.command, "--id", "0"], stderr=log))
    held.callback(process.kill)
    one.start()
    wait_for(lambda: len(one.evaluations()) > 5)
    process.terminate()
    assert process.wait(60) == 0
    text, made = (tmp_path / "log").read_text(), len(one.evaluations())
    assert text.count("x") >= 50_000 * made and text.count("from a program") >= made


@on_uvloop
async def test_writes_do_not_pile_up_behind_one_that_hangs(tmp_path, monkeypatch):
    monkeypatch.setattr(disk_module, "LOOK_S", 0.001, raising=False)
    mended = threading.Event()
    async with a_disk(tmp_path) as disk:
        try:
            await disk.write(create)
            writes = [disk.write(create), disk.write(lambda connection: mended.wait())]
            while not any(write.done() for write in writes[2:]):
                assert len(writes) < 2000, "no write is refused"
                writes.append(disk.write(put(len(writes))))
                await asyncio.sleep(0.002)
            assert await disk.read(rows) == []
        finally:
            mended.set()
        monkeypatch.undo()
        outcomes = (await asyncio.gather(*writes, return_exceptions=True))[2:]
        assert isinstance(outcomes[-1], DiskError)
        assert await disk.read(rows) == [each for each in outcomes if isinstance(each, int)]
        assert await disk.write(put(5000)) == 5000


def test_logging_waits_for_no_log_and_what_is_left_out_is_counted(monkeypatch):
    monkeypatch.setattr(relay, "BACKLOG_BYTES", 100_000)
    monkeypatch.setattr(relay, "CLOSE_S", 60.0)
    outlet, inlet = os.pipe()
    with open(outlet, "rb") as log, open(inlet, "wb") as written, ThreadPoolExecutor(1) as thread:
        with (output := relay.Relay(inlet)).running():
            for _ in range(100):
                logging.getLogger("asyncio").error("x" * 9_999)
            told = thread.submit(log.read)
        output.close()
        written.close()
        text = told.result().decode()
    left_out = sum(map(int, re.findall(r"\[(\d+) bytes of output were left out", text)))
    assert left_out > 0 and left_out + 10_000 * text.count("x" * 9_999) == 1_000_000
