"""Which uses of a file count as shared with another worker."""

import multiprocessing
import os
import sqlite3
import subprocess
import tempfile
from concurrent.futures import ProcessPoolExecutor
from contextlib import closing, suppress
from pathlib import Path

import pytest

from evoring.evaluate.watch.scratch import Scratch

FILE = Path("file")


@pytest.fixture(autouse=True)
def in_own_folder(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)


def shell(command):
    subprocess.run(command, shell=True, check=True)


def python_writes_and_reads():
    FILE.write_text("1")
    FILE.read_text()


def a_program_finds_it_and_it_is_removed():
    FILE.write_text("1")
    shell("cat f*")
    FILE.unlink()


def a_program_writes_it():
    shell("echo 1 > fi''le")
    FILE.read_text()


def python_never_opens_it():
    shell("echo 1 >file; cat file")


def it_is_renamed_into_place():
    Path("draft").write_text("1")
    os.replace("draft", FILE)
    FILE.read_text()


def a_log():
    with FILE.open("a") as log:
        log.write("1")
    shell("cat file")
    FILE.read_text()


def a_temporary_folder():
    with tempfile.TemporaryDirectory() as folder:
        Path(folder, FILE).write_text("1")
        shell(f"cat {folder}/file > /dev/null")


def a_database():
    with closing(sqlite3.connect(FILE)) as database:
        database.execute("create table if not exists t (x)")


def old_data():
    shell("touch -d yesterday file")
    FILE.read_text()


def a_name_that_cannot_be():
    with suppress(ValueError):
        Path("a\0b").write_text("1")
    shell("true")


def apart(function, *arguments):
    """An audit hook cannot be removed, and the forks of a later test's `minimize` would inherit what it has noted."""
    with ProcessPoolExecutor(1, multiprocessing.get_context("spawn")) as process:
        return process.submit(function, *arguments).result()


def told(use):
    """Of two workers in turn, and of the first again."""

    def evaluate(worker):
        worker.begin()
        use()
        return worker.shared()

    one, other = Scratch(), Scratch()
    try:
        return [evaluate(worker) for worker in (one, one, other, one)]
    finally:
        for claim in filter(None, [*one._claims.values(), *other._claims.values()]):
            claim.close()


@pytest.mark.parametrize(
    "use",
    [
        python_writes_and_reads,
        a_program_finds_it_and_it_is_removed,
        a_program_writes_it,
        python_never_opens_it,
        it_is_renamed_into_place,
    ],
)
def test_both_learn_of_it_once_two_workers_have_passed_data_through_a_file(use):
    first, second, *later = apart(told, use)
    assert (first, second) == ((), ())
    assert all("'file'" in each for each in later)


@pytest.mark.parametrize("use", [a_log, a_temporary_folder, a_database, old_data, a_name_that_cannot_be])
def test_other_files_are_not_told(use):
    assert apart(told, use) == [()] * 4


def told_of_a_work_folder():
    def in_a_work_folder():
        Path("work").mkdir()
        Path("work", FILE).write_text("1")
        shell("cat work/file > /dev/null; rm -r work")

    shared = []
    for scratch in (Scratch(), Scratch()):
        scratch.begin()
        in_a_work_folder()
        shared.append(scratch.shared())
    return shared


def test_a_file_is_shared_though_its_folder_is_removed():
    assert apart(told_of_a_work_folder) == [(), ("'work/file'",)]
