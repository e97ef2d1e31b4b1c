"""The progress table: each peer's progress, and the time run so far. Progress tables merge in any order.

Nothing here is needed for a right answer; what is (done, retired, the stop, the best) is in the register's run state.
"""

import itertools
import typing
from collections.abc import Callable, Iterable, Mapping

import msgspec

from evoring.model.causes import HEADLINE_CHARACTERS, latest
from evoring.model.views import Cause, InFlight, Outcome
from evoring.model.vitals import Build, Vitals
from evoring.peer.context import Context
from evoring.peer.membership import peerset
from evoring.peer.membership.config import Config
from evoring.peer.membership.peerset import PeerSet
from evoring.peer.membership.totals import Account, Totals
from evoring.peer.restart.survey import Heard
from evoring.peer.rpc.calls import Message
from evoring.peer.saved.manifest import Losses, Session
from evoring.peer.termination.clock import RunClock
from evoring.peer.termination.stall import Improvement, Stall
from evoring.peer.waiting import now

KEY = "ledger"
OUTCOMES: tuple[Outcome, ...] = typing.get_args(Outcome)
HISTORY_SAMPLES = 300
SAMPLE_EVERY_S = 2.0
CAUSES = 5
DISPLACED_SESSIONS = 4
REPORTED_S = 60.0


class Row(Message, frozen=True, gc=False):
    peer: int
    incarnation: int
    tick: int  # grows within an incarnation
    session: int
    step: int  # of the last commit
    time: int  # Unix seconds, of that commit
    evaluations: int
    failures: int
    settled_claims: int
    missing_copies: int
    disk_fails: bool
    outcome: int  # index into OUTCOMES
    started: int  # Unix seconds
    evaluations_fail: bool
    stuck: bool  # it finds no new structure
    infeasible: int = 0
    forgets_ids: bool = False
    reserved: int = 0  # this and `rate` are no longer used
    rate: int = 0
    made: int = 0  # evaluations of this session, saved or not
    losses: Losses = Losses()
    waits: bool = False  # for its state to be saved
    vitals: Vitals = Vitals()
    per_hour: int = 0  # its recent evaluations
    archive_percent: int = 0
    http: str = ""
    state_time: int = 0  # these two are of its last start, if that lost work
    lost_evaluations: int = 0
    open_lineage: int = 0  # a digest of the one that heads its open island; 0: none
    sheltered_lineages: int = 0
    successes: int | None = None  # in a thousand recent children
    tally: tuple[int, int] = (0, 0)  # see `archive/losses.py`
    pruned: int = 0
    in_flight: tuple[InFlight, ...] = ()
    advanced: int = 0  # evaluations that a restart would take up again
    done_under: int = -1  # this version of the rules, so that these counts are its last
    reach: object = None  # no longer used
    lacks: int = 0  # see `watchdog`
    missing_files: int = 0  # of the history

    @property
    def totals(self) -> Totals:
        losses = self.losses
        return Totals(self.evaluations, self.failures, self.infeasible, self.pruned, losses.recovered, losses.lost)


class Sample(Message, frozen=True):
    elapsed_s: float
    evaluations: int
    best_score: float | None
    per_minute: float | None = None  # the mean since the sample before

    def after(self, earlier: "Sample") -> "Sample":
        """A peer that was paused or cut off knows less than it could, and the best never goes down (P4)."""
        scores = (score for score in (self.best_score, earlier.best_score) if score is not None)
        return Sample(self.elapsed_s, self.evaluations, max(scores, default=None), self.per_minute)


class ProgressSnapshot(Message, frozen=True):
    """A progress table as it is sent and saved. The token's has no history, and no displaced rows."""

    rows: list[Row]
    elapsed_s: float
    history: list[Sample]
    causes: tuple[Cause, ...] = ()
    displaced: tuple[Row, ...] = ()
    builds: dict[int, Build] = msgspec.field(default_factory=dict)  # those that the rows name
    improvement: Improvement = Improvement()
    former: dict[int, Account] = msgspec.field(default_factory=dict)  # of former members, beyond the config's credit
    sharing: int = 0
    counts_from_s: float = 0.0  # `elapsed_s` does; see `clock`


def former_total(config: Config, known: Mapping[int, Account]) -> Totals:
    return Totals.sum([Totals(config.former_evaluations), config.former.credited(known).total])


class ProgressTable:
    def __init__(self, ctx: Context, own_row: Callable[[], Row | None], on_merged: Callable[[], None]) -> None:
        self.rows: dict[int, Row] = {}
        self.history: list[Sample] = []
        self.others_evaluations = 0
        self.clock = RunClock()
        self.stall = Stall()
        self.sharing = 0  # the highest number of one; see `shares`
        self.causes: tuple[Cause, ...] = ()  # of the latest failures, newest first
        self.builds: dict[int, Build] = {}
        self._former: dict[int, Account] = {}
        self._displaced: dict[int, dict[int, Row]] = {}  # by peer and session
        self._displaced_at: dict[int, float] = ctx.members.by_peer()
        self._ctx = ctx
        self._own_row = own_row
        self._on_merged = on_merged

    @property
    def elapsed_s(self) -> float:
        return self.clock.elapsed_s

    @property
    def evaluations_per_minute(self) -> float:
        members = self._ctx.members
        live = (row for row in self.rows.values() if members.is_alive(row.peer))
        return sum(row.per_hour for row in live if row.incarnation == members.incarnation_of(row.peer)) / 60

    def follow_the_config(self) -> None:
        counted_from_s = self.clock.counts_from_s
        self.clock.follow(self._ctx.config)
        if self.clock.counts_from_s != counted_from_s:
            self._drop_later_samples()

    def _drop_later_samples(self) -> None:
        self.history = [sample for sample in self.history if sample.elapsed_s <= self.elapsed_s]

    def heard_of(self, peer: int) -> list[Heard]:
        rows = (self.rows.get(peer), *self._displaced.get(peer, {}).values())
        return [
            Heard(Session(r.session, r.incarnation, r.step, r.made, r.started), r.time, r.losses) for r in rows if r
        ]

    def accounts(self) -> dict[int, Account]:
        """Of each member, and of each former one of which more is known than the config says."""
        return {**{peer: Account(row.totals) for peer, row in self.rows.items()}, **self._former}

    @property
    def former_total(self) -> Totals:
        return former_total(self._ctx.config, self.accounts())

    @property
    def total(self) -> Totals:
        members = self._ctx.config.by_id
        return Totals.sum([self.former_total, *(row.totals for row in self.rows.values() if row.peer in members)])

    def note_former(self, accounts: Iterable[tuple[int, Account]]) -> None:
        """What exceeds a credit is saved at once, since this table may be the last to have it."""
        known = dict(self._former)
        for peer, account in accounts:
            if known.get(peer) != account:
                known[peer] = account.merge(known.get(peer, account))
        news = self._ctx.config.former.news_in(known)
        if any(account != self._former.get(peer) for peer, account in news.items()):
            self._ctx.spawn(self.save())
        self._former = news

    def evaluations_of(self, peer: int) -> int:
        return self.rows[peer].evaluations if peer in self.rows else 0

    def tally_of(self, peer: int) -> tuple[int, int]:
        return self.rows[peer].tally if peer in self.rows else (0, 0)

    def failing_disks(self) -> PeerSet:
        incarnation_of = self._ctx.members.incarnation_of
        return peerset.of(p for p, row in self.rows.items() if row.disk_fails and row.incarnation == incarnation_of(p))

    def is_stuck(self, peer: int) -> bool:
        return peer in self.rows and self.rows[peer].stuck

    def settled_claims(self, peer: int) -> tuple[int, int]:
        row = self.rows.get(peer)
        return (row.incarnation, row.settled_claims) if row else (0, 0)

    def snapshot(self, with_history: bool = False) -> ProgressSnapshot:
        if row := self._own_row():
            self.rows[row.peer] = row
        rows, named = list(self.rows.values()), {row.vitals.build for row in self.rows.values()}
        self.builds = {key: build for key, build in self.builds.items() if key in named}
        displaced = tuple(row for sessions in self._displaced.values() for row in sessions.values() if with_history)
        history = list(self.history) if with_history else []
        improvement = self.stall.snapshot(self._ctx.config.by_id)
        rest = self.causes, displaced, self.builds, improvement, dict(self._former), self.sharing
        return ProgressSnapshot(rows, self.elapsed_s, history, *rest, self.clock.counts_from_s)

    def merge(self, snapshot: ProgressSnapshot) -> None:
        rows, self.builds = self.rows, self.builds | snapshot.builds
        for row in snapshot.rows:
            known = rows.get(row.peer)
            if (
                known is None
                or row.incarnation > known.incarnation
                or (row.incarnation == known.incarnation and row.tick > known.tick)
            ):
                rows[row.peer] = row
                if known is not None and row.session != known.session:
                    self._displace(known)
                elif row.peer in self._displaced and self._has_reported(row.peer):
                    del self._displaced[row.peer]
            elif row.session != known.session:
                self._displace(row)
        for row in snapshot.displaced:
            self._displace(row)
        if own := self._own_row():
            rows[own.peer] = own
        config = self._ctx.config
        gone = list(filter(config.is_former, rows.keys() - config.by_id.keys()))
        self.note_former([*((peer, Account(rows.pop(peer).totals)) for peer in gone), *snapshot.former.items()])
        self._displaced = {peer: sessions for peer, sessions in self._displaced.items() if peer in rows}
        made = self.total.evaluations
        self.others_evaluations = made - self.accounts().get(self._ctx.me, Account()).totals.evaluations
        self.clock.merge(snapshot.counts_from_s, snapshot.elapsed_s)
        self.stall.merge(snapshot.improvement, made)
        self.sharing = max(self.sharing, snapshot.sharing)
        if snapshot.causes != self.causes:
            self._merge_causes(snapshot.causes)
        if snapshot.history:
            self._merge_history(snapshot.history)
        if snapshot.counts_from_s != self.clock.counts_from_s:
            self._drop_later_samples()
        self._on_merged()

    def note_failure(self, error: str) -> None:
        self._merge_causes((Cause(error[:HEADLINE_CHARACTERS], self._ctx.me, self._ctx.wall_clock()),))

    def _merge_causes(self, causes: tuple[Cause, ...]) -> None:
        self.causes = tuple(latest((*self.causes, *causes))[:CAUSES])

    def _displace(self, row: Row) -> None:
        """Either session may be the later, as a backup can bring any incarnation. Only the peer's state can tell."""
        sessions = self._displaced.setdefault(row.peer, {})
        if row.session not in sessions or row.made > sessions[row.session].made:
            sessions[row.session] = row
            self._displaced_at[row.peer] = now()
        if len(sessions) > DISPLACED_SESSIONS:
            del sessions[next(iter(sessions))]

    def _has_reported(self, peer: int) -> bool:
        """Asked when its present session makes progress. A backup's roster shows it as up too, but not for long."""
        return self._ctx.members.is_alive(peer) and now() - self._displaced_at.setdefault(peer, now()) > REPORTED_S

    def record_sample(self, evaluations: int, best_score: float | None) -> None:
        history, elapsed_s, per_minute = self.history, self.elapsed_s, self.evaluations_per_minute
        if not self.clock.is_current:
            return
        sample = Sample(elapsed_s, evaluations, best_score, per_minute)
        sample = sample.after(history[-1]) if history else sample
        if len(history) > 1 and (span_s := elapsed_s - history[-2].elapsed_s) < elapsed_s / HISTORY_SAMPLES:
            last = history.pop()
            if span_s and last.per_minute is not None:
                per_minute += (last.per_minute - per_minute) * (last.elapsed_s - history[-1].elapsed_s) / span_s
        history.append(Sample(elapsed_s, evaluations, sample.best_score, per_minute))
        if len(self.history) > 2 * HISTORY_SAMPLES:
            self._merge_history([])

    async def load(self) -> None:
        if snapshot := await self._ctx.store.get(KEY, ProgressSnapshot):
            self.clock.counts_from_s = snapshot.counts_from_s  # the saved config may be earlier or later
            self.merge(snapshot)
            self.follow_the_config()
            self.clock.is_current = False

    async def save(self, commit_delay_s: float = 0.0) -> None:
        await self._ctx.store.put(KEY, self.snapshot(with_history=True), commit_delay_s)

    def _merge_history(self, other: list[Sample]) -> None:
        """Keeps one sample in each of HISTORY_SAMPLES equal spans of the run: that of the peer which knew most."""
        samples = sorted([*self.history, *other], key=lambda sample: sample.elapsed_s)
        span_s = max(samples[-1].elapsed_s / HISTORY_SAMPLES, SAMPLE_EVERY_S)
        rising = itertools.accumulate(samples, lambda earlier, sample: sample.after(earlier))
        spans = itertools.groupby(rising, key=lambda sample: sample.elapsed_s // span_s)
        self.history = [max(span, key=lambda each: (each.evaluations, each.elapsed_s)) for _, span in spans]
