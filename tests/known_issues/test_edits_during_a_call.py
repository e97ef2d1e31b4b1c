"""Edits of data that a noisy `minimize` takes for writes of its function. Another process makes them."""

import sqlite3
from contextlib import closing

from tests.known_issues.verdict import demand, known
from tests.optimize.test_edits_during_a_call import EDIT, gains_around
from tests.optimize.test_unseen_files import pytestmark, shell  # noqa: F401


@known("a program that has made a file may write it again, and inotify does not say who did")
def test_an_edit_of_a_file_that_the_call_made_is_a_change():
    def read_gain():
        """The caller reads it first, and then an evaluation makes the file."""
        return int(shell("mkdir once 2> /dev/null && echo 1 || { test -e gain || echo 1 > gain; cat gain; }"))

    demand(gains_around(read_gain, EDIT, 5) != {1, 2}, "the scores have mixed")


@known("a change while a program runs may be that program's")
def test_an_edit_of_a_database_is_a_change_although_the_function_runs_a_program():
    def read_gain():
        shell("true")
        with closing(sqlite3.connect("data.db")) as database:
            return database.execute("select gain from settings").fetchone()[0]

    with closing(sqlite3.connect("data.db")) as database:
        database.executescript("create table settings as select 1 as gain")
    shell("touch -d yesterday data.db")
    edit = "sqlite3.connect('data.db').executescript('update settings set gain = 2')"
    demand(gains_around(read_gain, edit, 5) != {1, 2}, "the scores have mixed")
