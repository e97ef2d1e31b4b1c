"""The open scenarios of journal/open-failures.md. Any change to a peer shifts their timing, so they may pass."""

from msgspec.structs import replace

from evoring.proving.generate import generate
from evoring.proving.sim import simulate
from tests.known_issues.verdict import demand, known


@known("a full core keeps ranks inexact in a ring that the checker calls calm", strict=False)
def test_a_ring_whose_start_fills_its_one_core_has_exact_ranks_after_10_seconds():
    scenario = generate(42512890)
    ring, clients = replace(scenario.ring, evaluators=64), replace(scenario.clients, per_second=4, top=1.0)
    run = simulate(replace(scenario, ring=ring, clients=clients, faults=(), duration_s=12, settle_s=1))
    assert not run.errors, run.errors[0]
    demand(run.passed, run.failure)
