"""Edits of data that a noisy `minimize` takes for writes of its function. Another process makes them."""

import os
import random
import signal
import sqlite3
import subprocess
import sys
import time
from contextlib import closing
from pathlib import Path

import evoring
from tests.known_issues.verdict import demand, known
from tests.optimize.test_unseen_files import pytestmark, shell  # noqa: F401

EDITOR = """
import signal, sqlite3, pathlib
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGUSR1])
print(flush=True)
signal.sigwait([signal.SIGUSR1])
"""


def demand_scores_of_one_version(read_gain, edit, in_evaluation):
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
    demand({int(each.fitness) for each in top} != {1, 2}, "the scores have mixed")


@known("a change before the file's first reader has ended looks like a write to a log")
def test_an_edit_of_a_programs_data_during_its_first_reader_is_a_change():
    shell("echo 1 > gain; touch -d yesterday gain")
    demand_scores_of_one_version(lambda: int(shell("cat gain")), "pathlib.Path('gain').write_text('2')", 1)


@known("a database that changes during the call may be the function's own")
def test_an_edit_of_a_database_is_a_change():
    def read_gain():
        with closing(sqlite3.connect("data.db")) as database:
            return database.execute("select gain from settings").fetchone()[0]

    with closing(sqlite3.connect("data.db")) as database:
        database.executescript("create table settings as select 1 as gain")
    shell("touch -d yesterday data.db")
    edit = "sqlite3.connect('data.db').executescript('update settings set gain = 2')"
    demand_scores_of_one_version(read_gain, edit, 5)
