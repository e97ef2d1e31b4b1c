"""`status` gives the goodput that the fitness function's own log shows."""

import pytest
from msgspec.structs import replace

from evoring.peer import status
from evoring.proving.check.facts import Facts
from evoring.proving.check.goodput import Window, goodput
from evoring.proving.faults import Churn
from tests.peer.watched import calm, evolving, watch

CHURN = Churn(at_s=10, for_s=120, per_minute=1.0, down_s=3, power_loss=0.3, empty=0.3, old=0.1)


def compare(peers=6, faults=(), duration_s=150, **shape):
    """What a peer says near the end, and what the log shows until then."""
    said = []

    def ask(stage, node):
        said.append((stage.clock.now, status.of_ring(node, None, False)))

    def look(stage, machines):
        if duration_s - 3 < stage.now() < duration_s:
            peer, node = min(evolving(machines).items())
            stage.clock.post(stage.now(), machines[peer].processes[0].loop, ask, stage, node)

    scenario = calm(peers=peers, duration_s=duration_s, faults=faults)
    run = watch(replace(scenario, workload=replace(scenario.workload, weights_bytes=100, **shape)), look)
    time, found = said[0]
    return found, goodput(Facts(run.history), Window(run.zero_s - 100, time))


@pytest.mark.parametrize(("cost_s", "peers"), [(0.2, 6), (4.0, 6), (0.8, 40)])
def test_under_churn(cost_s, peers):
    said, logged = compare(peers, (CHURN,), cost_s=cost_s, cost_spread=0.5, failure_share=0.1)
    print(said.goodput, said.waste, logged)
    assert said.goodput == pytest.approx(logged.share, abs=0.01)
    assert said.waste["failed"] == pytest.approx(logged.failed_share, abs=0.01)
    assert said.waste["lost"] > 0 and said.waste["starting"] > 0
    assert said.goodput + sum(said.waste.values()) == pytest.approx(1)
