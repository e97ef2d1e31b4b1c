"""Draws for a baseline, which `init` and peers both make: how many a run can afford, and whether they are fresh."""

import enum
import math
from collections import Counter

import msgspec

from evoring.evaluate.checks.reproduction import Subject
from evoring.evaluate.checks.samples import Sample
from evoring.evaluate.checks.shift_test import Draw
from evoring.evaluate.problem import ANY_SCORE
from evoring.model.candidate import Result, structure_id
from evoring.model.record import Record, seal
from evoring.model.search import StopRules
from evoring.peer.orders import Failed

FEWEST, ENOUGH, MOST = 24, 32, 64  # draws in a baseline
QUICK_S = 2.5  # that any run can spare
STEADY = 8  # equal draws, after which a process is taken to give no others
COINCIDENCE = 1e-9  # the chance at which two equal sequences of draws are taken for one stream
SAME_STREAM = "every new evaluator draws the same sequence of noise"
SEED_ADVICE = (
    "So their scores are not independent. The usual cause is a generator with a fixed seed, as `random.Random(1)` in a "
    "constructor. Seed it in each evaluation with `evoring.trial().seed`, or give it no seed"
)


class Noise(enum.Enum):
    UNKNOWN = 0  # evaluations fail
    FRESH = 1  # or there is none
    CACHED = 2  # each process keeps to its first draw, so no test can be made
    SAME_STREAM = 3


def affordable_draws(stop: StopRules, per_s: float, share: float, longest_s: float) -> int:
    """How many may be made at once, at that rate, for a share of the run. 0 if they are too few for a baseline."""
    count = min(MOST, max(QUICK_S * per_s, min(ENOUGH, share * budget_of(stop, per_s), longest_s * per_s)))
    return int(count) if count >= FEWEST else 0


def budget_of(stop: StopRules, per_s: float) -> float:
    return min(stop.evaluations or stop.evaluations_per_peer or math.inf, (stop.duration_s or math.inf) * per_s)


def subject_of(structure: str) -> Record:
    return seal(structure_id(msgspec.json.decode(structure)), structure.encode(), (), Result(0.0))


def scores_of(record: Record) -> Draw:
    return tuple(record.traits.objectives) if record.traits and record.traits.objectives else (record.fitness,)


async def draw(worker: Subject, *sample: Record) -> Draw | None:
    found = await worker.repeat(sample, ANY_SCORE)
    return None if isinstance(found, Failed) else scores_of(found.record)


async def kind_of_noise(worker: Subject, subject: Record, is_new: bool = False) -> Noise:
    """It compares the first draws of new processes. Continuous noise takes two of each, in two processes."""
    one, other = await first_draws(worker, (subject,), is_new), await first_draws(worker, (subject,))
    if not (one and other):
        return Noise.UNKNOWN
    if len(one) == len(other) == STEADY and len({*one}) == len({*other}) == 1:
        return Noise.FRESH if one == other else Noise.CACHED
    if one != other:
        return Noise.FRESH
    while len(other) < MOST and _chance_of_order(other) > COINCIDENCE:
        if (found := await draw(worker, subject)) is None:
            return Noise.FRESH
        other.append(found)
    worker.renew()
    for expected in other:
        if await draw(worker, subject) != expected:
            return Noise.FRESH
    return Noise.SAME_STREAM if _chance_of_order(other) <= COINCIDENCE else Noise.FRESH


async def first_draws(worker: Subject, sample: Sample, is_new: bool = False) -> list[Draw]:
    """Of a new process, until one differs. Empty if one fails."""
    if not is_new:
        worker.renew()
    draws: list[Draw] = []
    while len(draws) < STEADY and len({*draws}) < 2:
        if (found := await draw(worker, *sample)) is None:
            return []
        draws.append(found)
    return draws


def _chance_of_order(draws: list[Draw]) -> float:
    """All orders of the same independent draws are equally likely, so this bounds the chance of drawing them again."""
    return math.prod(map(math.factorial, Counter(draws).values())) / math.factorial(len(draws))
