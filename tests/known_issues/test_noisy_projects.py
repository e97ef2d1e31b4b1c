"""Noisy problems that write scratch files, or draw something once in each evaluator."""

from evoring.evaluate.isolation.leftovers import LEFT
from tests.known_issues.verdict import demand, known
from tests.ring.fixtures.noisy_project import ALONE, search_in
from tests.ring.harness import evoring, until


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
