"""The history's costs, against a model's own bill."""

from tests.known_issues.verdict import demand, known
from tests.peer.fixtures.breeders import costs_in_rows, with_crashing_heirs


@known("an heir that restarts cannot tell whether a child has had its row")
def test_each_cost_has_one_row_although_heirs_crash(monkeypatch):
    for at_s in range(30, 42):  # the first that shows the bug ends the test
        costs, model = costs_in_rows(monkeypatch), with_crashing_heirs(at_s)
        demand(sum(costs) == sum(model.bill), (at_s, sum(costs)))
