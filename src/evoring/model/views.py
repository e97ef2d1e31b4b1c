"""What a peer tells its clients. Each struct is the JSON of one HTTP answer or event."""

from typing import Any, Literal, get_args

import msgspec

from evoring.model.candidate import Metrics, Origin, Structure
from evoring.model.search import StopRules

Outcome = Literal["new", "resumed", "recovered", "lost"]
# What the evaluators' time goes on, besides kept results. Rows of progress have them in this order.
Waste = Literal[
    "breeding", "waiting", "repeats", "failed", "infeasible", "pruned", "lost", "starting", "taking_turns", "held_back",
    "finishing", "stuck",
]  # fmt: skip
WASTES: tuple[Waste, ...] = get_args(Waste)
GainSource = Literal["wide", "open", "local", "sheltered", "distribution", "random"]


class View(msgspec.Struct, frozen=True):
    pass


class Ranked(View, frozen=True):
    id: str
    fitness: float


class Best(Ranked, frozen=True):
    structure: Structure


class Winner(View, frozen=True):
    """The run's answer. In a noisy run it is the best by repeats, and its figure may fall. Otherwise it is the best."""

    id: str
    structure: Structure
    mean: float  # of repeats that were made after it had been chosen. Without any, the best's fitness
    standard_error: float | None  # None: the figure is one draw of a noisy fitness. 0 in an exact run
    repeats: int  # in the mean
    failures: int = 0  # of further repeats, which are in no mean

    @property
    def is_exact(self) -> bool:
        return not self.repeats and self.standard_error is not None


class Acknowledged(Ranked, frozen=True):
    holders: list[int]


class Listed(Ranked, frozen=True):
    archived: bool  # for ever (P1); otherwise it stays only while it is among the best


class _Described(Listed, frozen=True):
    structure: Structure
    metrics: Metrics
    parents: list[str]
    origin: Origin | None


class Described(_Described, frozen=True, kw_only=True, omit_defaults=True):
    objectives: tuple[float, ...] = ()
    niche: tuple[int, ...] = ()
    cost: float = 0.0  # these two sum up its `origin`
    notes: dict[str, Any] = {}


class Entry(Described, frozen=True):
    holders: list[int]


class Top(View, frozen=True):
    candidates: list[Listed]
    unreachable: int
    exact_to: int  # this many ranks are the true best (P8)


class Elite(Listed, frozen=True):
    """A member of the Pareto front, or the best of a niche."""

    objectives: tuple[float, ...]  # empty if the run has one objective
    niche: tuple[int, ...]  # empty if the run has no niches
    structure: Structure = msgspec.UNSET  # this and the next are left out if they could not be read in time
    metrics: Metrics | msgspec.UnsetType = msgspec.UNSET


class Elites(View, frozen=True):
    """The whole front, or all niches that have a result. No later answer of any peer is worse."""

    candidates: list[Elite]  # best first
    unreachable: int
    complete: bool  # no result that is older than 5 s is missing (P8)
    resolution: float = 0.0  # of the front's grid, as a share of each objective but the first
    coarse: tuple[str, ...] = ()  # objectives in which the front spans few steps; `problem.steps` gives them finer ones


class LineageBest(Ranked, frozen=True):
    lineage: str  # the id of its founder
    alive: bool  # it heads an island


class Lineages(View, frozen=True):
    candidates: list[LineageBest]
    unreachable: int


class Page(View, frozen=True):
    candidates: list[Listed]
    unreachable: int
    next: str | None


class FullPage(View, frozen=True):
    candidates: list[Described]
    unreachable: int
    next: str | None


class Islands(View, frozen=True):
    islands: list[list[Ranked]]


class RestartReport(View, frozen=True):
    outcome: Outcome
    state_time: float | None  # None if no state was restored
    evaluations: int
    message: str
    life: int  # names this process in `lives` of later reports
    lives: dict[int, int]  # for each recent earlier process, how many of its evaluations the state holds
    source: Literal["disk", "copy"] | None
    unreadable: int = 0  # candidates of that state of which no intact copy has been found


class Ticket(View, frozen=True):
    ticket: str


class InFlight(msgspec.Struct, frozen=True, gc=False):
    """The last report of an evaluation that is running."""

    id: str
    step: float
    value: float | None  # None if it is not finite
    peer: int = 0


class ThisPeer(View, frozen=True):
    id: int | None  # None until it has joined
    boot: int
    voting: bool
    holds_token: bool
    evaluations: int
    failures: int
    done: bool
    successors: list[int]
    restart: RestartReport | None  # None until the peer knows its outcome
    outbox: int
    archive_entries: int
    archive_bytes: int
    missing_copies: int  # entries here that are not confirmed on all the peers that should hold them
    state_copies: int  # other peers that hold a fresh copy of this peer's islands
    sent_bytes: dict[str, int]  # since this boot, by kind: deltas, repair, archive, control
    sent_messages: int
    time: float = 0.0  # by this peer's clock
    address: str = ""  # at which other peers reach it
    is_watched: bool = False  # a dashboard has yet to be told of the finish


class TokenSighting(View, frozen=True):
    generation: int
    hops: int
    last_holder: int | None
    last_seen: float | None


ObstacleKind = Literal[
    "not_started",
    "applying",
    "no_majority",
    "thin_margin",
    "vital_zone",
    "lost_zone",
    "second_zone",
    "other_ring",
    "forked",
    "leaving",
    "unheard",
    "lost_disks",
    "down",
    "few_copies",
    "disk",
    "failing",
    "slow",
    "stuck",
    "forgetting",
    "no_room",
    "refilling",
    "lost_leaders",
    "lost_weights",
    "slow_link",
    "slow_disk",
    "passed_over",
    "lost_entries",
    "unfound_entries",
    "held_back",
    "old_counts",
    "unsaved",
    "no_token",
    "no_progress",
    "not_done",
    "done_early",
    "importing",
    "not_imported",
    "left_out",
    "mixed_scores",
]


class Obstacle(View, frozen=True):
    """Something that harms the run or keeps it from finishing, and what would help."""

    kind: ObstacleKind
    message: str
    peers: list[int]
    remedy: str


class Cause(View, frozen=True):
    """The last time that an evaluation failed in this way. Errors that differ only in their numbers are one cause."""

    error: str
    peer: int
    time: float


class Failure(Cause, frozen=True):
    """A cause in full. The traceback and the example are those of its last time."""

    count: int
    peers: dict[int, int]  # the count of each
    traceback: str = ""
    id: str | None = None  # None if breeding failed, or starting an evaluator
    structure: Structure = None  # also None if it is large
    vain_tries: int = 0  # for which the machine was blamed. They are in no other count
    varied: bool = False  # the counts include messages that differ from `error`


class Failures(View, frozen=True):
    causes: list[Failure]  # the most frequent first
    unreachable: list[int]  # whose failures are not counted
    uncounted: int = 0  # failures that `status` counts and no cause here does, theirs included


class HistoryFiles(View, frozen=True):
    names: list[str]
    sizes: list[int]  # of two copies of a file, the larger has everything


class Restarts(View, frozen=True):
    last: dict[Outcome, int] = {}  # the members, by the outcome of their last start
    recovered: int = 0  # this and the next count the starts of the whole run that had that outcome
    lost: int = 0
    lost_at: float | None = None  # Unix time of the latest start, among the members' last, that lost its state


class Zone(View, frozen=True):
    name: str  # empty for the members that have no label
    peers: int
    up: int
    evaluators: int  # of those that are up
    is_outlasted: bool  # the live peers of the other zones are a majority


class LostZone(View, frozen=True):
    """Most of it has been retired, and it is neither back nor replaced."""

    name: str
    peers: int  # that it had


class Status(View, frozen=True):
    state: Literal["waiting", "running", "finished"]
    peer: int | None  # who answered; None until it has an id
    peers: int
    up: int
    down: list[int]
    not_done: list[int]
    retired: list[int]  # the latest; they are members no longer
    evaluations: int
    failures: int
    evaluations_per_minute: float
    elapsed_s: float
    remaining_s: float | None  # by the stop rule that will be met first, if one can be foreseen
    direction: Literal["maximize", "minimize"]
    stop: StopRules
    stop_reason: str | None
    copies: int  # how many the ring keeps of each archive entry
    missing_copies: int
    floor: float | None  # a worse result is not kept; None until the leaderboard is full
    leaders: int  # how many the leaderboard holds: `archive.size`, unless an obstacle says why not
    token: TokenSighting
    best: Ranked | None  # read through the register; None if the archive is empty or no majority answered
    obstacles: list[Obstacle]
    infeasible: int = 0  # evaluations, which are not among the failures
    failure_causes: tuple[Cause, ...] = ()  # the latest few, newest first
    epoch: int = 0
    members: tuple[int, ...] = ()
    margin: int = 0  # how many more can fail before the majority is gone
    joining: tuple[int, ...] = ()  # members that do not vote yet
    leaving: tuple[int, ...] = ()
    settings: dict[str, Any] = {}  # those that `configure` has changed
    since_improvement_s: float | None = None  # of running time, since the best last improved
    evaluations_since_improvement: int | None = None
    lineages: int = 0  # that head an island of a live peer
    success_share: float | None = None  # of recent children: those that beat their better parent
    pruned: int = 0  # evaluations, which are neither failures nor infeasible
    in_flight: tuple[InFlight, ...] = ()  # those that report, the furthest first; in a large ring only some
    former_recovered: int = 0  # `times_recovered` and `times_lost`, of all who are members no longer
    former_lost: int = 0
    missing_files: int = 0  # how many of the `missing_copies` are of the history
    counts_age_s: float | None = None  # how long ago the peers reported these counts; None if that is not known
    restarts: Restarts = Restarts()
    lost_entries: int = 0  # acknowledged entries of which every member has said that it has no copy
    zones: tuple[Zone, ...] = ()  # none if no member has a label
    lost_zone: LostZone | None = None
    entries_at_risk: int = 0  # acknowledged entries whose known copies are all in one zone
    under_replicated_s: int = 0  # how long the oldest entry, result or history file that lacks copies has done so
    winner: Winner | None = None  # None whenever `best` is
    repeats: int = 0  # that a noisy run has made to find its winner. They are not among the `evaluations`
    unfound_entries: int = 0  # acknowledged entries that no peer in reach has. A member that is down may
    goodput: float | None = None  # the share of `evaluator_s` that went into kept results
    waste: dict[Waste, float] = {}  # the other shares
    evaluator_s: float = 0.0  # of the present members, from each launch of their processes
    recent_goodput: float | None = None  # this and the next are of the live peers' last minute
    recent_waste: dict[Waste, float] = {}
    gains: dict[GainSource, float] = {}  # the share of the recent new bests that each kind of island has bred
    wide_share: float | None = None  # of the children that are being bred; None without a wide island
    cost: float = 0.0  # the sum of all that the problem has reported

    @property
    def absent(self) -> list[int]:
        """The peers that are down and not retired."""
        return sorted(set(self.down) - set(self.retired))


class Member(View, frozen=True):
    """One row of the ledger."""

    id: int
    address: str | None
    up: bool
    done: bool
    retired: bool
    evaluations: int
    missing_copies: int
    outcome: Outcome | None  # of its last start
    started: float | None  # Unix time of its last start
    times_recovered: int = 0  # how many of its starts, in the whole run, have had that outcome
    times_lost: int = 0
    last_loss: float | None = None  # Unix time of the last such start
    role: Literal["joining", "active", "draining"] = "active"
    failures: int = 0
    failing_share: float = 0.0  # of about its last 50 evaluations
    cost_s: float | None = None  # typical of those
    version: str | None = None  # of evoring
    code: str | None = None  # a hash of the problem's source files, once an evaluation has succeeded
    per_minute: float = 0.0  # its recent evaluations
    archive_share: float = 0.0  # of the room for archived entries, in the fullest segment that it holds
    http: str | None = None
    state_time: float | None = None  # of the state that its last start went back to, if that lost work
    lost_evaluations: int = 0  # by that start, at least
    host: str | None = None  # the name that it shares with the peers of its machine
    session: int = 0  # names its latest start
    session_evaluations: int = 0
    zone: str = ""
    rack: str = ""
    source: Literal["disk", "copy"] | None = None  # of the state that its last start restored
    recent_goodput: float | None = None
    forgotten_evaluations: int = 0  # of its lost states, which the ring counts beside its `evaluations`


class Lost(View, frozen=True):
    """What no member that remains holds."""

    leaders: int = 0  # whose weights are gone; `top` still lists them
    first_rank: int | None = None  # of the best of those, from 1
    acknowledged: int = 0  # archived entries
    uncounted: list[int] = []  # members that may have held more, of which no peer here can have heard


class Recovery(View, frozen=True):
    given_up: list[int]  # none if the ring works
    members: list[int]  # that remain
    confirmed: bool  # otherwise nothing has changed
    lost: Lost = Lost()
    lost_disks: list[int] = []  # if most voters' disks are empty, damaged or copies: whose


class Sample(View, frozen=True):
    elapsed_s: float
    evaluations: int
    best: float | None  # never worse than the sample before
    per_minute: float | None = None  # the mean since the sample before; None: not recorded


class Ring(View, frozen=True):
    members: list[Member]  # in ring order
    history: list[Sample]  # the whole run, thinned to a few hundred samples; only bests that were safe to read
    former_hosts: dict[int, str] = {}  # by id, of the latest members that have left or were retired
