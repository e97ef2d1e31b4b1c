"""The time for which a run stood finished is no part of its throughput."""

import pytest

from evoring.model.search import StopRules
from evoring.peer import status
from evoring.proving.faults import Continue
from tests.peer.fixtures.progress import SMALL, Slope, true_rate
from tests.peer.watched import calm, evolving, watch


def test_the_throughput_is_right_soon_after_a_continue():
    rates = []

    def ask(stage, node):
        rates.append((stage.now(), status.of_ring(node, None, False).evaluations_per_minute))

    def look(stage, machines):
        for peer, node in evolving(machines).items():
            stage.clock.post(stage.now(), machines[peer].processes[0].loop, ask, stage, node)

    faults = (Continue(at_s=200, to={"duration_s": 1000}),)
    scenario = calm(peers=3, islands=SMALL, stop=StopRules(duration_s=20), duration_s=215, faults=faults)
    run = watch(scenario, look, problem=Slope())
    soon = [rate for time, rate in rates if 206 < time - run.zero_s < 210]
    assert soon and soon == pytest.approx([true_rate(run, 202, 212)] * len(soon), rel=0.3)
