"""People pay for evaluations, so `stop.evaluations` counts every call of the fitness function."""

import pytest

from evoring.model.search import IslandSettings, StopRules
from evoring.proving.faults import Churn, Kill
from evoring.proving.history import Evaluation
from evoring.proving.sim.evaluator import Logged
from evoring.proving.workload import Shape
from tests.peer.test_awkward_problems import HugeStructures
from tests.peer.watched import calm, events, watch


class Plain(HugeStructures):
    def random(self, rng):
        return [rng.getrandbits(30)]


def spend(budget, peers, cost_s, duration_s, faults=()):
    """The evaluations that were made, and the time that they took."""
    islands, shape = IslandSettings(count=1, population=10), Shape(cost_s=cost_s)
    scenario = calm(
        peers, islands, stop=StopRules(evaluations=budget), workload=shape, duration_s=duration_s, faults=faults
    )
    run = watch(scenario, problem=Plain())
    assert {event.fields["reason"] for event in events(run, "done")} == {
        f"the ring has made its {budget:,} evaluations"
    }
    made = run.history.all(Evaluation)
    return len(made), max(each.end for each in made) - min(each.begin for each in made)


@pytest.mark.parametrize(
    ("budget", "peers", "cost_s"), [(100, 3, 0.005), (100, 1, 0.005), (5, 12, 0.5), (300, 24, 2.0), (6000, 8, 0.02)]
)
def test_a_calm_ring_makes_its_budget_without_idling(budget, peers, cost_s):
    busy_s = budget * cost_s / peers
    made, took_s = spend(budget, peers, cost_s, busy_s + 20)
    assert budget <= made <= budget + min(peers, budget // 20)
    assert took_s < 1.05 * busy_s + 2 * cost_s + 3


def test_fast_peers_take_over_the_share_of_slow_ones(monkeypatch):
    monkeypatch.setattr(Logged, "cost_s", lambda logged, _: 1.0 if logged._process[0] else 0.01)
    made, took_s = spend(2000, 5, 0.01, 40)
    assert 2000 <= made <= 2005
    assert took_s < 2000 / 104 + 6


def test_the_share_of_a_peer_that_is_down_goes_to_the_others():
    made, took_s = spend(3000, 4, 0.02, 50, (Kill(at_s=3, victims=(2,), for_s=40),))
    assert 3000 <= made <= 3030
    assert took_s < (3000 - 400) * 0.02 / 3 + 3  # it had made 400


def test_crashes_neither_spoil_the_count_nor_keep_the_run_from_ending():
    made, _ = spend(5000, 8, 0.05, 60, (Churn(per_minute=1.0, down_s=3),))
    assert 5000 <= made <= 5050
