"""Compares search policies in a model of the ring: `python -m studies.policy --help`.

Figures are medians over the seeds. A seed also draws the instance of a problem, and is the same for every policy.
"""

import math
import multiprocessing
import os
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from functools import partial
from statistics import median
from typing import NamedTuple

import cyclopts
import numpy as np

from evoring.evaluate.workers.child import ONE_THREAD
from studies.policy import native, simulated
from studies.policy.alternatives import POLICIES
from studies.policy.baselines import Single
from studies.policy.model import Ring
from studies.policy.problems import PROBLEMS, REPORTED

app = cyclopts.App()
HELD_OUT = tuple(make.__name__ for make in REPORTED)
BOTH = ("0.2.0", "today")
SPAWN = multiprocessing.get_context("spawn")
SINGLES = [(population, tournament) for population in (10, 50, 200, 1000) for tournament in (2, 8)]


class Arm(NamedTuple):
    policy: str | tuple[int, int]  # a name, or the population and the tournament of a single island
    peers: int
    evaluations: int
    rings: int = 1  # that share the peers and the evaluations, and know nothing of each other
    is_native: bool = False


class Outcome(NamedTuple):
    records: list[tuple[int, float]]

    def after(self, evaluations: float = math.inf) -> float:
        return min(loss for made, loss in self.records if made <= evaluations)

    def evaluations_to(self, loss: float) -> float:
        return next((made for made, least in self.records if least <= loss), math.inf)


def search(arm: Arm, problem: str, seed: int) -> Outcome:
    found = (_one_ring(arm, problem, seed, seed + 1000 * ring) for ring in range(arm.rings))
    return Outcome(sorted((made * arm.rings, loss) for records in found for made, loss in records))


def _one_ring(arm: Arm, problem: str, instance: int, seed: int) -> list[tuple[int, float]]:
    peers, evaluations = arm.peers // arm.rings, arm.evaluations // arm.rings
    if arm.is_native:
        return native.search(str(arm.policy), problem, instance, seed, peers, evaluations)
    made = PROBLEMS[problem](np.random.default_rng(instance))
    if isinstance(arm.policy, str):
        return Ring(POLICIES[arm.policy], peers, seed).search(made, evaluations)
    single = partial(Single, population=arm.policy[0], tournament=arm.policy[1])
    return Ring(single, 1, seed).search(made, evaluations, ahead=1)


def run(arms: dict[str, Arm], problem: str, seeds: int, jobs: int | None) -> dict[str, list[Outcome]]:
    os.environ.update(ONE_THREAD)
    are_native = all(arm.is_native for arm in arms.values())
    with ThreadPoolExecutor(jobs or os.cpu_count()) if are_native else ProcessPoolExecutor(jobs, SPAWN) as pool:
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
    policies: tuple[str, ...] = native.POLICIES,
    peers: int = 600,
    evaluations: int = 20_000_000,
    apart: tuple[int, ...] = (8,),
    native: bool = False,
    seeds: int = 5,
    jobs: int | None = None,
) -> None:
    """Losses after a tenth of the run and at its end, and how soon each policy has what its rivals have.

    The rivals are the first policy after a tenth, and the same peers as independent rings of each size in `apart`.
    """
    rivals = {f"rings of {size}": Arm("today", peers, evaluations, peers // size, native) for size in apart}
    arms = {name: Arm(name, peers, evaluations, 1, native) for name in policies} | rivals
    print("| Problem | Policy | A tenth | End | Share of the tenth |", *(f"Share of {name} |" for name in rivals))
    for problem in problems or HELD_OUT:
        found = run(arms, problem, seeds, jobs)
        for name, outcomes in found.items():
            cells = [_losses(outcomes, evaluations / 10), _losses(outcomes)]
            cells.append(_share(outcomes, found[policies[0]], evaluations / 10))
            cells += [_share(outcomes, found[rival], evaluations) for rival in rivals]
            print(f"| {problem} | {name} | {' | '.join(cells)} |", flush=True)


@app.command
def small(*problems: str, peers: int = 8, evaluations: int = 50_000, seeds: int = 5, jobs: int | None = None) -> None:
    """The evaluations that a ring needs for the result of the best single population, as a multiple of those it had.

    The ring may go on for six times as long. The population is tuned for each problem, on the reported seeds.
    """
    print("| Problem | Single population | Its loss | Policy | Loss | Multiple |")
    for problem in problems or HELD_OUT:
        singles = run({str(each): Arm(each, 1, evaluations) for each in SINGLES}, problem, seeds, jobs)
        tuned = min(singles, key=lambda name: median(each.after() for each in singles[name]))
        rings = run({name: Arm(name, peers, 6 * evaluations) for name in BOTH}, problem, seeds, jobs)
        for name, outcomes in rings.items():
            cells = _losses(outcomes, evaluations), _share(outcomes, singles[tuned], evaluations)
            print(f"| {problem} | {tuned} | {_losses(singles[tuned])} | {name} | {' | '.join(cells)} |", flush=True)


@app.command
def check(*problems: str, peers: int = 8, evaluations: int = 16_000, seeds: int = 5, jobs: int | None = None) -> None:
    """The two models beside simulated peers."""
    print("| Problem | Ring | A quarter | End |")
    for problem in problems or HELD_OUT:
        arm = Arm("today", peers, evaluations)
        found = run({"model": arm}, problem, seeds, jobs)
        found |= run({"native": arm._replace(is_native=True)}, problem, seeds, jobs)
        with ProcessPoolExecutor(jobs, SPAWN) as pool:
            runs = pool.map(partial(simulated.losses, peers, evaluations, problem), range(seeds))
            found["simulator"] = list(map(Outcome, runs))
        for name, outcomes in found.items():
            print(f"| {problem} | {name} | {_losses(outcomes, evaluations / 4)} | {_losses(outcomes)} |", flush=True)
