"""Getting an entry acknowledged (P1).

An entry is acknowledged once the first peers that answer, from its key clockwise, have synced it. A stand-in for a
dead or slow peer is a full replica. The owner normally coordinates, but any peer may, so one bad link blocks nothing.
"""

import itertools
from collections.abc import Callable

from evoring.model.record import Record
from evoring.peer.archive.shelf import Shelf
from evoring.peer.context import Context
from evoring.peer.quorum.facts import Champion, Facts
from evoring.peer.quorum.register import Register
from evoring.peer.ring.placement import segment_of
from evoring.peer.ring.rpc import Request, transfer_timeout_s
from evoring.peer.waiting import first_successes

SPARE_HOLDERS = 12
HEDGE_S = 0.5
PATIENCE_S = 0.3  # long enough to share the sync of the holder's next batch of results
HEDGE_BYTES_PER_S = 5e6


class Keep(Request[bool], frozen=True):
    traffic = "archive"
    record: Record
    patience_s: float


class Coordinate(Request[list[int]], frozen=True):
    """Answered with the holders, or with none if too few synced it."""

    traffic = "archive"
    record: Record
    patience_s: float


class Writer:
    def __init__(self, ctx: Context, shelf: Shelf, register: Register) -> None:
        self.on_migrant: Callable[[Record], None] = lambda record: None
        self._ctx = ctx
        self._shelf = shelf
        self._register = register
        ctx.rpc.serve(Keep, self._keep)
        ctx.rpc.serve(Coordinate, self._coordinate)

    def has_enough_peers(self) -> bool:
        return len(self._ctx.members.alive()) >= self._register.copies

    async def archive(self, record: Record, urgent: bool) -> list[int] | None:
        """The peers that have synced the record, if they are enough."""
        request = Coordinate(record, 0.0 if urgent else PATIENCE_S)

        async def through(peer: int) -> list[int] | None:
            return await self._ctx.rpc.call(peer, request, transfer_timeout_s(len(record.body))) or None

        owner = self._ctx.members.owner_of(record.id)
        coordinators = [self._ctx.me] if owner in (self._ctx.me, *self._ctx.members.suspects) else [owner, self._ctx.me]
        attempts = (self._ctx.spawn(through(peer)) for peer in coordinators)
        for holders in await first_successes(attempts, 1, 1.5 * _hedge_s(request)):
            self.offer(record)
            return holders
        return None

    def offer(self, record: Record) -> None:
        """Put forward as the best an entry that is known to have all its copies."""
        score, best = record.fitness * self._ctx.sign + 0.0, self._register.facts.best
        if best is None or (score, record.id) > (best.score, best.id):
            self._register.learn(Facts(best=Champion(score, record.id, record.open().structure)))

    async def _coordinate(self, request: Coordinate, sender: int) -> list[int]:
        record, keep = request.record, Keep(request.record, request.patience_s)

        async def keep_on(peer: int) -> int | None:
            return peer if await self._ctx.rpc.call(peer, keep, transfer_timeout_s(len(record.body))) else None

        copies = self._register.copies
        nearest = self._ctx.members.holders(segment_of(record.id, self._ctx.run.peers))
        attempts = (self._ctx.spawn(keep_on(peer)) for peer in list(itertools.islice(nearest, copies + SPARE_HOLDERS)))
        holders = await first_successes(attempts, copies, _hedge_s(request))
        if len(holders) < copies:
            return []
        self.offer(record)
        return sorted(holders)

    async def _keep(self, request: Keep, sender: int) -> bool:
        record = request.record
        is_new = self._shelf.score(record.id) is None
        if not await self._shelf.put([record], request.patience_s):
            return False
        if is_new and self._register.facts.finished:
            self._ctx.log("late_result", id=record.id.hex())
        if is_new and self._ctx.members.owner_of(record.id) == self._ctx.me:
            self.on_migrant(record)
        return True


def _hedge_s(request: Coordinate) -> float:
    return HEDGE_S + request.patience_s + len(request.record.body) / HEDGE_BYTES_PER_S
