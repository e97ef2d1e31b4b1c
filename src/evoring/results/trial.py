"""A few evaluations in a real evaluator process, and the first of them again in another."""

import asyncio
import itertools
import tempfile
import time
from collections.abc import AsyncIterator, Callable
from contextlib import asynccontextmanager, closing
from pathlib import Path
from random import Random

import msgspec

from evoring.evaluate.child import WorkerProcess
from evoring.evaluate.pool import WorkerPool
from evoring.evaluate.protocol import SCRATCH
from evoring.host.resources import peak_memory
from evoring.model.record import Record
from evoring.model.search import ProblemSettings
from evoring.peer.ports import Bred, Breed, Evaluate, Evaluated, Failed, Job, Output

_REPEATS = 2  # of random structures, and as many of bred ones


class Attempt(msgspec.Struct):
    origin: str  # "random" or "breed"
    id: str | None = None
    fitness: float | None = None
    seconds: float = 0.0
    size_bytes: int = 0
    error: str | None = None
    traceback: str = ""
    infeasible: bool = False
    differences: list[str] | None = None  # from a second go in another process; None if there was none


class Trial(msgspec.Struct):
    load_s: float
    memory_bytes: int  # the most that an evaluator held
    attempts: list[Attempt]


class _Step(msgspec.Struct):
    attempt: Attempt
    breeding: Breed
    evaluation: Evaluate
    record: Record


async def _try_problem(settings: ProblemSettings, count: int, seed: int, show: Callable[[Attempt], None]) -> Trial:
    rng, numbers, began = Random(seed), itertools.count(), time.monotonic()
    attempts: list[Attempt] = []
    steps: list[_Step] = []
    memory_bytes = 0
    async with one_evaluator(settings) as (pool, process):
        load_s = time.monotonic() - began
        for index in range(count):
            chosen = rng.sample(steps * (1 + (len(steps) == 1)), 2) if steps and 2 * index >= count else []
            parents = tuple(sorted((step.record for step in chosen), key=lambda each: -each.fitness * settings.sign))
            attempts.append(Attempt("breed" if parents else "random"))
            if step := await _attempt(
                pool, attempts[-1], Breed(next(numbers), rng.getrandbits(64), parents), next(numbers)
            ):
                steps.append(step)
            memory_bytes = max(memory_bytes, peak_memory(process.pid))
            show(attempts[-1])
    async with one_evaluator(settings) as (pool, _):
        for origin in ("breed", "random"):  # in another order, which shows state that leaks between evaluations
            for step in [step for step in steps if step.attempt.origin == origin][:_REPEATS]:
                step.attempt.differences = await _differences(pool, step)
    return Trial(load_s, memory_bytes, attempts)


async def _attempt(pool: WorkerPool, attempt: Attempt, breeding: Breed, job: int) -> _Step | None:
    output = await do(pool, breeding)
    if isinstance(output, Bred):
        attempt.id = output.id.hex()
        evaluation = Evaluate(job, output.id, output.structure, breeding.parents, urgent=True)
        output = await do(pool, evaluation)
        if isinstance(output, Evaluated):
            attempt.fitness, attempt.size_bytes = output.record.fitness, len(output.record.body)
            attempt.seconds = output.seconds
            return _Step(attempt, breeding, evaluation, output.record)
    assert isinstance(output, Failed)
    attempt.infeasible, attempt.seconds = output.infeasible, output.seconds
    if not output.infeasible:
        attempt.error, attempt.traceback = output.error, output.traceback
    return None


async def _differences(pool: WorkerPool, step: _Step) -> list[str]:
    differences = []
    bred = await do(pool, step.breeding)
    if not (isinstance(bred, Bred) and bred.id == step.record.id):
        differences.append(f"{step.attempt.origin} gave another structure from the same rng")
    again = await do(pool, step.evaluation)
    if not isinstance(again, Evaluated):
        differences.append("the second evaluation failed")
    elif again.record.fitness != step.record.fitness:
        differences.append(f"the fitness was {step.record.fitness!r}, then {again.record.fitness!r}")
    elif again.record.open().weights != step.record.open().weights:
        differences.append("the weights differ")
    return differences


async def do(pool: WorkerPool, job: Job) -> Output:
    pool.submit([job])
    while not (outputs := [each for each in await pool.outputs() if each.job == job.job]):
        continue  # a complaint
    return outputs[0]


@asynccontextmanager
async def one_evaluator(settings: ProblemSettings) -> AsyncIterator[tuple[WorkerPool, WorkerProcess]]:
    with tempfile.TemporaryDirectory() as spool, closing(WorkerProcess(settings, {SCRATCH: spool})) as process:
        identity = process.wait_until_loaded()
        with closing(WorkerPool([process], identity, Path(spool))) as pool:
            yield pool, process


def run_trial(settings: ProblemSettings, count: int, seed: int, show: Callable[[Attempt], None]) -> Trial:
    return asyncio.run(_try_problem(settings, count, seed, show))
