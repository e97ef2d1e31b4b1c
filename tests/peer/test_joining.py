"""Peers form one ring if their join addresses connect them at all, whatever the order of their starts."""

from random import Random

import pytest

from evoring.peer.island_replication.replicator import Replicator
from evoring.peer.reconfiguration.joining import Joining
from evoring.proving.faults import Drain, Join
from evoring.proving.sim.machine import Machine
from evoring.proving.sim.stage import Stage
from tests.peer.watched import calm, events, evolving, watch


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
    stage.loop.call_later(50, stage.loop.create_task, machines[0].request("start", None))
    stage.loop.call_later(55, setattr, stage.clock, "halted", True)
    stage.clock.run()
    boots = [machine.processes[0].peer.node for machine in machines]
    views = [(len(boot.ctx.members.alive()), boot.register.caught_up) for boot in boots]
    for machine in machines:
        machine.take_down("kill")
    assert (views, stage.errors) == ([(size, True)] * size, [])


def test_copies_of_large_islands_move_to_newcomers_slowly_but_do_move(monkeypatch):
    monkeypatch.setattr(Replicator, "_worth_waiting_s", lambda replicator: 20.0)
    moved = []

    def look(stage, machines):
        nodes = evolving(machines)
        moved.append(sum(max(nodes[peer].replicator.holders()) > 5 for peer in range(6) if peer in nodes))

    watch(calm(spare=6, warm_up=5, duration_s=30, faults=(Join(victims="everyone"),)), look)
    assert moved[7] <= 2 and moved[33] == 6


def test_members_that_have_all_moved_find_each_other_through_an_applicant():
    def look(stage, machines):
        if round(stage.now()) == 12:
            for machine in machines[:3]:
                machine.take_down("kill")
                machine.address = machine.new_address()
            machines[3].launch([], "empty")
            for machine in machines[:3]:
                machine.launch([machines[3].address], "intact")
        margins[round(stage.now())] = [node.ctx.members.margin for node in evolving(machines).values()]

    margins = {}
    watch(calm(peers=3, spare=1, warm_up=5, duration_s=25), look, must_pass=False)
    assert margins[28] == [1] * 4


def test_an_applicant_is_let_in_though_its_join_addresses_leave_first(monkeypatch):
    def look(stage, machines):
        if round(stage.now()) == 7:
            machines[4].launch([machines[0].address], "empty")

    answer = Joining._on_apply

    def not_from_the_first(joining, request, sender):
        return None if joining._ctx.me == 0 and request.application else answer(joining, request, sender)

    monkeypatch.setattr(Joining, "_on_apply", not_from_the_first)
    run = watch(calm(peers=4, spare=1, warm_up=5, duration_s=25, faults=(Drain(at_s=3, victims=(0,)),)), look)
    assert events(run, "joined", peer=4)[0].time < run.zero_s + 20
