"""Calls the user's problem, and trusts nothing that comes back. Only workers load it."""

import importlib
import importlib.machinery
import itertools
import math
import os
import reprlib
import sys
import textwrap
import traceback
from collections.abc import Callable, Mapping, Sequence
from functools import partial, reduce
from pathlib import Path
from random import Random
from subprocess import CalledProcessError, TimeoutExpired
from typing import Any, SupportsFloat

import msgspec

from evoring.evaluate import batches, children
from evoring.evaluate.breeders import island
from evoring.evaluate.no_parents import NoParents
from evoring.evaluate.seeding import Seeded, rescored
from evoring.evaluate.stopwatch import stopwatch
from evoring.evaluate.traits import later_figures, measured
from evoring.evaluate.weights import is_here, job, pack, source_of, with_bundle
from evoring.model import limits
from evoring.model.candidate import Candidate, Infeasible, Metrics, Origin, Problem, Result, Structure, fitness_of
from evoring.model.costs import Receipt, checked_cost
from evoring.model.errors import OUTSIDE, EvoringError, InvalidInput, OutsideTheSpace
from evoring.model.generations import QUESTION, Distribution, Draw, decode_question
from evoring.model.record import Record, Traits, seal, shown
from evoring.model.search import ProblemSettings
from evoring.system.taps import TAIL_BYTES

ERROR_CHARACTERS = 1000
TRACEBACK_CHARACTERS = 8000
NEAR_ZERO = 1e-5  # a smaller fitness is the difference of larger numbers, and has their rounding
ANY_SCORE = math.inf  # as a scale
COPIED_BYTES = range(300, 16_000)  # a worker uses a parent only a few times, so a smaller one gains nothing
DECODED_GROWTH = 8  # of a structure's size
_CONTAINERS = (list, dict)
_PLAIN = Result(0.0)
_ONE_OBJECTIVE = ProblemSettings()
_OURS = os.path.dirname(os.path.dirname(__file__))
_OUR_FOLDERS = (os.path.join(_OURS, "evaluate", ""), os.path.join(_OURS, "model", ""))


class ProgramFailed(EvoringError):
    """Its arguments are the reason, and details in place of a traceback. No user code has run in the worker."""

    def __str__(self) -> str:
        return "\n".join(self.args)


class Checked(Result, frozen=True):
    """A result as `score` gives it."""

    fitness: float
    metrics: Metrics = {}  # noqa: RUF012
    traits: Traits | None = None


class Parent:
    """A cached record. Each call gets a structure and metrics of its own, as user code may change them."""

    __slots__ = (
        "_bundle",
        "_copy",
        "_fitness",
        "_hex",
        "_metrics",
        "_origin",
        "_parents",
        "_traits",
        "_weights",
        "id",
        "lineage",
        "size",
    )

    def __init__(self, record: Record) -> None:
        body = record.open()
        decoded_bytes = DECODED_GROWTH * len(body.structure) if len(body.structure) in COPIED_BYTES else 0
        self.id, self.size = record.id, len(record.body) + decoded_bytes
        self.lineage = body.origin.lineage if body.origin else ""
        self._hex, self._fitness = record.id.hex(), record.fitness
        self._copy = copier(body.structure)
        self._bundle = body.bundle
        self._metrics = body.metrics
        self._origin = body.origin
        self._parents = tuple(map(bytes.hex, body.parents))
        self._weights = body.weights
        self._traits = shown(body.traits)

    def candidate(self) -> Candidate:
        structure, (objectives, niche, violation) = self._copy(), self._traits
        candidate = Candidate(
            self._hex,
            structure,
            self._fitness,
            self._weights,
            self._metrics.copy(),
            self._parents,
            self._origin,
            objectives,
            niche,
            violation,
        )
        return with_bundle(candidate, self._bundle) if self._bundle else candidate


def copier(encoded: bytes) -> Callable[[], Structure]:
    """Copying a structure of one or two levels is several times as quick as decoding it again."""
    if len(encoded) in COPIED_BYTES and type(structure := _decode_structure(encoded)) in _CONTAINERS:
        whole: Callable[[], Structure] = structure.copy
        if (containers := encoded.count(b"[") + encoded.count(b"{")) == 1:  # too many, if a string has a bracket
            return whole
        items = structure.items() if type(structure) is dict else enumerate(structure)
        parts = [(key, part.copy) for key, part in items if type(part) in _CONTAINERS]

        def copy() -> Structure:
            copied = whole()
            for key, part in parts:
                copied[key] = part()
            return copied

        if containers == 1 + len(parts):
            return copy
    return partial(_decode_structure, encoded)


def load(settings: ProblemSettings, folder: str = "") -> Problem:
    """In the given folder, or else in the project's own."""
    module_name, _, attribute = settings.factory.partition(":")
    if not module_name or not attribute:
        raise InvalidInput("a factory is written as module:name")
    os.chdir(folder or settings.directory or os.curdir)
    if not settings.is_pitch:  # which has no code there, and may be joined from a folder that others can write
        sys.path.insert(0, os.getcwd())
    island.outside_a_call = island.Island() if settings.breeders else None
    _refuse_a_clash(module_name.partition(".")[0])
    try:
        module = importlib.import_module(module_name)
    except ModuleNotFoundError as error:
        raise InvalidInput(f"{error}; looked in {settings.path_of('.')} and on PYTHONPATH") from error
    factory: Any = reduce(getattr, attribute.split("."), module)
    problem: Problem = factory(**settings.options)
    if hasattr(problem, "evaluate_batch") and not hasattr(problem, "evaluate"):
        problem.evaluate = batches.alone(problem)  # type: ignore[method-assign, assignment]
    if missing := [name for name in ("random", "breed", "evaluate") if not callable(getattr(problem, name, None))]:
        raise InvalidInput(f"it lacks {', '.join(missing)}; a problem has the methods random, breed and evaluate")
    if hasattr(type(problem), "use_settings"):
        problem.use_settings(settings)  # type: ignore[attr-defined]
    if settings.batch and not hasattr(problem, "evaluate_batch"):
        raise InvalidInput("with `batch`, it needs the method evaluate_batch(structures, parents)")
    if settings.seed_from:
        return Seeded(problem, Path(settings.path_of(settings.seed_from) if settings.isolated else settings.seed_from))
    return problem


def _refuse_a_clash(name: str) -> None:
    """Python would import its own module in place of the user's, or the user's wherever it needs its own."""
    ours = importlib.machinery.PathFinder.find_spec(name, [os.getcwd()])
    if ours and ours.origin and (name in sys.stdlib_module_names or name == "msgspec"):
        raise InvalidInput(
            f"the name of {os.path.relpath(ours.origin)} clashes with Python's own module {name!r}; rename it"
        )


def identity_of(problem: Problem) -> dict[str, str]:
    identity = getattr(problem, "identity", {})
    if not isinstance(identity, Mapping) or not all(
        isinstance(text, str) for pair in identity.items() for text in pair
    ):
        raise InvalidInput(f"its identity must be a dict of strings, not {reprlib.repr(identity)}")
    return {_encodable(key): _encodable(value) for key, value in identity.items()}


def breed(problem: Problem, rng: Random, parents: Sequence[Parent]) -> tuple[bytes, bytes]:
    """A new structure's id and JSON."""
    return child_of(problem, rng, parents)[:2]


def child_of(problem: Problem, rng: Random, parents: Sequence[Parent]) -> tuple[bytes, bytes, Receipt | None]:
    if parents and parents[0].id == QUESTION:
        return *_answer(problem.distribution, *map(_candidate, parents)), None  # type: ignore[attr-defined]
    if not parents:
        return _named(problem.random(rng))
    is_lazy = len(parents) > 2 and getattr(problem, "takes_lazy_parents", False)
    return _named(problem.breed(batches.Lazy(parents, _candidate) if is_lazy else list(map(_candidate, parents)), rng))


def _answer(distribution: Distribution, question: Candidate, *parents: Candidate) -> tuple[bytes, bytes]:
    """In place of a child's JSON; see `model.generations`."""
    if isinstance(asked := decode_question(question.weights), Draw):
        tag, structure = distribution.sample(parents[0], asked)
        id, encoded, _ = _named(structure)
        return id, msgspec.msgpack.encode((tag, encoded))
    generation, members = parents[0] if asked.has_generation else None, parents[asked.has_generation :]
    return QUESTION, msgspec.msgpack.encode(distribution.advance(generation, members, asked))


def _named(made: object) -> tuple[bytes, bytes, Receipt | None]:
    return children.named(made if type(made) in _CONTAINERS else children.awaited(made), job.fault)


def paid(origin: Origin, receipt: Receipt | None) -> Origin:
    if receipt and (receipt.cost or receipt.notes):
        return msgspec.structs.replace(origin, notes=receipt.notes, breeding_cost=receipt.cost)
    return origin


def evaluate(
    problem: Problem,
    id: bytes,
    structure: bytes,
    parents: Sequence[Parent],
    origin: Origin,
    settings: ProblemSettings = _ONE_OBJECTIVE,
    no_parents: NoParents | None = None,
) -> Record:
    """For the simulator, which has no real files: weights of any size stay in the record."""
    result = score(problem, id, structure, parents, settings, no_parents)
    return sealed(id, structure, parents, result, origin, may_bundle=False)


def score(
    problem: Problem,
    id: bytes,
    structure: bytes,
    parents: Sequence[Parent],
    settings: ProblemSettings = _ONE_OBJECTIVE,
    no_parents: NoParents | None = None,
) -> Checked:
    """If the first parent has this very id, it is an old run's result, which is scored again in its own place."""
    candidates = list(map(_candidate, parents))
    old = candidates.pop(0) if parents and parents[0].id == id else None
    try:
        if old and hasattr(problem, "rescore"):
            with stopwatch:
                result = rescored(problem, old, candidates)
        else:
            decoded = _decode_structure(structure)
            with stopwatch:
                result = problem.evaluate(decoded, candidates if no_parents is None else no_parents)
    except OutsideTheSpace:
        if old:  # the fork has narrowed it
            raise Infeasible(OUTSIDE) from None
        raise
    if job.fault:
        raise job.fault
    return checked(result, settings)


def checked(result: object, settings: ProblemSettings) -> Checked:
    if not isinstance(result, Result):
        raise InvalidInput(f"evaluate must return an evoring.Result, not {reprlib.repr(result)}")
    if result.cost is _PLAIN.cost:
        return _checked(result, settings, 0.0)
    with children.paid_for(cost := checked_cost(result.cost)):
        return _checked(result, settings, cost)


def _checked(result: Result, settings: ProblemSettings, cost: float) -> Checked:
    fitness, weights, metrics, traits = result.fitness, result.weights, result.metrics, None
    has_defaults = result.violation is _PLAIN.violation and result.niche is _PLAIN.niche
    if (
        not (type(fitness) is float and math.isfinite(fitness) and has_defaults)
        or settings.objectives
        or settings.niches
    ):
        fitness, traits = measured(result, settings)
    if type(weights) is not bytes or len(weights) > limits.WEIGHTS_BYTES:
        weights = _weights(weights)
    if type(metrics) is not dict or metrics:
        metrics = _metrics(metrics)
    files = None if result.files is None else source_of(result.files, weights)
    return Checked(fitness + 0.0, weights, metrics, files, cost=cost, traits=traits)


def sealed(
    id: bytes, structure: bytes, parents: Sequence[Parent], result: Checked, origin: Origin, may_bundle: bool = True
) -> Record:
    """For a result of `score`."""
    lineage = parents[0].lineage if parents else id.hex()
    origin = msgspec.structs.replace(origin, lineage=lineage)
    origin = msgspec.structs.replace(origin, evaluation_cost=result.cost) if result.cost else origin
    bundle, ids = None, tuple([parent.id for parent in parents])
    if may_bundle and (result.files or len(result.weights) > limits.INLINE_BYTES):
        bundle, result = pack(result), msgspec.structs.replace(result, weights=b"")
    if parents and parents[0].id == id:
        old = parents[0].candidate()
        ids = tuple(map(bytes.fromhex, old.parents))
        origin = paid(origin, old.origin.receipt if old.origin else None)
    return seal(id, structure, ids, result, origin, result.traits, bundle)


def reproduces(problem: Problem, claimed: Record, found: Record, tolerance: float, scale: float) -> bool:
    """Whether a second evaluation agrees with the first.

    Training can blow up a difference in rounding. So it is enough that the problem's `rescore`, which does not train,
    gives each of the two results the fitness that it claims. Any other figure that it confirms for the second, it
    must confirm for the first.
    """
    rescore = getattr(problem, "rescore", None)
    if scale == ANY_SCORE or is_close(claimed.fitness, found.fitness, tolerance, scale):
        return True
    if rescore is None or _has_weights(claimed) != _has_weights(found):  # a sample may have been too large for them
        return False

    def confirmed(record: Record) -> list[bool]:
        result = rescore(old := Parent(record).candidate())
        pairs = zip((old.violation, *old.objectives[1:], *old.niche), later_figures(result), strict=False)
        return [
            is_close(fitness_of(result), old.fitness, tolerance, scale),
            *(is_close(*each, tolerance) for each in pairs),
        ]

    theirs, ours = confirmed(claimed), confirmed(found)
    ours[1] &= bool(found.violation)  # a measured one is exactly 0 whenever it is within its limit
    return theirs[0] and ours[0] and all(itertools.compress(theirs, ours))


def _has_weights(record: Record) -> bool:
    return is_here(bundle) if (bundle := record.bundle) else bool(record.open().weights)


def is_close(one: float, other: float, tolerance: float, scale: float = 0.0) -> bool:
    """A smaller fitness may differ by as much as one of the size `scale`."""
    return math.isclose(one, other, rel_tol=tolerance, abs_tol=tolerance * max(scale, NEAR_ZERO))


def are_alike(one: Traits | None, other: Traits | None, tolerance: float) -> bool:
    one, other = one or Traits(), other or Traits()
    pairs = zip((one.violation, *one.objectives), (other.violation, *other.objectives), strict=False)
    return one.niche == other.niche and all(is_close(*pair, tolerance) for pair in pairs)


def describe(error: BaseException) -> tuple[str, str]:
    """One line, and a traceback of the user's frames if there are any. Both are bounded."""
    if isinstance(error, ProgramFailed):
        return _encodable(error.args[0]), _encodable(error.args[1])
    described = traceback.TracebackException.from_exception(error)
    described.stack[:] = [frame for frame in described.stack if not frame.filename.startswith(_OUR_FOLDERS)]
    line = str(described) if isinstance(error, EvoringError) else f"{type(error).__name__}: {described}"
    line = " ".join(line[:ERROR_CHARACTERS].split()).removesuffix(":")
    frames = "".join(described.format()) if described.stack else ""
    return _encodable(line), _encodable(_captured_by(error) + frames[-TRACEBACK_CHARACTERS:])


def _captured_by(error: BaseException) -> str:
    """What `subprocess` has captured is in no log."""
    streams = (error.output, error.stderr) if isinstance(error, CalledProcessError | TimeoutExpired) else ()
    tails = (each[-TAIL_BYTES:] for each in streams if isinstance(each, bytes | str))
    printed = "\n".join(each.decode(errors="replace") if isinstance(each, bytes) else each for each in tails).strip()
    return f"The program's last output:\n{textwrap.indent(printed, '> ')}\n" if printed else ""


def _weights(weights: object) -> bytes:
    if not isinstance(weights, bytes | bytearray | memoryview):
        raise InvalidInput(f"weights must be bytes, not {type(weights).__name__}; a numpy array has .tobytes()")
    if (size := memoryview(weights).nbytes) > limits.WEIGHTS_BYTES:
        raise InvalidInput(f"the weights take {size} bytes; the limit is {limits.WEIGHTS_BYTES}")
    return bytes(weights)


def _metrics(metrics: object) -> Metrics:
    if not isinstance(metrics, Mapping):
        raise InvalidInput(f"metrics must be a dict, not {reprlib.repr(metrics)}")
    checked: Metrics = {}
    size = 0
    for name, value in metrics.items():
        if not isinstance(name, str):
            raise InvalidInput(f"a metric's name must be a string, not {reprlib.repr(name)}")
        checked[str(name)] = figure = _metric(name, value)
        size += len(name.encode()) + (len(figure.encode()) if isinstance(figure, str) else 8)
        if size > limits.METRICS_BYTES:
            raise InvalidInput(f"the metrics take more than the limit of {limits.METRICS_BYTES} bytes")
    return checked


def _metric(name: str, value: object) -> float | str | None:
    if type(value) is float and math.isfinite(value):  # spares the slow test for a protocol
        return value
    if isinstance(value, str):
        return _encodable(value)
    if getattr(value, "ndim", None) == 0 and hasattr(value, "item"):
        value = value.item()
    if isinstance(value, int) and abs(value) > 2**53:  # a float would round it. MessagePack has 64 bits
        return int(value) if -(2**63) <= value < 2**64 else str(value)
    if isinstance(value, SupportsFloat) and not getattr(value, "ndim", 0):
        return float(value) if math.isfinite(value) else None  # JSON has no NaN
    if value is not None:
        raise InvalidInput(f"the metric {name!r} must be a number, text or None, not {reprlib.repr(value)}")
    return None


def _encodable(text: str) -> str:
    return text.encode(errors="backslashreplace").decode()


_candidate = Parent.candidate
_decode_structure = msgspec.json.Decoder().decode
