"""Compares search policies in a model of the ring: `python -m studies.policy --help`.

Figures are medians over the seeds. A seed also draws the instance of a problem, and is the same for every policy.
"""

import math
import multiprocessing
import os
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from random import Random
from statistics import median
from typing import NamedTuple

import cyclopts
import numpy as np

from evoring.host.evaluator.child import ONE_THREAD
from studies.policy import simulated
from studies.policy.alternatives import POLICIES
from studies.policy.baselines import Single
from studies.policy.model import AHEAD, Peer, Ring
from studies.policy.problems import PROBLEMS, REPORTED

app = cyclopts.App()
HELD_OUT = tuple(make.__name__ for make in REPORTED)
BOTH = ("0.2.0", "today")
SINGLES = [(population, tournament) for population in (10, 50, 200, 1000) for tournament in (2, 8)]


class Arm(NamedTuple):
    policy: Callable[[Random], Peer]
    peers: int
    evaluations: int
    connected: bool = True
    ahead: int = AHEAD


class Outcome(NamedTuple):
    records: list[tuple[int, float]]
    entered_share: float

    def after(self, evaluations: float = math.inf) -> float:
        return min(loss for made, loss in self.records if made <= evaluations)

    def evaluations_to(self, loss: float) -> float:
        return next((made for made, least in self.records if least <= loss), math.inf)


def search(arm: Arm, problem: str, seed: int) -> Outcome:
    ring = Ring(arm.policy, arm.peers, seed, arm.connected)
    records = ring.search(PROBLEMS[problem](np.random.default_rng(seed)), arm.evaluations, arm.ahead)
    return Outcome(records, ring.entered / arm.evaluations)


def run(arms: dict[str, Arm], problem: str, seeds: int, jobs: int | None) -> dict[str, list[Outcome]]:
    os.environ.update(ONE_THREAD)
    with ProcessPoolExecutor(jobs, multiprocessing.get_context("spawn")) as pool:
        running = {name: pool.map(partial(search, arm, problem), range(seeds)) for name, arm in arms.items()}
        return {name: list(outcomes) for name, outcomes in running.items()}


def _losses(outcomes: list[Outcome], evaluations: float = math.inf) -> str:
    losses = [each.after(evaluations) for each in outcomes]
    return f"{median(losses):.4g} ({min(losses):.4g} to {max(losses):.4g})"


def _share(outcomes: list[Outcome], rivals: list[Outcome], evaluations: float) -> str:
    """Of these evaluations: how many it takes to reach what the rival has after them, seed by seed."""
    pairs = zip(outcomes, rivals, strict=True)
    shares = [ours.evaluations_to(theirs.after(evaluations)) / evaluations for ours, theirs in pairs]
    return f"{median(shares):.2f} ({min(shares):.2f} to {max(shares):.2f})"


@app.command
def large(
    *problems: str,
    policies: tuple[str, ...] = BOTH,
    peers: int = 600,
    evaluations: int = 20_000_000,
    seeds: int = 5,
    jobs: int | None = None,
) -> None:
    """Losses after a tenth of the run and at its end, and how soon each policy has the first one's tenth."""
    print("| Problem | Policy | A tenth | End | Share of the tenth | Children that enter |")
    for problem in problems or HELD_OUT:
        found = run({name: Arm(POLICIES[name], peers, evaluations) for name in policies}, problem, seeds, jobs)
        for name, outcomes in found.items():
            cells = _losses(outcomes, evaluations / 10), _losses(outcomes)
            share = _share(outcomes, found[policies[0]], evaluations / 10)
            entered = median(each.entered_share for each in outcomes)
            print(f"| {problem} | {name} | {' | '.join(cells)} | {share} | {entered:.0%} |", flush=True)


@app.command
def small(*problems: str, peers: int = 8, evaluations: int = 50_000, seeds: int = 5, jobs: int | None = None) -> None:
    """The evaluations that a ring needs for the result of the best single population, as a multiple of those it had.

    The ring may go on for six times as long. The population is tuned for each problem, on the reported seeds.
    """
    print("| Problem | Single population | Its loss | Policy | Loss | Multiple |")
    for problem in problems or HELD_OUT:
        sizes = {str(each): partial(Single, population=each[0], tournament=each[1]) for each in SINGLES}
        singles = run({name: Arm(make, 1, evaluations, ahead=1) for name, make in sizes.items()}, problem, seeds, jobs)
        tuned = min(singles, key=lambda name: median(each.after() for each in singles[name]))
        rings = run({name: Arm(POLICIES[name], peers, 6 * evaluations) for name in BOTH}, problem, seeds, jobs)
        for name, outcomes in rings.items():
            cells = _losses(outcomes, evaluations), _share(outcomes, singles[tuned], evaluations)
            print(f"| {problem} | {tuned} | {_losses(singles[tuned])} | {name} | {' | '.join(cells)} |", flush=True)


@app.command
def isolated(
    *problems: str,
    policies: tuple[str, ...] = BOTH,
    peers: int = 16,
    evaluations: int = 160_000,
    seeds: int = 5,
    jobs: int | None = None,
) -> None:
    """The share of the evaluations in which a ring has the final best of the same peers in isolation."""
    print("| Problem | Policy | Isolated | Ring | Share |")
    for problem in problems or HELD_OUT:
        for name in policies:
            arm = Arm(POLICIES[name], peers, evaluations)
            alone, ring = run({"alone": arm._replace(connected=False), "ring": arm}, problem, seeds, jobs).values()
            cells = _losses(alone), _losses(ring), _share(ring, alone, evaluations)
            print(f"| {problem} | {name} | {' | '.join(cells)} |", flush=True)


@app.command
def check(*problems: str, peers: int = 8, evaluations: int = 16_000, seeds: int = 5, jobs: int | None = None) -> None:
    """The model beside simulated peers."""
    print("| Problem | Ring | A quarter | End |")
    for problem in problems or HELD_OUT:
        found = run({"model": Arm(POLICIES["today"], peers, evaluations)}, problem, seeds, jobs)
        with ProcessPoolExecutor(jobs, multiprocessing.get_context("spawn")) as pool:
            runs = pool.map(partial(simulated.losses, peers, evaluations, problem), range(seeds))
            found["simulator"] = [Outcome(records, math.nan) for records in runs]
        for name, outcomes in found.items():
            print(f"| {problem} | {name} | {_losses(outcomes, evaluations / 4)} | {_losses(outcomes)} |", flush=True)
