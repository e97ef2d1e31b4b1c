"""Noisy problems that start programs, write scratch files, or draw something once in each evaluator."""

from evoring.evaluate.isolation.leftovers import LEFT
from tests.known_issues.verdict import demand, known
from tests.ring.harness import evoring, until

PROBLEM = """\
import itertools, os, random
from pathlib import Path
from evoring import Result

class Noisy:
    def __init__(self):
        self.calls, self.split = itertools.count(), random.SystemRandom().gauss(0, 1000)

    def random(self, rng):
        return rng.random()

    def breed(self, parents, rng):
        return self.random(rng)

    def evaluate(self, structure, parents):
        fitness = structure + random.SystemRandom().gauss(0, 0.01)
        WORK
        return Result(fitness)
"""
ALONE = "--peers", 1, "--evaluators", 1


def search_in(project, work, evaluations, keys=""):
    project.mkdir(exist_ok=True)
    (project / "noisy.py").write_text(PROBLEM.replace("WORK", work))
    search = f'[problem]\nfactory = "noisy:Noisy"\nnoisy = true\n{keys}\n[stop]\nevaluations = {evaluations}\n'
    (project / "search.toml").write_text(search)
    return project / "search.toml"


@known("only the trial of `init` decides whether a run is isolated")
def test_a_noisy_run_whose_first_program_starts_late_is_isolated_or_held(tmp_path, launch):
    project, where = tmp_path / "project", tmp_path / "where"
    search = search_in(project, f'next(self.calls) == 150 and os.system("pwd -P > {where}")', 190)
    process = (run := launch("run", search, *ALONE, dir=tmp_path / "ring")).process
    until(lambda: process.poll() is not None, "the end")
    assert where.exists(), run.output
    demand(process.returncode or where.read_text().strip() != str(project.resolve()), "it went on in the project")


@known("the baseline has the draws of one evaluator, so what differs between evaluators looks like a shift")
def test_a_constructor_that_draws_a_split_of_the_data_is_not_held(tmp_path, launch):
    run = launch("run", search_in(tmp_path / "project", "fitness += self.split", 190), *ALONE, dir=tmp_path / "ring")
    until(lambda: "has shifted" in run.output or run.process.poll() is not None, "a verdict")
    demand("has shifted" not in run.output, run.output)
    run.wait()


@known("every start makes new copies, and what was written in each is kept")
def test_restarts_leave_no_further_scratch_files(tmp_path):
    project, work = tmp_path / "project", 'Path("scratch").write_text("the same")'
    evoring("run", search_in(project, work, 10, "isolated = true"), *ALONE, "--dir", tmp_path / "ring")
    before = list((project / LEFT).rglob("scratch"))
    evoring("continue", "--dir", tmp_path / "ring", "--evaluations", 20)
    demand(len(after := list((project / LEFT).rglob("scratch"))) <= len(before), after)
