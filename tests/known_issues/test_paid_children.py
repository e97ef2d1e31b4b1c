"""Answers of a model that were paid for, and that nobody sees."""

from tests.known_issues.verdict import demand, known
from tests.ring.fixtures.breeders import search_in
from tests.ring.harness import evoring


@known("an infeasible answer is counted nowhere")
def test_a_run_says_that_no_answer_was_of_use(tmp_path):
    search = search_in(tmp_path, 'raise evoring.Infeasible("no code", cost=1)', "stop.cost = 4")
    done = evoring("run", search, "--peers", 1, "--dir", tmp_path / "ring")
    demand("no code" in done.stdout + done.stderr, done.stdout)
