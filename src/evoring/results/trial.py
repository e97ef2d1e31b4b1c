"""Tries a problem out: a few evaluations in a real evaluator process, and the first of them again in another."""

import asyncio
import itertools
import os
import re
import tempfile
import time
from collections.abc import AsyncIterator, Callable, Iterator
from contextlib import asynccontextmanager, closing
from pathlib import Path
from random import Random

import msgspec
from msgspec.structs import replace

from evoring.evaluate.isolation.leftovers import LEFT
from evoring.evaluate.isolation.obstacles import obstacles, require_a_copy
from evoring.evaluate.project.contents import some_of
from evoring.evaluate.project.packages import requirements_of
from evoring.evaluate.project.workspace import Workspace
from evoring.evaluate.protocol import DATA, OUTPUT, SCRATCH, UNSURE, Hash, Hashed
from evoring.evaluate.watch import starts
from evoring.evaluate.watch.names import HIDDEN
from evoring.evaluate.workers.child import WorkerProcess
from evoring.evaluate.workers.pool import WorkerPool
from evoring.host.resources import peak_memory
from evoring.model.record import Record
from evoring.model.search import ProblemSettings, Reference, Run
from evoring.peer.orders import Bred, Breed, Evaluate, Evaluated, Failed, Job, Output
from evoring.peer.search.merit import merit_of
from evoring.results import isolating
from evoring.system.bundles.format import BUNDLES, DRAFT, path_of, read_head

NAMES_ADVISED = 20
NO_PEER = {"EVORING_PEER": "-1"}  # as for the check of a peer that has no id yet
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
    inputs: list[str]  # sentences on the snapshot, and on what the evaluations used outside it


class _Step(msgspec.Struct):
    attempt: Attempt
    breeding: Breed
    evaluation: Evaluate
    record: Record


async def _try_problem(
    run: Run, workspace: Workspace, data: str, count: int, seed: int, show: Callable[[Attempt], None]
) -> Trial:
    rng, numbers, began = Random(seed), itertools.count(), time.monotonic()
    attempts: list[Attempt] = []
    steps: list[_Step] = []
    settings, memory_bytes, before = run.problem, 0, workspace.listing()
    async with one_evaluator(settings, workspace, data) as (pool, _):
        load_s = time.monotonic() - began
        for index in range(count):
            chosen = rng.sample(steps * (1 + (len(steps) == 1)), 2) if steps and 2 * index >= count else []
            parents = tuple(sorted((step.record for step in chosen), key=lambda each: -merit_of(each, settings.sign)))
            attempts.append(Attempt("breed" if parents else "random"))
            if step := await _attempt(
                pool, attempts[-1], Breed(next(numbers), rng.getrandbits(64), [parents]), next(numbers)
            ):
                steps.append(step)
            memory_bytes = max(memory_bytes, peak_memory(pool.first_pid))
            show(attempts[-1])
        run = replace(run, reference=reference_from(await pool.first_worker.hash(Hash())))
    async with one_evaluator(settings, workspace, data) as (pool, _):
        for origin in ("breed", "random"):  # in another order, which shows state that leaks between evaluations
            is_paid = origin == "breed" and settings.breeders > 0  # nor would a model repeat itself
            for step in [step for step in steps if step.attempt.origin == origin][:_REPEATS]:
                step.attempt.differences = await _differences(pool, step, data, is_paid)
    lines = list(inputs_in_words(run, workspace.written(before)))
    if os.path.exists(workspace.environment[starts.REPORT]):
        found = list(obstacles(isolating.isolated(run)))
        lines = list(inputs_in_words(run, []))
        lines.append(f"A new run is refused: {isolating.must_choose(found)}." if found else isolating.BY_DEFAULT)
    return Trial(load_s, memory_bytes, attempts, lines)


async def _attempt(pool: WorkerPool, attempt: Attempt, breeding: Breed, job: int) -> _Step | None:
    output = await do(pool, breeding)
    if isinstance(output, Bred):
        attempt.id = output.ids[0].hex()
        evaluation = Evaluate.one(job, output.ids[0], output.structures[0], breeding.parents[0], urgent=True)
        output = await do(pool, evaluation)
        if isinstance(output, Evaluated):
            attempt.fitness, attempt.size_bytes = output.record.fitness, output.record.size
            attempt.seconds = output.seconds[0]
            return _Step(attempt, breeding, evaluation, output.record)
    assert isinstance(output, Failed)
    attempt.infeasible, attempt.seconds = output.infeasible, output.seconds
    if not output.infeasible:
        attempt.error, attempt.traceback = output.error, output.traceback
    return None


async def _differences(pool: WorkerPool, step: _Step, data: str, is_paid: bool) -> list[str]:
    differences = []
    if not is_paid and not (isinstance(bred := await do(pool, step.breeding), Bred) and bred.ids[0] == step.record.id):
        differences.append(f"{step.attempt.origin} gave another structure from the same rng")
    again = await do(pool, step.evaluation)
    if not isinstance(again, Evaluated):
        differences.append("the second evaluation failed")
    elif again.record.fitness != step.record.fitness:
        differences.append(f"the fitness was {step.record.fitness!r}, then {again.record.fitness!r}")
    elif _weights_or_hashes(again.record, data) != _weights_or_hashes(step.record, data):
        differences.append("the weights differ")
    return differences


def _weights_or_hashes(record: Record, data: str) -> bytes:
    if (bundle := record.bundle) is None:
        return record.open().weights
    with path_of(Path(data, BUNDLES), bundle.name, DRAFT).open("rb") as file:
        return read_head(file, bundle).hashes


async def do(pool: WorkerPool, job: Job) -> Output:
    pool.submit([job])
    while not (outputs := [each for each in await pool.outputs() if each.job == job.job]):
        continue  # a complaint
    return outputs[0]


@asynccontextmanager
async def one_evaluator(
    settings: ProblemSettings, workspace: Workspace, data: str = ""
) -> AsyncIterator[tuple[WorkerPool, WorkerProcess]]:
    """Evaluators that get the same `data` folder share their bundles."""
    with (
        tempfile.TemporaryDirectory() as spool,
        closing(WorkerProcess(settings, workspace.environment | NO_PEER | {SCRATCH: spool, DATA: data})) as process,
    ):
        identity = process.wait_until_loaded()
        with closing(WorkerPool([process], identity, Path(spool))) as pool:
            yield pool, process


def run_trial(run: Run, count: int, seed: int, show: Callable[[Attempt], None], may_isolate: bool = False) -> Trial:
    require_a_copy(run)
    with closing(Workspace(run)) as workspace, tempfile.TemporaryDirectory() as data:
        workspace.environment[starts.REPORT] = f"{data}/starts" * may_isolate
        return asyncio.run(_try_problem(run, workspace, data, count, seed, show))


def reference_from(hashed: Hashed) -> Reference:
    packages, pins = hashed.packages, requirements_of(hashed.packages)
    return Reference((hashed.hash,), files=hashed.files, sources=hashed.sources, packages=packages, requirements=pins)


def undeclared_files(run: Run) -> list[str]:
    """The data that the problem was seen to read outside its snapshot, without libraries' caches and settings."""
    read = (name for name, each in run.reference.files.items() if each != OUTPUT and not name.startswith("$"))
    unsure = {name for name, each in run.reference.files.items() if each == UNSURE}
    data = [name for name in read if not (name in unsure and name.startswith(("/", "../")) and HIDDEN.search(name))]
    return data if run.problem.has_project else []


def inputs_in_words(run: Run, written: list[str]) -> Iterator[str]:
    """What the snapshot holds, what the problem was seen to use beside it, and the line that would declare each."""
    if not (run.snapshot and run.problem.has_project):
        return
    problem, files = run.problem, [name for name, each in run.project.files.items() if each]
    parts = {
        "holds": files,
        "pins": [*problem.inputs, *problem.environment],
        "leaves out": list(run.project.left_out),
        "was tried with": [" ".join(each).strip() for each in run.reference.packages.items()],
    }
    yield f"Snapshot {run.snapshot} {'; '.join(f'{verb} {some_of(each)}' for verb, each in parts.items() if each)}."
    read = [*undeclared_files(run), *run.reference.sources]
    folders = [os.path.dirname(name) for name in read if "*" in name]
    if read := [*dict.fromkeys(folders), *(name for name in read if os.path.dirname(name) not in folders)]:
        yield _advice("The problem reads files outside the snapshot. If the fitness depends on them", "inputs", read)
    if variables := [name[1:] for name in run.reference.files if name.startswith("$")]:
        yield _advice("The problem reads variables. If the fitness depends on them", "environment", variables)
    if written and problem.isolated:
        yield f"The problem writes {some_of(written)} in its copy of the project. That is kept in {LEFT}/."
    elif written:
        yield written_in_words(written)


def written_in_words(written: list[str]) -> str:
    names = list(dict.fromkeys(re.sub(r"^((?:\.\./)*+[^/]+/).*", r"\1", name) for name in written))
    return (
        f"The problem writes {some_of(names)} in the project, so a machine may run its evaluations one at a time. "
        "Write scratch files in a `tempfile.TemporaryDirectory()`, or give each evaluator its own copy of the project "
        "with `isolated = true`. " + _advice("If they are logs or results that no score depends on", "outputs", names)
    )


def _advice(condition: str, key: str, names: list[str]) -> str:
    shown = [name for name in names if name.isprintable()][:NAMES_ADVISED]
    return f"{condition}, add `{key} = {msgspec.json.encode(shown).decode()}` under [problem]."
