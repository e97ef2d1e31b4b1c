"""Keeps this peer's wish in its row, and keeps asking until the config has it: its place, a vote, and its leave.

A peer that is leaving holds no segment and is nobody's successor, so the usual repair moves what it has to peers that
stay, and it takes nothing new. It wishes to go once they have confirmed all of it. Its successors then adopt its
islands (`island_replication/replica.py`). It exits when the previous voters are not needed any more.
"""

import asyncio
import math
from collections.abc import Callable

from evoring.peer.archive.repair import Repair
from evoring.peer.consensus.register import Register
from evoring.peer.context import Context
from evoring.peer.membership import peerset
from evoring.peer.membership.config import Leaving, Member
from evoring.peer.membership.gossip import Gossip
from evoring.peer.membership.members import Wish
from evoring.peer.reconfiguration.coordinator import Coordinator
from evoring.peer.rpc.calls import ANYONE
from evoring.peer.storage.store import until_readable
from evoring.peer.waiting import AutoResetEvent, now, within

GOING = "going"  # the id that has wished to go after a drain, and has not seen that through
LOOK_EVERY_S = 0.25
ASK_S = 1.0
HURRY = 0.3
OTHERS_SIGNALS_S = 0.5  # if the whole ring is told to exit at once, nobody may count on the others
RESIGN_SHARE = 0.25  # of the notice
SAVE_S = 1.0


class Wishes:
    def __init__(
        self,
        ctx: Context,
        register: Register,
        gossip: Gossip,
        coordinator: Coordinator,
        repair: Repair,
        has_handed_over: Callable[[], bool],
    ) -> None:
        self._ctx = ctx
        self._register = register
        self._gossip = gossip
        self._coordinator = coordinator
        self._repair = repair
        self._has_handed_over = has_handed_over
        self._leaves_at = self._resigns_at = math.inf
        self._wake = AutoResetEvent()
        register.listeners.append(self._wake.set)

    def take_notice(self, within_s: float) -> None:
        self._leaves_at, self._resigns_at = now() + OTHERS_SIGNALS_S, now() + (1 - RESIGN_SHARE) * within_s
        self._wake.set()

    async def run(self, is_seated: Callable[[], bool]) -> bool:
        """Until this peer is a member no longer. Whether that was its own wish."""
        ctx, members = self._ctx, self._ctx.members
        is_going = await until_readable(lambda: ctx.store.get(GOING, int)) == ctx.me
        while True:
            if (member := ctx.config.by_id.get(ctx.me)) is None:
                if is_seated():  # under a later id, which the ring may be waiting for
                    return False
                is_spare = members.mine.wish == Wish.GO and ctx.me not in peerset.unpack(ctx.config.previous_voters)
                if (is_spare or await self._coordinator.ask()) and ctx.config.is_former(ctx.me):
                    return is_going or members.mine.wish == Wish.GO
            else:
                if (wish := self._wish(member)) != members.mine.wish:
                    if wish == Wish.GO and member.leaving == Leaving.DRAINED:
                        await within(SAVE_S, ctx.store.put(GOING, ctx.me))  # a stalled disk may be why it is drained
                    ctx.log("wish", to=wish.name.lower())
                    members.wish_for(wish)
                    self._gossip.announce(members.mine)
                if not self._is_met(wish, member) or member.place != ctx.place:
                    # A hub that fails is silent, and the wish may change meanwhile.
                    await within(ASK_S + members.size / 300, self._coordinator.ask())
                elif self._has_its_say(wish, member) and not member.leaving and self._leaves_at == math.inf:
                    await self._wake.wait(3600)
                    continue
            # Results may keep coming, and a hand-over is complete only between two of them.
            pause_s = (LOOK_EVERY_S + ctx.health.slack_s) * (HURRY if member and member.leaving else 1)
            await asyncio.sleep(min(pause_s, self._leaves_at - now()) if now() < self._leaves_at else pause_s)

    async def note_left(self) -> None:
        """The next start of this folder is meant to join again."""
        await within(SAVE_S, self._ctx.store.put(GOING, ANYONE))

    def _wish(self, member: Member) -> Wish:
        before = self._ctx.members.mine.wish
        if member.leaving and self._may_go(member) and (before == Wish.GO or self._has_handed_over()):
            return Wish.GO
        if now() >= self._leaves_at:
            return Wish.RESIGN if now() >= self._resigns_at else Wish.LEAVE
        if member.voter or member.leaving or before == Wish.VOTE:
            return Wish.VOTE if before == Wish.VOTE else Wish.NONE
        spans = self._ctx.members.spans_held(self._register.copies)
        return Wish.VOTE if self._register.caught_up and all(map(self._repair.is_caught_up, spans)) else Wish.NONE

    def _may_go(self, member: Member) -> bool:
        return member.leaving == Leaving.DRAINED or self._leaves_at < math.inf

    def _is_met(self, wish: Wish, member: Member) -> bool:
        if wish == Wish.GO or (member.leaving and not self._may_go(member)):
            return False
        if wish >= Wish.LEAVE:
            return bool(member.leaving) and not (wish == Wish.RESIGN and member.voter)
        return wish == Wish.NONE or self._has_its_say(wish, member) or bool(member.leaving)

    def _has_its_say(self, wish: Wish, member: Member) -> bool:
        """An observer's wish stays in its row, for when its machine may have another vote."""
        return member.voter or (wish == Wish.VOTE and member.id in self._ctx.config.observers)
