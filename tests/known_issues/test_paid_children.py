"""Answers of a model that were paid for, and that nobody sees."""

from tests.known_issues.verdict import demand, known
from tests.ring.fixtures.breeders import rows_of
from tests.ring.harness import ask, evoring, until

PROBLEM = """
import time, evoring

class Paid:
    def random(self, rng):
        return rng.random()

    def breed(self, parents, rng):
        time.sleep(2)
        {answer}

    def evaluate(self, structure, parents):
        time.sleep(0.1)
        return evoring.Result(structure)
"""


def search_in(folder, answer, stop=""):
    (project := folder / "project").mkdir()
    (project / "paid.py").write_text(PROBLEM.format(answer=answer))
    settings = f'problem = {{ factory = "paid:Paid", breeders = 4 }}\nislands.population = 4\n{stop}'
    (project / "search.toml").write_text(settings)
    return project / "search.toml"


@known("a backup has no waiting children")
def test_a_restored_run_evaluates_the_children_that_it_has_paid_for(tmp_path, launch):
    ring, again = tmp_path / "ring", tmp_path / "again"
    launcher = launch("run", search_in(tmp_path, "return evoring.Child(rng.random(), cost=1)"), "--peers", 1, dir=ring)
    until(lambda: launcher.ask(0, lambda client: client.status().cost), "a paid child")
    evoring("stop", "--dir", ring, "--wait", 60)
    assert launcher.process.wait(90) == 0
    evoring("backup", "--dir", ring, "--out", tmp_path / "backup")
    evoring("restore", tmp_path / "backup", "--dir", again)
    launcher = launch("run", "--peers", 1, "--keep-serving", dir=again)
    spent = until(lambda: launcher.ask(0, lambda client: client.status().cost), "the restored cost")
    evoring("stop-rules", "--dir", again, "--cost", budget := spent + 20)
    until(lambda: ask("status", "--dir", again)["state"] == "finished", "the finish")
    demand((in_rows := sum(float(row["cost"]) for row in rows_of(tmp_path, "--dir", again))) == budget, in_rows)


@known("an infeasible answer is counted nowhere")
def test_a_run_says_that_no_answer_was_of_use(tmp_path):
    search = search_in(tmp_path, 'raise evoring.Infeasible("no code", cost=1)', "stop.cost = 4")
    done = evoring("run", search, "--peers", 1, "--dir", tmp_path / "ring")
    demand("no code" in done.stdout + done.stderr, done.stdout)
