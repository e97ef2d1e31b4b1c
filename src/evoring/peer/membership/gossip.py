"""Spreads changes of membership: by broadcast at once, and by comparing digests of the tables when that was missed.

Broadcasts go through a hub, which batches them, so 600 peers coming back cost some tens of broadcasts and not 600.
The hub sends each batch through the relay tree, and spaces the batches further apart in a larger ring.

While a wave of news is on its way, nearly any two tables differ in every bucket. So two peers that compare their tables
first name the rows that they have, and send each other only those that differ.
"""

import asyncio

from evoring.peer.context import Context
from evoring.peer.membership.members import MemberState, Stamp
from evoring.peer.rpc.calls import Message, Request
from evoring.peer.rpc.hubs import Hub, ask_hub
from evoring.peer.rpc.scatter_gather import DIRECT_PEERS, ScatterGather
from evoring.peer.waiting import AutoResetEvent, now

BATCH_S = 0.1
BATCH_PER_PEER_S = 0.0002
ROWS_PER_DATAGRAM = 16
MOST_DATAGRAMS = 4  # of one batch; a larger batch is one payload
SAVE_EVERY_S = 10.0
KEY = "members"


class Announce(Request[bool], frozen=True):
    rows: list[MemberState]


class News(Request[None], frozen=True):
    rows: list[MemberState]


class Differences(Message, frozen=True):
    rows: list[MemberState]  # those that the asker lacks, and all that are down
    lacked: list[int]  # the peers of the asker's stamps that this table does not have


class SyncTable(Request[Differences], frozen=True):
    digests: list[int]
    stamps: tuple[Stamp, ...] = ()  # of the asker's rows, at least in each bucket that differs


class AskDigests(Request[list[int]], frozen=True):
    pass


class MissedRows(Request[None], frozen=True):
    rows: list[MemberState]


class Gossip:
    def __init__(self, ctx: Context, scatter: ScatterGather) -> None:
        self._ctx = ctx
        self._scatter = scatter
        self._members = ctx.members
        self._unsent: dict[int, None] = {}
        self._wake = AutoResetEvent()
        self._saved_digest = 0
        self.saved_incarnations: int | None = None  # their digest
        ctx.rpc.serve(Announce, self._on_announce)
        scatter.subscribe(News, lambda news, _: self._members.merge(news.rows))
        ctx.rpc.serve(AskDigests, lambda *_: self._members.digests)
        ctx.rpc.serve(SyncTable, self._on_sync)
        ctx.rpc.serve(MissedRows, lambda missed, _: self._merge_table(missed.rows))

    async def load(self) -> int:
        """Take the saved table, and give the incarnation that this disk last saw (0 if none)."""
        rows = await self._ctx.store.get(KEY, list[MemberState]) or []
        self._members.merge(row for row in rows if row.peer != self._ctx.me)
        return next((row.incarnation for row in rows if row.peer == self._ctx.me), 0)

    async def save(self, commit_delay_s: float = 0.0, with_downtimes: bool = False) -> bool:
        digest, incarnations = self._members.digest, self._members.incarnations_digest
        if digest != self._saved_digest or (with_downtimes and len(self._members.alive()) < self._members.size):
            if not await self._ctx.store.put(KEY, self._members.table(), commit_delay_s):
                return False
            self._saved_digest, self.saved_incarnations = digest, incarnations
        return True

    def announce(self, row: MemberState) -> None:
        self._ctx.spawn(ask_hub(self._ctx, Hub.NEWS, Announce([row]), hedge_s=0.3, timeout_s=1.0))

    async def sync_if_different(self, peer: int) -> None:
        digests = await self._ctx.rpc.call(peer, AskDigests(), 1.0)
        if digests is not None and digests != self._members.digests:
            await self.sync_with(peer, self._members.differences(digests))

    async def sync_with(self, peer: int, rows: list[MemberState]) -> bool:
        """`rows` are those of this peer that may differ. Gives whether the other peer answered."""
        request = SyncTable(self._members.digests, tuple(row.stamp for row in rows))
        theirs = await self._ctx.rpc.call(peer, request, 1.0, tries=3)
        if theirs is not None:
            self._merge_table(theirs.rows)
            known, lacked = set(theirs.rows), set(theirs.lacked)
            differing = (row for row in self._members.table() if row.peer in lacked or not row.up)
            if missed := [row for row in differing if row not in known]:
                self._ctx.rpc.tell([peer], MissedRows(missed))
        return theirs is not None

    async def run(self) -> None:
        save_at = now() + SAVE_EVERY_S
        while True:
            if await self._wake.wait(SAVE_EVERY_S):
                self._broadcast()
                await asyncio.sleep(max(BATCH_S, BATCH_PER_PEER_S * self._members.size) + self._ctx.health.slack_s / 2)
            if now() >= save_at:
                save_at = now() + SAVE_EVERY_S
                self._ctx.spawn(self.save(commit_delay_s=2.0, with_downtimes=True))

    def _broadcast(self) -> None:
        rows = [row for peer in self._unsent if (row := self._members.rows.get(peer))]
        self._unsent = {}
        step = ROWS_PER_DATAGRAM if len(rows) <= MOST_DATAGRAMS * ROWS_PER_DATAGRAM else len(rows)
        for start in range(0, len(rows), step):
            self._scatter.broadcast(News(rows[start : start + step]))
        for row in rows:
            if not row.up:  # its peer is told too, so that it can refute that
                self._ctx.rpc.tell([row.peer], News([row]))

    def _on_announce(self, request: Announce, sender: int) -> bool:
        self._members.merge(request.rows)
        self._unsent.update(dict.fromkeys(row.peer for row in request.rows))
        self._wake.set()
        return True

    def _on_sync(self, request: SyncTable, sender: int) -> Differences:
        rows, stamps = self._members.rows, set(request.stamps)
        return Differences(
            [row for row in self._members.differences(request.digests) if not row.up or row.stamp not in stamps],
            [stamp[0] for stamp in request.stamps if stamp[0] not in rows or rows[stamp[0]].stamp != stamp],
        )

    def _merge_table(self, rows: list[MemberState]) -> None:
        # After a split each side's table has the other's peers as down, and they would be slow to hear of it.
        declared_down = [row for row in rows if not row.up and self._members.is_alive(row.peer)]
        self._members.merge(rows)
        if len(declared_down) > DIRECT_PEERS:  # every peer of this side may be doing the same
            declared_down = self._ctx.rng.sample(declared_down, DIRECT_PEERS)
        for row in declared_down:
            if self._members.rows.get(row.peer) == row:
                self._ctx.rpc.tell([row.peer], News([row]))
