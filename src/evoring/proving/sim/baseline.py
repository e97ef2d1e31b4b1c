"""The baseline that `init` would draw for a noisy scenario."""

from contextlib import suppress
from random import Random

from msgspec.structs import replace

from evoring.evaluate import problem as user_code
from evoring.evaluate.checks.noise import ENOUGH, scores_of
from evoring.model.baseline import Baseline
from evoring.model.candidate import Origin, Problem
from evoring.model.search import SLOW_REFERENCE_S, ProblemSettings, Reference
from evoring.results.reference import STRUCTURES


def with_baseline(reference: Reference, problem: Problem, settings: ProblemSettings) -> Reference:
    for seed in range(STRUCTURES) if settings.noisy and 0 < reference.seconds < SLOW_REFERENCE_S else ():
        with suppress(Exception):  # some structures are meant to fail
            id, structure = user_code.breed(problem, Random(seed), ())
            results = (
                user_code.evaluate(problem, id, structure, (), Origin(0, 0.0, ""), settings) for _ in range(ENOUGH)
            )
            baseline = Baseline(structure.decode(), 0.0, reference.seconds, tuple(map(scores_of, results)))
            return replace(reference, baseline=baseline)
    return reference
