"""The wave of `falcon-heavy` by itself, in a ring of half the size: journal/heavy-waves.md."""

import pytest
from msgspec.structs import replace

from evoring.proving.scenario import load
from tests.peer.watched import events, watch


@pytest.mark.parametrize("seed", range(12))
def test_half_of_a_ring_with_weights_of_100_mb_leaves_within_its_notice(seed):
    scenario = load("falcon-heavy")
    (wave,) = (replace(fault, at_s=5) for fault in scenario.faults if fault.kind == "preempt")
    scenario = replace(scenario, ring=replace(scenario.ring, peers=12), clients=replace(scenario.clients, per_second=0))
    scenario = replace(scenario, warm_up=120, duration_s=75, settle_s=5, faults=(wave,))
    assert not events(watch(replace(scenario, seed=seed)), "not_left")
