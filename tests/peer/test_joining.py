"""Peers form one ring if their join addresses connect them at all, whatever the order of their starts."""

from random import Random

import pytest

from evoring.proving.sim.machine import Machine
from evoring.proving.sim.stage import Stage
from tests.peer.watched import calm


@pytest.mark.parametrize("seed", range(12))
def test_any_chain_of_join_addresses_ends_in_one_ring(seed):
    rng = Random(seed)
    size = rng.choice((4, 7, 16))
    stage = Stage(calm(peers=size, seed=seed), None, None)
    machines = [Machine(stage, id) for id in range(size)]
    joins = [[] for _ in machines]
    order = rng.sample(range(size), size)
    for at in range(1, size):  # a random tree, each of whose edges is known at one end only
        knows, known = rng.sample([order[at], order[rng.choice((at - 1, rng.randrange(at)))]], 2)
        joins[knows].append(machines[known].address)
    for machine, join in zip(machines, joins, strict=True):
        stage.loop.call_later(rng.choice((0, 20, 40)), machine.launch, join, "empty")
    stage.loop.call_later(55, setattr, stage.clock, "halted", True)
    stage.clock.run()
    boots = [machine.processes[0].peer.node for machine in machines]
    views = [(len(boot.ctx.members.alive()), boot.register.caught_up) for boot in boots]
    for machine in machines:
        machine.take_down("kill")
    assert (views, stage.errors) == ([(size, True)] * size, [])
