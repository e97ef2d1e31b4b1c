"""Retires the members that have been down for `members.retire_after_s`.

That time is in their rows. Every peer that reaches a majority adds to it, and the larger of two accounts holds, so it
outlasts any one peer and a requeue. The first few live peers act on it as an operator would, through the run state.
So the order also ends the wait for a peer that did not come back from a power cut.
"""

import asyncio
import contextlib
import itertools

from evoring.model.errors import Unsure
from evoring.peer.change.coordinator import Coordinator
from evoring.peer.context import Context
from evoring.peer.membership import peerset
from evoring.peer.membership.config import Config
from evoring.peer.membership.failure_detector import FailureDetector
from evoring.peer.membership.gossip import Gossip
from evoring.peer.membership.members import MemberState
from evoring.peer.membership.peerset import PeerSet
from evoring.peer.quorum.register import Register
from evoring.peer.quorum.run_state import RunState
from evoring.peer.waiting import now, within

COUNT_EVERY_S = 1.0
PROBE_S = 1.0  # the least that a probe takes to fail
FRESH_S = 4.0  # older answers do not show who is there
ACTORS = 3  # since machines often die together
WIDE_MARGIN = 3 / 4  # of the voters must be up, so that neither side of a split retires the other


def is_wide(up: PeerSet, config: Config) -> bool:
    return len(up & config.voters) >= WIDE_MARGIN * len(config.voters) and config.is_larger_side(up)


class StandingOrder:
    def __init__(
        self, ctx: Context, register: Register, gossip: Gossip, detector: FailureDetector, coordinator: Coordinator
    ) -> None:
        self._ctx = ctx
        self._register = register
        self._gossip = gossip
        self._detector = detector
        self._coordinator = coordinator

    async def run(self) -> None:
        ctx, members = self._ctx, self._ctx.members
        acting: asyncio.Task[None] | None = None
        while True:
            began, rows = now(), [row for peer in members.counted - members.up if (row := members.rows.get(peer))]
            await asyncio.sleep(ctx.tick_in(COUNT_EVERY_S))
            if members.margin >= 0:
                self._count(rows, min(now() - began, 2 * COUNT_EVERY_S))
            is_due = ctx.run.members.retire_after_s and ctx.config.everyone - members.up
            if is_due and (acting is None or acting.done()) and ctx.me in itertools.islice(members.staying(0), ACTORS):
                acting = ctx.spawn(self._act(ctx.run.members.retire_after_s))

    def _count(self, rows: list[MemberState], seconds: float) -> None:
        """A peer that is only silent for this one gains no time."""
        self._ctx.members.add_downtime((row for row in rows if not row.up), seconds)

    async def _act(self, after_s: float) -> None:
        ctx, register, members = self._ctx, self._register, self._ctx.members
        if not is_wide(members.up, ctx.config):
            return
        rows = [members.rows.get(peer) or MemberState(peer, 0, 0, "", "") for peer in register.unretired - members.up]
        for row in [row for row in rows if row.up]:
            ctx.spawn(self._declare_down(row))
        due = [row.peer for row in rows if not row.up and row.down_s + PROBE_S >= after_s]
        reached = await asyncio.gather(*map(self._detector.anyone_reaches, due))
        overdue = peerset.of(due) - peerset.of(itertools.compress(due, reached))
        if not (overdue and (replies := await within(FRESH_S, register.quorum_round(thorough=True)))):
            return
        overdue = overdue & register.unretired - replies.answered - members.up
        if overdue and is_wide(replies.answered, ctx.config):
            for peer in overdue:
                ctx.log("retired", peer=peer, by="standing order")
            with contextlib.suppress(Unsure):
                await register.decide(RunState(retired=peerset.pack(overdue)))
                ctx.spawn(self._coordinator.ask())

    async def _declare_down(self, row: MemberState) -> None:
        """A row that is missing, or was never declared down, would count no time."""
        if not await self._detector.anyone_reaches(row.peer):
            self._ctx.members.merge([row.declared_down()])
            self._gossip.announce(row.declared_down())
