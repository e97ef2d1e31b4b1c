"""`python -m blackbox crowded-rejoin` takes three minutes, so this simulates its load.

Work costs what it does where dozens of processes share one core's caches: journal/bugs/full-core-stays-full.md.
"""

import pytest
from msgspec.structs import replace

from evoring.proving.scenario import load
from evoring.proving.sim import cpu, disk, network, simulate
from tests.known_issues.verdict import demand_no_breach, known

COLD = 5  # times the simulator's usual costs


@known("a ring that fills its core when calm is not back to normal in time")
@pytest.mark.parametrize("seed", [0, 3, 7])
def test_a_ring_on_one_slow_core_is_soon_back_to_normal(monkeypatch, seed):
    for module, cost in ((cpu, "WAKE_S"), (cpu, "CALLBACK_S"), (network, "MESSAGE_S"), (disk, "COMMIT_S")):
        monkeypatch.setattr(module, cost, COLD * getattr(module, cost))
    scenario = load("crowded-rejoin")
    run = simulate(
        replace(
            scenario,
            seed=seed,
            ring=replace(scenario.ring, peers=48),
            machines=replace(scenario.machines, launch_s=0.85),
            search=replace(scenario.search, archive=replace(scenario.search.archive, size=100)),
            workload=replace(scenario.workload, cost_s=0.8, trend=0.1),
            clients=replace(scenario.clients, per_second=10),
        )
    )
    demand_no_breach(
        run,
        progress="TimeoutError|with 503|never logged|after the last fault",
        remedies="has not finished",
        P8=r"called only \d+ ranks exact",
        P5="could finish from",
        members="as unreachable",
    )
