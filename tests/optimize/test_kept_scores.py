"""`start_from` keeps the scores that hold, and a resume compares the files that this call would read."""

import importlib
import os
import shutil
import sys
from pathlib import Path

import pytest

import evoring
from evoring import Choice, Float

SPACE = {"x": Float(0, 1)}


def search(function, space=SPACE, **options):
    return evoring.minimize(function, space, **{"evaluations": 8, "workers": 1} | options)


@pytest.fixture
def model(tmp_path, monkeypatch):
    monkeypatch.syspath_prepend(tmp_path)
    monkeypatch.setattr(sys, "dont_write_bytecode", True)

    def load(source):
        Path("model.py").write_text(source)
        sys.modules.pop("model", None)
        importlib.invalidate_caches()
        return importlib.import_module("model")

    yield load
    del sys.modules["model"]


@pytest.mark.parametrize(
    ("edited", "versions", "said"),
    [
        ("def score(p): return p['x'] + (p['x'] > 2)", [None, None], "model.score changed"),
        ("def score(p): return p['x']", ["1", "2"], "as version changed"),
        ("def score(p): return p['x'] + p['shift']", [None, None], "keeping 8 results"),
    ],
)
def test_defaults_excuse_only_code_that_names_the_new_parameter(model, capfd, edited, versions, said):
    module = model("def score(p): return p['x']")
    first = search(lambda p: module.score(p), version=versions[0])
    module = model(edited)
    options = {"start_from": first.dir, "defaults": {"shift": 0}, "version": versions[1]}
    search(lambda p: module.score(p) + p["shift"], SPACE | {"shift": Float(0, 1)}, **options)
    assert said in capfd.readouterr().err


@pytest.mark.parametrize(("edit", "said"), [("", "keeping"), (" + (x > 2)", "do not hold")])
def test_an_option_keeps_its_scores_wherever_it_stands_unless_it_is_edited(capfd, edit, said):
    def space(source, names):
        exec(source, module := {"__name__": "__main__"})
        return SPACE | {"f": Choice([module[name] for name in names])}

    source = "def a(x): return 1\ndef c(x): return 3\ndef b(x): return x"
    first = search(lambda p: p["f"](p["x"]), space(source, "ab"), evaluations=30)
    search(lambda p: p["f"](p["x"]), space(source + edit, "bc"), start_from=first.dir)
    assert said in capfd.readouterr().err


def test_the_files_behind_kept_scores_are_compared_at_a_resume():
    def loss(p):
        return p["x"] + 0 * len(Path("rare").read_text()) if p["x"] == 0.75 else p["x"]

    Path("rare").write_text("old")
    first = search(loss, points=[{"x": 0.75}], evaluations=100)
    search(loss, start_from=first.dir, dir="next")
    Path("rare").write_text("new")
    with pytest.raises(evoring.EvoringError, match="rare changed"):
        search(loss, start_from=first.dir, dir="next")


@pytest.mark.parametrize("name", [str, os.path.abspath])
@pytest.mark.parametrize("carry", [shutil.move, shutil.copytree])
def test_a_project_that_is_moved_or_copied_goes_by_its_own_data(monkeypatch, tmp_path, carry, name):
    def loss(p):
        return p["x"] + 0 * len(Path(name("data")).read_text())

    Path("one").mkdir()
    monkeypatch.chdir("one")
    Path("data").write_text("old")
    search(loss, dir="search")
    carry(tmp_path / "one", tmp_path / "two")
    if name is str and carry is shutil.copytree:
        (tmp_path / "one/data").write_text("edited")
    monkeypatch.chdir(tmp_path / "two")
    assert search(loss, dir="search", evaluations=10).evaluations == 10
    carry(tmp_path / "two", tmp_path / "three")
    monkeypatch.chdir(tmp_path / "three")
    Path("data").write_text("new")
    with pytest.raises(evoring.EvoringError, match="three/data changed"):
        search(loss, dir="search")


def test_a_file_that_is_dated_in_the_future_is_data():
    def loss(p):
        return p["x"] + 0 * len(Path("data").read_text())

    Path("data").write_text("old")
    os.utime("data", (2**32, 2**32))
    search(loss, dir="search")
    Path("data").write_text("new")
    with pytest.raises(evoring.EvoringError, match="data changed"):
        search(loss, dir="search")
