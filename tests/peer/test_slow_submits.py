"""A submit waits for the evaluation in flight, and for no other."""

import pytest

from evoring.model.search import IslandSettings
from evoring.proving.workload import Shape
from tests.peer.fixtures.configure import follow, sleep
from tests.peer.fixtures.submits import Inheriting
from tests.peer.watched import calm, without_repeats


@pytest.mark.parametrize("of_a_repeat", [0, 2])
def test_a_submit_goes_ahead_of_the_children_that_wait_for_a_slow_evaluator(monkeypatch, of_a_repeat):
    """But not of the evaluations that repeat the first record."""
    if not of_a_repeat:
        without_repeats(monkeypatch)

    async def script(stage, machines):
        await sleep(stage, 35)
        began = stage.now()
        await machines[0].request("submit", {"f": -1.0})
        return stage.now() - began

    slow = Shape(cost_s=30, fill_cost_s=30, weights_bytes=100)
    scenario = calm(3, IslandSettings(count=1, population=5), workload=slow, warm_up=0, duration_s=130)
    _, took_s = follow(scenario, script, Inheriting())
    assert 30 <= took_s < (2 + of_a_repeat) * 30 + 2
