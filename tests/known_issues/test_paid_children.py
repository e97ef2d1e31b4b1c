"""Answers of a model that were paid for, and that nobody sees."""

from evoring import Child
from evoring.model.costs import Receipt
from evoring.model.search import StopRules
from evoring.peer.ports import History
from evoring.proving.faults import Drain
from tests.known_issues.verdict import demand, known
from tests.peer.fixtures.breeders import Model, play
from tests.ring.fixtures.breeders import search_in
from tests.ring.harness import evoring


@known("an infeasible answer is counted nowhere")
def test_a_run_says_that_no_answer_was_of_use(tmp_path):
    search = search_in(tmp_path, 'raise evoring.Infeasible("no code", cost=1)', "stop.cost = 4")
    done = evoring("run", search, "--peers", 1, "--dir", tmp_path / "ring")
    demand("no code" in done.stdout + done.stderr, done.stdout)


class Repeating(Model):
    """Four calls in a row give the same answer."""

    def breed(self, parents, rng):
        self.bill.append(1.0)
        return Child([1 + len(self.bill) // 4, True], cost=1.0)


@known("no heir knows that it is the one to write the duplicate's row")
def test_an_adopted_duplicate_has_its_cost_in_the_history(monkeypatch):
    costs = []

    def add(history, order, output, *_):
        ids = (order.ids[job - order.job] for job in getattr(output, "jobs", [output.job]))
        costs.extend(order.receipts.get(id, Receipt()).cost for id in ids)

    monkeypatch.setattr(History, "add", add)
    _, counted = play(
        model := Repeating(), StopRules(cost=300), 160, (Drain(at_s=44, victims=(1,)),), slots=1, cost_s=3
    )
    assert max(counted) == sum(model.bill) == 300
    demand(sum(costs) == 300, sum(costs))
