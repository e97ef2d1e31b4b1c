"""A fluke is pushed before its repeat, and the news that refutes it may never come."""

import pytest

from evoring import Result
from evoring.proving.faults import Kill, Partition
from tests.peer.fixtures.evaluator_check import ring  # noqa: F401
from tests.peer.watched import evolving

FLUKE = 1e6
FAULTS = {
    "cut": Partition(at_s=21.5, for_s=12, victims=(2,)),
    "finder gone": Kill(at_s=21.5, for_s=1000, victims=(1,)),
    "restart": Kill(at_s=23, for_s=10, victims=(2,)),
}


class Climbs:
    def random(self, rng):
        return rng.random()

    def breed(self, parents, rng):
        return parents[0].structure + rng.uniform(-1, 1)

    def evaluate(self, structure, parents):
        return Result(structure)


@pytest.mark.parametrize("fault", FAULTS)
def test_the_wide_island_gets_over_it(ring, fault):  # noqa: F811
    flukes, bests = [], []

    def error(peer, time, fitness):
        flukes.extend([time] * (not flukes and time > 19 and peer == 1))
        return FLUKE * (flukes == [time] and peer == 1)

    def look(stage, machines):
        node = evolving(machines).get(2) if stage.now() < 85 else None  # at the end, every fault heals
        if node and (wide := node.state.islands.wide) and wide.entries:
            bests.append(max(wide.best_merit, wide.trend.best))

    ring(error, peers=4, cost_s=1, duration_s=90, look=look, faults=(FAULTS[fault],), problem=Climbs())
    assert max(bests) > FLUKE > bests[-1]
