"""A peer that may not yet count on its link proves it at once, and not at the next round."""

import pytest
from msgspec.structs import replace

from evoring.model.search import IslandSettings
from evoring.proving.history import Evaluation
from evoring.proving.workload import Shape
from tests.peer.watched import calm, watch


@pytest.mark.parametrize("seed", [0, 1])
def test_evaluators_are_busy_in_the_first_two_seconds(seed):
    shape = Shape(cost_s=0.05, fill_cost_s=0.05, rediscover_share=0)
    scenario = calm(4, IslandSettings(), workload=shape, warm_up=0, duration_s=3, settle_s=1, seed=seed)
    made = list(watch(replace(scenario, ring=replace(scenario.ring, evaluators=4))).history.all(Evaluation))
    began = min(each.begin for each in made)
    assert sum(each.work_s for each in made if each.end < began + 2) > 0.85 * 2 * 16
