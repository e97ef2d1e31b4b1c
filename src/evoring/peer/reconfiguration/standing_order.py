"""Retires the members that have been down for `members.retire_after_s`.

That time is in their rows. Every peer that reaches a majority adds to it, and the larger of two accounts holds, so it
outlasts any one peer and a requeue. The first few live peers act on it as an operator would, through the run state.
So the order also ends the wait for a peer that did not come back from a power cut.

`lost_zones` says whom it may retire. An operator's retirements merge with what another side has decided, and two such
orders could add up to two zones. So a ring with zones agrees on the removal itself. If it has yet to recover, it writes
an order that replaces any earlier one, and lapses with the epoch.
"""

import asyncio
import contextlib
import functools
import itertools
import math

from evoring.model.errors import Unsure
from evoring.peer.consensus.register import Committed, Register
from evoring.peer.consensus.run_state import RunState
from evoring.peer.context import Context
from evoring.peer.membership import peerset
from evoring.peer.membership.failure_detector import FailureDetector
from evoring.peer.membership.gossip import Gossip
from evoring.peer.membership.members import MemberState
from evoring.peer.membership.peerset import PeerSet
from evoring.peer.reconfiguration.coordinator import Coordinator
from evoring.peer.reconfiguration.lost_zones import may_retire
from evoring.peer.waiting import now, within

COUNT_EVERY_S = 1.0
AHEAD_S = 4.0  # probes begin so long before the time is up, since they take seconds to fail
FRESH_S = 4.0  # older answers do not show who is there
ACTORS = 3  # since machines often die together


class StandingOrder:
    def __init__(
        self, ctx: Context, register: Register, gossip: Gossip, detector: FailureDetector, coordinator: Coordinator
    ) -> None:
        self._ctx = ctx
        self._register = register
        self._gossip = gossip
        self._detector = detector
        self._coordinator = coordinator
        self._probing: set[int] = set()
        self._unreached_at: dict[int, float] = ctx.members.by_peer()  # when a probe last failed

    async def run(self) -> None:
        ctx, members = self._ctx, self._ctx.members
        acting: asyncio.Task[None] | None = None
        while True:
            began, rows = now(), [row for peer in members.counted - members.up if (row := members.rows.get(peer))]
            await asyncio.sleep(ctx.tick_in(COUNT_EVERY_S))
            if members.margin >= 0:
                self._count(rows, min(now() - began, 2 * COUNT_EVERY_S))
            is_due = ctx.run.members.retire_after_s and ctx.config.everyone - members.up
            if is_due and ctx.me in itertools.islice(members.staying(0), ACTORS):
                overdue = self._review(ctx.run.members.retire_after_s)
                if overdue and (acting is None or acting.done()):
                    acting = ctx.spawn(self._act(overdue))

    def _count(self, rows: list[MemberState], seconds: float) -> None:
        """A peer that is only silent for this one gains no time."""
        self._ctx.members.add_downtime((row for row in rows if not row.up), seconds)

    def _review(self, after_s: float) -> PeerSet:
        """Probes those whose time is nearly up. Gives those whose time is up, and whom nobody has just reached."""
        ctx, register, members = self._ctx, self._register, self._ctx.members
        if not self._allowed(members.up, register.unretired - members.up):
            return peerset.NOBODY
        rows = [members.rows.get(peer) or MemberState(peer, 0, 0, "", "") for peer in register.unretired - members.up]
        near = peerset.of(row.peer for row in rows if not row.up and row.down_s + AHEAD_S >= after_s)
        near = self._allowed(members.up, near)
        for row in [row for row in rows if (row.up or row.peer in near) and row.peer not in self._probing]:
            self._probing.add(row.peer)
            ctx.spawn(self._probe(row))
        due = (row.peer for row in rows if not row.up and row.down_s >= after_s)
        silent = (peer for peer in due if now() - self._unreached_at.get(peer, -math.inf) <= FRESH_S)
        return self._allowed(members.up, peerset.of(silent))

    async def _probe(self, row: MemberState) -> None:
        """A row that is missing, or was never declared down, would count no time."""
        is_reached = await self._detector.anyone_reaches(row.peer)
        self._probing.remove(row.peer)
        if row.peer not in self._ctx.members.positions:  # it has been removed meanwhile
            return
        self._unreached_at[row.peer] = -math.inf if is_reached else now()
        if row.up and not is_reached:
            self._ctx.members.merge([row.declared_down()])
            self._gossip.announce(row.declared_down())

    async def _act(self, overdue: PeerSet) -> None:
        ctx, register, members = self._ctx, self._register, self._ctx.members
        if not (replies := await within(FRESH_S, register.quorum_round(thorough=True))):
            return
        overdue = overdue & register.unretired - replies.answered - members.up
        if not (overdue := self._allowed(replies.answered, overdue)):
            return
        with contextlib.suppress(Unsure):
            if len(ctx.config.zones) > 1 and members.is_majority(replies.answer.voters(caught_up=True)):
                await self._coordinator.retire(
                    overdue, functools.partial(self._by_agreement, replies.answered, overdue)
                )
            else:
                self._log(overdue)
                await register.decide(self._as_run_state(overdue))
                ctx.spawn(self._coordinator.ask())

    def _as_run_state(self, overdue: PeerSet) -> RunState:
        if len(self._ctx.config.zones) == 1:
            return RunState(retired=peerset.pack(overdue))
        later = max(self._ctx.ring_time(), math.nextafter(self._register.run_state.overdue[0], math.inf))
        return RunState(overdue=(later, peerset.pack(overdue | self._still_absent())))

    def _still_absent(self) -> PeerSet:
        """Of those whom the order in the run state names. A zone that is back need not hold up that of another."""
        return peerset.unpack(self._register.run_state.overdue[1]) - self._ctx.members.up

    def _allowed(self, up: PeerSet, overdue: PeerSet) -> PeerSet:
        retired = peerset.unpack(self._register.run_state.retired) | self._still_absent()
        return may_retire(self._ctx.config, up, overdue, retired)

    def _by_agreement(self, answered: PeerSet, overdue: PeerSet, committed: Committed) -> PeerSet:
        config, up, retired = committed.config, self._ctx.members.up, committed.run_state.given_up
        overdue = overdue & config.everyone - up - peerset.unpack(committed.votes.agreed)
        self._log(allowed := may_retire(config, answered & up, overdue, retired))
        return allowed

    def _log(self, retired: PeerSet) -> None:
        for peer in retired:
            self._ctx.log("retired", peer=peer, by="standing order")
