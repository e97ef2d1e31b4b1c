"""Simulated rings that a test can look into while they run."""

import asyncio
from contextlib import nullcontext
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from evoring.evaluate.checks import records
from evoring.model.elites import Elites
from evoring.model.search import Search
from evoring.peer.ports import Bundles, Repeating
from evoring.proving.history import Event
from evoring.proving.scenario import load
from evoring.proving.sim import simulate, world
from evoring.proving.sim.machine import Machine


def context(**parts):
    """Stands in for that of a peer with one objective."""
    parts.setdefault("bundles", SimpleNamespace(in_use=asyncio.Event(), has=Bundles().has, holding=nullcontext))
    parts.setdefault("best_withheld", lambda _: -float("inf"))
    return SimpleNamespace(**{"run": Search(), "elites": Elites(()), "has_elites": False, **parts})


def calm(peers=6, islands=None, archive=None, stop=None, spare=0, **changes):
    """The scenario `calm` with no clients, and with changes."""
    scenario = load("calm")
    sections = {name: value for name, value in {"islands": islands, "archive": archive, "stop": stop}.items() if value}
    ring, search = replace(scenario.ring, peers=peers, spare=spare), replace(scenario.search, **sections)
    return replace(scenario, ring=ring, search=search, clients=replace(scenario.clients, per_second=0), **changes)


def watch(scenario, look=None, every_s=1.0, problem=None, must_pass=True):
    """Runs a scenario that has to pass, and calls `look(stage, machines)` again and again."""
    machines = []

    def look_again(stage):
        look(stage, machines)
        stage.loop.call_later(every_s, look_again, stage)

    def make_machine(stage, id):
        if look and not id:
            stage.loop.call_later(every_s, look_again, stage)
        machines.append(Machine(stage, id))
        return machines[-1]

    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(world, "Machine", make_machine)
        run = simulate(scenario, problem)
    assert not run.errors, run.errors[0]
    assert run.passed or not must_pass, run.failure
    return run


def without_repeats(monkeypatch):
    """For a test whose scores are made up, or that counts the function's calls."""
    monkeypatch.setattr(records, "repeating", lambda _: Repeating.NEVER)


def evolving(machines):
    """The parts of each peer that has its islands, by id."""
    peers = {machine.id: machine.processes[0].peer for machine in machines if machine.processes}
    return {id: peer.node for id, peer in peers.items() if peer and peer.node.evolving}


def events(run, name, peer=None):
    return [event for event in run.history.all(Event) if event.event == name and peer in (None, event.peer)]
