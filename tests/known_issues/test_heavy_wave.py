"""The wave of `falcon-heavy` by itself, in a ring of half the size: journal/heavy-waves.md."""

from msgspec.structs import replace

from evoring.proving.scenario import load
from tests.known_issues.verdict import demand, demand_no_breach, known
from tests.peer.watched import events, watch


@known("a few heirs' downlinks are full for the whole notice, while others idle")
def test_half_of_a_ring_with_weights_of_100_mb_leaves_within_its_notice():
    scenario = load("falcon-heavy")
    (wave,) = (replace(fault, at_s=5) for fault in scenario.faults if fault.kind == "preempt")
    scenario = replace(scenario, ring=replace(scenario.ring, peers=12), clients=replace(scenario.clients, per_second=0))
    scenario = replace(scenario, warm_up=120, duration_s=75, settle_s=5, faults=(wave,))
    for seed in (3, 0, 1, 2, *range(4, 12)):  # only some show the bug, and the first that does ends the test
        run = watch(replace(scenario, seed=seed), must_pass=False)
        demand_no_breach(run, departures="did not leave")
        demand(not events(run, "not_left"), run.failure)
