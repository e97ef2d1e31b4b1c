"""Spreads changes of membership: by broadcast at once, and by comparing digests of the tables when that was missed.

Broadcasts go through a hub, which batches them, so 600 peers coming back cost some tens of broadcasts and not 600.
"""

import asyncio

from evoring.peer.context import Context
from evoring.peer.membership.members import MemberState
from evoring.peer.rpc.calls import Message, Request
from evoring.peer.rpc.hubs import Hub, ask_hub
from evoring.peer.waiting import AutoResetEvent, now

BATCH_S = 0.1
ROWS_PER_DATAGRAM = 16
SAVE_EVERY_S = 10.0
KEY = "members"


class Announce(Request[bool], frozen=True):
    rows: list[MemberState]


class News(Request[None], frozen=True):
    rows: list[MemberState]


class Differences(Message, frozen=True):
    digests: list[int]
    rows: list[MemberState]


class SyncTable(Request[Differences], frozen=True):
    digests: list[int]


class MissedRows(Request[None], frozen=True):
    rows: list[MemberState]


class Gossip:
    def __init__(self, ctx: Context) -> None:
        self._ctx = ctx
        self._members = ctx.members
        self._unsent: dict[int, None] = {}
        self._wake = AutoResetEvent()
        self._saved_digest = 0
        ctx.rpc.serve(Announce, self._on_announce)
        ctx.rpc.serve(News, lambda news, _: self._members.merge(news.rows))
        ctx.rpc.serve(SyncTable, self._on_sync)
        ctx.rpc.serve(MissedRows, lambda missed, _: self._merge_table(missed.rows))

    async def load(self) -> int:
        """Take the saved table, and give the incarnation that this disk last saw (0 if none)."""
        rows = await self._ctx.store.get(KEY, list[MemberState]) or []
        self._members.merge(row for row in rows if row.peer != self._ctx.me)
        return next((row.incarnation for row in rows if row.peer == self._ctx.me), 0)

    async def save(self, commit_delay_s: float = 0.0, with_downtimes: bool = False) -> bool:
        digest = self._members.digest
        if digest != self._saved_digest or (with_downtimes and len(self._members.alive()) < self._members.size):
            if not await self._ctx.store.put(KEY, self._members.table(), commit_delay_s):
                return False
            self._saved_digest = digest
        return True

    def announce(self, row: MemberState) -> None:
        self._ctx.spawn(ask_hub(self._ctx, Hub.NEWS, Announce([row]), hedge_s=0.3, timeout_s=1.0))

    async def sync_with(self, peer: int) -> bool:
        theirs = await self._ctx.rpc.call(peer, SyncTable(self._members.digests), 1.0, tries=3)
        if theirs is not None:
            self._merge_table(theirs.rows)
            known = set(theirs.rows)
            if missed := [row for row in self._members.differences(theirs.digests) if row not in known]:
                self._ctx.rpc.tell([peer], MissedRows(missed))
        return theirs is not None

    async def run(self) -> None:
        save_at = now() + SAVE_EVERY_S
        while True:
            if await self._wake.wait(SAVE_EVERY_S):
                self._broadcast()
                await asyncio.sleep(BATCH_S + self._ctx.health.slack_s / 2)
            if now() >= save_at:
                save_at = now() + SAVE_EVERY_S
                self._ctx.spawn(self.save(commit_delay_s=2.0, with_downtimes=True))

    def _broadcast(self) -> None:
        rows = [row for peer in self._unsent if (row := self._members.rows.get(peer))]
        self._unsent = {}
        # Those declared down are told too, so that they can refute.
        audience = [*self._members.alive(), *(row.peer for row in rows if not row.up)]
        for start in range(0, len(rows), ROWS_PER_DATAGRAM):
            self._ctx.rpc.tell(audience, News(rows[start : start + ROWS_PER_DATAGRAM]))

    def _on_announce(self, request: Announce, sender: int) -> bool:
        self._members.merge(request.rows)
        self._unsent.update(dict.fromkeys(row.peer for row in request.rows))
        self._wake.set()
        return True

    def _on_sync(self, request: SyncTable, sender: int) -> Differences:
        return Differences(self._members.digests, self._members.differences(request.digests))

    def _merge_table(self, rows: list[MemberState]) -> None:
        # After a split each side's table has the other's peers as down, and they would be slow to hear of it.
        declared_down = [row for row in rows if not row.up and self._members.is_alive(row.peer)]
        self._members.merge(rows)
        for row in declared_down:
            if self._members.rows.get(row.peer) == row:
                self._ctx.rpc.tell([row.peer], News([row]))
