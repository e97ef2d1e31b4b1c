"""Compares the ring, at equal evaluations, with its peers in isolation, with random search, and with itself in churn.

Run `python -m studies.quality --help`. The peers are simulated and the training is real.
"""

import itertools
import multiprocessing
import os
import statistics
from collections.abc import Iterable, Sequence
from concurrent.futures import ProcessPoolExecutor
from typing import Literal, NamedTuple

import cyclopts

from evoring.evaluate.workers.child import ONE_THREAD
from evoring.model.candidate import Candidate, Problem
from evoring.model.search import IslandSettings
from evoring.pitch import PitchProblem
from evoring.pitch.baselines import ridge_regression
from evoring.pitch.net.training import score
from evoring.proving.history import Exit, Listing
from studies.hills import Hills
from studies.rings import DEFAULTS, Setting, run_at_random, run_ring

Arm = Literal["ring", "churn", "isolated", "random"]
ARMS: tuple[Arm, ...] = ("ring", "churn", "isolated", "random")


class Step(NamedTuple):
    """A new best, chosen by its fitness alone."""

    evaluations: int
    fitness: float
    test_mse: float


class Outcome(NamedTuple):
    steps: list[Step]
    crashes: int

    def after(self, evaluations: int) -> Step:
        return [step for step in self.steps if step.evaluations <= evaluations][-1]

    def evaluations_to(self, fitness: float) -> float:
        return next((step.evaluations for step in self.steps if step.fitness >= fitness), float("inf"))


def search(problem: Problem, arm: Arm, setting: Setting, seed: int) -> Outcome:
    """Every evaluation is paid for, but a result counts only if an archive holds it at the end."""
    if arm == "random":
        evaluated = run_at_random(problem, setting.evaluations, seed)
        return Outcome(_steps(problem, evaluated, {candidate.id for candidate in evaluated}), 0)
    if arm == "isolated":
        alone = setting._replace(peers=1, evaluations=setting.evaluations // setting.peers)
        rings = [run_ring(problem, alone, 1000 * seed + peer) for peer in range(setting.peers)]
    else:
        rings = [run_ring(problem, setting, seed, churn=arm == "churn")]
    in_turn = itertools.chain.from_iterable(zip(*(evaluated for evaluated, _ in rings), strict=True))
    kept = {id for _, run in rings for listing in run.history.all(Listing) for id, _ in listing.candidates}
    return Outcome(_steps(problem, in_turn, kept), sum(len(run.history.all(Exit)) for _, run in rings))


def _steps(problem: Problem, evaluated: Iterable[Candidate], kept: set[str]) -> list[Step]:
    steps: list[Step] = []
    for count, candidate in enumerate(evaluated, 1):
        if candidate.id in kept and (not steps or candidate.fitness > steps[-1].fitness):
            test_mse = problem.test_errors(candidate.weights).model if isinstance(problem, PitchProblem) else 0.0
            steps.append(Step(count, candidate.fitness, test_mse))
    return steps


def _search(flights: int | None, arm: Arm, setting: Setting, seed: int) -> Outcome:
    return search(Hills(seed) if flights is None else PitchProblem(seed=flights, cost_s=0.05), arm, setting, seed)


def _spread(values: Sequence[float]) -> str:
    return f"{statistics.mean(values):.4f} ± {statistics.stdev(values):.4f}"


def print_table(outcomes: dict[Arm, list[Outcome]], evaluations: int) -> None:
    print("| Search | Fitness, half way | Fitness, end | Test error, half way | Test error, end | Crashes |")
    print("|---|---|---|---|---|---|")
    for arm, runs in outcomes.items():
        moments = [[run.after(count) for run in runs] for count in (evaluations // 2, evaluations)]
        cells = [_spread([step.fitness for step in steps]) for steps in moments]
        cells += [_spread([step.test_mse for step in steps]) for steps in moments]
        print(f"| {arm} | {' | '.join(cells)} | {statistics.mean(run.crashes for run in runs):.0f} |")
    if "isolated" in outcomes:
        print("\nShare of the evaluations that it takes to reach the isolated peers' final best, seed by seed:")
        for arm, runs in outcomes.items():
            pairs = zip(runs, outcomes["isolated"], strict=True)
            shares = [run.evaluations_to(alone.steps[-1].fitness) / evaluations for run, alone in pairs]
            print(f"{arm}: {' '.join(f'{share:.3f}' for share in shares)}; median {statistics.median(shares):.3f}")


def main(
    *,
    flights: int | None = None,
    peers: int = 16,
    evaluations: int = 6400,
    population: int = 10,
    tournament: int = DEFAULTS.tournament,
    draw_every: int = DEFAULTS.draw_every,
    archive_size: int = 30,
    arms: tuple[Arm, ...] = ARMS,
    seeds: int = 5,
    jobs: int | None = None,
) -> None:
    """Print a table of means and standard deviations over the seeds.

    Parameters
    ----------
    flights
        The seed of the generated flights. Without it, the problem is the cheap `Hills`, which has no test error.
    evaluations
        Of all peers together, in each run.
    """
    islands = IslandSettings(population=population, tournament=tournament, draw_every=draw_every)
    setting = Setting(peers, evaluations, islands, archive_size)
    os.environ.update(ONE_THREAD)  # numpy reads it as it loads, so the workers are no forks
    with ProcessPoolExecutor(jobs, multiprocessing.get_context("spawn")) as pool:
        running = {arm: [pool.submit(_search, flights, arm, setting, seed) for seed in range(seeds)] for arm in arms}
        print_table({arm: [each.result() for each in runs] for arm, runs in running.items()}, evaluations)
    if flights is not None:
        data = PitchProblem(seed=flights).data
        errors = score(ridge_regression(data), data, data.windows("test"))
        print(f"\nTest error of persistence {errors.persistence:.4f}, of ridge regression {errors.model:.4f}")


if __name__ == "__main__":
    cyclopts.run(main)
