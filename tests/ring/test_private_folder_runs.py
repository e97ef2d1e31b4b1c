"""0.4.0 gave each evaluator a private copy of the project. Its runs must not harm the real one when they go on."""

import json
import os

import pytest

from evoring.model.files import load_run
from evoring.results.trial import run_trial
from tests.ring.harness import evoring

PROBLEM = """\
import glob, os, shutil
from pathlib import Path
from evoring import Result

class Hill:
    def random(self, rng):
        return {"x": rng.uniform(1, 9)}

    def breed(self, parents, rng):
        return self.random(rng)

    def evaluate(self, structure, parents):
        x = structure["x"]
        WORK
        return Result(-x)
"""
HARMFUL = """\
deck = Path(__file__).with_name("deck.txt")
        deck.write_text(deck.read_text().replace("X", str(x)))
        x = float(deck.read_text().removeprefix("x = "))
        for name in glob.glob(f"{deck.parent}/**/*.csv", recursive=True) + glob.glob("../*.csv"):
            os.remove(name)"""
CLEARING = 'Path("scratch.tmp").write_text(str(structure)); [os.remove(name) for name in glob.glob("*.csv")]'
SEARCH = """\
[problem]
factory = "hill:Hill"
ignore = ["private"]
{}
[islands]
count = 1
[stop]
evaluations = 20
"""
OLD, NEXT = "6b307f9d", "84282b87"
RING = "--dir", "runs/default"


def begun(folder, environment, work, settings=""):
    for name in ("private", "out"):
        (folder / name).mkdir(parents=True, exist_ok=True)
    (folder / "hill.py").write_text(PROBLEM.replace("WORK", work))
    (folder / "deck.txt").write_text("x = X")
    (folder / "search.toml").write_text(SEARCH.format(settings))
    evoring("run", "search.toml", "--peers", 1, env=environment, cwd=folder)
    return load_run(folder / "runs/default/run.toml")


def scores_are_right(*ring):
    rows = json.loads(evoring("top", *ring, "-k", 100, "--json").stdout)["candidates"]
    return len(rows) > 20 and all(row["fitness"] == -row["structure"]["x"] for row in rows)


def test_no_command_lets_such_a_run_change_or_remove_a_file(tmp_path, release, monkeypatch):
    begun(project := tmp_path / "work/project", release(OLD), HARMFUL)
    monkeypatch.chdir(project)
    monkeypatch.setenv("PYTHONPATH", str(project), prepend=os.pathsep)
    files = [project / name for name in ("results.csv", "private/patients.csv", "../beside.csv")]
    for path in files:
        path.write_text("irreplaceable")
    evoring("backup", *RING, "--out", tmp_path / "backup")
    evoring("restore", tmp_path / "backup", "--dir", tmp_path / "restored", "--peers", 1)
    for command in (
        ("continue", *RING, "--evaluations", 40),
        ("run", "--dir", tmp_path / "restored"),
        ("continue", "--dir", tmp_path / "restored", "--evaluations", 40),
        ("run", "search.toml", "--from", "runs/default", "--dir", tmp_path / "fork"),
        ("fork", tmp_path / "backup", "--out", tmp_path / "fork.toml"),
        ("try", "search.toml"),
        ("run", "search.toml", "--peers", 1, "--dir", tmp_path / "new"),
        ("reevaluate", *RING, "--evaluations", 10),
        ("export", *RING, "--out", tmp_path / "export"),
    ):
        evoring(*command)
        assert [path.read_text() for path in (*files, project / "deck.txt")] == [*["irreplaceable"] * 3, "x = X"]
    assert scores_are_right(*RING) and scores_are_right("--dir", tmp_path / "restored")


def test_a_private_template_is_no_link_in_a_fork(tmp_path, release, monkeypatch):
    begun(project := tmp_path / "work/project", release(OLD), HARMFUL)
    monkeypatch.chdir(project)
    (deck := project / "deck.txt").chmod(0o600)
    fork = "--dir", tmp_path / "fork"
    evoring("run", "search.toml", "--from", "runs/default", *fork)
    evoring("continue", *fork, "--evaluations", 40)
    assert deck.read_text() == "x = X" and scores_are_right(*fork)

    deck.write_text("x = 1X")
    assert "deck.txt, which is private" in evoring("continue", *fork, "--evaluations", 60, code=2).stderr


def test_one_that_the_next_release_has_continued_spares_a_new_file(tmp_path, release, monkeypatch):
    begun(project := tmp_path / "project", release(OLD), CLEARING)
    monkeypatch.chdir(project)
    evoring("continue", *RING, "--evaluations", 40, env=release(NEXT))
    assert (project / "scratch.tmp").exists()
    (project / "results.csv").write_text("irreplaceable")
    assert "The best candidate" in evoring("continue", *RING, "--evaluations", 80).stdout
    assert (project / "results.csv").read_text() == "irreplaceable"


@pytest.mark.parametrize(
    "deed",
    [
        '[os.remove(name) for name in glob.glob("*/*.csv")]',
        'shutil.rmtree("out", ignore_errors=True)',
        'os.system("rm -f out/*.csv")',
        'open("out/results.csv", "w").close()',
        'os.system("find out -type f -delete")',
    ],
)
def test_what_only_a_rare_structure_does_removes_no_file(tmp_path, release, monkeypatch, deed):
    run = begun(project := tmp_path / "project", release(OLD), f'"RARE" in os.environ and {deed}')
    (project / "out/results.csv").write_text("irreplaceable")
    monkeypatch.setenv("RARE", "1")
    assert [attempt.error for attempt in run_trial(run, 3, 0, lambda attempt: None).attempts] == [None] * 3
    assert (project / "out/results.csv").read_text() == "irreplaceable"


def test_a_file_that_is_added_during_the_run_is_not_removed(tmp_path, release):
    run = begun(project := tmp_path / "project", release(OLD), '[os.remove(name) for name in glob.glob("out/*.csv")]')
    results, ended = project / "out/results.csv", []

    def add_after_the_first(attempt):
        if not ended:
            results.write_text("irreplaceable")
        ended.append(attempt)

    run_trial(run, 10, 0, add_after_the_first)
    assert len(ended) > 1 and results.read_text() == "irreplaceable"


@pytest.mark.parametrize("noisy", ["true", "false"])
def test_it_still_reads_and_writes_what_it_could(tmp_path, release, monkeypatch, noisy):
    read = "private/a.txt", ".env", "data/b.txt", "../c.txt", "../near/d.txt", "../declared/e.txt"
    for name in read:
        (path := tmp_path / "work/project" / name).parent.mkdir(parents=True, exist_ok=True)
        path.write_text("1")
    work = f"""x *= max(int(Path(name).read_text()) for name in {read})
        assert os.popen("find data ../declared -type f").read().count(".txt") == 2
        Path("models", str(x)).touch()"""
    declared = f'noisy = {noisy}\ninputs = ["data", "../declared"]\noutputs = ["models/"]'
    begun(project := tmp_path / "work/project", release(OLD), work, declared)
    monkeypatch.chdir(project)
    evoring("continue", *RING, "--evaluations", 60)
    assert scores_are_right(*RING) and len(os.listdir("models")) >= 60
    assert not (project / "evoring-work-left").exists()

    (project / "../near/d.txt").write_text("2")
    assert "near/d.txt" in evoring("continue", *RING, "--evaluations", 80, code=2).stderr
