"""Judges this peer by what it gets done, so that a cause which nobody foresaw still shows in `status`.

It goes by the time that the peer has been awake. An evaluator that is busy has the time that `problem.timeout_s` gives
it, so slow evaluations raise no alarm.
"""

from collections.abc import Iterator
from typing import NamedTuple

from evoring.model import views
from evoring.peer.consensus.register import Register
from evoring.peer.context import Context
from evoring.peer.island_replication.replicator import Replicator
from evoring.peer.membership import peerset
from evoring.peer.membership.peerset import PeerSet
from evoring.peer.search.breeder import Breeder
from evoring.peer.search.migration import Migration
from evoring.peer.search.state import State
from evoring.peer.termination.finish import Termination
from evoring.peer.termination.progress import ProgressTable
from evoring.peer.termination.sums import Flag

PATIENCE_S = 30.0
QUIET_S = 60.0
TIMEOUTS = 3  # since a result may be evaluated again before it is handed over
UNHEARD_S = 36.0
RESTART = "Their logs may say why. Restart them: they lose nothing by it."
NETWORK = "See that they can reach the other peers, and be reached, by TCP as well as UDP. Or else restart them."
LINKS = f"If large weights fill the links, as while peers leave, wait. {NETWORK}"


class Sign(NamedTuple):
    value: object
    since_s: float


class Watchdog:
    def __init__(
        self,
        ctx: Context,
        register: Register,
        progress: ProgressTable,
        state: State,
        breeder: Breeder,
        migration: Migration,
        replicator: Replicator,
        termination: Termination,
    ) -> None:
        self.lacks = 0  # a sum of flags
        self._ctx = ctx
        self._register = register
        self._progress = progress
        self._state = state
        self._breeder = breeder
        self._migration = migration
        self._replicator = replicator
        self._termination = termination
        self._now_s = 0.0
        self._signs: dict[str | int, Sign] = {}  # by name, or by peer

    def look(self) -> None:
        """Call every few seconds."""
        ctx, breeder, members = self._ctx, self._breeder, self._ctx.members
        self._now_s, self.lacks = self._progress.clock.awake_s, 0
        if self._register.finished or not self._is_well_connected:
            self._signs = {}
            return
        is_busy = breeder.is_evaluating if breeder.is_stuck else breeder.awaits_the_evaluator
        is_busy = is_busy or self._state.has_repeats_due()
        made = self._state.evaluations, [each.step for each in ctx.in_flight()]
        is_overdue = self._still_s("result", made, not is_busy) > QUIET_S + TIMEOUTS * ctx.run.problem.timeout_s
        done = made, self._migration.deliveries
        is_repeating = (contest := self._register.run_state.contest) and contest.arms
        if self._still_s("activity", done, is_repeating or (is_busy and not is_overdue)) > QUIET_S:
            self.lacks |= Flag.NO_ACTIVITY
        if self._still_s("work", done, not is_overdue and (is_busy or self._may_rest)) > QUIET_S:
            self.lacks |= Flag.NO_WORK
        if (
            self._still_s("copies", None, self._replicator.fresh_copies() or not self._replicator.holders())
            > PATIENCE_S
        ):
            self.lacks |= Flag.NO_COPIES
        has_none = not self._state.outbox.holds_up_the_finish
        if self._still_s("deliveries", self._migration.deliveries, has_none) > PATIENCE_S:
            self.lacks |= Flag.NO_DELIVERIES
        others = members.up & self._progress.group
        self._signs = {key: sign for key, sign in self._signs.items() if isinstance(key, str) or key in others}
        for peer in others:
            row = self._progress.rows.get(peer)
            self._still_s(peer, row and (row.incarnation, row.tick), peer == ctx.me)

    def unheard(self) -> PeerSet:
        """The live peers of this group whose rows have long stayed the same."""
        by_s = self._now_s - UNHEARD_S
        return peerset.of(key for key, sign in self._signs.items() if isinstance(key, int) and sign.since_s < by_s)

    def obstacles(self) -> Iterator[views.Obstacle]:
        """Those of the whole ring."""
        members, register = self._ctx.members, self._register
        if register.finished or not self._is_well_connected:
            return
        flagged = self._progress.flagged
        if silent := list(self.unheard() | flagged(Flag.UNHEARD) & members.up):
            yield views.Obstacle("no_progress", "Peers are up, but no news of their work arrives.", silent, NETWORK)
        for lack, message, remedy in (
            (Flag.NO_COPIES, "No other peer takes a copy of these peers' islands.", LINKS),
            (Flag.NO_DELIVERIES, "The results of these peers do not reach the archive.", LINKS),
            (Flag.NO_WORK, "Peers that should be at work have finished nothing for too long.", RESTART),
        ):
            if peers := list(flagged(lack) & members.up):
                yield views.Obstacle("no_progress", message, peers, remedy)
        is_explained = register.owes_imports or (flagged(Flag.WAITS) | flagged(Flag.NO_WORK)) & members.up
        quiet = list(flagged(Flag.NO_ACTIVITY) & members.up)
        if len(quiet) == len(members.up) and not (is_explained or register.awaited - members.up):
            yield views.Obstacle("no_progress", "No peer evaluates, and yet the run does not finish.", quiet, RESTART)

    @property
    def _is_well_connected(self) -> bool:
        """Otherwise another obstacle says what is wrong."""
        return self._ctx.members.margin >= 0 and len(self._ctx.members.up) >= self._register.copies

    @property
    def _may_rest(self) -> bool:
        breeder, termination = self._breeder, self._termination
        if termination.done or breeder.waits_for_a_save or self._register.owes_imports:
            return True
        has_nothing_to_do = breeder.is_stuck or breeder.failures.are_many or termination.allowance() <= 0
        return has_nothing_to_do and not termination.reason()

    def _still_s(self, key: str | int, sign: object, is_fine: object) -> float:
        """For how long this sign has stayed the same, and not been fine."""
        if is_fine or key not in self._signs or self._signs[key].value != sign:
            self._signs[key] = Sign(sign, self._now_s)
        return self._now_s - self._signs[key].since_s
