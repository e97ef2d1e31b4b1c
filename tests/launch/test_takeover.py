"""Locks that are held elsewhere. tests/ring/test_clusters.py has a whole takeover."""

import os
import shutil
import subprocess
import sys
import time
from contextlib import ExitStack
from threading import Event, Thread

import pytest

from evoring.cli.launch import _pick
from evoring.host.mark import mark_of, prepare
from evoring.launch import takeover
from evoring.launch.fence import is_taken_over
from evoring.launch.folder import Whereabouts
from evoring.model.errors import Conflict
from tests.launch.fixtures.takeover import (
    await_vacancy,
    folder,  # noqa: F401
)

# ruff: noqa: F811

HOLD = "import fcntl, sys; f = open(sys.argv[1], 'r+b'); fcntl.lockf(f, fcntl.LOCK_EX); print(flush=True); input()"
CLAIM = """
import pathlib, sys
from evoring.launch.folder import RingFolder
with RingFolder(pathlib.Path(sys.argv[1])).claim([3]):
    print(flush=True)
    input()
"""


def test_each_takeover_gets_a_folder_of_its_own_and_leaves_the_last_alone(folder):
    for name in ("peer-3.1", "peer-3.2"):
        old = folder.data(3)
        with takeover.life_lock(old):
            await_vacancy(folder)
            assert takeover.life_lock(old) is None
        assert folder.data(3).name == name
        assert [(each / "peer.db").read_text() for each in (old, folder.data(3))] == ["state", "state"]


def test_a_takeover_keeps_the_mark_and_a_backup_of_its_folder_does_not(folder, tmp_path):
    prepare(folder.data(3))
    mark = mark_of(folder.data(3))
    for _ in range(2):
        with takeover.life_lock(folder.data(3)):
            await_vacancy(folder)
        assert mark_of(folder.data(3)) == mark != ""
    assert mark_of(shutil.copytree(folder.data(3), tmp_path / "backup")) != mark


def test_a_lock_on_the_database_alone_counts(folder):
    command = [sys.executable, "-c", HOLD, folder.data(3) / "peer.db"]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as holder:
        holder.stdout.readline()
        await_vacancy(folder)
        holder.communicate(b"\n")
    assert folder.data(3).name == "peer-3.1"


def test_a_holder_that_writes_is_waited_for(folder):
    class Writer(Event):
        polls = 0

        def wait(self, timeout):
            self.polls += 1
            (folder.data(3) / "peer.db").write_text("x" * self.polls)
            if self.polls == 30:
                lock.close()
            return super().wait(timeout)

    lock = takeover.life_lock(folder.data(3))
    await_vacancy(folder, writer := Writer())
    assert (writer.polls, folder.data(3).name) == (30, "peer-3")


def test_a_copy_during_which_the_holder_wrote_is_thrown_away(folder, monkeypatch):
    database = folder.data(3) / "peer.db"
    monkeypatch.setattr(
        takeover, "sync_content", lambda _: database.read_text() == "later!" or database.write_text("later!")
    )
    with takeover.life_lock(folder.data(3)):
        await_vacancy(folder)
    assert (folder.data(3) / "peer.db").read_text() == "later!"


def test_launchers_that_race_make_one_folder(folder):
    with takeover.life_lock(data := folder.data(3)):
        threads = [Thread(target=takeover.await_vacancy, args=(folder, 3, data, Event(), print)) for _ in range(6)]
        for thread in threads:
            thread.start()
        for thread in threads:
            thread.join()
    assert sorted(path.name for path in folder.path.iterdir() if path.is_dir()) == ["peer-3", "peer-3.1"]


def test_a_launchers_lock_from_another_machine_or_boot_is_no_obstacle(folder, monkeypatch):
    command = [sys.executable, "-c", CLAIM, folder.path]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as holder:
        holder.stdout.readline()
        with pytest.raises(Conflict):
            folder.claim([3])
        for name in ("socket.gethostname", "evoring.launch.folder.boot_id"):
            with monkeypatch.context() as elsewhere:
                elsewhere.setattr(name, lambda: "another")
                folder.claim([3]).close()
        holder.communicate(b"\n")


def test_a_holder_that_writes_after_the_last_look_cancels_the_copy(folder, monkeypatch):
    data, look = folder.data(3), takeover._versions

    def look_and_be_overtaken(path):
        versions = look(path)
        if any(folder.path.glob(".evoring-*/**/peer.db")) and (data / "peer.db").read_text() == "state":
            (data / "peer.db").write_text("confirmed")
            assert not is_taken_over(data)
        return versions

    monkeypatch.setattr(takeover, "_versions", look_and_be_overtaken)
    with takeover.life_lock(data):
        await_vacancy(folder)
    assert (folder.data(3) / "peer.db").read_text() == "confirmed"
    assert is_taken_over(data) and not is_taken_over(folder.data(3))


def test_a_machine_without_a_number_takes_the_place_of_one_that_died_with_its_locks(folder, held, monkeypatch):
    """m0 answers, m1 still loads the problem, and m2 is dead."""
    monkeypatch.setattr(takeover, "_answers", lambda _, peer: peer == "m0")
    for written_s in (5, -5, 5):
        name = _pick(folder, "", held)
        (data := folder.data(name)).mkdir()
        (data / "peer.db").touch()
        os.utime(data / "peer.db", (time.time() + written_s,) * 2)
        held.enter_context(takeover.life_lock(data))
        folder.record(name, Whereabouts("a:1", "a:2", "elsewhere", 0.0))
    with ExitStack() as heir:
        assert [_pick(folder, "", heir) for _ in range(2)] == ["m2", "m3"]
        takeover.await_vacancy(folder, "m2", data, Event(), print)
    assert _pick(folder, "", held) == "m2"


def test_a_folder_stays_taken_over_when_the_next_one_has_been_deleted_in_its_turn(tmp_path):
    for name in ("peer-m3", "peer-m3.2"):
        (tmp_path / name).mkdir()
    (tmp_path / "peer-m3.2.lock").touch()
    assert is_taken_over(tmp_path / "peer-m3") and not is_taken_over(tmp_path / "peer-m3.2")
