"""What a peer asks of its evaluator, and what it gets back.

Every child has a job number for its breeding and another for its evaluation, and every job has exactly one outcome.
The jobs of an *order* are numbered consecutively, and travel as columns, so that quick children cost the peer little.
An order goes to one worker. Its outcomes may come in several parts, and in any order.
"""

import itertools
import math
from collections.abc import Sequence
from typing import Any

import msgspec

from evoring.model.candidate import Metrics
from evoring.model.costs import Receipt
from evoring.model.record import Record, Subject, Traits

WITHDRAWN = "withdrawn"
DUPLICATE = "its structure had been bred before"
COMPLAINT = -1  # the job of a `Failed` that says why the evaluator takes none

Parents = tuple[Record, ...]  # of one child; none for a random structure

_flatten = itertools.chain.from_iterable


class Breed(msgspec.Struct, frozen=True, gc=False):
    """For each child, call the problem's `breed`, or its `random` if there are no parents.

    The children draw from one `Random(seed)`. What is left of an order that is cut short gets another seed.
    """

    job: int  # of the first child
    seed: int
    parents: Sequence[Parents]

    @property
    def jobs(self) -> range:
        return range(self.job, self.job + len(self.parents))


class Evaluate(msgspec.Struct, frozen=True, gc=False):
    job: int  # of the first child
    ids: Sequence[bytes]
    structures: Sequence[bytes]
    parents: Sequence[Parents]
    bars: Sequence[float]  # a result with a lower score is a *loser*, which nothing would keep
    floor: float = math.inf  # one with a higher score may be a leader, and is handed over within 0.2 s (P8)
    peer: int = 0  # for the results' origin
    urgent: bool = False  # a client is waiting
    receipts: dict[bytes, Receipt] = {}  # by id, of the paid children

    @classmethod
    def one(
        cls, job: int, id: bytes, structure: bytes, parents: Parents = (), urgent: bool = False, peer: int = 0
    ) -> "Evaluate":
        """An order of one structure, whose result is kept whatever its score."""
        return cls(job, (id,), (structure,), (parents,), (-math.inf,), math.inf, peer, urgent)

    @property
    def jobs(self) -> range:
        return range(self.job, self.job + len(self.ids))


class Bred(msgspec.Struct, frozen=True, gc=False):
    """Consecutive children of one order."""

    job: int  # of the first
    ids: Sequence[bytes]
    structures: Sequence[bytes]  # JSON as the problem made it; an id is that of the canonical form
    seconds: float  # for all of them
    receipts: dict[int, Receipt] = {}  # by job, of the paid children

    @property
    def jobs(self) -> range:
        return range(self.job, self.job + len(self.ids))


class Evaluated(msgspec.Struct, frozen=True, gc=False):
    """The results of consecutive children of one order."""

    job: int  # of the first
    fitness: Sequence[float]
    began: Sequence[float]  # Unix seconds
    seconds: Sequence[float]
    metrics: dict[int, Metrics]  # by offset from `job`, of those that have any
    kept: dict[int, Record]  # likewise, in order, of all but the losers
    snapshot: str = ""  # that scored them; see `Origin`
    code: str = ""  # likewise
    traits: dict[int, Traits] = {}  # by offset from `job`, of those that have any
    costs: dict[int, float] = {}  # likewise

    @property
    def record(self) -> Record:
        """The record of the first child, which must not be a loser."""
        return self.kept[0]

    @property
    def jobs(self) -> range:
        return range(self.job, self.job + len(self.fitness))

    @classmethod
    def joined(cls, parts: Sequence["Evaluated"]) -> "Evaluated":
        """As if their jobs were consecutive."""
        if len(parts) == 1:
            return parts[0]
        placed = list(zip(itertools.accumulate([len(part.fitness) for part in parts], initial=0), parts, strict=False))
        return cls(
            parts[0].job,
            list(_flatten([part.fitness for part in parts])),
            list(_flatten([part.began for part in parts])),
            list(_flatten([part.seconds for part in parts])),
            {start + at: each for start, part in placed if part.metrics for at, each in part.metrics.items()},
            {start + at: each for start, part in placed for at, each in part.kept.items()},
            parts[-1].snapshot,
            parts[-1].code,
            {start + at: each for start, part in placed if part.traits for at, each in part.traits.items()},
            {start + at: each for start, part in placed if part.costs for at, each in part.costs.items()},
        )


class Failed(msgspec.Struct, frozen=True):
    """A job raised, crashed its process, timed out or gave something unusable."""

    job: int
    error: str  # one line
    traceback: str
    seconds: float
    infeasible: bool = False  # the problem says so, which is no failure
    began: bool = True  # False: it has no outcome, as its machine could not evaluate
    pruned: Metrics | None = None  # its last report, if it was; it is then `infeasible` too
    may_be_at_fault: bool = False  # the structure, although the job has no outcome
    cost: float = 0.0
    rest_s: float | None = None  # breeding has met a rate limit, which is no failure. 0: it names no time


class FailedChild(msgspec.Struct, frozen=True):
    id: bytes
    structure: bytes
    parents: tuple[bytes, ...]  # ids
    error: str
    traceback: str
    notes: dict[str, Any]


class Call(msgspec.Struct, frozen=True):
    """Of `breed`, for one child, by a breeder."""

    job: int
    seed: int
    island: int
    parents: Parents
    elites: Parents
    failures: tuple[FailedChild, ...]
    timeout_s: float
    price: float = 0.0  # of recent calls, at which one that times out is counted


class Answer(msgspec.Struct, frozen=True):
    """The outcome of a `Call`, with all that a later process needs to know of that. It is stored in spools."""

    job: int
    island: int
    parents: Parents  # the first two
    bred: Bred | None = None
    failed: Failed | None = None  # otherwise
    is_last: bool = False  # the process that gave it should get no more calls

    @property
    def cost(self) -> float:
        return self.failed.cost if self.failed else self.bred.receipts[self.job].cost if self.bred else 0.0


class Details(msgspec.Struct, frozen=True, gc=False):
    """What a row of the history needs beside the outcome."""

    subject: Subject
    seconds: float
    metrics: Metrics | None = None
    traits: Traits | None = None


class Spooled(msgspec.Struct, frozen=True, gc=False):
    """The outcome of one evaluation, as a worker of the previous process wrote it down."""

    previous: int  # the job that the same worker had evaluated before
    job: int
    id: bytes  # a failure may have none
    outcome: Record | Failed | float  # of a loser, the fitness
    details: Details | None = None
    is_submitted: bool = False  # as far as the saved state shows
    cost: float = 0.0
    receipt: Receipt | None = None  # as far as the saved state shows


Job = Breed | Evaluate
Output = Bred | Evaluated | Failed
