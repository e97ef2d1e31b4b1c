"""Propulate, with a rank for each evaluator. As by default, they are one island, and take turns to checkpoint it."""

import json
from random import Random
from typing import Any

from mpi4py import MPI
from propulate import Propulator
from propulate.population import Individual
from propulate.propagators import BasicCMA, CMAPropagator, SelectMin, SelectUniform
from propulate.utils import get_default_propagator

from studies.answer.rivals.trial import BOX, child, evaluate, given, problem

GENE = "_structure"  # Propulate carries such a key without reading it


class Breed:
    """The default propagator's selection, two at random of the best `size`, with the problem's own operators."""

    def __init__(self, size: int, rng: Random) -> None:
        self._size, self._rng = size, rng

    def __call__(self, individuals: list[Any]) -> Any:
        if len(individuals) < self._size:
            structure = problem().random(self._rng)
        else:
            best = SelectMin(self._size)(individuals)

            def parents() -> tuple[Any, Any]:
                first, second = SelectMin(2)(SelectUniform(2, rng=self._rng)(best))
                return json.loads(first[GENE]), json.loads(second[GENE])

            structure = child(parents, {each[GENE] for each in individuals}, self._rng)
        return Individual({GENE: json.dumps(structure)}, {})


def run(operators: str = "breed", size: int = 8) -> None:
    """The operators are `breed`, `default` or `cmaes`."""
    rng = Random(f"{given().seed} {MPI.COMM_WORLD.rank}")
    limits = {f"x{at}": BOX for at in range(len(problem().random(rng)))}

    def loss(individual: Any) -> float:
        return evaluate(json.loads(individual[GENE]) if operators == "breed" else individual.position)

    if operators == "cmaes":
        propagator = CMAPropagator(BasicCMA(), limits, rng=rng)
    else:
        propagator = Breed(size, rng) if operators == "breed" else get_default_propagator(size, limits, rng=rng)
    Propulator(loss, propagator, rng, generations=-1).propulate()
