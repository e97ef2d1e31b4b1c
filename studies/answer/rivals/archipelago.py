"""pygmo, with an island for each evaluator, since an island evaluates one candidate at a time."""

import json
import multiprocessing
from random import Random
from typing import Any

import numpy as np
import pygmo
from numpy.typing import NDArray

from studies.answer.rivals.trial import BOX, child, evaluate, given, problem

UNSCORED = 1e18  # pygmo would evaluate the first populations one after another, in the driver
_bred = set[str]()  # by this process


def vector_of(structure: Any) -> list[float]:
    return [float(each) for each in structure]


class Slept:
    """A problem of pygmo's, whose candidates are vectors of floats. Bits and lists of numbers fit in those."""

    def __init__(self) -> None:
        self._example = problem().random(Random(0))

    def structure_of(self, vector: NDArray[np.float64]) -> Any:
        if isinstance(self._example, str):
            return "".join(map(str, vector.astype(int).tolist()))
        return vector.astype(type(self._example[0])).tolist()

    def fitness(self, vector: NDArray[np.float64]) -> list[float]:
        return [evaluate(self.structure_of(vector))]

    def get_bounds(self) -> tuple[list[float], list[float]]:
        return [BOX[0]] * len(self._example), [BOX[1]] * len(self._example)


class Breed:
    """One step of a steady-state GA, so that an island migrates after every evaluation."""

    def __init__(self, seed: int) -> None:
        self._rng = Random(seed)

    def evolve(self, population: Any) -> Any:
        slept, losses, vectors = population.problem.extract(Slept), population.get_f()[:, 0], population.get_x()
        ranked = [slept.structure_of(vectors[at]) for at in losses.argsort() if losses[at] < UNSCORED]

        def parents() -> tuple[Any, Any]:
            first, second = sorted(min(self._rng.choices(range(len(ranked)), k=8)) for _ in range(2))
            return ranked[first], ranked[second]

        _bred.update(map(json.dumps, ranked))
        structure = child(parents, _bred, self._rng) if ranked else problem().random(self._rng)
        _bred.add(json.dumps(structure))
        loss = population.problem.fitness(vector := vector_of(structure))
        if loss[0] <= losses.max():
            population.set_xf(int(losses.argmax()), vector, loss)
        return population


def run(operators: str = "breed", size: int = 8, topology: str = "ring", migration: str = "p2p") -> None:
    """The operators are `breed`, `sade` or `cmaes`, and the topology is `ring` or `fully_connected`."""
    trial, rng = given(), Random(given().seed)
    if operators == "cmaes":
        _one_population()
        return
    pygmo.mp_island.init_pool(trial.cores)
    _wait_for(pygmo.mp_island._pool)
    islands = pygmo.archipelago(t=getattr(pygmo, topology)())
    islands.set_migration_type(getattr(pygmo.migration_type, migration))
    for _ in range(trial.cores):
        population, seed = pygmo.population(Slept()), rng.getrandbits(31)
        for _ in range(size):
            population.push_back(vector_of(problem().random(rng)), [UNSCORED])
        algorithm = Breed(seed) if operators == "breed" else pygmo.sade(memory=True, seed=seed)
        islands.push_back(udi=pygmo.mp_island(), algo=algorithm, pop=population)
    islands.evolve(10**6)
    islands.wait_check()


def _one_population() -> None:
    """No archipelago: CMA-ES, with each generation spread over all evaluators."""
    trial = given()
    pygmo.mp_bfe.init_pool(trial.cores)
    _wait_for(pygmo.mp_bfe._pool)
    evaluators = pygmo.bfe(pygmo.mp_bfe(chunksize=1))
    algorithm = pygmo.cmaes(gen=10**6, seed=trial.seed)
    algorithm.set_bfe(evaluators)
    pygmo.algorithm(algorithm).evolve(pygmo.population(Slept(), trial.cores, b=evaluators, seed=trial.seed))


def _wait_for(pool: Any) -> None:
    """Until every process has its imports, which keeps them off the clock."""
    with multiprocessing.get_context("spawn").Manager() as manager:
        pool.map(_meet, [manager.Barrier(given().cores)] * given().cores, chunksize=1)


def _meet(barrier: Any) -> None:
    problem()
    barrier.wait()
