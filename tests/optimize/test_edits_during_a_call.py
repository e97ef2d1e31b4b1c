"""Edits of data that a noisy `minimize` could take for writes of its function. Another process makes them."""

import os
import random
import signal
import sqlite3
import subprocess
import sys
import time
from contextlib import closing
from pathlib import Path

import pytest

import evoring
from tests.optimize.test_native_files import natively
from tests.optimize.test_unseen_files import pytestmark, shell  # noqa: F401

EDIT = "pathlib.Path('gain').write_text('2')"
EDITOR = """
import signal, sqlite3, pathlib
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGUSR1])
print(flush=True)
signal.sigwait([signal.SIGUSR1])
"""


def gains_around(read_gain, edit, in_evaluation):
    """The code in `edit` changes the gain from 1 to 2, after that evaluation has read it and before it ends."""
    editor = subprocess.Popen([sys.executable, "-c", EDITOR + edit], stdout=subprocess.PIPE)
    pid, points = editor.pid, [each / 16 for each in range(1, 9)]

    def loss(x):
        gain = read_gain()
        if x == points[in_evaluation - 1]:
            os.kill(pid, signal.SIGUSR1)
            while ") Z " not in Path(f"/proc/{pid}/stat").read_text():  # until the editor has exited
                time.sleep(0.01)
        return gain + random.random() / 100

    with editor:
        try:
            editor.stdout.readline()
            assert read_gain() == 1
            options = {"workers": 1, "noisy": True, "reevaluations": 0}
            top = evoring.minimize(loss, evoring.Float(0, 1), evaluations=8, points=points, **options).top
        except evoring.EvoringError as error:
            assert "changed during the search" in str(error)
            top = []
        finally:
            editor.kill()
    assert read_gain() == 2
    return {int(each.fitness) for each in top}


def test_an_edit_of_a_programs_data_during_its_first_reader_is_a_change():
    shell("echo 1 > gain; touch -d yesterday gain")
    assert gains_around(lambda: int(shell("cat gain")), EDIT, 1) == {2}


@pytest.mark.parametrize("mode", ["delete", "wal"])
@pytest.mark.parametrize(("in_evaluation", "kept"), [(1, {2}), (5, set())])
def test_an_edit_of_a_database_is_a_change(in_evaluation, kept, mode):
    def read_gain():
        with closing(sqlite3.connect("data.db")) as database:
            return database.execute("select gain from settings").fetchone()[0]

    with closing(sqlite3.connect("data.db")) as database:
        database.executescript(f"pragma journal_mode = {mode}; create table settings as select 1 as gain")
    shell("touch -d yesterday data.db")
    edit = "sqlite3.connect('data.db').executescript('update settings set gain = 2')"
    assert gains_around(read_gain, edit, in_evaluation) == kept


@pytest.mark.parametrize(("in_evaluation", "kept"), [(1, {2}), (5, set())])
def test_an_edit_of_a_native_librarys_data_is_a_change(in_evaluation, kept):
    shell("echo 1 > gain; sleep 0.02")
    assert gains_around(lambda: natively("gain"), EDIT, in_evaluation) == kept


def from_the_database():
    with closing(sqlite3.connect("data.db")) as database:
        return database.execute("select gain from settings").fetchone()[0]


@pytest.fixture(params=["file", "database"])
def native_data(request):
    """Gives a function that reads the gain through native code, and the code that edits it."""
    with closing(sqlite3.connect("data.db")) as database:
        database.executescript("create table settings as select 1 as gain")
    shell("echo 1 > gain; sleep 0.02")
    if request.param == "file":
        return lambda: natively("gain"), EDIT
    return from_the_database, "sqlite3.connect('data.db').executescript('update settings set gain = 2')"


def test_an_edit_behind_a_first_reader_that_uses_its_trial_is_a_change(native_data):
    def read_gain():
        if not (saved := evoring.trial().dir / "gain").exists():
            saved.write_text(str(read()))
        evoring.trial().report(1, 0.0)
        return int(saved.read_text())

    read, edit = native_data
    assert gains_around(read_gain, edit, 1) == {2}
