"""The bare loop that waste is counted from."""

import os

import pytest

from evoring.model.errors import InvalidInput
from evoring.proving.drill import bare
from evoring.proving.drill.layout import Layout
from evoring.proving.drill.plan import Plan
from evoring.proving.scenario import RingSettings, Scenario
from evoring.proving.workload import Shape

RING = RingSettings(peers=2, evaluators=2, spare=1)


def plan(**options):
    return Plan(scenario=Scenario(ring=RING, workload=Shape(cost_s=0.02)), layout=Layout(RING, 7000), **options)


def test_loops_that_share_a_core_get_one_core_between_them():
    allowed = os.sched_getaffinity(0)
    os.sched_setaffinity(0, {min(allowed)})
    try:
        loops = bare.run(plan(cost="burnt"), 1.0)
    finally:
        os.sched_setaffinity(0, allowed)
    assert sorted(loop.peer for loop in loops) == [0, 0, 1, 1]
    span_s = max(loop.end for loop in loops) - min(loop.begin for loop in loops)
    assert 4 * 0.02 <= sum(loop.work_s for loop in loops) <= span_s


def test_a_loop_shorter_than_an_evaluation_still_times_one():
    assert [loop.work_s for loop in bare.run(plan(), 0.001)] == pytest.approx([0.02] * 4, abs=0.002)


@pytest.mark.parametrize("seconds", [-1, float("nan"), 1e9])
def test_a_senseless_length_is_refused(seconds):
    with pytest.raises(InvalidInput, match="--bare-s"):
        plan(bare_s=seconds)
