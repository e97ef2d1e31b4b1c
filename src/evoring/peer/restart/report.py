"""Weighs what a restarted peer has found out, and words its report (P2).

`resumed` is the only outcome that claims that nothing was lost, so it needs proof: the state came from an undamaged
disk, and a majority, with one of the peers that it was being copied to, knows of nothing newer. Nor does the
evaluator's spool, which is all that is left of work that no disk would sync.
"""

import datetime
import functools
import math
from dataclasses import dataclass
from itertools import islice
from typing import Literal

import msgspec

from evoring.model.views import Outcome, RestartReport
from evoring.peer.context import Context
from evoring.peer.island_replication.manifest import Losses, Session, Stamp, Watermark
from evoring.peer.island_replication.replicator import COPIES
from evoring.peer.membership import peerset
from evoring.peer.membership.peerset import NOBODY
from evoring.peer.restart.survey import Copy, Heard, Surveyed, latest
from evoring.peer.rpc.calls import ANYONE
from evoring.peer.search.state import State
from evoring.peer.waiting import now

COPY_LAG_S = 5.0
JUST_S = 2.0
LAST_WORK_S = 15.0  # the loss of so much is made up for (P2)


class Evidence:
    def __init__(self, ctx: Context) -> None:
        self.on_disk: list[Stamp] = []
        self.disk_was_damaged = False
        self.disk_is_behind = False
        self.may_be_rolled_back = False
        self.lacks_results = False  # by the spool, which may also be unreadable, or by this process's last incarnation
        self.copies: list[Copy] = []  # of earlier sessions
        self.heard: list[Heard] = []
        self._ctx = ctx
        self._is_cut_off = False
        self._answered = peerset.of([ctx.me] if ctx.me != ANYONE else [])
        self._answered_at: dict[int, float] = {}
        self._holders = NOBODY  # who has shown a copy, of whatever session

    def add(self, surveyed: Surveyed) -> None:
        session = self._ctx.session
        answered = peerset.unpack(surveyed.answered)
        self._answered |= answered
        self._is_cut_off |= surveyed.is_cut_off
        self._answered_at.update(dict.fromkeys((copy.holder for copy in surveyed.copies), now()))
        self._holders |= peerset.of({copy.holder for copy in surveyed.copies})
        self.copies = [copy for copy in self.copies if copy.holder not in answered]
        self.copies += [copy for copy in surveyed.copies if copy.stamp.vector.current.session != session]
        self.heard = latest([*self.heard, *(heard for heard in surveyed.heard if heard.version.session != session)])

    def has_just_answered(self, peer: int) -> bool:
        """A hub may reach a peer that this one's young table does not show as up yet."""
        return now() - self._answered_at.get(peer, float("-inf")) < JUST_S

    def heads(self) -> list[Stamp]:
        """The versions that no other is ahead of. There are several if histories have forked."""
        stamps = [*self.on_disk, *(copy.stamp for copy in self.copies)]
        return [stamp for stamp in stamps if not any(other.is_ahead_of(stamp) for other in stamps)]

    def vouches_for(self, stamp: Stamp) -> bool:
        """Whether enough peers have answered that a newer version would have shown."""
        members = self._ctx.members
        has_a_holder = not stamp.holders or bool(peerset.of(stamp.holders) & self._holders)
        return not members.config.everyone - self._answered or (members.is_majority(self._answered) and has_a_holder)

    def proves_current(self, stamp: Stamp) -> bool:
        """A disk that cannot be written may have missed a whole session, which then only one absent holder has."""
        is_complete = not self._ctx.members.config.everyone - self._answered
        return self.vouches_for(stamp) and (is_complete or not self._ctx.store.trouble)

    def is_all_to_be_had(self) -> bool:
        """Whether this is known to be a smaller side, whose news of this peer shows nothing newer than was found."""
        heads, is_cut_off = self.heads(), self._is_cut_off and self._ctx.members.margin < 0
        return is_cut_off and all(any(_is_close_to(heard, stamp) for stamp in heads) for heard in self.heard)

    def is_conclusive(self) -> bool:
        """Whether waiting longer is unlikely to turn up anything newer."""
        members = self._ctx.members
        if self._ctx.rpc.is_behind:
            return False
        if not members.config.everyone - self._answered:
            return True
        if not (heads := self.heads()) or not all(map(self.vouches_for, heads)):
            return False
        if not all(any(_is_close_to(heard, stamp) for stamp in heads) for heard in self.heard):
            return False
        # An old disk names the holders of its own time.
        holders = [*islice(members.successors(members.me), COPIES), *(peer for each in heads for peer in each.holders)]
        return all(peer in self._answered or not members.is_alive(peer) for peer in holders)


def _is_close_to(heard: Heard, stamp: Stamp) -> bool:
    just_lags = heard.version.session == stamp.vector.current.session and heard.time - stamp.time <= COPY_LAG_S
    return just_lags or stamp.accounts_for(heard.version)


@dataclass(frozen=True)
class Merged:
    stamp: Stamp
    source: Literal["disk", "copy"]
    holder: int


class Reporter:
    def __init__(self, ctx: Context, state: State, evidence: Evidence) -> None:
        self.latest: RestartReport | None = None
        self.unreadable = 0
        self.lost_evaluations = 0  # at least: the ring may not have heard of the last ones
        self.given_up: list[str] = []  # the ids of the first few of those
        self._ctx = ctx
        self._state = state
        self._evidence = evidence
        self._newest: Merged | None = None
        self._merged: list[Stamp] = []
        self._is_first_start = False

    def note_merged(self, stamp: Stamp, source: Literal["disk", "copy"], holder: int) -> None:
        self._merged.append(stamp)
        known = self._newest.stamp if self._newest else None
        if known is None or stamp.is_ahead_of(known) or (stamp.time > known.time and not known.is_ahead_of(stamp)):
            self._newest = Merged(stamp, source, holder)
        self._count_the_forgotten()

    def report_first_start(self, disk_was_damaged: bool) -> None:
        """A damaged disk may have been the last to know that the run had begun."""
        self._is_first_start = not disk_was_damaged
        self.report()

    def report(self) -> None:
        """Log the report, if it says anything new."""
        vector, newest = self._state.vector, self._newest
        outcome, message = self._judge()
        self._record_losses(outcome)
        if outcome in ("recovered", "lost") and (self.latest is None or self.latest.outcome != outcome):
            self._ctx.history.count_apart(self._ctx.me)
        report = RestartReport(
            outcome=outcome,
            state_time=newest.stamp.time if newest else None,
            evaluations=vector.evaluations - vector.current.evaluations,
            message=message,
            life=self._ctx.session,
            lives={session.session: session.evaluations for session in vector.earlier},
            source=newest.source if newest else None,
            unreadable=self.unreadable,
        )
        if report != self.latest:
            self.latest = report
            self._ctx.log("restart", **msgspec.structs.asdict(report), given_up=self.given_up)

    def _missing(self) -> list[Session]:
        """The sessions that did work which the state lacks, unless an earlier start has said so."""
        sessions = (each.version for each in self._evidence.heard if each.version.evaluations)
        lacking = (session for session in sessions if not self._state.vector.is_past(session))
        return [session for session in lacking if not any(stamp.accounts_for(session) for stamp in self._merged)]

    def _record_losses(self, outcome: Outcome) -> None:
        """The counts outlive this peer's disk, since its copies and every other peer's progress table have them too."""
        told = [stamp.losses for stamp in self._merged] + [heard.losses for heard in self._evidence.heard]
        state, before = self._state, functools.reduce(Losses.merge, told, Losses())
        last = self._ctx.began if outcome in ("recovered", "lost") else before.last
        state.losses = Losses(before.recovered + (outcome == "recovered"), before.lost + (outcome == "lost"), last)
        reported = max((stamp.reported for stamp in self._merged), default=Watermark())
        missing, kept = self._missing(), {each.session: each.evaluations for each in state.vector.earlier}
        state.reported = functools.reduce(Watermark.moved_past, missing, reported)
        lost = sum(max(0, each.evaluations - kept.get(each.session, 0)) for each in missing)
        if lost and lost != self.lost_evaluations:
            state.record_descent(undone=missing)
        self.lost_evaluations = lost
        self._count_the_forgotten()

    def _count_the_forgotten(self) -> None:
        self._state.forgotten = max([0, *map(self._forgotten_of, self._evidence.heard)])
        self._state.note_spent(max((each.cost for each in self._evidence.heard), default=0))

    def _forgotten_of(self, heard: Heard) -> int:
        """A state that is lost or long outdated must not give its part of the budget back."""
        lacking = heard.counted - (self._state.evaluations - self._state.made)
        ahead_s = heard.time - int(self._newest.stamp.time) if self._newest else math.inf
        is_an_ancestor = any(each.session == heard.version.session for each in self._state.vector.earlier)
        was_lost_before = any(stamp.reported.hides(heard.version) for stamp in self._merged) and not is_an_ancestor
        is_recent = ahead_s <= LAST_WORK_S and not was_lost_before
        return min(lacking, heard.forgotten) if is_recent else lacking

    def _was_resumed_from(self, stamp: Stamp) -> bool:
        """That proof stands, though those who gave it may no longer be a majority."""
        return self.latest is not None and (self.latest.outcome, self.latest.state_time) == ("resumed", stamp.time)

    def _judge(self) -> tuple[Outcome, str]:
        evidence, newest = self._evidence, self._newest
        times = [heard.time for heard in evidence.heard]
        last_heard = f" The ring last heard from this peer at {_clock(max(times))}." if times else ""
        if newest is None and self._is_first_start:
            return "new", "First start."
        if newest is None:
            cause = "no copy of this peer's state was found, so it is lost (or the peer joined late)."
            if evidence.copies:
                cause = "no copy of this peer's state could be fetched, so it is lost until one can."
            return "lost", f"Warning: {cause}{last_heard} Its islands are refilled from other peers."
        when = _clock(newest.stamp.time)
        forks = len(self._merged) - 1
        merged = f" {forks} other version(s) of its history were merged in." if forks else ""
        if newest.source == "copy":
            disk = "damaged" if evidence.disk_was_damaged else "old" if evidence.on_disk else "empty"
            source = "the process that it replaced" if newest.holder == ANYONE else f"a copy on peer {newest.holder}"
            origin = f"This peer's disk was {disk}. Its islands come from {source}"
        elif evidence.disk_was_damaged or self.unreadable:
            origin = "This peer's disk was damaged. Its islands come from what could be read, and from copies"
        elif evidence.disk_is_behind or evidence.lacks_results or self._missing():
            origin = (
                "This peer's disk lacks its last work, and no newer copy was found. Its islands come from that disk"
            )
        elif evidence.may_be_rolled_back:
            origin = "This peer's folder is a copy, or was damaged before, and may be behind. Its islands come from it"
        elif not (self._was_resumed_from(newest.stamp) or evidence.proves_current(newest.stamp)):
            origin = "Too few peers answer to confirm that this peer's disk is current. Its islands come from that disk"
        else:
            return "resumed", f"Resumed from this peer's own disk, as of {when}.{merged}"
        unreadable = f" {self.unreadable} candidate(s) could not be read." if self.unreadable else ""
        return "recovered", f"Warning: {origin}, as of {when}. Any later work is lost.{last_heard}{unreadable}{merged}"


def _clock(unix_s: float) -> str:
    return datetime.datetime.fromtimestamp(unix_s, datetime.UTC).strftime("%Y-%m-%d %H:%M:%S UTC")
