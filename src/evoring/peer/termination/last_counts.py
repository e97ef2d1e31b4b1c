"""Sees to it that a status which says "finished" has every peer's last counts.

The finish travels faster than the token, which may be two laps behind it. So a peer that lacks some last rows polls for
them. A peer that is done tells its row to a few others at once, in case it goes down before the token comes. One that
has just restarted may lack its own row, so any peer answers for those that could not answer for themselves.
"""

import asyncio

from evoring.peer.context import Context
from evoring.peer.membership import peerset
from evoring.peer.membership.peerset import PeerSet
from evoring.peer.quorum.register import Register
from evoring.peer.rpc.scatter_gather import Query, ScatterGather
from evoring.peer.termination.progress import ProgressSnapshot, ProgressTable, Row
from evoring.peer.termination.token import TokenRing
from evoring.peer.waiting import until, within

PEERS_TOLD = 3
CATCH_UP_S = 1.0


class LastRows(Query[list[Row]], frozen=True):
    peers: bytes
    from_anyone: bool = False  # or else each peer answers only for itself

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
        register.listeners.append(self._tell_when_done)
        ctx.rpc.serve(LastRows, self._on_poll)

    async def gather(self) -> None:
        """Callers share a poll, and there is another for as long as any row is lacking."""
        if self._register.finished and self._lacking():
            if self._poll is None or self._poll.done():
                self._poll = self._ctx.spawn(self._ask())
            await asyncio.shield(self._poll)

    def _lacking(self) -> PeerSet:
        version = self._ctx.config.rules_version
        known = peerset.of(row.peer for row in self._progress.snapshot().rows if row.done_under >= version)
        return self._register.unretired - known

    async def _ask(self) -> None:
        """Until it has caught up, a peer may know of nobody to ask."""
        register = self._register
        await within(CATCH_UP_S, until(register.listeners, lambda: register.caught_up))
        for from_anyone in (False, True):
            if lacking := self._lacking():
                replies = await self._scatter.poll(LastRows(peerset.pack(lacking), from_anyone))
                self._progress.merge(ProgressSnapshot(replies.answer, 0.0, []))

    def _on_poll(self, query: LastRows, sender: int) -> list[Row]:
        asked = peerset.unpack(query.peers)
        rows = (row for row in self._progress.snapshot().rows if row.peer in asked)
        return [row for row in rows if query.from_anyone or row.peer == self._ctx.me]

    def _tell_when_done(self) -> None:
        was_done, self._was_done = self._was_done, self._ctx.me in peerset.unpack(self._register.run_state.done)
        if self._was_done and not was_done:
            self._token.tell(self._ctx.members.others(PEERS_TOLD))
