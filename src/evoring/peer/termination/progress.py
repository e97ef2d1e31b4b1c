"""The progress table: the rows of this peer's group, the ring's sums, and the time run so far.

Tables merge in any order. In a ring of one group the table is *whole*, and all counts are taken from its rows. In a
larger ring they are those of the last census.

Nothing here is needed for a right answer; what is (done, retired, the stop, the best) is in the register's run state.
"""

import itertools
import math
import zlib
from collections.abc import Callable, Iterable, Mapping

import msgspec
from msgspec.structs import replace

from evoring.model.causes import HEADLINE_CHARACTERS, latest
from evoring.model.views import Cause
from evoring.model.vitals import Build
from evoring.peer.archive.catalogue import Catalogue, CatalogueNews
from evoring.peer.context import Context
from evoring.peer.island_replication.manifest import Session
from evoring.peer.membership import peerset
from evoring.peer.membership.config import Config
from evoring.peer.membership.peerset import PeerSet
from evoring.peer.membership.totals import Account, Totals
from evoring.peer.restart.survey import Heard
from evoring.peer.rpc.calls import Message
from evoring.peer.termination.clock import RunClock
from evoring.peer.termination.groups import groups_of, index_of
from evoring.peer.termination.rows import Row
from evoring.peer.termination.stall import Improvement, Stall, StallSum
from evoring.peer.termination.sums import Flag, Signs, Sums, flagged, per_hour
from evoring.peer.waiting import now

KEY = "ledger"
HISTORY_SAMPLES = 300
SAMPLE_EVERY_S = 2.0
CAUSES = 5
DISPLACED_SESSIONS = 4
REPORTED_S = 60.0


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
    """A progress table as it is saved, or the part of one that is sent."""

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
    sums: Sums | None = None
    notes: int = 0  # the sender's `notes_digest`
    acknowledged: CatalogueNews | None = None


class Summary(Message, frozen=True):
    """What a census finds besides the counts, in one group or in all."""

    number: int = 0  # one more than that of the census before
    signs: Signs = msgspec.field(default_factory=Signs)
    stall: StallSum = StallSum()
    settled_claims: dict[int, tuple[int, int]] = msgspec.field(default_factory=dict)  # of a few groups, in turn


def former_total(config: Config, known: Mapping[int, Account]) -> Totals:
    return Totals.sum([Totals(config.former_evaluations), config.former.credited(known).total])


class ProgressTable:
    def __init__(
        self, ctx: Context, catalogue: Catalogue, own_row: Callable[[], Row | None], on_merged: Callable[[], None]
    ) -> None:
        self.rows: dict[int, Row] = {}
        self.history: list[Sample] = []
        self.sums = Sums()
        self.summary = Summary()
        self.others_evaluations = self.others_cost = 0
        self.clock = RunClock()
        self.stall = Stall()
        self.catalogue = catalogue
        self.sharing = 0  # the highest number of one; see `shares`
        self.causes: tuple[Cause, ...] = ()  # of the latest failures, newest first
        self.builds: dict[int, Build] = {}
        self._former: dict[int, Account] = {}
        self._displaced: dict[int, dict[int, Row]] = {}  # by peer and session
        self._displaced_at: dict[int, float] = ctx.members.by_peer()
        self._settled_claims: dict[int, tuple[int, int]] = ctx.members.by_peer()  # of the peers of other groups
        self._credit: tuple[Config, Totals] | None = None  # this and the next two are caches
        self._notes_digest: int | None = None
        self._seat: tuple[Config, PeerSet, int] | None = None
        self._merged_under: Config | None = None
        self._ctx = ctx
        self._own_row = own_row
        self._on_merged = on_merged

    @property
    def elapsed_s(self) -> float:
        return self.clock.elapsed_s

    @property
    def is_whole(self) -> bool:
        return len(self.sums.groups) <= 1

    @property
    def group(self) -> PeerSet:
        return self._seated()[0]

    @property
    def place(self) -> int:
        """Under which this peer counts for the stall."""
        return self._seated()[1]

    def _seated(self) -> tuple[PeerSet, int]:
        config, me = self._ctx.config, self._ctx.me
        if self._seat is None or self._seat[0] is not config:
            groups = groups_of(config.everyone)
            index = index_of(me, len(groups))
            self._seat = config, groups[index], index + len(groups) * sum(peer < me for peer in groups[index])
        return self._seat[1:]

    @property
    def evaluations_per_minute(self) -> float:
        return (per_hour(self._ctx, self.rows.values()) if self.is_whole else self.summary.signs.per_hour) / 60

    def signs(self) -> Signs:
        self._write_own_row()
        return Signs.of(self._ctx, self._ctx.config.everyone, self.rows) if self.is_whole else self.summary.signs

    def flagged(self, flag: Flag) -> PeerSet:
        """The members of which this is known, up or not."""
        here = flagged(self._ctx, self.rows.values(), flag)
        return here if self.is_whole else here | peerset.unpack(self.summary.signs.flags.get(flag, b"")) - self.group

    def age_s(self, time: float) -> float:
        """Of a time in `sums`. Infinite if it cannot be known."""
        return self._ctx.ring_time() - time if self.sums.era == self._ctx.rpc.clock.era else math.inf

    def follow_the_config(self) -> None:
        counted_from_s = self.clock.counts_from_s
        self.clock.follow(self._ctx.config)
        if self.clock.counts_from_s != counted_from_s:
            self._drop_later_samples()

    def _drop_later_samples(self) -> None:
        self.history = [sample for sample in self.history if sample.elapsed_s <= self.elapsed_s]

    def rows_of(self, peer: int) -> list[Row]:
        """One for each of its latest sessions."""
        return [row for row in (self.rows.get(peer), *self._displaced.get(peer, {}).values()) if row]

    def heard_of(self, peer: int) -> list[Heard]:
        sessions = ((Session(r.session, r.incarnation, r.step, r.made, r.started), r) for r in self.rows_of(peer))
        return [Heard(session, r.time, r.losses, r.totals.evaluations, r.forgotten, r.cost) for session, r in sessions]

    def accounts(self) -> dict[int, Account]:
        """Of each member that has a row here, and of each former one of which more is known than the config says."""
        return {**{peer: Account(row.totals) for peer, row in self.rows.items()}, **self._former}

    @property
    def former_total(self) -> Totals:
        return self.former_total_under(self._ctx.config)

    def former_total_under(self, config: Config) -> Totals:
        if self._credit is None or self._credit[0] is not config:
            self._credit = config, former_total(config, self.accounts())
        return self._credit[1]

    @property
    def total(self) -> Totals:
        if not self.is_whole:
            return self.sums.total
        members = self._ctx.config.by_id
        return Totals.sum([self.former_total, *(row.totals for row in self.rows.values() if row.peer in members)])

    @property
    def notes_digest(self) -> int:
        """Of the causes of failure and the accounts of former members, which go only to peers that lack some."""
        if self._notes_digest is None:
            self._notes_digest = zlib.crc32(msgspec.msgpack.encode((self.causes, self._former)))
        return self._notes_digest

    def note_former(self, accounts: Iterable[tuple[int, Account]]) -> None:
        """What exceeds a credit is saved at once, since this table may be the last to have it."""
        known = dict(self._former)
        for peer, account in accounts:
            if known.get(peer) != account:
                known[peer] = account.merge(known.get(peer, account))
        news = self._ctx.config.former.news_in(known)
        if any(account != self._former.get(peer) for peer, account in news.items()):
            self._ctx.spawn(self.save())
        if news != self._former:
            self._former, self._credit, self._notes_digest = news, None, None

    def version_of(self, peer: int) -> tuple[int, int]:
        row = self.rows.get(peer)
        return (row.incarnation, row.tick) if row else (-1, -1)

    def failing_disks(self) -> PeerSet:
        return self.flagged(Flag.DISK_FAILS)

    def settled_claims(self, peer: int) -> tuple[int, int]:
        row = self.rows.get(peer)
        return (row.incarnation, row.settled_claims) if row else self._settled_claims.get(peer, (0, 0))

    def heading(self, notes: int | None) -> ProgressSnapshot:
        """What holds for the whole ring. `notes` is the receiver's digest, if that is known."""
        lacks_notes = notes != self.notes_digest
        return ProgressSnapshot(
            rows=[],
            elapsed_s=self.elapsed_s,
            history=[],
            causes=self.causes if lacks_notes else (),
            improvement=self.stall.without_counts(),
            former=dict(self._former) if lacks_notes else {},
            sharing=self.sharing,
            counts_from_s=self.clock.counts_from_s,
            notes=self.notes_digest,
            acknowledged=self.catalogue.news(),
        )

    def snapshot(self, peers: Iterable[int] | None = None, notes: int | None = None) -> ProgressSnapshot:
        """The heading, with the rows of these peers or with all."""
        self._write_own_row()
        return self.as_written(peers, notes)

    def as_written(self, peers: Iterable[int] | None = None, notes: int | None = None) -> ProgressSnapshot:
        """A snapshot in which this peer's row is that of the last one."""
        rows = [self.rows[peer] for peer in sorted(self.rows if peers is None else peers) if peer in self.rows]
        named = {row.vitals.build for row in rows}
        builds = {key: build for key, build in self.builds.items() if key in named}
        return replace(self.heading(notes), rows=rows, builds=builds, improvement=self.stall.snapshot(self.group))

    def in_full(self) -> ProgressSnapshot:
        displaced = tuple(row for sessions in self._displaced.values() for row in sessions.values())
        table = replace(self.snapshot(), history=list(self.history), displaced=displaced, sums=self.sums)
        self.builds = table.builds
        return table

    def _write_own_row(self) -> None:
        if row := self._own_row():
            self.rows[row.peer] = row

    def merge(self, *tables: ProgressSnapshot, summary: Summary | None = None) -> None:
        """A `summary` belongs to the census whose sums the table has."""
        for table in tables:
            self._merge_rows(table)
        if (own_row := self.rows.get(self._ctx.me)) is None or own_row.session != self._ctx.session:
            self._write_own_row()
        rows, config = self.rows, self._ctx.config
        gone = [peer for peer in rows if peer not in config.by_id and config.is_former(peer)]
        accounts = [(peer, Account(rows.pop(peer).totals)) for peer in gone]
        accounts += (each for table in tables for each in table.former.items())
        if accounts or config is not self._merged_under:
            self.note_former(accounts)
        self._merged_under = config
        for table in tables:
            self._merge_heading(table)
            if table.sums and table.sums.groups:
                self._merge_sums(table.sums, summary)
        self._displaced = {peer: sessions for peer, sessions in self._displaced.items() if peer in self.rows}
        own = (self.rows.get(self._ctx.me) or self._former.get(self._ctx.me, Account())).totals
        total = self.total
        self.others_evaluations = max(0, total.evaluations - own.evaluations)
        self.others_cost = max(0, total.cost - own.cost)
        self._on_merged()

    def _merge_sums(self, sums: Sums, summary: Summary | None) -> None:
        if (sums.era, sums.began, sums.total.evaluations) < (
            self.sums.era,
            self.sums.began,
            self.sums.total.evaluations,
        ):
            return
        self.sums, groups = sums, len(sums.groups)
        if summary:
            self.summary = summary
            self.stall.hear(summary.stall)
            self._settled_claims |= {
                peer: claims for peer, claims in summary.settled_claims.items() if peer in self._ctx.config.by_id
            }
        if groups == 1:
            self.stall.forget_the_ring()
        elif groups == len(groups_of(self._ctx.config.everyone)):
            index = index_of(self._ctx.me, groups)
            self.rows = {peer: row for peer, row in self.rows.items() if index_of(peer, groups) == index}
            self.stall.forget_other_groups(index, groups)

    def _merge_rows(self, snapshot: ProgressSnapshot) -> None:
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

    def _merge_heading(self, snapshot: ProgressSnapshot) -> None:
        self.clock.merge(snapshot.counts_from_s, snapshot.elapsed_s)
        self.stall.merge(snapshot.improvement)
        self.sharing = max(self.sharing, snapshot.sharing)
        if snapshot.acknowledged:
            self.catalogue.hear(snapshot.acknowledged)
        if snapshot.causes and snapshot.causes != self.causes:
            self._merge_causes(snapshot.causes)
        if snapshot.history:
            self._merge_history(snapshot.history)
        if snapshot.counts_from_s != self.clock.counts_from_s:
            self._drop_later_samples()

    def note_failure(self, error: str) -> None:
        self._merge_causes((Cause(error[:HEADLINE_CHARACTERS], self._ctx.me, self._ctx.wall_clock()),))

    def _merge_causes(self, causes: tuple[Cause, ...]) -> None:
        self.causes, self._notes_digest = tuple(latest((*self.causes, *causes))[:CAUSES]), None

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
            sums = snapshot.sums and replace(snapshot.sums, era=0, began=-math.inf, as_of=-math.inf)
            self.merge(replace(snapshot, sums=sums))
            self.follow_the_config()
            self.clock.is_current = False

    async def save(self, commit_delay_s: float = 0.0) -> None:
        await self._ctx.store.put(KEY, self.in_full(), commit_delay_s)

    def _merge_history(self, other: list[Sample]) -> None:
        """Keeps one sample in each of HISTORY_SAMPLES equal spans of the run: that of the peer which knew most."""
        samples = sorted([*self.history, *other], key=lambda sample: sample.elapsed_s)
        span_s = max(samples[-1].elapsed_s / HISTORY_SAMPLES, SAMPLE_EVERY_S)
        rising = itertools.accumulate(samples, lambda earlier, sample: sample.after(earlier))
        spans = itertools.groupby(rising, key=lambda sample: sample.elapsed_s // span_s)
        self.history = [max(span, key=lambda each: (each.evaluations, each.elapsed_s)) for _, span in spans]
