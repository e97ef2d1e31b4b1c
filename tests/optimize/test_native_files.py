"""Files that a noisy function uses only through native code."""

import ctypes
import multiprocessing
import signal
import sqlite3
import time
from contextlib import closing

import pytest

from evoring import Float, minimize
from evoring.model.errors import InvalidInput
from tests.optimize.fixtures.native_files import natively
from tests.optimize.fixtures.unseen_files import NOISY, gains, pytestmark, shell  # noqa: F401


@pytest.mark.parametrize("place", ["gain", "data/deep/gain", "../outer/gain", "{}/outer/gain"])
def test_an_edit_between_calls_is_a_doubt_until_it_is_undone(place, tmp_path, monkeypatch):
    def gain(x):
        return natively(path)

    shell("mkdir -p outer project/data/deep")
    monkeypatch.chdir("project")
    shell(f"echo 1 > {(path := place.format(tmp_path))}; sleep 0.02")
    assert gains(gain, 2) == {1}
    shell(f"echo 2 > {path}")
    with pytest.raises(InvalidInput, match="gain is not as it was"):
        gains(gain, 4)
    shell(f"echo 1 > {path}")
    assert gains(gain, 4) == {1}


def test_its_own_writes_and_a_namesake_that_it_does_not_read_raise_no_doubt():
    def gain(x):
        with open("calls", "a") as calls:
            natively("best", b"%d" % calls.tell() if calls.write("x") and calls.tell() % 3 == 0 else b"")
        return natively("gain")

    shell("mkdir other; echo 1 | tee gain other/gain best; sleep 0.02")
    assert gains(gain, 4) == {1}
    shell("echo 2 > other/gain")
    assert gains(gain, 8) == {1}


@pytest.mark.parametrize("mode", ["delete", "wal"])
def test_a_cache_that_one_long_evaluation_writes_does_not_end_the_call(mode):
    def loss(x):
        with closing(sqlite3.connect("cache.db", isolation_level=None, timeout=60)) as cache:
            cache.execute("insert into t values(0)" if x == 0.5 else "select * from t").fetchall()
        time.sleep(2 if x == 0.5 else 0.02)
        return x

    with closing(sqlite3.connect("cache.db")) as made:
        made.executescript(f"pragma journal_mode = {mode}; create table t(x)")
    time.sleep(0.02)
    found = minimize(loss, Float(0, 1), evaluations=40, workers=2, points=[each / 16 for each in range(16)], **NOISY)
    assert found.evaluations == 40 and not found.failures


@pytest.mark.parametrize("is_a_fork", [False, True])
def test_a_database_that_a_child_of_the_function_sometimes_writes_does_not_end_the_call(is_a_fork):
    def use(statement):
        with closing(sqlite3.connect("log.db")) as log:
            log.executescript(statement)

    def loss(x):
        use("select * from t")
        if x == 0.5 and is_a_fork:
            (child := multiprocessing.get_context("fork").Process(target=use, args=["create table u(x)"])).start()
            child.join()
        elif x == 0.5:
            shell("echo >> log.db")
        return x

    use("create table t(x)")
    time.sleep(0.02)
    assert minimize(loss, Float(0, 1), evaluations=6, workers=1, points=[0.1, 0.2, 0.5], **NOISY).evaluations == 6


@pytest.mark.parametrize("way", ["before a kill", "by a program", "after lost events"])
def test_a_write_that_its_fork_cannot_log_does_not_end_the_call(way):
    def loss(x):
        if x == 0.5 and way == "by a program":
            shell("echo 2 > cache")
        elif x == 0.5:
            for name in range(20_000 * (way == "after lost events")):
                ctypes.CDLL(None).mkdir(b"many/%d" % name, 0o700)
            natively("cache", b"2")
            if way == "before a kill":
                signal.raise_signal(signal.SIGKILL)
        return x + 0 * natively("cache")

    shell("mkdir many; echo 1 > cache; sleep 0.02")
    for count in (6, 8):
        found = minimize(loss, Float(0, 1), evaluations=count, workers=1, points=[0.1, 0.2, 0.5], **NOISY)
        assert found.evaluations == count
