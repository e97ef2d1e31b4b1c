"""Keeps a bundle on this disk while clients read it, one part in each request."""

import asyncio
import contextlib
import math
from dataclasses import dataclass, field

from evoring.model.errors import Unsure
from evoring.model.record import Bundle, Record
from evoring.peer.context import Context
from evoring.peer.replication.stock import at_hand
from evoring.peer.waiting import now, within

KEPT_S = 60.0  # after the last request
ENDED_S = 1.0  # after a request for its end, or an export would fill this disk
COLLECTED_S = 8.0  # by then its room is free again
PATIENCE_S = 2.0


@dataclass
class _Loan:
    record: Record
    ends: float
    is_settled: asyncio.Event = field(default_factory=asyncio.Event)
    refusal: Unsure | None = None


class Loans:
    def __init__(self) -> None:
        self._loans: dict[bytes, _Loan] = {}
        self._read_at = -math.inf

    def record_of(self, name: bytes) -> Record | None:
        return loan.record if (loan := self._loans.get(name)) else None

    async def read(self, ctx: Context, record: Record, bundle: Bundle, offset: int, size: int) -> bytes:
        """Of its file. Empty while it is on its way here. Raises Unsure."""
        if (loan := self._loans.get(bundle.name)) is None:
            loan = self._loans[bundle.name] = _Loan(record, 0.0)
            ctx.spawn(self._lend(ctx, loan)).add_done_callback(lambda _: self._end(bundle, loan))
        loan.ends = now() + KEPT_S
        await within(PATIENCE_S, loan.is_settled.wait())
        if loan.refusal:
            raise loan.refusal
        if not loan.is_settled.is_set():
            return b""
        if not (part := await ctx.bundles.read(bundle, offset, size)):
            self._end(bundle, loan)
            if ctx.bundles.has(bundle.name):  # otherwise it was damaged, and the next request fetches it again
                raise Unsure(f"this peer cannot read that part of the weights of {record.id.hex()}")
        self._read_at = now()
        if offset and offset + len(part) > bundle.size:
            loan.ends = now() + ENDED_S
        return part

    def _end(self, bundle: Bundle, loan: _Loan) -> None:
        if self._loans.get(bundle.name) is loan:
            del self._loans[bundle.name]

    async def _lend(self, ctx: Context, loan: _Loan) -> None:
        """The room that it needs may be taken by other loans. Those that nobody is reading then end early."""
        gives_up_at = (now() if len(self._loans) > 1 else self._read_at) + COLLECTED_S
        async with contextlib.AsyncExitStack() as held:
            while True:
                try:
                    await held.enter_async_context(at_hand(ctx, loan.record))
                    break
                except Unsure as error:
                    if now() > gives_up_at or now() - ctx.bundles.no_room_at > ENDED_S:
                        loan.refusal = error
                        break
                for other in (each for each in self._loans.values() if each.is_settled.is_set()):
                    other.ends = min(other.ends, now() + ENDED_S)
                await asyncio.sleep(ENDED_S / 2)
            loan.is_settled.set()
            while not loan.refusal and now() < loan.ends:
                await asyncio.sleep(ENDED_S)
