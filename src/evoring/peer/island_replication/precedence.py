"""When many peers leave, the links of those that stay are full, and a copy counts only once it is whole.

So every state first gets two copies on peers that stay, in two zones or on two machines if there are two, and a leaver
with notice goes once it has. Further copies wait for those. A drain has time, and waits for a third.
"""

import asyncio
from collections.abc import Iterable

from evoring.peer.context import Context
from evoring.peer.membership.config import Leaving
from evoring.peer.membership.members import Members, Wish
from evoring.peer.waiting import now

SAFE_COPIES = 2
DRAINED_COPIES = 3  # with its owner's, as a state has while a holder that has crashed is awaited
LOOK_EVERY_S = 0.05
CLAIM_S = 3.0  # within which the copy begins
LONGEST_WAIT_S = 30.0  # for one copy, whose sender may be what is slow


def awaits_a_third_copy(ctx: Context) -> bool:
    """Whether this peer is drained, and has no notice.

    Not if so few stay that each would have to fetch the large weights of every state.
    """
    config, member = ctx.config, ctx.config.by_id.get(ctx.me)
    if member is None or member.leaving != Leaving.DRAINED or ctx.members.mine.wish >= Wish.LEAVE:
        return False
    return not ctx.bundles.in_use.is_set() or len(config.staying) > DRAINED_COPIES


def urgent_holders(members: Members, having: Iterable[int], holders: list[int]) -> list[int]:
    """Those of a state's holders that a leaver supplies first."""
    had = [peer for peer in having if members.is_alive(peer) and members.stays(peer)]
    urgent: list[int] = []
    for peer in () if members.stays(members.me) else holders:
        safe = [*had, *urgent]
        if len(safe) >= SAFE_COPIES and members.are_apart(safe, holders):
            break
        if peer not in safe and (not safe or members.are_apart([*safe, peer], holders)):
            urgent.append(peer)
    return urgent


class Precedence:
    """At the peer that takes the copies."""

    def __init__(self) -> None:
        self.urgent: dict[int, float] = {}  # owners whose copies are under way, and since when
        self._claimed: dict[int, float] = {}  # likewise

    def claim(self, owner: int, most: int) -> bool:
        self._claimed = {each: since for each, since in self._claimed.items() if now() - since < CLAIM_S}
        if has_room := len({owner, *self._claimed, *self.urgent}) <= most:
            self._claimed[owner] = now()
        return has_room

    async def turn_of(self, owner: int) -> None:
        while owner not in self.urgent and any(now() - since < LONGEST_WAIT_S for since in self.urgent.values()):
            await asyncio.sleep(LOOK_EVERY_S)
