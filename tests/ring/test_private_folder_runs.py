"""0.4.0 gave each evaluator a private copy of the project. Its runs must not harm the real one when they go on."""

import os

import pytest

from evoring.evaluate.project.workspace import Workspace
from evoring.model.files import load_run
from evoring.results.trial import run_trial
from tests.ring.harness import evoring

PROBLEM = """\
import glob, os
from pathlib import Path
from evoring import Result

class Hill:
    def random(self, rng):
        return {"x": rng.uniform(1, 9)}

    def breed(self, parents, rng):
        return self.random(rng)

    def evaluate(self, structure, parents):
        WORK
        return Result(-structure["x"])
"""
HARMFUL = """\
deck = Path(__file__).with_name("deck.txt")
        deck.write_text(deck.read_text().replace("X", str(structure["x"])))
        for name in glob.glob(f"{deck.parent}/**/*.csv", recursive=True):
            os.remove(name)"""
CLEARING = 'Path("scratch.tmp").write_text(str(structure)); [os.remove(name) for name in glob.glob("*.csv")]'
SEARCH = '[problem]\nfactory = "hill:Hill"\nignore = ["private"]\n[islands]\ncount = 1\n[stop]\nevaluations = 20\n'
OLD, NEXT = "6b307f9d", "84282b87"
RING = "--dir", "runs/default"


def begun(folder, environment, work):
    (folder / "private").mkdir(parents=True)
    (folder / "hill.py").write_text(PROBLEM.replace("WORK", work))
    (folder / "deck.txt").write_text("x = X")
    (folder / "search.toml").write_text(SEARCH)
    evoring("run", "search.toml", "--peers", 1, env=environment, cwd=folder)


def users_files(folder):
    return {
        path: path.read_bytes()
        for path in folder.rglob("*")
        if path.suffix in (".csv", ".txt") and "runs" not in path.parts
    }


def test_no_command_lets_such_a_run_change_or_remove_a_file(tmp_path, release, monkeypatch):
    begun(project := tmp_path / "project", release(OLD), HARMFUL)
    monkeypatch.chdir(project)
    monkeypatch.setenv("PYTHONPATH", str(project), prepend=os.pathsep)
    for name in ("results.csv", "private/patients.csv"):
        (project / name).write_text("irreplaceable")
    before = users_files(project)
    evoring("backup", *RING, "--out", tmp_path / "backup")
    evoring("restore", tmp_path / "backup", "--dir", tmp_path / "restored", "--peers", 1)
    peer = "--id", 0, "--data", tmp_path / "peer", "--listen", "127.0.0.1:0", "--http", "127.0.0.1:0"
    for command in (
        ("continue", *RING, "--evaluations", 40),
        ("run", "--dir", tmp_path / "restored"),
        ("run", "--from", "runs/default", "--dir", tmp_path / "fork"),
        ("fork", tmp_path / "backup", "--out", tmp_path / "fork.toml"),
        ("peer", "runs/default/run.toml", *peer),
        ("try", "search.toml"),
        ("init", "search.toml", "--out", tmp_path / "new.toml"),
        ("reevaluate", *RING, "--evaluations", 10),
    ):
        said = evoring(*command, code=2).stderr
        assert "changed deck.txt and removed private/patients.csv, results.csv" in said, command
    evoring("export", *RING, "--out", tmp_path / "export", code=0)
    assert users_files(project) == before

    (project / "hill.py").write_text(PROBLEM.replace("WORK", "pass"))
    evoring("update", *RING, "--same-fitness")
    evoring("continue", *RING, "--evaluations", 40)
    assert users_files(project) == before


def test_one_that_harms_nothing_goes_on_until_a_file_of_the_users_is_in_its_way(tmp_path, release, monkeypatch):
    begun(project := tmp_path / "project", release(OLD), CLEARING)
    monkeypatch.chdir(project)
    evoring("continue", *RING, "--evaluations", 40, env=release(NEXT))
    assert (project / "scratch.tmp").exists()
    evoring("continue", *RING, "--evaluations", 60)
    (project / "results.csv").write_text("irreplaceable")
    assert "it removed results.csv. " in evoring("continue", *RING, "--evaluations", 80, code=2).stderr
    (project / "results.csv").rename(tmp_path / "results.csv")
    assert "The best candidate" in evoring("continue", *RING, "--evaluations", 80).stdout


@pytest.mark.parametrize(
    "deed",
    [
        '[os.remove(name) for name in glob.glob("*/*.csv")]',
        '__import__("shutil").rmtree("out", ignore_errors=True)',
        'os.system("rm -f out/*.csv")',
        'open("out/results.csv", "w").close()',
    ],
)
def test_what_the_trial_has_not_shown_is_stopped_as_it_happens(tmp_path, release, monkeypatch, deed):
    work = f'Path("scratch.tmp").write_text("1"); os.remove("scratch.tmp"); "RARE" in os.environ and {deed}'
    begun(project := tmp_path / "project", release(OLD), work)
    (project / "out").mkdir()
    (project / "out/results.csv").write_text("irreplaceable")
    Workspace(run := load_run(project / "runs/default/run.toml")).close()
    monkeypatch.setenv("RARE", "1")
    for attempt in run_trial(run, 3, 0, lambda attempt: None).attempts:
        assert "about to remove or overwrite 'out/results.csv'" in attempt.error
    assert (project / "out/results.csv").read_text() == "irreplaceable"
