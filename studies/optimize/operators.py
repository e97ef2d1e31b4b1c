"""The built-in operators on one island, without a ring: `python -m studies.optimize.operators`.

Results arrive late, as they do from several evaluators. Prints the mean log10 of the best loss, floored at -6.
"""

import bisect
import math
import statistics
from collections import deque
from concurrent.futures import ProcessPoolExecutor
from random import Random
from typing import Any

import msgspec

from evoring import Candidate, Float, FunctionProblem
from evoring.model.candidate import structure_id
from evoring.optimize.api import islands_for
from studies.optimize.functions import TUNING

SEEDS = 5
EVALUATIONS = 900
VARIANTS: dict[str, dict[str, Any]] = {
    "as minimize runs": {},
    "two parents": {"parents": 2},
    "4 queued for each": {"under_way": 64},
    "16 queued for each": {"under_way": 256},
    "population 32": {"population": 32},
    "population 200": {"population": 200},
}


def search(
    problem: FunctionProblem,
    evaluations: int,
    seed: int,
    sign: float = -1,
    parents: int = 98,
    under_way: int = 16,
    population: int = 0,
) -> Candidate:
    rng, population = Random(seed), population or islands_for(evaluations, peers=1).population
    island: list[Candidate] = []  # the best first
    queue: deque[Candidate] = deque()
    seen: set[str] = set()
    while len(seen) < evaluations or queue:
        if len(queue) == under_way or len(seen) == evaluations:
            bisect.insort_left(island, queue.popleft(), key=lambda each: -sign * each.fitness)
            del island[population:]
            continue
        if len(island) < population:
            bred = problem.random(rng)
        else:
            winners = [island[at] for at in sorted(min(rng.choices(range(population), k=8)) for _ in range(2))]
            bred = problem.breed(winners + island[: parents - 2], rng)
        if (id := structure_id(bred).hex()) not in seen:
            seen.add(id)
            structure = msgspec.json.decode(msgspec.json.encode(bred))
            queue.append(Candidate(id, structure, problem.evaluate(structure, ()).fitness))
    return island[0]


def _score(name: str, variant: str, seed: int) -> float:
    function = TUNING[name]
    problem = FunctionProblem(function.instance(seed), [Float(function.low, function.high)] * function.dimensions)
    return math.log10(max(search(problem, EVALUATIONS, seed, **VARIANTS[variant]).fitness, 1e-6))


if __name__ == "__main__":
    print("| |", " | ".join(TUNING), "| mean |")
    with ProcessPoolExecutor(4) as pool:
        for variant in VARIANTS:
            runs = [[pool.submit(_score, name, variant, seed) for seed in range(SEEDS)] for name in TUNING]
            means = [statistics.mean(run.result() for run in row) for row in runs]
            print(f"| {variant} |", " | ".join(f"{mean:.1f}" for mean in (*means, statistics.mean(means))), "|")
