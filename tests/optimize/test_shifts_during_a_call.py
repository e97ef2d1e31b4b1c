"""Edits of data that a noisy `minimize` takes for writes of its function, so that only its scores show them."""

import os
import signal
import sqlite3
from contextlib import closing

import evoring
from tests.optimize.fixtures.draws import calls
from tests.optimize.fixtures.edits_during_a_call import EDIT, gains_around, native_data  # noqa: F401
from tests.optimize.fixtures.unseen_files import pytestmark, shell  # noqa: F401

# ruff: noqa: F811


def test_an_edit_of_a_file_that_the_call_made_is_a_change():
    def read_gain():
        """The caller reads it first, and then an evaluation makes the file."""
        return int(shell("mkdir once 2> /dev/null && echo 1 || { test -e gain || echo 1 > gain; cat gain; }"))

    assert gains_around(read_gain, EDIT, 5) != {1, 2}, "the scores have mixed"


def test_an_edit_of_a_database_is_a_change_although_the_function_runs_a_program():
    def read_gain():
        shell("true")
        with closing(sqlite3.connect("data.db")) as database:
            return database.execute("select gain from settings").fetchone()[0]

    with closing(sqlite3.connect("data.db")) as database:
        database.executescript("create table settings as select 1 as gain")
    shell("touch -d yesterday data.db")
    edit = "sqlite3.connect('data.db').executescript('update settings set gain = 2')"
    assert gains_around(read_gain, edit, 5) != {1, 2}, "the scores have mixed"


def test_an_edit_of_native_data_during_an_evaluation_with_a_child_is_a_change(native_data):
    def read_gain():
        if os.getpid() != caller:
            os.waitpid(os.fork() or os._exit(0), 0)
        return read()

    (read, edit), caller = native_data, os.getpid()
    assert gains_around(read_gain, edit, 5) != {1, 2}, "the scores have mixed"


def test_an_edit_of_native_data_after_an_evaluation_was_killed_is_a_change(native_data):
    def read_gain():
        if calls() == 4:
            signal.raise_signal(signal.SIGKILL)
        return read()

    read, edit = native_data
    assert gains_around(read_gain, edit, 6) != {1, 2}, "the scores have mixed"


def test_an_edit_behind_a_first_program_is_a_change_although_the_function_uses_its_trial():
    def read_gain():
        evoring.trial()
        return int(shell("cat gain"))

    shell("echo 1 > gain; touch -d yesterday gain")
    assert gains_around(read_gain, EDIT, 1) != {1, 2}, "the scores have mixed"
