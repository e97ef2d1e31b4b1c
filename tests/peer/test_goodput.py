"""`status` gives the goodput that the fitness function's own log shows."""

import pytest
from msgspec.structs import replace

from evoring.model.search import StopRules
from evoring.peer import status
from evoring.proving.check.facts import Facts
from evoring.proving.check.goodput import Window, goodput
from evoring.proving.faults import Churn
from tests.peer.watched import calm, evolving, watch


@pytest.mark.parametrize(("cost_s", "peers"), [(0.2, 6), (4.0, 30), (0.8, 36)])
def test_while_half_of_the_peers_crash_each_minute(cost_s, peers):
    said, finished = [], []

    def ask(node):
        said.append(status.of_ring(node, None, False))

    def look(stage, machines):
        nodes = evolving(machines)
        if nodes and all(node.register.finished for node in nodes.values()):
            finished.append(stage.clock.now)
            if len(finished) in (20, 40):
                stage.clock.post(stage.now(), machines[min(nodes)].processes[0].loop, ask, nodes[min(nodes)])

    churn = Churn(at_s=10, for_s=70, per_minute=0.5, down_s=3, power_loss=0.3, empty=0.3, old=0.1)
    scenario = calm(peers=peers, stop=StopRules(duration_s=100), duration_s=130, faults=(churn,))
    shape = replace(scenario.workload, weights_bytes=100, cost_s=cost_s, cost_spread=0.5, failure_share=0.1)
    run = watch(replace(scenario, workload=shape), look, every_s=0.2)
    logged, (first, later) = goodput(Facts(run.history), Window(run.zero_s - 100, finished[0])), said
    assert first.goodput == pytest.approx(logged.share, abs=0.01)
    assert first.waste["failed"] == pytest.approx(logged.failed_share, abs=0.01)
    assert first.waste["lost"] > 0 and first.waste["starting"] > 0
    assert first.goodput + sum(first.waste.values()) == pytest.approx(1)
    assert later.evaluator_s == first.evaluator_s
