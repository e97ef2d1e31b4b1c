"""The record of one run, the same for a simulation and a drill. The checker reads nothing else.

A history is a bag of items in no particular order. On disk it is a folder, with any subfolders, of
`*.history.jsonl` files with one item a line, so each machine and each evaluator appends to its own.

Every time is in true seconds: virtual ones, or Unix time on clocks that agree within `Setup.skew_s`. A clock
jump that a scenario inflicts on a peer never shows in them. `(peer, pid)` names one process of one peer.

An item's `peer`, and a fault's `peers` and `sides`, are *places*, as in a scenario. What the ring itself says, in the
fields of an event or in a call, names its members by their ids. The `boot` events say which place has which id.
"""

import os
import zlib
from collections import defaultdict
from collections.abc import Iterable, Iterator
from math import inf
from pathlib import Path
from typing import Any, Literal, TypeVar, cast

import msgspec

from evoring.model import errors, views
from evoring.model.candidate import structure_id
from evoring.model.record import Traits
from evoring.model.search import StopRules
from evoring.proving.faults import Time

VERSION = 1
SUFFIX = ".history.jsonl"

Cost = Literal["slept", "burnt", "simulated"]
DiskState = Literal["intact", "empty", "old", "damaged"]
Ending = Literal["kill", "power_loss", "term", "exited"]
FaultKind = Literal[
    "partition", "network", "pause", "slow_peer", "clock_jump", "flood",
    "slow_disk", "stalled_disk", "full_disk", "full_twin_disk", "unreadable_disk",
]  # fmt: skip
Operation = Literal[
    "ticket", "start", "stop", "retire", "recover", "drain", "stop_rules", "continue", "configure", "submit",
    "best", "top", "page", "get", "weights", "status", "peer", "islands", "front", "niches",
]  # fmt: skip
Recipe = tuple[str, int, int]  # the kind, age and n of a structure of the workload
Scored = tuple[str, float]  # a candidate's id and fitness

OK, NO_ANSWER = 200, 0
COPIED_ID_BYTES = 8
_READS = ("best", "top", "page", "get", "weights", "status", "peer", "islands", "front", "niches")


class Item(msgspec.Struct, array_like=True, frozen=True, gc=False, tag=str.lower):
    pass


class Targets(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """What a scenario demands beyond the promises. 0 demands nothing."""

    drain_s: Time = 0.0  # from a `drain` until its peers have left and exited
    count_age_s: Time = 0.0  # of the evaluations that any status counts


class Setup(Item, frozen=True, kw_only=True):
    """What was run. Several machines may each write the same one."""

    version: int = VERSION
    name: str = ""  # the scenario's; `kestrel`, `falcon` and their variants have targets
    peers: int  # places, spare ones included
    cost: Cost
    weights_bytes: int
    copies: int = 3
    direction: Literal["maximize", "minimize"] = "maximize"
    population: int = 200
    archive_size: int = 1000
    slots: int | tuple[int, ...] = 1  # evaluators a peer, or those of each place
    skew_s: float = 0.0  # the most by which two machines' clocks differ, unless `ClockOffset`s show more
    aged: bool = False  # the disks began with candidates that the fitness log does not show
    must_finish: bool = True  # a stop rule or a `stop` is met, and whoever never returns is retired
    archive_disk_mb: float = 200.0
    slowdown: float = 1.0  # how many times its cost an evaluation may take, where evaluators share cores
    roster: int | None = None  # how many peers the run file names; None: one for each place
    stop: StopRules = StopRules()  # the run file's
    retire_after_s: float = 0.0  # its standing order
    cost_s: float = 0.0  # the most that an evaluation costs, if that is known beforehand
    space: int = 0  # how many structures there are; 0: no end
    old_folders: int = 0  # that a fork imports
    restores_show: bool = True  # old disks are copies of files, which a peer can tell
    targets: Targets = Targets()
    zones: tuple[str, ...] = ()  # of each place, if they are told
    site_round_trip_s: float = 0.0
    bundle_bytes: int = 0  # of each simulated result, beside its weights
    signs: tuple[float, ...] = ()  # of the objectives, if there are several
    has_niches: bool = False
    bundle_crossing_s: float = 0.0  # how long one fills a peer's link
    islands: int = 4  # of each peer
    repeats_records: bool = False  # as every run does that is not noisy

    def slots_of(self, peer: int) -> int:
        return self.slots[peer] if isinstance(self.slots, tuple) else self.slots


class Mark(Item, frozen=True):
    """A phase of the run. Of several marks with one name the latest counts, but of `measure_until` the earliest.

    measure_from, measure_until: the span of the measures (by default from full islands to the first `done`)
    mass_rejoin: many peers are launched at once
    replacement: too few peers vote to retire one that is gone, so the operator starts its id on an empty disk
    calm: every fault is lifted, and every peer that will return has been launched
    attended: from now on an operator does what the ring advises
    anew: the operator discards the ticket, to start the run again
    audit: the ring has had its time to finish and repair, and the audit begins
    """

    time: float
    name: Literal["measure_from", "measure_until", "mass_rejoin", "replacement", "calm", "attended", "anew", "audit"]


class Launch(Item, frozen=True):
    """A process starts; `time` is taken just before. A peer's first disk is `empty`, unless the run is aged."""

    time: float
    peer: int
    pid: int
    disk: DiskState = "intact"
    copied_at: float | None = None  # when an old disk was copied
    host: str = ""
    events: str = ""  # this process's own event log, relative to the file that holds this item; `load` reads it
    join: tuple[int, ...] = ()  # the places at its join addresses
    has_moved: bool = False  # its address is not that of the last process at its place


class Exit(Item, frozen=True):
    """A process is gone. `exited`: by itself. One that outlives the audit needs no Exit."""

    time: float
    peer: int
    pid: int
    how: Ending
    error: str = ""  # why it failed, if it did; empty after a clean exit and after a kill
    asked_at: float | None = None  # when it got SIGTERM


class Notice(Item, frozen=True):
    """A SIGTERM with so much time in which to leave the ring."""

    time: float
    peer: int
    within_s: float


class WrongMachine(Item, frozen=True):
    """A machine with another fitness function, beside this place, has been refused or has got past its check."""

    time: float
    peer: int
    was_refused: bool


class Fault(Item, frozen=True):
    """A condition that lasts until the `Lifted` with its key, or for ever. Crashes are `Exit` items.

    Several machines may each record their part under one key. In a partition, peers on different `sides` cannot
    reach each other, or if it is `one_way` cannot send to later sides; a peer on no side reaches everyone.
    """

    time: float
    key: str
    kind: FaultKind
    peers: tuple[int, ...] = ()  # who suffers it; empty: everyone
    sides: tuple[tuple[int, ...], ...] = ()
    one_way: bool = False
    loss: float = 0.0  # network: the share of messages lost
    delay_s: float = 0.0  # the most that is added to one message, one disk operation or one step of a slow peer


class Lifted(Item, frozen=True):
    time: float
    key: str


class NotApplied(Item, frozen=True):
    """A fault of the scenario that could not be inflicted. A run with one has not passed."""

    time: float
    what: str
    why: str


class Event(Item, frozen=True):
    """One line of a peer's event log. `fields` holds JSON values only."""

    time: float
    peer: int
    pid: int
    event: str
    fields: dict[str, Any] = {}


class Child(Item, frozen=True):
    """The fitness log: `breed` made this structure."""

    time: float
    peer: int
    pid: int
    id: str
    recipe: Recipe | None = None


class Paid(Item, frozen=True):
    """The fitness log: a call of the problem that began then has cost this much."""

    time: float
    cost: float


class Evaluation(Item, frozen=True):
    """The fitness log: an evaluation ran to its end. It is written before the ring hears of the result."""

    begin: float
    end: float
    peer: int
    pid: int
    id: str
    kind: Literal["fill", "new", "pool", "submitted"]
    fitness: float | None  # None if it failed
    work_s: float  # the cost alone, without any time spent waiting for a core
    recipe: Recipe | None = None  # the id follows from it, so a drill can pack its logs tightly
    weights: str = ""  # their `digest`, if they do not follow from the id
    found: float | None = None  # when it really ended, if the evaluator's check then held it until `end`
    traits: Traits | None = None

    @property
    def violation(self) -> float:
        return self.traits.violation if self.traits else 0.0


class Repeated(Item, frozen=True):
    """A simulated machine has evaluated a leader again, for the winner of a noisy run."""

    begin: float
    end: float
    id: str
    fitness: tuple[float | None, ...]


class RecordRepeat(Item, frozen=True):
    """A simulated worker has evaluated a record again, or the reference for one. A real one logs an `Evaluation`."""

    begin: float
    end: float
    peer: int
    work_s: float


class Unspooled(Item, frozen=True):
    """A real worker ended after its function had logged this evaluation, and before it had written to its spool."""

    peer: int
    pid: int
    id: str


class Inherited(Item, frozen=True):
    """From the fitness log of the run that this one is a fork of."""

    id: str
    fitness: float  # as this run scores it
    is_unchanged: bool
    archived: bool
    is_leader: bool  # surely above that run's floor
    is_settled: bool  # it was made long enough before that run's end to be on its disks, unless it was dropped
    traits: Traits | None = None  # as the old run scored it
    is_bred: bool = True  # a client's submit is no part of a finite space


class Elite(msgspec.Struct, array_like=True, frozen=True, gc=False):
    id: str
    fitness: float
    traits: Traits
    archived: bool
    proof: str  # the id that its structure hashes to, if that was shown


class ShownWinner(msgspec.Struct, array_like=True, frozen=True, gc=False):
    id: str
    mean: float
    standard_error: float | None
    repeats: int


class Call(Item, frozen=True):
    """One request to one peer, with no retry inside, and its answer. Make it with `call`."""

    begin: float
    end: float
    peer: int
    operation: Operation
    argument: str  # get, weights, submit: the candidate's id; retire, drain: the ids; a change: its JSON; top: k
    status: int  # as in HTTP, or NO_ANSWER
    candidates: tuple[Scored, ...] = ()  # all that the answer names; for status, its best
    holders: tuple[int, ...] = ()
    unreachable: int = 0
    proof: str = ""  # best, get: the id that the structure hashes to; weights: their `digest`
    state: str = ""  # status: the run's
    islands: tuple[tuple[Scored, ...], ...] = ()
    holds_token: bool = False
    message: str = ""  # of a refusal
    archived: tuple[str, ...] = ()  # of the candidates, those that it shows as archived
    exact_to: int = 0
    epoch: int = 0  # status, with the rest
    down: tuple[int, ...] = ()  # also those that a `recover` gave up
    evaluations: int = 0
    settings: dict[str, Any] = {}  # those that were configured, and the stop rules as `stop.NAME`
    obstacles: tuple[str, ...] = ()  # their kinds
    elites: tuple[Elite, ...] = ()
    complete: bool = False
    lost_entries: int = 0  # status
    unfound_entries: int = 0
    winner: ShownWinner | None = None  # status

    @property
    def ids(self) -> list[int]:
        """Whom a `retire` or a `drain` names."""
        return [int(id) for id in self.argument.split(",")]


class Listing(Item, frozen=True):
    """The audit: every page of the archive in order, as read through one peer.

    The audit also makes a `weights` call for each listed candidate (or a sample, if they are very many), a
    `best`, `status` and `islands` call at every live peer, and a `top` of the whole leaderboard at a few.
    """

    time: float
    peer: int
    candidates: tuple[Scored, ...]
    unreachable: int


class Holdings(Item, frozen=True):
    """The audit: what is on the disk of one peer that was up at the end."""

    time: float
    peer: int
    ids: tuple[str, ...]  # of the intact entries
    states: tuple[int, ...] = ()  # the ids whose islands it holds, its own included


class Unmatched(Item, frozen=True):
    """A simulated folder's bundles are not those that its database names."""

    time: float
    peer: int
    missing: int  # although no fault has harmed them
    leaked: int  # long after the finish


class GivenUp(Item, frozen=True):
    """A simulated peer has dropped a member for want of its bundle."""

    time: float
    peer: int
    id: str
    holders: tuple[int, ...]  # whose disks have had it whole for a while


class Outdone(Item, frozen=True):
    """A simulated peer's pooled island was full, and dropped this result or turned it away."""

    time: float
    peer: int
    life: int
    made: int  # the evaluations of that life so far
    id: str


class Copies(Item, frozen=True):
    """Soon after the loss of a zone: the entries on the disk of one peer that was up. A real peer locks its own."""

    time: float  # the same for all the disks of one look
    peer: int
    ids: bytes  # the first COPIED_ID_BYTES of each


class Usage(Item, frozen=True):
    """A sample of one process with its evaluators. Counters run from its launch; None: not sampled this time."""

    time: float
    peer: int
    pid: int
    cpu_s: float | None = None
    memory_bytes: int | None = None
    disk_bytes: int | None = None
    sent_bytes: dict[str, int] | None = None  # by kind
    sent_messages: int | None = None
    rss_bytes: int | None = None  # unlike `memory_bytes`, with shared pages counted in full in every process


class ClockOffset(Item, frozen=True):
    """One machine has measured by how much the first machine's clock is ahead of its own."""

    least_s: float
    most_s: float


class BareLoop(Item, frozen=True):
    """Before the launch, one evaluator's place did nothing but evaluate."""

    begin: float
    end: float
    peer: int
    work_s: float


AnyItem = (
    Setup | Mark | Launch | Exit | Notice | Fault | Lifted | NotApplied | Event
    | Child | Paid | Evaluation | Repeated | RecordRepeat | Unspooled
    | Inherited | Call | Listing | Holdings | Unmatched | GivenUp | Outdone | Copies | Usage | WrongMachine
    | BareLoop | ClockOffset
)  # fmt: skip
ItemT = TypeVar("ItemT", bound=Item)

_STATUSES: dict[type[BaseException], int] = {
    errors.InvalidInput: 400,
    errors.NotFound: 404,
    errors.Conflict: 409,
    errors.EvaluationFailed: 422,
    errors.Unsure: 503,
    errors.NoRoom: 507,
}


def call(begin: float, end: float, peer: int, operation: Operation, argument: str, answer: object) -> Call:
    """Record a call from what it gave: a view, weights, None, or the exception that it raised.

    Any exception but the six refusals of `model.errors` means that no answer came.
    """
    status = _STATUSES.get(type(answer), NO_ANSWER) if isinstance(answer, BaseException) else OK
    return Call(begin, end, peer, operation, argument, status, **_essentials(answer))


def _essentials(answer: object) -> dict[str, Any]:
    found: dict[str, Any] = {}
    if isinstance(answer, views.Ranked):
        found["candidates"] = scored([answer])
    if isinstance(answer, views.Best | views.Entry):
        found["proof"] = structure_id(answer.structure).hex()
    if isinstance(answer, views.Listed | views.Top | views.Page):
        shown = [answer] if isinstance(answer, views.Listed) else answer.candidates
        found["archived"] = tuple(each.id for each in shown if each.archived)
    match answer:
        case views.Entry() | views.Acknowledged():
            found["holders"] = tuple(answer.holders)
        case views.Top() | views.Page():
            exact_to = answer.exact_to if isinstance(answer, views.Top) else 0
            found.update(candidates=scored(answer.candidates), unreachable=answer.unreachable, exact_to=exact_to)
        case views.Elites():
            found.update(elites=tuple(map(_elite, answer.candidates)), complete=answer.complete)
        case views.Status():
            found.update(candidates=scored([answer.best] if answer.best else []), state=answer.state)
            found.update(epoch=answer.epoch, down=tuple(answer.down), evaluations=answer.evaluations)
            found["settings"] = answer.settings | dotted(msgspec.to_builtins(answer.stop))
            found.update(lost_entries=answer.lost_entries, unfound_entries=answer.unfound_entries)
            if it := answer.winner:
                found["winner"] = ShownWinner(it.id, it.mean, it.standard_error, it.repeats)
            found["obstacles"] = tuple(each.kind for each in answer.obstacles)
        case views.Recovery():
            found["down"] = tuple(answer.given_up)
        case views.ThisPeer():
            found["holds_token"] = answer.holds_token
        case views.Islands():
            found["islands"] = tuple(scored(island) for island in answer.islands)
        case bytes():
            found["proof"] = digest(answer)
        case errors.NotFound():
            found["unreachable"] = len(answer.unreachable)
        case BaseException():
            found["message"] = (str(answer) or type(answer).__name__)[:200]
    return found


def _elite(view: views.Elite) -> Elite:
    proof = "" if view.structure is msgspec.UNSET else structure_id(view.structure).hex()
    return Elite(view.id, view.fitness, Traits(view.objectives, view.niche), view.archived, proof)


def dotted(rules: dict[str, Any]) -> dict[str, Any]:
    return {f"stop.{name}": value for name, value in rules.items()}


def scored(candidates: Iterable[views.Ranked]) -> tuple[Scored, ...]:
    return tuple((candidate.id, candidate.fitness) for candidate in candidates)


def digest(weights: bytes) -> str:
    return f"{len(weights)}:{zlib.crc32(weights):08x}"


class History:
    """All the items of one run, in memory."""

    def __init__(self, items: Iterable[Item] = ()) -> None:
        self._by_type: dict[type[Item], list[Item]] = defaultdict(list)
        self.extend(items)

    def add(self, item: Item) -> None:
        self._by_type[type(item)].append(item)

    def extend(self, items: Iterable[Item]) -> None:
        by_type = self._by_type
        for item in items:
            by_type[type(item)].append(item)

    def all(self, kind: type[ItemT]) -> list[ItemT]:
        """The items of one type, in the order in which they were added."""
        return cast(list[ItemT], self._by_type.get(kind, []))

    def __iter__(self) -> Iterator[Item]:
        for items in self._by_type.values():
            yield from items

    def until(self, time: float) -> "History":
        """What had happened before then. A change that was still being asked for has no answer."""

        def is_before(item: Item) -> bool:
            return bool(getattr(item, "end", getattr(item, "time", -inf)) < time)

        open_calls = (each for each in self.all(Call) if each.begin < time <= each.end and each.operation not in _READS)
        unanswered = (Call(c.begin, time, c.peer, c.operation, c.argument, NO_ANSWER) for c in open_calls)
        held = (each for each in self.all(Evaluation) if (each.found or inf) < time <= each.end)
        return History([*filter(is_before, self), *unanswered, *(msgspec.structs.replace(e, end=time) for e in held)])

    def save(self, folder: Path) -> None:
        folder.mkdir(parents=True, exist_ok=True)
        (folder / f"run{SUFFIX}").write_bytes(_encoder.encode_lines(self))


class Writer:
    """Appends items to `folder/name.history.jsonl`, one write each, so that a kill loses none."""

    def __init__(self, folder: Path, name: str) -> None:
        folder.mkdir(parents=True, exist_ok=True)
        self._file = os.open(folder / f"{name}{SUFFIX}", os.O_WRONLY | os.O_CREAT | os.O_APPEND, 0o644)

    def add(self, item: Item) -> None:
        os.write(self._file, _encoder.encode(item) + b"\n")

    def close(self) -> None:
        os.close(self._file)


def load(folder: Path) -> History:
    """Read every history file under a folder, and the event logs that their launches name."""
    history = History()
    for path in sorted(folder.rglob(f"*{SUFFIX}")):
        items = _read_lines(path, _item_decoder)
        history.extend(items)
        for launch in items:
            if type(launch) is Launch and launch.events:
                history.extend(_read_events(path.parent / launch.events, launch))
    versions = {setup.version for setup in history.all(Setup)}
    if not versions:
        raise errors.InvalidInput(f"{folder} holds no history of a run")
    if versions != {VERSION}:
        raise errors.InvalidInput(f"{folder} holds a history of version {max(versions)}; this is version {VERSION}")
    return history


def _read_events(log: Path, launch: Launch) -> Iterator[Event]:
    for part in sorted(log.parent.glob(f"{log.name}*"), reverse=True):  # rotated parts, oldest first
        for fields in _read_lines(part, _event_decoder):
            yield Event(fields.pop("time"), launch.peer, launch.pid, fields.pop("event"), fields)


def _read_lines(path: Path, decoder: msgspec.json.Decoder[Any]) -> list[Any]:
    data = path.read_bytes()
    try:
        return decoder.decode_lines(memoryview(data)[: data.rfind(b"\n") + 1])  # a crash may cut the last line
    except msgspec.DecodeError as error:
        raise errors.InvalidInput(f"{path} is not part of a history: {error}") from error


_encoder = msgspec.json.Encoder()
_item_decoder = msgspec.json.Decoder(AnyItem)
_event_decoder = msgspec.json.Decoder(dict[str, Any])
