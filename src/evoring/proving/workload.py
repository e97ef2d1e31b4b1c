"""The synthetic problem that simulations and drills run. It logs its own work, so nobody has to ask the ring.

A structure is `{"kind", "age", "n"}`, and its fitness is `age / tau` plus an exponential draw seeded by its id.
`age` is a logical clock: it ticks with every child, and catches up with the parents' after a restart.

With a fixed distribution, ever fewer children would enter an island. With this drift the best k of any stream
settle at a constant distance ahead of the clock, and a newcomer beats the worst of them with probability
k / (the stream's arrivals in tau). `tau` is chosen to make that `enter_share` for an island. The ring's top
1,000 draw on every island's stream at once, so their share is smaller by far.

The pool of rediscovered structures is replaced every few ticks. Each new pool brings structures that nobody has
seen, and peers race for its most popular ones.
"""

import hashlib
import math
import os
import time
import zlib
from collections.abc import Callable, Sequence
from pathlib import Path
from random import Random
from typing import Annotated, Any, Literal

import msgspec
from msgspec import Meta

from evoring.evaluate.protocol import CHECKING
from evoring.evaluate.workers import spool
from evoring.model import limits
from evoring.model.candidate import Candidate, Result, Structure, structure_id
from evoring.model.record import Traits
from evoring.model.search import Count, Seconds
from evoring.proving.faults import Share
from evoring.proving.history import SUFFIX, Child, Evaluation, Item, Recipe, Unspooled, Writer

PLACE = "EVORING_DRILL_PLACE"  # of the process, whose id may be another
FACTORY = "evoring.proving.workload:Workload"

_NEW_SHARE_OF_POOL = 0.35  # of draws from the pool, about this many are the first of their structure
KINDS = ("fill", "new", "pool")


class Shape(msgspec.Struct, frozen=True, forbid_unknown_fields=True, kw_only=True):
    """What the problem is like. The defaults are those of `kestrel`."""

    cost_s: Seconds = 0.8
    fill_cost_s: Seconds = 0.0005  # of a structure from `random`
    cost_spread: Share = 0.0  # a structure costs up to this share more or less than either
    breeding_s: Seconds = 10.0  # the mean of a call, with `problem.breeders`
    weights_bytes: Annotated[int, Meta(ge=0, le=limits.WEIGHTS_BYTES)] = 25_000
    bundle_bytes: Annotated[int, Meta(ge=0)] = 0  # further weights, of which the simulator has only the size
    members: Count = 800  # of all the islands of one peer
    enter_share: Annotated[float, Meta(gt=0, le=1)] = 0.25  # of new children
    rediscover_share: Share = 0.3
    pool_size: Count = 10_000
    failure_share: Share = 0.0  # of structures; these fail every time
    noise: Annotated[float, Meta(ge=0, le=1e6)] = 0.0  # the spread of fitness between evaluations of one structure
    trend: Annotated[float, Meta(ge=0, le=1e6)] = 1.0  # multiplies the drift; with 0 the search hardly improves
    step: Annotated[float, Meta(ge=0, le=1e6)] = 0.0  # fitness is rounded to a multiple of this, which makes ties
    bonus: Annotated[float, Meta(ge=-1e6, le=1e6)] = 0.0  # added to every score
    minimize: bool = False
    space: Annotated[int, Meta(ge=0, le=2**53)] = 0  # how many structures there are; 0: no end
    signs: tuple[float, ...] = ()  # of the objectives, if there are several
    niches: tuple[int, ...] = ()
    has_noisy_traits: bool = False  # further objectives and the niche differ between evaluations, even if those tie
    violation_share: Share = 0.0  # of structures; these break a constraint

    def with_real_bytes(self) -> "Shape":
        return msgspec.structs.replace(self, weights_bytes=self.weights_bytes + self.bundle_bytes, bundle_bytes=0)


class PlannedFailure(Exception):
    """The structure is one of those that cannot be evaluated."""


def weights_of(id: bytes, size_bytes: int) -> bytes:
    return hashlib.shake_128(id).digest(size_bytes)


def submission(n: int, bonus: float = 0.0) -> Structure:
    """A structure for a client to submit. Its score is `bonus` plus about 1; the ring's best starts near 10."""
    return {"kind": "submitted", "n": n, "bonus": bonus}


class Landscape:
    """The problem inside one process of one peer, for a caller that spends the cost itself.

    To evaluate in virtual time, wait for `cost_s(structure)` and then call `evaluate`.
    """

    def __init__(
        self, shape: Shape, peer: int, pid: int, log: Callable[[Item], None], clock: Callable[[], float]
    ) -> None:
        self.shape = shape
        self._process = (peer, pid)
        self._log = log
        self._clock = clock
        self.worked_s = 0.0  # the sum of what it has logged
        self._age = 0
        self._noise_at, self._streams = math.nan, dict[str, Random]()
        new_share = 1 - shape.rediscover_share * (1 - _NEW_SHARE_OF_POOL)
        self._tau = shape.members / (shape.enter_share * new_share)
        self._pool_ticks = max(10, shape.members // 16)

    def random(self, rng: Random) -> Structure:
        return {"kind": "fill", "age": 0, "n": rng.randrange(self.shape.space or 2**53)}

    def breed(self, parents: Sequence[Candidate], rng: Random) -> Structure:
        self._age = max([self._age, *(_field(parent.structure, "age") for parent in parents)]) + 1
        if self.shape.space:
            child = self.random(rng)
        elif rng.random() < self.shape.rediscover_share:
            rank = int(self.shape.pool_size ** rng.random())  # Zipf with exponent 1
            child = {"kind": "pool", "age": self._age - self._age % self._pool_ticks, "n": rank}
        else:
            child = {"kind": "new", "age": self._age, "n": rng.getrandbits(32)}
        self._log(Child(round(self._clock(), 6), *self._process, structure_id(child).hex(), _recipe(child)))
        return child

    def cost_s(self, structure: Structure) -> float:
        mean_s = self.shape.fill_cost_s if self._kind(structure) == "fill" else self.shape.cost_s
        draw = zlib.crc32(str(_field(structure, "n")).encode()) / 2**31 - 1
        return mean_s * (1 + self.shape.cost_spread * draw)

    def evaluate(self, structure: Structure, parents: Sequence[Candidate]) -> Result:
        """Raises PlannedFailure for a structure that fails."""
        cost_s = self.cost_s(structure)
        return self._conclude(structure, self._clock() - cost_s, lambda: cost_s)

    def _conclude(self, structure: Structure, begin: float, spend: Callable[[], float]) -> Result:
        id = structure_id(structure)
        fitness = self.fitness(id, structure)
        if fitness is not None and self.shape.noise:
            fitness += self._noise(f"{id.hex()} {self._process} {begin}", begin)
        traits = None if fitness is None else self._traits(id, fitness, begin)
        weights = weights_of(id, self.shape.weights_bytes)
        work_s = round(spend(), 6)
        self.worked_s += work_s
        times = round(begin, 6), round(self._clock(), 6)
        kind = self._kind(structure)
        recipe = None if kind == "submitted" else _recipe(structure)
        if CHECKING not in os.environ:
            self._log(Evaluation(*times, *self._process, id.hex(), kind, fitness, work_s, recipe, traits=traits))
        if fitness is None:
            raise PlannedFailure(f"structure {id.hex()} is meant to fail")
        if traits:
            return Result(traits.objectives or fitness, weights, violation=traits.violation, niche=traits.niche)
        return Result(fitness, weights)

    def _noise(self, seed: str, begin: float) -> float:
        """In virtual time, several evaluators may begin a repeat of one structure at the same moment."""
        if begin != self._noise_at:
            self._noise_at, self._streams = begin, {}
        return self._streams.setdefault(seed, Random(seed)).gauss(0, self.shape.noise)

    def _traits(self, id: bytes, fitness: float, begin: float) -> Traits | None:
        """Further objectives trade off against the first. With noise, they and the niche differ between evaluations."""
        shape = self.shape
        if not (shape.signs or shape.niches or shape.violation_share):
            return None
        draw = (self._process, begin) if shape.has_noisy_traits else fitness if shape.noise else ""
        rng, luck = Random(f"{id.hex()} {draw}"), -math.log(_uniform(id[10:]))
        others = (rng.gauss(0, 0.3) - luck for _ in shape.signs[1:])
        others = (round(each / shape.step) * shape.step if shape.step else each for each in others)
        objectives = (fitness, *(each * sign + 0.0 for each, sign in zip(others, shape.signs[1:], strict=True)))
        violation = max(0.0, shape.violation_share - Random(id).random())
        return Traits(objectives if shape.signs else (), tuple(map(rng.randrange, shape.niches)), violation)

    def fitness(self, id: bytes, structure: Structure) -> float | None:
        """Without noise; None for a structure that fails."""
        # The first bytes of an id place it on the ring, so they are kept out of both draws.
        if _uniform(id[6:10]) < self.shape.failure_share:
            return None
        drift = self.shape.trend * _field(structure, "age") / self._tau
        score = drift + _field(structure, "bonus") - math.log(_uniform(id[10:]))
        if self._kind(structure) == "fill":
            score -= math.log(self.shape.enter_share)  # as good as the members of an island that has long run
        if self.shape.step:
            score = round(score / self.shape.step) * self.shape.step
        score += self.shape.bonus
        return float(round(-score if self.shape.minimize else score, 9))

    def _kind(self, structure: Structure) -> Any:
        kind = _field(structure, "kind")
        if kind not in KINDS:
            return "submitted"
        return "pool" if self.shape.space else kind


class Workload(Landscape):
    """The problem as a real evaluator runs it. `log` is the history's folder on this machine."""

    def __init__(self, *, cost: Literal["slept", "burnt"] = "slept", log: str = "", **shape: object) -> None:
        super().__init__(msgspec.convert(shape, Shape).with_real_bytes(), *fitness_log(log), time.time)
        self._spend = {"slept": _sleep, "burnt": _burn}[cost]

    def evaluate(self, structure: Structure, parents: Sequence[Candidate]) -> Result:
        # The clocks start here, so that making the weights is part of the cost.
        begin, wall_s, cpu_s = time.time(), time.monotonic(), time.thread_time()
        return self._conclude(structure, begin, lambda: self._spend(self.cost_s(structure), wall_s, cpu_s))


def fitness_log(folder: str) -> tuple[int, int, Callable[[Item], None]]:
    """The place and the pid of this evaluator's peer, and what appends to its log."""
    peer = int(os.environ.get(PLACE, os.environ.get("EVORING_PEER", -1)))
    add = _logger(Path(folder), f"{peer}-{os.getpid()}") if folder and peer >= 0 else _forget
    return peer, int(os.environ.get("EVORING_PEER_PID", 0)), add


def _logger(folder: Path, name: str) -> Callable[[Item], None]:
    """A second file names the latest evaluation until the worker has written to its spool, and is empty otherwise."""
    writer = Writer(folder, f"fitness-{name}")
    unspooled = os.open(folder / f"unspooled-{name}-{time.time_ns()}{SUFFIX}", os.O_WRONLY | os.O_CREAT, 0o644)
    spool.observer = lambda: os.ftruncate(unspooled, 0)

    def add(item: Item) -> None:
        if isinstance(item, Evaluation):
            os.pwrite(unspooled, msgspec.json.encode(Unspooled(item.peer, item.pid, item.id)) + b"\n", 0)
        writer.add(item)

    return add


def _sleep(cost_s: float, wall_s: float, cpu_s: float) -> float:
    """Sleep what is left of the cost. Oversleeping is the evaluator's time, not the ring's, up to a millisecond."""
    time.sleep(max(0.0, wall_s + cost_s - time.monotonic()))
    return min(time.monotonic() - wall_s, cost_s + 0.001)


def _burn(cost_s: float, wall_s: float, cpu_s: float) -> float:
    """Burn CPU time, not wall time: whatever else runs on the core then makes the evaluation take longer."""
    while (burnt_s := time.thread_time() - cpu_s) < cost_s:
        sum(range(2000))
    return burnt_s


def _field(structure: Structure, name: str) -> Any:
    return structure.get(name, 0) if isinstance(structure, dict) else 0


def _recipe(structure: Structure) -> Recipe:
    return structure["kind"], _field(structure, "age"), _field(structure, "n")


def _uniform(bits: bytes) -> float:
    return (int.from_bytes(bits) + 0.5) / (1 << 8 * len(bits))


def _forget(item: Item) -> None:
    pass
