"""Judges this peer by what it gets done, so that a cause which nobody foresaw still shows in `status`.

It goes by the time that the peer has been awake. An evaluator that is busy has the time that `problem.timeout_s` gives
it, so slow evaluations raise no alarm.
"""

import enum
from collections.abc import Iterator
from typing import NamedTuple

from evoring.model import views
from evoring.peer.context import Context
from evoring.peer.quorum.register import Register
from evoring.peer.saved.replicator import Replicator
from evoring.peer.search.breeder import Breeder
from evoring.peer.search.migration import Migration
from evoring.peer.search.state import State
from evoring.peer.termination.finish import Termination
from evoring.peer.termination.progress import ProgressTable
from evoring.peer.termination.token import lap_s

PATIENCE_S = 30.0
QUIET_S = 60.0
TIMEOUTS = 3  # since a result may be evaluated again before it is handed over
LAPS = 4
RESTART = "Their logs may say why. Restart them: they lose nothing by it."
NETWORK = "See that they can reach the other peers, and be reached, by TCP as well as UDP. Or else restart them."


class Lack(enum.IntFlag):
    ACTIVITY = enum.auto()
    WORK = enum.auto()  # activity, and a reason to have none
    COPIES = enum.auto()
    DELIVERIES = enum.auto()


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
        self.lacks = Lack(0)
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
        self._now_s, self.lacks = self._progress.clock.awake_s, Lack(0)
        if self._register.finished or not self._is_well_connected:
            self._signs = {}
            return
        is_busy = breeder.is_evaluating if breeder.is_stuck else breeder.awaits_the_evaluator
        made = self._state.evaluations, [each.step for each in ctx.in_flight()]
        is_overdue = self._still_s("result", made, not is_busy) > QUIET_S + TIMEOUTS * ctx.run.problem.timeout_s
        done = made, self._migration.deliveries
        if self._still_s("activity", done, is_busy and not is_overdue) > QUIET_S:
            self.lacks |= Lack.ACTIVITY
        if self._still_s("work", done, (is_busy and not is_overdue) or self._may_rest) > QUIET_S:
            self.lacks |= Lack.WORK
        if (
            self._still_s("copies", None, self._replicator.fresh_copies() or not self._replicator.holders())
            > PATIENCE_S
        ):
            self.lacks |= Lack.COPIES
        has_none = not self._state.outbox.holds_up_the_finish
        if self._still_s("deliveries", self._migration.deliveries, has_none) > PATIENCE_S:
            self.lacks |= Lack.DELIVERIES
        others = members.up & ctx.config.everyone
        self._signs = {key: sign for key, sign in self._signs.items() if isinstance(key, str) or key in others}
        for peer in others:
            row = self._progress.rows.get(peer)
            self._still_s(peer, row and (row.incarnation, row.tick), peer == ctx.me)

    def obstacles(self) -> Iterator[views.Obstacle]:
        """Those of the whole ring."""
        members, register = self._ctx.members, self._register
        if register.finished or not self._is_well_connected:
            return
        heard_by_s = self._now_s - PATIENCE_S - LAPS * lap_s(members.size)
        if silent := [key for key, (_, s) in self._signs.items() if isinstance(key, int) and s < heard_by_s]:
            yield views.Obstacle("no_progress", "Peers are up, but no news of their work arrives.", silent, NETWORK)
        rows = [row for row in self._progress.rows.values() if members.is_alive(row.peer)]
        rows = [row for row in rows if row.incarnation == members.incarnation_of(row.peer)]
        for lack, message, remedy in (
            (Lack.COPIES, "No other peer takes a copy of these peers' islands.", NETWORK),
            (Lack.DELIVERIES, "The results of these peers do not reach the archive.", NETWORK),
            (Lack.WORK, "Peers that should be at work have finished nothing for too long.", RESTART),
        ):
            if peers := [row.peer for row in rows if row.lacks & lack]:
                yield views.Obstacle("no_progress", message, peers, remedy)
        is_explained = register.owes_imports or any(row.waits or row.lacks & Lack.WORK for row in rows)
        quiet = [row.peer for row in rows if row.lacks & Lack.ACTIVITY]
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
