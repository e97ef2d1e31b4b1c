"""Edits of data that a noisy `minimize` could take for writes of its function. Another process makes them."""

import sqlite3
from contextlib import closing

import pytest

import evoring
from tests.optimize.fixtures.edits_during_a_call import (
    EDIT,
    gains_around,
    native_data,  # noqa: F401
)
from tests.optimize.fixtures.native_files import natively
from tests.optimize.fixtures.unseen_files import pytestmark, shell  # noqa: F401

# ruff: noqa: F811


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


def test_an_edit_behind_a_first_reader_that_uses_its_trial_is_a_change(native_data):
    def read_gain():
        if not (saved := evoring.trial().dir / "gain").exists():
            saved.write_text(str(read()))
        evoring.trial().report(1, 0.0)
        return int(saved.read_text())

    read, edit = native_data
    assert gains_around(read_gain, edit, 1) == {2}
