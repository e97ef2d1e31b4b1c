"""What a noisy problem writes is told from what it reads, however late and in whatever mode it opens a file."""

import os

import pytest

from evoring.cli.init import new_run
from evoring.evaluate.protocol import OUTPUT
from evoring.model.files import load_search
from evoring.results import reference
from tests.ring.harness import evoring, write_search

PROBLEM = """\
import os, time
from pathlib import Path
import evoring

class Hill:
    def __init__(self):
        {loading}

    def random(self, rng):
        return dict(x=rng.uniform(1, 9))

    def breed(self, parents, rng):
        return self.random(rng)

    def evaluate(self, structure, parents):
        {line}
        return evoring.Result(structure["x"])
"""


def project(home, line, loading="pass"):
    search = write_search(home, "evaluations = 10", "noisy = true")
    (home / "hill.py").write_text(PROBLEM.format(line=line, loading=loading))
    (home / "file").write_text("1")
    os.utime(home / "file", (1e9, 1e9))
    return search


def reference_of(search):
    return new_run(load_search(search), None).reference


def test_reevaluate_knows_the_outputs_that_peers_have_noted(tmp_path):
    search = project(
        tmp_path, 'Path("file").read_text(); "EVORING_TRIALS" in os.environ and Path("file").write_text("2")'
    )
    evoring("run", search, "--peers", 1, "--dir", tmp_path / "ring")
    assert (tmp_path / "file").read_text() == "2"
    evoring("reevaluate", "--dir", tmp_path / "ring", "--evaluations", 8)


@pytest.mark.parametrize("place", ["line", "loading"])
@pytest.mark.parametrize("use", ["read()", "write('2')"])
def test_a_file_that_is_open_for_update_is_data_unless_it_changes(tmp_path, use, place):
    lines = {"line": "pass", place: f'with open("file", "r+") as file: file.{use}'}
    assert ("file" in reference_of(project(tmp_path, **lines)).data_files) == (use == "read()")


def test_a_log_that_grows_during_a_slow_init_is_an_output(tmp_path, monkeypatch):
    async def cut_short(pool):
        (tmp_path / "file").write_text("1\n2\n")
        return [], True

    monkeypatch.setattr(reference, "_some_outputs", cut_short)
    found = reference_of(project(tmp_path, 'open("file", "a")'))
    assert (found.data_files, found.files) == ((), {"file": OUTPUT})


def test_a_cache_that_is_written_once_and_then_read_is_an_output(tmp_path, monkeypatch):
    monkeypatch.setattr(reference, "QUICK_S", 60)
    line = 'Path("cache").exists() or Path("cache").touch() or os.utime("cache", (1, 1)); Path("cache").read_text()'
    assert reference_of(project(tmp_path, line)).files == {"cache": OUTPUT}
