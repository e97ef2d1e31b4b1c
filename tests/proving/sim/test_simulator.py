import asyncio
import json
import os
import shutil
import subprocess
import sys
from pathlib import Path

import pytest
from msgspec.structs import replace

import evoring
from evoring import Result
from evoring.model.search import StopRules
from evoring.peer.peer import Peer
from evoring.proving import history
from evoring.proving.check import check
from evoring.proving.generate import generate
from evoring.proving.scenario import load
from evoring.proving.sim import simulate
from evoring.proving.sim.machine import Machine


def command(*arguments, **environment):
    line = [sys.executable, "-m", "evoring", "simulate", *map(str, arguments)]
    return subprocess.run(line, capture_output=True, text=True, env={**os.environ, **environment}, check=False)


def test_a_seed_replays_exactly_in_other_processes():
    here = {seed: simulate(generate(seed, 3, 6)).fingerprint for seed in range(4)}
    assert len(set(here.values())) == 4
    for hash_seed, jobs in (("1", 1), ("2", 2)):
        output = command("--random", 4, "--peers", "3-6", "--json", "--jobs", jobs, PYTHONHASHSEED=hash_seed).stdout
        assert {run["seed"]: run["fingerprint"] for run in map(json.loads, output.splitlines())} == here


def test_a_seed_replays_exactly_wherever_the_code_is_installed(tmp_path):
    """A failed evaluation's traceback is part of the history."""
    shutil.copytree(Path(evoring.__file__).parent, tmp_path / "evoring")
    file = tmp_path / "failing.toml"
    file.write_text("duration_s = 2\nsettle_s = 1\nring.peers = 1\nworkload.failure_share = 0.3")
    here = simulate(load(file))
    assert any(event.fields.get("traceback") for event in here.history.all(history.Event))
    assert json.loads(command(file, "--json", PYTHONPATH=str(tmp_path)).stdout)["fingerprint"] == here.fingerprint


def test_damage_replays_exactly():
    """It hits the database's bytes, so even the order in which rows were deleted must not follow the hash seed."""
    file = Path(__file__).parent / "regressions" / "random-1137.toml"
    outputs = [command(file, "--seeds", 3, "--json", "--jobs", 1, PYTHONHASHSEED=seed).stdout for seed in "12"]
    one, other = ([json.loads(line)["fingerprint"] for line in output.splitlines()] for output in outputs)
    assert len(one) == 3
    assert one == other


def test_an_exception_in_a_stray_task_fails_the_scenario(monkeypatch):
    run = Peer.run

    async def fail():
        raise KeyError("planted")

    async def run_with_a_stray_task(peer):
        asyncio.create_task(fail())  # noqa: RUF006
        await run(peer)

    monkeypatch.setattr(Peer, "run", run_with_a_stray_task)
    simulation = simulate(load("ring-of-one"))
    assert not simulation.passed
    assert "KeyError: 'planted' in fail" in simulation.failure


def test_a_timer_that_is_always_due_fails_the_scenario(monkeypatch):
    async def busy(peer):
        while True:
            await asyncio.sleep(1e-6)

    monkeypatch.setattr(Peer, "run", busy)
    assert "storm" in simulate(load("ring-of-one")).failure


def test_the_operator_restarts_only_a_peer_that_nobody_could_find(monkeypatch):
    relaunch = Machine.relaunch
    monkeypatch.setattr(
        Machine, "relaunch", lambda machine, crash, episode, join: relaunch(machine, crash, episode, [])
    )
    simulation = simulate(load("new-address"))  # peers 0 and 3 keep their tables, and peer 1 has lost its disk
    late = [each.peer for each in simulation.history.all(history.Launch) if each.time > simulation.zero_s + 25]
    assert (late, simulation.failure) == ([1], "")


class OneMax:
    def random(self, rng):
        return [rng.randrange(2) for _ in range(40)]

    def breed(self, parents, rng):
        return [bit ^ (rng.random() < 0.05) for bit in parents[0].structure]

    def evaluate(self, structure, parents):
        return Result(sum(structure))


def test_any_problem_can_be_searched():
    calm = load("calm")
    search = replace(calm.search, stop=StopRules(evaluations=600))
    clients = replace(calm.clients, submit=0)
    simulation = simulate(replace(calm, search=search, clients=clients, duration_s=60), OneMax())
    scores = [evaluation.fitness for evaluation in simulation.history.all(history.Evaluation)]
    assert simulation.passed, simulation.failure
    assert simulation.best.fitness == max(scores) > max(scores[:60]) + 3


def test_the_command_shows_one_peer_and_saves_the_history(tmp_path):
    done = command("ring-of-two", "--peer", 1, "--messages", "--save", tmp_path)
    assert done.returncode == 0, done.stdout + done.stderr
    for line in ("DOWN: kill", "LAUNCH: empty disk", "restart: recovered", "Ping(", "reply to Ping", ": passed."):
        assert line in done.stdout
    assert check(history.load(tmp_path)).passed


def test_the_command_shows_messages_while_machines_are_checked():
    done = command("wrong-machines", "--peer", "0-2", "--messages", "--until", 8)
    assert done.returncode == 0, done.stdout + done.stderr
    assert "reply to Ping" in done.stdout


def test_the_command_names_a_failing_seed_and_shows_its_timeline(tmp_path):
    (tmp_path / "hasty.toml").write_text(
        "duration_s = 1\nsettle_s = 0\nfinish_within_s = 1\nring.peers = 3\nclients.per_second = 0\n"
        "workload = { fill_cost_s = 1000 }\nsearch.islands = { count = 1, population = 2 }"
    )
    done = command(tmp_path / "hasty.toml", "--seeds", 2, "--first-seed", 7)
    assert done.returncode == 1
    for line in ("FAILED hasty (seed 8, 3 peers): P5", "LAUNCH", "!! P5: the run never finished", "0 passed, 2 failed"):
        assert line in done.stdout


@pytest.mark.parametrize("arguments", [(), ("nonesuch",), ("--random", 2, "--peers", "9-2"), ("calm", "--messages")])
def test_the_command_refuses_nonsense_in_one_line(arguments):
    done = command(*arguments)
    assert (done.returncode, len(done.stderr.splitlines())) == (2, 1)
