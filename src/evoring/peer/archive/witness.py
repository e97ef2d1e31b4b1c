"""Remembers which leaders have had all their copies, so that the loss of one cannot go unnoticed (P8).

Neighbours fail together, and the hub may be one of them. So two more peers keep the list, a third of the ring away on
either side. It is a grow-only set above the floor, which they compare at every poll.
"""

import asyncio
import contextlib
import math
from collections.abc import Iterable
from typing import NamedTuple

from evoring.peer.archive.listing import Entry
from evoring.peer.archive.store import Rank
from evoring.peer.context import Context
from evoring.peer.quorum.register import Register
from evoring.peer.rpc.calls import Request
from evoring.peer.rpc.hubs import Hub, hub_of
from evoring.peer.storage.store import Unreadable
from evoring.peer.waiting import Batcher, now

KEY = "leaders"
PLACES = (Hub.TOP, Hub.RECOVERY, Hub.MEMBERS)
TELL_S = 0.3
SAVE_EVERY_S = 10.0
COMMIT_DELAY_S = 2.0


class TellLeaders(Request[list[Rank]], frozen=True):
    """If it is the sender's whole list, it is answered with what that lacks."""

    ranks: list[Rank]
    is_whole: bool


class Witnessed(NamedTuple):
    ranks: set[Rank]
    is_confirmed: bool  # by another witness


class Witness:
    def __init__(self, ctx: Context, register: Register) -> None:
        self._ctx = ctx
        self._register = register
        self._ranks: set[Rank] = set()
        self._saved: set[Rank] | None = None  # until the disk has been read
        self._saved_at = -math.inf
        self._news = Batcher(ctx.spawn, self._tell_news, lambda: ctx.tick_in(0.0))
        ctx.rpc.serve(TellLeaders, self._on_tell)

    def _above_the_floor(self) -> set[Rank]:
        floor = self._register.run_state.floor.rank
        self._ranks = {rank for rank in self._ranks if rank >= floor}
        return set(self._ranks)

    def note(self, entries: Iterable[Entry]) -> None:
        floor, copies = self._register.run_state.floor.rank, self._register.copies
        for rank in sorted({each[:2] for each in entries if len(each.holders) >= copies} - self._ranks):
            if rank >= floor:
                self._ranks.add(rank)
                self._news.join(rank)

    async def compare(self) -> Witnessed:
        """What this peer and the witnesses that answer knew when it was called."""
        await self._load()
        known = self._above_the_floor()
        replies = await self._tell(TellLeaders(sorted(known), is_whole=True))
        known.update(*replies)
        self._ranks |= known
        self._ctx.spawn(self._save())
        return Witnessed(known, bool(replies))

    async def _tell_news(self, ranks: list[Rank]) -> None:
        await self._tell(TellLeaders(ranks, is_whole=False))

    async def _tell(self, request: TellLeaders) -> list[list[Rank]]:
        others = sorted({hub_of(self._ctx, place) for place in PLACES} - {self._ctx.me})
        replies = await asyncio.gather(*(self._ctx.rpc.call(peer, request, TELL_S) for peer in others))
        return [reply for reply in replies if reply is not None]

    async def _on_tell(self, request: TellLeaders, sender: int) -> list[Rank]:
        self._ranks.update(request.ranks)
        if not request.is_whole:
            return []
        await self._load()
        self._ctx.spawn(self._save())
        return sorted(self._above_the_floor().difference(request.ranks))

    async def _load(self) -> None:
        if self._saved is None:
            with contextlib.suppress(Unreadable):
                self._saved = set(await self._ctx.store.get(KEY, list[Rank]) or ())
                self._ranks |= self._saved

    async def _save(self) -> None:
        if now() - self._saved_at > SAVE_EVERY_S and self._saved not in (None, ranks := self._above_the_floor()):
            self._saved_at = now()
            if await self._ctx.store.put(KEY, sorted(ranks), COMMIT_DELAY_S):
                self._saved = ranks
