"""What a tidied copy puts back, and what it keeps."""

import os
import shutil
from pathlib import Path

import pytest

from evoring.evaluate.isolation import tidying
from evoring.evaluate.project.contents import private_digest
from evoring.evaluate.project.plan import Plan
from evoring.evaluate.watch.inotify import Watch
from evoring.model.search import ProblemSettings

FILES = {"deck.txt": "x = X", "parts/wing.txt": "wing", "log.txt": "head\n"}


@pytest.fixture(params=["watched", "blind"])
def tidier(request, tmp_path, monkeypatch):
    if request.param == "blind":
        monkeypatch.setattr(Watch, "changes", lambda self: None)
    monkeypatch.setattr(tidying, "COPIED_INPUT_BYTES", 0)
    for folder, files in (("store", FILES), ("project", FILES | {"private/a.csv": "mine", "data/b.csv": "mine"})):
        for name, text in files.items():
            (path := tmp_path / folder / name).parent.mkdir(parents=True, exist_ok=True)
            path.write_text(text)
    paths = (bytes(tmp_path / name) for name in ("project", "store", "."))
    plan = Plan("", {}, *paths, dict.fromkeys(FILES, "digest") | {"parts": ""}, ("private",))
    settings = ProblemSettings(directory=str(tmp_path / "project"), inputs=("data",), outputs=("table",))
    monkeypatch.chdir((made := tidying.Tidier(settings, plan, tmp_path / ".evoring-work-0")).path)
    yield made
    made.close()


def kept(tmp_path, name):
    (path,) = (tmp_path / ".evoring-work-0/changed").rglob(name)
    return path.read_text()


def test_what_a_call_removes_or_changes_is_put_back(tidier, tmp_path):
    for _ in range(2):
        Path("deck.txt").write_text("x = 1")
        for name in ("parts", "private", "data"):
            shutil.rmtree(name)
        os.symlink(tmp_path / "project/private", "parts")
        tidier.tidy()
        assert {name: Path(name).read_text() for name in FILES} == FILES
        assert Path("private/a.csv").read_text() == Path("data/b.csv").read_text() == "mine"
        assert os.listdir(tmp_path / "project/private") == ["a.csv"]
    assert kept(tmp_path, "deck.txt") == "x = 1"


def test_no_row_of_a_log_is_lost(tidier, tmp_path):
    with open("log.txt", "a", buffering=1) as log:
        for row in "ab":
            print(row, file=log)
            tidier.tidy()
    assert (Path("log.txt").read_text(), kept(tmp_path, "log.txt")) == ("head\n", "a\nb\n")


def test_what_the_load_has_done_stays(tidier):
    Path("deck.txt").write_text("y = X")
    os.remove("log.txt")
    tidier.keep_as_loaded()
    Path("deck.txt").write_text("y = 1")
    tidier.tidy()
    assert Path("deck.txt").read_text() == "y = X" and not os.path.exists("log.txt")


def test_a_draft_that_is_renamed_to_an_output_reaches_the_project(tidier, tmp_path):
    for text in "ab":
        Path("draft").write_text(text)
        os.replace("draft", "table")
        tidier.tidy()
        assert (tmp_path / "project/table").read_text() == text


def test_nothing_is_set_aside_through_a_link_of_the_problems(tidier, tmp_path):
    shutil.rmtree("parts")
    os.symlink(tmp_path / "project/parts", "parts")
    tidier.tidy()
    Path("parts/wing.txt").write_text("bent")
    tidier.tidy()
    assert (tmp_path / "project/parts/wing.txt").read_text() == "wing"


def test_a_private_file_is_copied_as_it_was_pinned_and_a_credential_is_linked(tmp_path):
    (folder := tmp_path / "project/.settings").mkdir(parents=True)
    for name in ("deck.txt", "edited.txt", "secrets.toml"):
        (folder / name).write_text("mine")
    pinned = dict.fromkeys((".settings/deck.txt", ".settings/edited.txt"), private_digest(str(folder / "deck.txt")))
    (folder / "edited.txt").write_text("other")
    paths = (bytes(tmp_path / name) for name in ("project", "store", "."))
    plan = Plan("", {}, *paths, left_out=(".settings",), private=pinned)
    tidier = tidying.Tidier(ProblemSettings(directory=str(folder.parent)), plan, tmp_path / ".evoring-work-0")
    (copy := Path(tidier.path, ".settings/deck.txt")).write_text("filled in")
    assert (folder / "deck.txt").read_text() == "mine"
    (folder / "deck.txt").write_text("edited later")
    tidier.tidy()
    tidier.close()
    assert {each.name: each.read_text() for each in copy.parent.iterdir()} == {
        "deck.txt": "mine",
        "secrets.toml": "mine",
    }
