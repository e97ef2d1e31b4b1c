"""Everything that a peer needs from the world. `evoring.host` has the real ones; the simulator has its own.

The running event loop is the clock: protocol code waits and measures with asyncio alone. The wall clock
only tells people when something happened, and sets the tick. `monotonic` drives the ring's clock (`rpc/clock.py`).
"""

import asyncio
import enum
import math
import sqlite3
from collections.abc import Awaitable, Callable, Collection, Mapping, Sequence
from dataclasses import dataclass, field
from random import Random
from typing import Any, Protocol, TypeVar

from evoring.model.baseline import Flagged
from evoring.model.errors import EvoringError
from evoring.model.gaps import NO_SESSION, Count, Descent
from evoring.model.record import Bundle, Record
from evoring.model.views import InFlight
from evoring.model.vitals import Build, Vitals
from evoring.peer.orders import Answer, Call, Evaluate, Evaluated, Failed, Job, Output, Parents, Spooled
from evoring.peer.timesheet import Reading

T = TypeVar("T")

DATAGRAM_PAYLOAD_BYTES = 1100
SHORT_PAYLOAD_BYTES = 128 * 1024
QUEUE_BYTES = 32 * 1024 * 1024  # the network refuses large payloads for an address while this much waits for it
TICK_S = 0.25
BEAT_S = 2.0  # results are committed and copied once in a beat, and a copy may lack only 3 s of work


def until_tick(wall_s: float, about_s: float, tick_s: float = TICK_S) -> float:
    """The wait nearest to `about_s` that ends on a multiple of `tick_s` by the wall clock.

    Waking a process whose caches an evaluation has emptied costs more than most of what it then does. So all peers do
    their routine work on one tick, and messages arrive while their receivers are awake anyway. Clocks that disagree
    cost only that saving.
    """
    return max(about_s, tick_s) + tick_s / 2 - (wall_s + max(about_s, tick_s) + tick_s / 2) % tick_s


def batch_s(evaluation_s: float) -> float:
    """How long outputs gather before the peer looks. The quicker they come, the staler a long queue's parents."""
    return 4 * TICK_S if evaluation_s >= 0.25 else 2 * TICK_S if evaluation_s >= 0.025 else TICK_S


class Network(Protocol):
    """Best-effort messages between the peers of one run: any may be lost, late, repeated or reordered.

    A payload of up to DATAGRAM_PAYLOAD_BYTES goes as a datagram and never waits behind a larger one. What is
    delivered is whole and comes from a peer of this run.

    A larger payload waits in a queue, where one of up to SHORT_PAYLOAD_BYTES overtakes longer ones. Once accepted, it
    reaches a live receiver in spite of lost packets.
    """

    address: str  # HOST:PORT at which others reach this peer
    host: str  # peers with the same host can fail together

    def attach(self, receive: Callable[[bytes], None], hung_up: Callable[[str], None]) -> None:
        """Set who gets payloads, and who hears that an address closed or refused a connection."""

    def send(self, address: str, payload: bytes) -> bool:
        """Never blocks and never raises. Gives False if it refuses a large payload because its queue is full."""


class DiskError(Exception):
    """The disk is full or failing. Nothing of the transaction was written; a later one may succeed."""


class DiskDamaged(Exception):
    """SQLite found the file itself to be malformed. Only `Disk.rebuild` helps."""


class Disk(Protocol):
    """One SQLite database, used off the event loop.

    Writes run in the order of the calls, whether or not the returned future is awaited or cancelled.
    Futures fail with DiskError or DiskDamaged; `storage.errors.translate` tells which.
    """

    def read(self, work: Callable[[sqlite3.Connection], T]) -> asyncio.Future[T]:
        """Run `work` on one consistent view of the database, without waiting for any sync.

        It sees every write whose future has ended, and none that is unsynced. To read a pending write, await it.
        """

    def write(self, work: Callable[[sqlite3.Connection], T], *, commit_delay_s: float = 0.0) -> asyncio.Future[T]:
        """Run `work` inside a transaction, perhaps with other work. The future ends once that is synced.

        The disk may hold it back for up to `commit_delay_s`, to share the sync of a later write.
        """

    async def flush(self) -> None:
        """Return once every earlier write has ended, one way or the other."""

    async def rebuild(self, salvage: Callable[[sqlite3.Connection, sqlite3.Connection], None]) -> None:
        """Replace the database, atomically, by a new one that `salvage(old, new)` fills in one transaction."""

    def note(self, content: bytes, is_saved: bool) -> None:
        """Replace a note of up to 100 bytes that is kept outside the database, and that a full disk still takes."""

    async def last_note(self) -> bytes | None:
        """None if there has never been one, and empty if it cannot be read."""


class Repeating(enum.Enum):
    """When a record is repeated."""

    NEVER = enum.auto()
    AT_ONCE = enum.auto()


class Evaluator(Protocol):
    """Runs the user's code, once that is known to be the run's. Every job has exactly one outcome.

    Its workers share one queue: urgent evaluations first, then breeding, then evaluations in the order given.
    What is left of an order that runs far longer than expected, or whose worker ends, goes back into that queue.
    """

    slots: int  # how many jobs run at once
    timeout_s: float  # for one job; a new value also holds for those that have begun
    rescores: bool  # whether the problem has `rescore`
    has_distribution: bool  # likewise; see `model.generations`
    batch: int  # how many evaluations of one order the problem makes in one call; 0: it has no `evaluate_batch`
    has_passed: asyncio.Event  # its check. Until then the peer must not ask for an id

    @property
    def repeating(self) -> Repeating: ...

    async def repeat(self, bests: Sequence[Callable[[], tuple[Record, Parents]]]) -> list[Record]:
        """Ahead of all jobs, and side by side: the first few, up to one for each slot.

        Gives the record that each named last, or the result that this should have had.
        """

    def held_failures(self) -> int:
        """How many jobs have failed, and wait for their slots to show with another job that they can evaluate."""

    def parents(self) -> list[Record]:
        """Of the jobs that have no outcome yet. A job may outlast the node that has ordered it."""

    def submit(self, jobs: Sequence[Job]) -> None:
        """Never blocks."""

    async def outputs(self) -> list[Output]:
        """Wait for an output, or for a failure to be held.

        Outputs come in batches, each at most `batch_s` late. They come at once when one is
        urgent or a slot is about to run out of work.
        """

    def withdraw(self, jobs: Collection[int] | None = None) -> None:
        """Drop these jobs, or all that are not urgent, unless they have begun. Each gives `Failed` with WITHDRAWN."""

    async def draw(self, samples: Sequence[tuple[Record, ...]]) -> dict[bytes, list[float | None]] | None:
        """Evaluates results afresh, each with the parents that follow it. Gives their fitness by id; None: it failed.

        They count as no evaluations. There are fewer if this machine cannot evaluate, or its check doubts them.
        It gives None if the problem caches its scores, or looks for parents that a sample lacks.
        """

    async def works(self) -> bool:
        """Whether a structure that has been evaluated before still can be. This counts as no evaluation."""

    async def salvage(self) -> list[Spooled]:
        """The last results of the previous process on this disk, oldest first. Some may be committed.

        Raises DiskError.
        """


class Breeders(Protocol):
    """Runs calls of `breed`, all at once. They outlive the peer's process, and each has one answer unless the machine
    goes down. That stays on this disk until `forget`."""

    earlier: int  # how many calls of earlier processes still run

    def submit(self, call: Call) -> None:
        """Never blocks."""

    async def salvage(self) -> list[Answer]:
        """All that have not been forgotten. Call it first."""

    async def answers(self) -> list[Answer]:
        """Waits for new ones, or for a change of `earlier`."""

    async def forget(self, jobs: Collection[int]) -> bool:
        """Whether they are gone for good."""


class EventLog(Protocol):
    def __call__(self, event: str, /, **fields: object) -> None:
        """Append one event, with the time. Never raises."""


class History:
    """This peer's evaluations and failures, for people; see `model.history`. This one keeps none."""

    def add(
        self, order: Evaluate, output: Evaluated | Failed, number: int, session: int = NO_SESSION, place: int = 0
    ) -> None:
        """`number` and `place` are those of the first row. It never blocks or raises, and nor do the next five."""

    def add_unsaved(self, peer: int, saved: Count, made: list[Spooled]) -> None:
        """Those of the last session's evaluations, made after its saved count, that have no row yet."""

    def write_now(self) -> None:
        """Begins to write the rows so far, as a commit is about to count them."""

    def add_descent(self, peer: int, descent: Descent) -> None: ...

    async def written(self) -> None:
        """Waits until the rows of `write_now` would outlast a kill, unless the disk stalls."""

    def add_failure(self, peer: int, id: bytes | None, structure: bytes | None, failure: Failed) -> None: ...

    def count_apart(self, peer: int) -> None:
        """Later failures go into a new table, since the one here may be older than its copies."""

    def widen(self, times: float) -> None:
        """From now on the files may take at least so many times their usual room."""

    def watch_segments(self, listener: Callable[[], None]) -> None:
        """Calls the listener whenever this peer has filled a segment."""

    def vitals(self) -> tuple[Vitals, Build]:
        return Vitals(), Build()

    async def sizes(self) -> dict[str, int]:
        """Of every file, by name. Raises Unsure, as do the next."""
        return {}

    async def find(self, pattern: str, offset: int = 0) -> dict[str, bytes]:
        """The files whose names match a glob, in order. Of a segment, at least the rows from `offset` on."""
        return {}

    async def read_back(self, name: str) -> int:
        """Up to which offset a file is intact. Its size shows no damage before its end."""
        return (await self.sizes()).get(name, 0)

    async def keep(self, name: str, offset: int, content: bytes) -> int:
        """Takes what `find` gave at another peer, if the copy here lacks some of it. Gives the copy's size."""
        return 0

    async def discard(self, name: str, size: int) -> None:
        """Deletes a file, unless it has grown beyond this size."""

    async def set_aside(self) -> None:
        """What the disk has not taken so far becomes files in memory, so that it can be copied. It goes on trying."""


class Bundles:
    """Large weights, as files on this peer's disk whose bytes never pass the event loop. This one keeps none.

    It serves what it has to any peer of the run that fetches it, without asking the protocol.
    """

    def attach(self, lost: Callable[[bytes], None]) -> None:
        """Set who hears of a bundle that is no longer had, as it is damaged, missing or unreadable."""

    def has(self, name: bytes) -> bool:
        """Whether it is whole and synced here. It asks no disk, and is right from the start of the process."""
        return False

    def is_unsure(self, name: bytes) -> bool:
        """Whether it is not had only because of an error that may pass. `verify` then finds out."""
        return False

    async def is_gone(self, name: bytes) -> bool:
        """Whether its whole file is absent although the folder is in place. An error shows no absence."""
        return True

    async def names(self) -> dict[bytes, int]:
        """The bytes that each takes here. It lists partial ones too, and what earlier processes' workers left.

        What a worker of this process wrote is not listed until `adopt` is called for it. Raises DiskError.
        """
        return {}

    async def adopt(self, bundle: Bundle) -> bool:
        """Sync what a worker wrote, perhaps under an earlier process. Gives `has`. Raises DiskError."""
        return False

    async def fetch(
        self, bundle: Bundle, address: str, progress: Callable[[int], None], arrived: Callable[[], None] = lambda: None
    ) -> bool:
        """Get it from that peer, going on from whatever came before from any. Gives `has`. Raises DiskError.

        `progress` is given each further count of bytes that arrived. There is no timeout: the caller cancels a fetch
        that stalls, and never has two of one name under way. `arrived` is called once only the sync is left.
        """
        return False

    def waits_for_the_disk(self, name: bytes) -> bool:
        """Whether its fetch does just now, and not for the other peer."""
        return False

    async def contents(self, bundles: Sequence[Bundle]) -> dict[Bundle, bytes]:
        """The whole files of small ones, unchecked, as far as they can be read."""
        return {}

    async def keep(self, contents: Mapping[Bundle, bytes]) -> None:
        """Syncs together those that are right, of what `contents` gave at another peer. Raises DiskError."""

    async def take(self, bundle: Bundle, folders: Sequence[str]) -> bool:
        """Copy it from the folders of an old run's peers, or of a backup. Gives `has`. Raises DiskError."""
        return False

    async def read(self, bundle: Bundle, offset: int, size: int) -> bytes:
        """A part of its file, for a client. Empty if it is not had, or a chunk that begins there is damaged."""
        return b""

    async def verify(self, bundle: Bundle) -> bool:
        """Read it all, even if it is not had: its file may have come back. Gives `has`."""
        return False

    def discard(self, names: Collection[bytes]) -> None:
        """Deletes bundles. They count as absent at once, and may be fetched or adopted anew. Open readers finish."""

    async def free_bytes(self) -> int:
        """What the disk still takes."""
        return 0


RungLine = tuple[str, bytes]  # the name of one of pruning's rungs, and a report there
MergeRungs = Callable[[list[RungLine]], Awaitable[list[RungLine]]]


async def no_rungs(lines: list[RungLine]) -> list[RungLine]:
    """A real one adds these to the rungs that this peer's evaluators see, and gives the latest. It never raises."""
    return []


class PeerStopped(EvoringError):
    """The peer cannot go on: a duplicate outranks it, every evaluation fails, or its fitness is not the run's."""


class Replaced(PeerStopped):
    """Another process, at this address, has the peer's id. Starting this one again could take it back."""

    def __init__(self, message: str, successor: str) -> None:
        super().__init__(message)
        self.successor = successor


@dataclass(frozen=True)
class Ports:
    network: Network
    disk: Disk
    evaluator: Evaluator
    rng: Random  # differs in every incarnation
    wall_clock: Callable[[], float]
    log: EventLog
    seat: str = ""  # names this machine and data folder, and outlasts the folder's contents
    mark: Callable[[], str] = lambda: (
        "original"
    )  # another in a copy of that folder. It blocks: call it in `disk`'s work
    is_local: bool = False  # one launcher runs the whole ring from one folder, so no other disk can know more
    history: History = field(default_factory=History)
    on_evolving: Callable[[Any], None] = lambda node: None  # given each `Node` once its state is restored
    monotonic: Callable[[], float] = lambda: asyncio.get_running_loop().time()  # a real loop's lags by up to a turn
    http: str = ""  # where it serves clients: HOST:PORT, or :PORT on the host of its own address
    in_flight: Callable[[], list[InFlight]] = list  # the evaluations that have come further than ever before
    timesheet: Callable[[], Reading] = Reading
    # The best score that an evaluator has had for over so many seconds, and that `Evaluator.outputs` has not given.
    best_withheld: Callable[[float], float] = lambda for_s: -math.inf
    evaluators_clock: Callable[[], float] | None = None  # of the times in their results, if not `wall_clock`
    takes_turns: Callable[[], bool] = bool  # whether its machine runs one evaluation at a time
    # Returns True once this machine's varying scores are known not to have shifted under its results so far.
    verify: Callable[[], Awaitable[bool]] | None = None
    flagged: Callable[[], list[Flagged]] = list  # results that some peer made after its last sound test for a shift
    unnamed_seat: str = ""  # the seat that it would have if its machine had not been given a name
    zone: str = ""  # ZONE or ZONE/RACK; peers that share either can fail together
    bundles: Bundles = field(default_factory=Bundles)
    merge_rungs: MergeRungs = no_rungs
    breeders: Breeders | None = None
    has_read_undeclared: Callable[[], bool] = bool  # these two are for backups, and block as `mark` does
    files_of_the_call: Callable[[], dict[str, bytes]] = dict
    behind_seeds: Callable[[], list[str]] = list  # all the addresses of the join addresses that are names of many
