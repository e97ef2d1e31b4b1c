"""A noisy search raises if its data is more or less, and not for its own files or for a comment."""

import os
import random
import sys
from contextlib import suppress
from pathlib import Path

import pytest

import evoring
from tests.optimize.fixtures.files_come_and_go import (
    data,  # noqa: F401
    search,
    shell,
)


@pytest.mark.parametrize(
    "commands",
    [
        {10: "rm data/b.txt"},
        {10: "mv data/b.txt .", 15: "mv b.txt data"},
        {10: "echo 3 > data/c.txt"},
    ],
)
def test_the_call_names_the_file(commands):
    with pytest.raises(evoring.EvoringError, match=r"data/\*\.txt changed during the search"):
        search(commands)


@pytest.mark.parametrize("command", ["echo 3 > data/c.txt", "mkdir data/d; echo 3 > data/d/c.txt"])
def test_a_file_that_is_added_to_a_declared_folder_is_seen_even_beside_outputs(command):
    def use():
        Path("data/last.txt").write_text("0")

    with pytest.raises(evoring.EvoringError, match=r"c\.txt changed during the search"):
        search({10: command}, use, inputs=["data"], outputs=["data/last.txt"])
    with pytest.raises(evoring.EvoringError, match=r"the input data/.*c\.txt changed"):
        search({10: command}, use, inputs=["data"], outputs=["data/last.txt"])


def test_a_file_that_it_does_not_read_or_has_written_is_no_change():
    def use():
        Path("data", f"{os.urandom(8).hex()}.txt").write_text("0")

    assert search({10: "touch data/notes.md"}, use).evaluations == 30


def test_a_file_that_it_has_failed_to_find_is_a_change_once_it_exists():
    def use():
        with suppress(FileNotFoundError):
            Path("override").read_text()

    assert search({}, use).evaluations == 30
    assert search({}, use, evaluations=32).evaluations == 32
    shell("echo 1 > override")
    with pytest.raises(evoring.EvoringError, match=r"override changed\. Give a new dir"):
        search({}, use, evaluations=34)


def test_no_score_of_a_second_version_is_kept():
    commands = {28: "echo -9 > data/b.txt"}
    with pytest.raises(evoring.EvoringError, match="changed during the search"):
        search(commands)
    with pytest.raises(evoring.EvoringError, match=r"b\.txt changed\. Give a new dir"):
        search(commands)
    shell("echo 2 > data/b.txt")
    assert (found := search(commands)).evaluations == 30 and min(found.history()["fitness"]) >= 3


def test_a_comment_in_a_module_that_it_imports_is_no_change(monkeypatch, tmp_path):
    def use():
        return __import__("late").GAIN

    for name in [each for each in sys.modules if each.startswith("tests.") and not each.startswith("tests.optimize")]:
        monkeypatch.delitem(sys.modules, name)  # or `check=True` could name `tests.proving.check`, if that is collected
    monkeypatch.syspath_prepend(tmp_path)
    monkeypatch.setattr(sys, "dont_write_bytecode", True)
    commands = {
        10: "until grep -q late.py search/peer-0/check.passes; do sleep 0.01; done; echo '# A comment' >> late.py"
    }
    assert search(commands, use).evaluations == 30
    assert search(commands, use, evaluations=32).evaluations == 32
    shell("echo 'GAIN = 2' > late.py")
    with pytest.raises(evoring.EvoringError, match=r"late\.py changed"):
        search(commands, use)


def test_data_in_a_new_subfolder_is_a_change_until_it_has_gone():
    commands = {10: "mkdir data/d; echo 3 > data/d/c.txt; touch -d yesterday data/d/c.txt"}
    with pytest.raises(evoring.EvoringError, match=r"data/\*\(subfolders\) changed during the search"):
        search(commands)
    with pytest.raises(evoring.EvoringError, match=r"data/d/c\.txt has come among its data") as doubt:
        search(commands)
    with pytest.raises(evoring.EvoringError, match="another function"):
        search(commands, version=str(doubt.value).split('"')[1])
    shell("rm -r data/d")
    assert (found := search(commands)).evaluations == 30 and max(found.history()["fitness"]) < 5


def test_a_report_that_comes_beside_its_data_is_no_change():
    def loss(x):
        with Path("calls").open("a") as calls:
            if calls.write("x") and calls.tell() == 10:
                os.mknod("data/report.txt")  # which Python does not announce
        return sum(float(path.read_text()) for path in Path("data").glob("?.txt")) + x + random.random() / 100

    assert evoring.minimize(loss, evoring.Float(0, 1), evaluations=30, workers=1, noisy=True).evaluations == 30
