"""What `init` learns by evaluating a problem: its identity, the size of a candidate, and the run's reference."""

import asyncio
import os
import re
import secrets
import time
from collections.abc import Iterable, Iterator
from contextlib import suppress
from itertools import chain

from msgspec.structs import replace

from evoring.evaluate.check import TRIES, VARYING_ADVICE
from evoring.evaluate.contents import State, digest, file_digest, read, state_of
from evoring.evaluate.hashing import Digests
from evoring.evaluate.inputs import LATE_FILES, portable_name
from evoring.evaluate.pool import WorkerPool
from evoring.evaluate.protocol import OUTPUT, Hash, Hashed
from evoring.host.resources import peak_memory
from evoring.model.errors import InvalidInput
from evoring.model.search import SLOW_REFERENCE_S, ProblemSettings, Reference, Run
from evoring.peer.ports import Bred, Breed, Evaluate, Evaluated, Failed, Output
from evoring.results.nearby import nearby_files
from evoring.results.trial import do, one_evaluator

STRUCTURES = 5
QUICK_S = 0.5  # after which one result will do
WEIGHTS_BYTES = 256_000
UNREAD_S = 5.0
UNREAD_BYTES = 10**9
_TEMPLATE = re.compile(r"""["']([\w./-]*\w)/[\w.-]*[{%]""")  # the folder of "data/{name}.csv"
_SYSTEM = ("/proc", "/sys", "/dev", "/tmp", "/var/tmp")


def with_reference(run: Run) -> Run:
    """Raises InvalidInput if the problem cannot be loaded, or is noisy and does not say so."""
    return asyncio.run(_with_reference(run))


async def _with_reference(run: Run) -> Run:
    async with one_evaluator(run.problem) as (pool, process):
        run = replace(run, identity=process.loaded.identity)
        hashed = await pool.first_worker.hash(Hash(None))  # now, as the worker may be busy for hours
        before = _states(run.problem, hashed)
        outputs, is_slow = await _some_outputs(pool)
        if not is_slow:
            hashed = await pool.first_worker.hash(Hash(None))
        elif written := {name for name, state in _states(run.problem, hashed).items() if state != before[name]}:
            hashed = await _without(written, run.problem, hashed)
        reference = _reference(run.problem, hashed, is_slow)
        if not (results := [each for each in outputs if isinstance(each, Evaluated)]):
            # A problem that only fails has yet to be mended, so its hash is the run's only if nothing else can be.
            is_sound = is_slow or run.problem.noisy or any(getattr(each, "infeasible", False) for each in outputs)
            return replace(run, reference=reference) if is_sound else run
        # The median, since the reference also gives the tolerance its scale.
        result = sorted(results, key=lambda each: abs(each.record.fitness))[len(results) // 2]
        run = replace(run, candidate_bytes=len(result.record.body), evaluator_bytes=peak_memory(process.pid))
    reference, body = replace(reference, seconds=result.seconds), result.record.open()
    weights = body.weights if process.loaded.rescores else b""
    if not run.problem.noisy and await _repeats(run.problem, result) and len(weights) <= WEIGHTS_BYTES:
        structure = body.structure.decode()
        reference = replace(reference, structure=structure, fitness=result.record.fitness, weights=weights)
    return replace(run, reference=reference)


def _states(settings: ProblemSettings, hashed: Hashed) -> dict[str, State | None]:
    return {name: state_of(os.path.join(settings.directory, name)) for name in hashed.files}


async def _without(written: set[str], settings: ProblemSettings, hashed: Hashed) -> Hashed:
    """An unfinished evaluation has written those files, and its worker is still busy."""
    files = hashed.files | dict.fromkeys(written, OUTPUT)
    data_files = tuple(name for name in hashed.data_files if name not in written)
    async with one_evaluator(settings) as (pool, _):
        return replace(await pool.first_worker.hash(Hash(data_files, (), files)), files=files)


def _unread(settings: ProblemSettings, hashed: Hashed) -> tuple[Digests, bool]:
    """Of the folders and modules that the problem names: as many files as can be read in a moment, and whether that
    is all. Without them, whichever founder reads a file first would be right, and a fork would miss a change."""
    home, deadline = os.path.realpath(settings.directory), time.monotonic() + UNREAD_S
    found: Digests = {}
    is_all = True
    for path in chain(_files_in(os.path.join(home, each) for each in hashed.folders), _named_in_part(home, hashed)):
        if len(found) >= LATE_FILES or time.monotonic() > deadline:
            return found, False
        if not path:
            continue
        name, state = portable_name(os.path.abspath(path), home), state_of(path)
        if state and name not in hashed.files and name not in hashed.sources and name.isprintable():
            is_all &= state[0] <= UNREAD_BYTES
            with suppress(OSError):
                found |= {name: file_digest(path).hex()} if state[0] <= UNREAD_BYTES else {}
    return found, is_all


def _files_in(folders: Iterable[str], ending: str = "") -> Iterator[str]:
    """And "" for each folder, so that the caller can give up on a tree in which nothing is found."""
    for folder, others, names in chain.from_iterable(os.walk(each, followlinks=True) for each in folders):
        others[:] = sorted(each for each in others if not each.startswith((".", "__")))
        yield ""
        yield from (os.path.join(folder, name) for name in sorted(names) if name.endswith(ending))


def _sources(home: str, hashed: Hashed) -> list[str]:
    return [read(os.path.join(home, name)).decode(errors="replace") for name in hashed.sources]


def _named_in_part(home: str, hashed: Hashed) -> Iterator[str]:
    """Files whose names are filled in, and modules. An evaluation may read them only for some structures."""
    texts = _sources(home, hashed)
    folders = {os.path.join(home, folder) for text in texts for folder in _TEMPLATE.findall(text)}
    yield from _files_in(sorted(each for each in folders if each not in _SYSTEM))
    paths = [os.path.join(home, word) for word in sorted({word for text in texts for word in re.findall(r"\w+", text)})]
    yield from (f"{path}.py" for path in paths)
    packages = (path for path in paths if not os.path.exists(os.path.join(path, "pyvenv.cfg")))
    yield from _files_in(packages, ".py")


def _reference(problem: ProblemSettings, hashed: Hashed, is_slow: bool) -> Reference:
    unread, is_all = ({}, True) if problem.is_pitch else _unread(problem, hashed)  # pitch's identity has all its logs
    inputs = {name: each for name, each in (unread | hashed.files).items() if each != OUTPUT}
    home = os.path.realpath(problem.directory)
    texts = [] if problem.is_pitch else [*_sources(home, hashed), repr(problem.options)]
    nearby = nearby_files(home, texts, unread | hashed.files)
    inputs |= dict.fromkeys(nearby.likely, "")  # their digests are compared apart
    return Reference(
        (hashed.hash,),
        hashed.data_files,
        SLOW_REFERENCE_S * is_slow,
        files=hashed.files,
        unread=unread if is_slow or problem.noisy else {},
        sources=hashed.sources,
        all_files=digest(sorted(inputs.items()), 8).hex() if is_all and nearby.is_all else "",
        nearby=nearby.files,
    )


async def _some_outputs(pool: WorkerPool) -> tuple[list[Output], bool]:
    """Of random structures, and whether the time ran out. They are new, as the search evaluates the reference too."""
    outputs: list[Output] = []
    began = time.monotonic()
    with suppress(TimeoutError):
        async with asyncio.timeout(SLOW_REFERENCE_S):
            for number in range(STRUCTURES):
                if any(isinstance(each, Evaluated) for each in outputs) and time.monotonic() - began > QUICK_S:
                    break
                if isinstance(child := await do(pool, Breed(2 * number, secrets.randbits(63), ())), Bred):
                    outputs.append(await do(pool, Evaluate(2 * number + 1, child.id, child.structure, (), urgent=True)))
        return outputs, False
    return outputs, True


async def _repeats(settings: ProblemSettings, result: Evaluated) -> bool:
    """In another process, as every peer will. False if there is no telling."""
    record, scores = result.record, []
    async with one_evaluator(settings) as (pool, _):
        for _attempt in range(TRIES - 1):
            try:
                async with asyncio.timeout(1 + 3 * result.seconds + QUICK_S * STRUCTURES):
                    again = await pool.first_worker.repeat((record,), abs(record.fitness))
            except TimeoutError:
                return False
            if isinstance(again, Failed) or again.agrees:
                return not isinstance(again, Failed)
            scores.append(again.record.fitness)
    if scores[0] == scores[1]:  # the first was a fluke
        return False
    raise InvalidInput(
        f"one structure scored {record.fitness!r}, then {scores[0]!r} and {scores[1]!r}. {VARYING_ADVICE}"
    )
