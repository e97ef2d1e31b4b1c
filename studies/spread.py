"""One search on one wide peer, and on as many narrow ones: `python -m studies.spread --help`.

The peers are simulated, with the real operators and rungs. Every evaluation takes the same time, and makes its reports
at its end. CMA-ES is left out.
"""

import dataclasses
import json
import math
import statistics
import tempfile
from collections.abc import Callable, Sequence
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path
from random import Random
from typing import Any
from unittest import mock

import cyclopts
from msgspec.structs import replace

import evoring
from evoring.evaluate import trial
from evoring.evaluate.trials import rungs
from evoring.model.candidate import Candidate, Pruned, Result, Structure, structure_id
from evoring.model.files import FUNCTION_ISLANDS
from evoring.model.search import IslandSettings, Search, StopRules
from evoring.peer.peer import Peer
from evoring.peer.ports import Ports, RungLine
from evoring.peer.search import bulletin
from evoring.proving.scenario import Load, RingSettings, Scenario
from evoring.proving.sim import Simulation, process, simulate, stage
from evoring.proving.sim.evaluator import Logged
from evoring.proving.workload import Shape
from studies.optimize.functions import REPORTED

COST_S = 2.0
STEPS = 3, 9, 27


class Training:
    """The problem as one peer has it. Its fitness is minus the loss."""

    def __init__(self, loss: Callable[[Any], float], space: Any, folder: Path | None, losses: list[float]) -> None:
        self._loss, self._losses, self._problem = loss, losses, evoring.FunctionProblem(loss, space)
        self._rungs = rungs.Rungs(folder, STEPS[0]) if folder else None

    def random(self, rng: Random) -> Structure:
        with mock.patch.object(trial, "rungs", lambda: self._rungs):
            return self._problem.random(rng)

    def breed(self, parents: Sequence[Candidate], rng: Random) -> Structure:
        with mock.patch.object(trial, "rungs", lambda: self._rungs):
            return self._problem.breed(parents, rng)

    def evaluate(self, structure: Structure, parents: Sequence[Candidate]) -> Result:
        loss, subject = self._loss(structure), (structure_id(structure).hex(), json.dumps(structure).encode())
        if self._rungs:
            if not all(self._rungs.passes(*subject, step, -loss - 10 / step) for step in STEPS):
                raise Pruned("it lags")
            self._rungs.note_end(*subject, STEPS[-1], -loss)
        self._losses.append(loss)
        return Result(-loss)


def search(
    loss: Callable[[Any], float], space: Any, ring: RingSettings, evaluations: int, prune: bool, **changes: Any
) -> tuple[float, Simulation]:
    """Gives the least loss. No two peers share a folder."""
    losses: list[float] = []
    settings = Search(islands=IslandSettings(**FUNCTION_ISLANDS), stop=StopRules(evaluations=evaluations))
    duration_s = 1.3 * COST_S * evaluations / sum(ring.widths) + 10
    fields = {"duration_s": duration_s, "settle_s": 10, "workload": Shape(cost_s=COST_S), **changes}
    scenario = Scenario(ring=ring, search=settings, clients=Load(per_second=0), **fields)

    def problem_of(self: stage.Stage, place: int, pid: int, log: Any = None) -> Logged:
        """One without a log only checks the machine."""
        folder = Path(home, str(place)) if prune and log else None
        training = Training(loss, space, folder, losses if log else [])
        return Logged(training, scenario.workload.cost_s, place, pid, log or (lambda item: None), self.now)

    def peer_of(run: Any, id: int | None, ports: Ports, join: Sequence[str]) -> Peer:
        async def merge(lines: list[RungLine]) -> list[RungLine]:
            return rungs.merge(Path(home, Path(ports.seat).name), lines)

        return Peer(run, id, dataclasses.replace(ports, merge_rungs=merge), join)

    with (
        tempfile.TemporaryDirectory() as home,
        mock.patch.object(Scenario, "problem", replace(scenario.problem, prune=prune)),
        mock.patch.object(stage.Stage, "costed", problem_of),
        mock.patch.object(process, "Peer", peer_of),
    ):
        run = simulate(scenario, Training(loss, space, None, []))
    if not run.passed:
        raise RuntimeError(run.failure)
    return min(losses), run


def _log_loss(name: str, ring: RingSettings, evaluations: int, prune: bool, shares: bool, seed: int) -> float:
    function = REPORTED[name]
    space = [evoring.Float(function.low, function.high)] * function.dimensions
    with mock.patch.object(bulletin, "QUICK_RING", bulletin.QUICK_RING * shares):
        return math.log10(max(search(function.instance(seed), space, ring, evaluations, prune, seed=seed)[0], 1e-12))


def main(
    *,
    workers: int = 8,
    evaluations: int = 100,
    prune: bool = False,
    functions: tuple[str, ...] = ("ellipsoid", "rosenbrock", "ackley"),
    seeds: int = 5,
    jobs: int = 4,
) -> None:
    """Print log10 of the least loss, as median and range: one peer, peers without the bulletin, and peers with it."""
    wide, spread = RingSettings(peers=1, evaluators=workers), RingSettings(peers=workers)
    with ProcessPoolExecutor(jobs) as pool:
        for name in functions:
            arms = [
                pool.map(partial(_log_loss, name, ring, evaluations, prune, shares), range(seeds))
                for ring, shares in ((wide, True), (spread, False), (spread, True))
            ]
            cells = [f"{statistics.median(runs):.2f} ({runs[0]:.2f} to {runs[-1]:.2f})" for runs in map(sorted, arms)]
            print("", f"{evaluations:,}", workers, name + ", pruned" * prune, *cells, "", sep=" | ", flush=True)


if __name__ == "__main__":
    cyclopts.run(main)
