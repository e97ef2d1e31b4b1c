"""The baseline that `init` draws for a run whose scores vary, and the test for shifts outside any ring."""

import asyncio
import tempfile
import time
from collections.abc import Callable, Sequence
from contextlib import closing, suppress

import msgspec
from msgspec.structs import replace

from evoring.evaluate.checks import noise
from evoring.evaluate.checks.baselines import MISSES, without_draws
from evoring.evaluate.checks.noise import Noise
from evoring.evaluate.checks.reproduction import Subject
from evoring.evaluate.checks.shift_test import FEW, FIRM, Draw, Shift, begin_test
from evoring.evaluate.checks.shifts import SHARE
from evoring.evaluate.problem import is_close
from evoring.evaluate.project.workspace import Workspace
from evoring.model.baseline import Baseline
from evoring.model.candidate import Structure, structure_id
from evoring.model.errors import InvalidInput
from evoring.model.files import FILE_BYTES
from evoring.model.record import Record
from evoring.model.search import SLOW_REFERENCE_S, ProblemSettings, Run
from evoring.peer.orders import Evaluated, Output
from evoring.results.trial import one_evaluator

Evaluator = Callable[[Sequence[tuple[bytes, Structure]]], list[Output]]  # of structures with their ids
AT_ONCE = 4
PATIENCE = 3  # times the usual time of a draw


def with_baseline(run: Run) -> Run:
    """For a run that has its reference. If it cannot afford one now, its peers draw it. Raises InvalidInput."""
    may_vary = run.problem.noisy or (len(run.problem.objectives) > 1 and run.reference.structure)
    if not (may_vary and 0 < run.reference.seconds < SLOW_REFERENCE_S):
        return run
    with closing(Workspace(run)) as workspace, tempfile.TemporaryDirectory() as data:
        baseline = asyncio.run(_baseline(run, workspace, data))
    return run.with_baseline(baseline) if len(baseline.structure) < FILE_BYTES // 4 else run


async def _baseline(run: Run, workspace: Workspace, data: str) -> Baseline:
    began, seconds = time.time(), run.reference.seconds
    wanted = noise.affordable_draws(run.stop, 1 / seconds, SHARE, SLOW_REFERENCE_S)
    async with one_evaluator(run.problem, workspace, data) as (pool, _):
        worker, draws = pool.first_worker, list[Draw | None]()
        with suppress(TimeoutError):  # this structure may be far slower than the reference's
            async with asyncio.timeout(SLOW_REFERENCE_S + PATIENCE * noise.MOST * seconds):
                subject, kind = await (_noisy_subject(worker) if run.problem.noisy else _exact_subject(run, worker))
                if kind == Noise.SAME_STREAM:
                    raise InvalidInput(f"{noise.SAME_STREAM}. {noise.SEED_ADVICE}")
                if subject and kind == Noise.CACHED:
                    return without_draws(subject.open().structure, began, seconds)
                while subject and len(draws) - draws.count(None) < wanted and draws.count(None) < MISSES:
                    draws.append(await noise.draw(worker, subject))
    if len(scores := tuple(filter(None, draws))) < noise.FEWEST or not subject:
        return Baseline()
    return replace(without_draws(subject.open().structure, began, seconds), draws=scores)


async def _noisy_subject(worker: Subject) -> tuple[Record | None, Noise]:
    for tries in range(MISSES):
        if (new := await worker.invent()) and (kind := await noise.kind_of_noise(worker, new, not tries)).value:
            return new, kind
    return None, Noise.UNKNOWN


async def _exact_subject(run: Run, worker: Subject) -> tuple[Record | None, Noise]:
    """The reference, if a later objective of it varies."""
    subject, traits = noise.subject_of(run.reference.structure), run.reference.traits
    pairs = zip(await noise.draw(worker, subject) or (), traits.objectives if traits else (), strict=False)
    return None if all(is_close(*pair, run.problem.tolerance) for pair in pairs) else subject, Noise.FRESH


def shift_in(evaluate: Evaluator, workers: int, problem: ProblemSettings, baseline: Baseline) -> Shift | None:
    """Draws that fail show none."""
    if not baseline.draws:
        return None
    test = begin_test(baseline.draws, problem, FIRM * (baseline.seconds < SLOW_REFERENCE_S))
    structure, misses = msgspec.json.decode(baseline.structure), 0
    while test.is_open and misses < MISSES:
        for output in evaluate([(structure_id(structure), structure)] * min(workers, AT_ONCE)):
            misses = 0 if isinstance(output, Evaluated) else misses + 1
            if isinstance(output, Evaluated) and test.is_open:
                test.add(noise.scores_of(output.record))
    may_be_cached = len(baseline.draws) <= FEW and len(set(test.draws)) <= workers  # no peer has looked into that
    return None if may_be_cached else test.shift
