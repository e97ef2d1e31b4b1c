"""What `init` learns by evaluating a problem: its identity, the size of a candidate, and the run's reference."""

import asyncio
import os
import secrets
import tempfile
import time
from collections.abc import Callable
from contextlib import closing, nullcontext, suppress

from msgspec.structs import replace

from evoring.evaluate.checks.figures import VIOLATION, unrepeated, without_violation
from evoring.evaluate.checks.reproduction import TRIES
from evoring.evaluate.checks.state import VARYING_ADVICE
from evoring.evaluate.isolation.obstacles import obstacles, require_a_copy
from evoring.evaluate.isolation.traces import Traces, traces_in
from evoring.evaluate.project.workspace import Workspace
from evoring.evaluate.protocol import Hash
from evoring.evaluate.watch import starts
from evoring.evaluate.watch.working_folder import HELD
from evoring.evaluate.workers.pool import WorkerPool
from evoring.host.resources import peak_memory
from evoring.model.errors import InvalidInput
from evoring.model.record import Record
from evoring.model.search import SLOW_REFERENCE_S, ProblemSettings, Run
from evoring.peer.orders import Bred, Breed, Evaluate, Evaluated, Failed, Output
from evoring.results import isolating
from evoring.results.trial import do, inputs_in_words, one_evaluator, reference_from

STRUCTURES = 5
QUICK_S = 0.5  # after which one result will do
WEIGHTS_BYTES = 256_000


def with_reference(run: Run, tell: Callable[[str], None] = lambda text: None, may_isolate: bool = False) -> Run:
    """Raises InvalidInput if the problem cannot be loaded, or is noisy and does not say so."""
    require_a_copy(run)
    is_isolated = run.problem.isolated is True and run.problem.has_project
    with traces_in(run.problem) if may_isolate or is_isolated else nullcontext(Traces()) as traces:
        tried, lines, starts_programs = _try(run, may_isolate)
    if starts_programs:
        tried, lines = _isolated(run, tried, traces)
    elif is_isolated and traces.scratch:
        _refuse_shared_scratch(run, traces)
    for line in lines:
        tell(line)
    return tried


def _try(run: Run, may_isolate: bool) -> tuple[Run, list[str], bool]:
    """Also gives what to tell of its files, and whether it is now to be isolated."""
    with closing(Workspace(run)) as workspace, tempfile.TemporaryDirectory() as data:
        workspace.environment[starts.REPORT] = report = f"{data}/starts" * may_isolate
        before = workspace.listing()
        tried = asyncio.run(_with_reference(run, workspace, data))
        if run.problem.isolated and run.problem.noisy:  # an exact one has been loaded twice
            asyncio.run(_load_again(run.problem, workspace, data))
        return tried, list(inputs_in_words(tried, workspace.written(before))), os.path.exists(report)


def _refuse_shared_scratch(run: Run, first: Traces) -> None:
    """A scratch file in the real project is the problem's if a second trial uses it, and an equal pause does not."""
    began = time.monotonic()
    with traces_in(run.problem) as second:
        _try(run, False)
    if names := second.scratch_also_in(first):
        with traces_in(run.problem) as others:
            time.sleep(time.monotonic() - began)
        if names := names - others.scratch:
            raise InvalidInput(isolating.shared_scratch(sorted(names)))


def _isolated(run: Run, tried: Run, traces: Traces) -> tuple[Run, list[str]]:
    """It is tried once more, in a copy. What the first trial has seen decides where that lies."""
    lines, found = [isolating.BY_DEFAULT], list(obstacles(isolating.isolated(tried), traces.only_read))
    if not found:
        try:
            again = with_reference(isolating.isolated(replace(run, reference=tried.reference)), lines.append)
        except InvalidInput as error:
            raise InvalidInput(isolating.must_choose([str(error).replace(HELD, "")])) from None
        if again.candidate_bytes or not tried.candidate_bytes:
            return again, lines
        found = ["its evaluations fail there. With `isolated = true`, `evoring try` shows why"]
    raise InvalidInput(isolating.must_choose(found))


async def _load_again(settings: ProblemSettings, workspace: Workspace, data: str) -> None:
    """Each first load has a fresh copy. So without this, nothing would show until a failure had cost an evaluator."""
    try:
        async with one_evaluator(settings, workspace, data):
            pass
    except InvalidInput as error:
        raise InvalidInput(
            f"{error}. That was its second load in one copy, as after a failed evaluation. So it must not fail on the "
            "files that an earlier load or evaluation has left"
        ) from None


async def _with_reference(run: Run, workspace: Workspace, data: str) -> Run:
    async with one_evaluator(run.problem, workspace, data) as (pool, process):
        run = replace(run, identity=process.loaded.identity)
        hashed = await pool.first_worker.hash(Hash())  # now, as the worker may be busy for hours
        outputs, is_slow = await _some_outputs(pool)
        for each in outputs:
            if isinstance(each, Failed) and HELD in each.error:
                raise InvalidInput(each.error)
        if not is_slow:
            hashed = await pool.first_worker.hash(Hash())
        reference = replace(reference_from(hashed), seconds=SLOW_REFERENCE_S * is_slow)
        if not (results := [each for each in outputs if isinstance(each, Evaluated)]):
            # A problem that only fails has yet to be mended, so its hash is the run's only if nothing else can be.
            is_sound = is_slow or run.problem.noisy or any(getattr(each, "infeasible", False) for each in outputs)
            return replace(run, reference=reference) if is_sound else run
        # The median, since the reference also gives the tolerance its scale.
        result = sorted(results, key=lambda each: abs(each.record.fitness))[len(results) // 2]
        run = replace(
            run,
            candidate_bytes=result.record.size,
            evaluator_bytes=peak_memory(pool.first_pid),
            shared_bytes=0 if run.problem.has_project else process.loaded.shared_bytes,
        )
    reference = replace(reference, seconds=result.seconds[0])
    if run.problem.noisy:
        return replace(run, reference=reference)
    record, again = await _reproduced(run.problem, workspace, data, result)
    body = record.open()
    weights = body.weights if process.loaded.rescores else b""
    if len(weights) <= WEIGHTS_BYTES and not (body.bundle and process.loaded.rescores):
        structure, traits = body.structure.decode(), body.traits
        if VIOLATION in unrepeated(traits, [again], run.problem.tolerance):
            traits = without_violation(traits)
        reference = replace(reference, structure=structure, fitness=record.fitness, weights=weights, traits=traits)
    return replace(run, reference=reference)


async def _some_outputs(pool: WorkerPool) -> tuple[list[Output], bool]:
    """Of random structures, and whether the time ran out. They are new, as the search evaluates the reference too."""
    outputs: list[Output] = []
    began = time.monotonic()
    with suppress(TimeoutError):
        async with asyncio.timeout(SLOW_REFERENCE_S):
            for number in range(STRUCTURES):
                if any(isinstance(each, Evaluated) for each in outputs) and time.monotonic() - began > QUICK_S:
                    break
                if isinstance(child := await do(pool, Breed(2 * number, secrets.randbits(63), [()])), Bred):
                    order = Evaluate.one(2 * number + 1, child.ids[0], child.structures[0], urgent=True)
                    outputs.append(await do(pool, order))
        return outputs, False
    return outputs, True


async def _reproduced(
    settings: ProblemSettings, workspace: Workspace, data: str, result: Evaluated
) -> tuple[Record, Record]:
    """Two results of its structure that agree, from separate loads of the problem. Raises InvalidInput."""
    records, outcomes = [result.record], []
    for _attempt in range(TRIES - 1):
        async with one_evaluator(settings, workspace, data) as (pool, _):
            for record in records:  # the first may have been a fluke
                again = await pool.first_worker.repeat((record,), abs(record.fitness))
                if isinstance(again, Failed):
                    break
                if again.agrees:
                    return record, again.record
        if isinstance(again, Failed):
            outcomes.append(f"nothing ({again.error})")
        else:
            outcomes.append(repr(again.record.fitness))
            records.append(again.record)
    if len(records) == 1:
        raise InvalidInput(
            f"one structure scored {result.record.fitness!r}, but a new process gave it {outcomes[-1]}. Each evaluator "
            "loads the problem for itself, and may evaluate a structure again. So the problem must not fail on the "
            "files that an earlier load or evaluation has left; put those in a `tempfile.TemporaryDirectory()`"
        )
    raise InvalidInput(
        f"one structure scored {result.record.fitness!r}, then {' and '.join(outcomes)}. {VARYING_ADVICE}. "
        "Each process loads the problem anew, so what it draws at random needs a seed"
    )
