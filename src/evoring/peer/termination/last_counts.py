"""Sees to it that a status which says "finished" has every peer's last counts.

The finish travels faster than the token, which may be two laps behind it. So a peer that lacks some last rows polls for
them. A peer that is done tells its row to a few others at once, in case it goes down before the token comes.
"""

import asyncio

from evoring.peer.context import Context
from evoring.peer.membership import peerset
from evoring.peer.quorum.register import Register
from evoring.peer.rpc.scatter_gather import Query, ScatterGather
from evoring.peer.termination.progress import ProgressSnapshot, ProgressTable, Row
from evoring.peer.termination.token import TokenRing

PEERS_TOLD = 3


class LastRows(Query[list[Row]], frozen=True):
    """Each peer answers for itself, and for those that are down."""

    peers: bytes

    def combine(self, answers: list[list[Row]]) -> list[Row]:
        rows = sorted((row for answer in answers for row in answer), key=lambda row: (row.incarnation, row.tick))
        return list({row.peer: row for row in rows}.values())


class LastCounts:
    def __init__(
        self, ctx: Context, register: Register, scatter: ScatterGather, progress: ProgressTable, token: TokenRing
    ) -> None:
        self._ctx = ctx
        self._register = register
        self._scatter = scatter
        self._progress = progress
        self._token = token
        self._was_done = False
        self._poll: asyncio.Task[None] | None = None
        self._polled_under = -1  # this version of the rules
        register.listeners.append(self._tell_when_done)
        ctx.rpc.serve(LastRows, self._on_poll)

    async def gather(self) -> None:
        """Callers share a poll. Peers that are down are asked about once for each finish."""
        lacking, version = self._lacking() if self._register.finished else [], self._ctx.config.rules_version
        if self._poll is None or self._poll.done():
            if not any(self._polled_under < version or self._ctx.members.is_alive(peer) for peer in lacking):
                return
            self._poll, self._polled_under = self._ctx.spawn(self._ask_for(lacking)), version
        await asyncio.shield(self._poll)

    def _lacking(self) -> list[int]:
        config, rows = self._ctx.config, self._progress.rows
        others = (peer for peer in self._register.unretired if peer != self._ctx.me)
        return [peer for peer in others if peer not in rows or rows[peer].done_under < config.rules_version]

    async def _ask_for(self, peers: list[int]) -> None:
        replies = await self._scatter.poll(LastRows(peerset.pack(peerset.of(peers))))
        self._progress.merge(ProgressSnapshot(replies.answer, 0.0, []))

    def _on_poll(self, query: LastRows, sender: int) -> list[Row]:
        asked, ctx = peerset.unpack(query.peers), self._ctx
        rows = (row for row in self._progress.snapshot().rows if row.peer in asked)
        return [row for row in rows if row.peer == ctx.me or not ctx.members.is_alive(row.peer)]

    def _tell_when_done(self) -> None:
        was_done, self._was_done = self._was_done, self._ctx.me in peerset.unpack(self._register.run_state.done)
        if self._was_done and not was_done:
            self._token.tell(self._ctx.members.others(PEERS_TOLD))
