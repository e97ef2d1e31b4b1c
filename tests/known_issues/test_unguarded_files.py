"""A run of 0.4.0, which had private folders, goes on in the real project: journal/bugs/private-folder-runs.md."""

from evoring.evaluate.project.workspace import Workspace
from evoring.model.files import load_run
from evoring.results.trial import run_trial
from tests.known_issues.verdict import demand, known
from tests.ring.harness import evoring

PROBLEM = """\
import glob, os
from evoring import Result

class Hill:
    def random(self, rng):
        return rng.uniform(1, 9)

    def breed(self, parents, rng):
        return self.random(rng)

    def evaluate(self, structure, parents):
        WORK
        return Result(-structure)
"""
SEARCH = '[problem]\nfactory = "hill:Hill"\n[islands]\ncount = 1\n[stop]\nevaluations = 20\n'


def begun(project, release, work):
    (project / "out").mkdir(parents=True)
    (project / "hill.py").write_text(PROBLEM.replace("WORK", work))
    (project / "search.toml").write_text(SEARCH)
    evoring("run", "search.toml", "--peers", 1, env=release("6b307f9d"), cwd=project)
    return load_run(project / "runs/default/run.toml"), project / "out/results.csv"


@known("the guard does not see what a program does by itself")
def test_a_program_that_only_a_rare_structure_starts_removes_no_file(tmp_path, release, monkeypatch):
    run, results = begun(
        tmp_path / "project", release, '"RARE" in os.environ and os.system("find out -type f -delete")'
    )
    results.write_text("irreplaceable")
    Workspace(run).close()  # the trial in a copy passes
    monkeypatch.setenv("RARE", "1")
    assert run_trial(run, 3, 0, lambda attempt: None).attempts
    demand(results.exists(), "it was removed")


@known("the guard takes a file that comes after the start for the problem's own")
def test_a_file_that_is_added_during_the_run_is_not_removed(tmp_path, release):
    run, results = begun(tmp_path / "project", release, '[os.remove(name) for name in glob.glob("out/*.csv")]')
    ended = []

    def add_after_the_first(attempt):
        if not ended:
            results.write_text("irreplaceable")
        ended.append(attempt)

    run_trial(run, 10, 0, add_after_the_first)
    assert len(ended) > 1
    demand(results.exists(), "it was removed")
