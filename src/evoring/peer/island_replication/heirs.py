"""Where a leaver with large weights sends its own state.

The placement does not know whose link is full, and in a wave one heir may be due five states while another idles.
A leaver's state needs no lasting place, since whoever holds it will adopt it. So the leaver keeps the holders that
stay, makes only the copies that it lacks, and sends each to the suitable peer with the fewest urgent copies coming.
"""

import asyncio
import itertools
from collections.abc import Collection, Container

from evoring.peer.context import Context
from evoring.peer.island_replication.messages import ClaimHeir
from evoring.peer.island_replication.precedence import DRAINED_COPIES, awaits_a_third_copy, urgent_holders
from evoring.peer.waiting import AutoResetEvent

CANDIDATES = 4
LONGEST_QUEUE = 8
ASK_S = 0.25


class Heirs:
    def __init__(self, ctx: Context, hurry: AutoResetEvent) -> None:
        self._ctx = ctx
        self._hurry = hurry
        self._chosen: list[int] = []
        self._is_choosing = False

    def instead_of(self, placed: list[int], confirmed: Collection[int], refusing: Container[int]) -> list[int]:
        """Those that refuse stay, so that their recovery is noticed, and so do the leavers that are still needed."""
        members = self._ctx.members
        staying = (peer for peer in dict.fromkeys([*confirmed, *self._chosen]) if members.stays(peer))
        having = [peer for peer in staying if members.is_prompt(peer) and peer not in refusing]
        willing = [peer for peer in placed if peer not in refusing and members.stays(peer)]
        if not self._is_choosing and urgent_holders(members, having, willing):
            self._is_choosing = True
            others = (peer for peer in members.successors(members.me) if members.is_prompt(peer))
            peers = [*dict.fromkeys([*willing, *(peer for peer in others if peer not in refusing)])]
            peers.sort(key=members.config.is_newcomer)  # whose link is full of its own share
            suitable = (peer for peer in peers if peer in urgent_holders(members, having, [peer, *willing])[:1])
            self._ctx.spawn(self._choose(list(itertools.islice(suitable, CANDIDATES))))
        elif not self._is_choosing and awaits_a_third_copy(self._ctx) and set(having) <= set(confirmed):
            self._chosen += [peer for peer in willing if peer not in having][: max(0, DRAINED_COPIES - len(having))]
        kept = (peer for peer in placed if peer in refusing or peer in self._chosen or not members.stays(peer))
        return list(dict.fromkeys([*having, *kept]))

    async def _choose(self, candidates: list[int]) -> None:
        """All leavers ask at once, so a place is claimed, and not only looked at."""
        await asyncio.sleep(ASK_S)  # the copies for owners that stay have no choice, so they go first
        chosen, answering = candidates[0], list(candidates)
        for most, peer in itertools.product(range(1, LONGEST_QUEUE + 1), candidates):
            if peer in answering:
                if has_room := await self._ctx.rpc.call(peer, ClaimHeir(most), ASK_S, tries=2):
                    chosen = peer
                    break
                answering = [each for each in answering if each != peer or has_room is not None]
        self._chosen.append(chosen)
        self._is_choosing = False
        self._hurry.set()
