"""Keeps a bundle on this disk while clients read it, one part in each request."""

import asyncio
import contextlib
from dataclasses import dataclass, field

from evoring.model.errors import Unsure
from evoring.model.record import Bundle, Record
from evoring.peer.context import Context
from evoring.peer.copies.bundles import RESERVE_BYTES
from evoring.peer.copies.stock import at_hand
from evoring.peer.waiting import now, within

KEPT_S = 60.0  # after the last request
PATIENCE_S = 2.0
ROOM_S = 10.0  # for other loans to fall idle, and for their files to be deleted


@dataclass
class _Loan:
    record: Record
    ends: float
    is_settled: asyncio.Event = field(default_factory=asyncio.Event)
    is_recalled: asyncio.Event = field(default_factory=asyncio.Event)
    refusal: Unsure | None = None


class Loans:
    def __init__(self) -> None:
        self._loans: dict[bytes, _Loan] = {}

    def record_of(self, name: bytes) -> Record | None:
        return loan.record if (loan := self._loans.get(name)) else None

    async def read(self, ctx: Context, record: Record, bundle: Bundle, offset: int, size: int) -> bytes:
        """Of its file. Empty while it is on its way here. Raises Unsure."""
        if (loan := self._loans.get(bundle.name)) is None:
            others = list(self._loans.values())
            loan = self._loans[bundle.name] = _Loan(record, 0.0)
            ctx.spawn(_lend(ctx, loan, bundle, others)).add_done_callback(lambda _: self._end(bundle, loan))
        loan.ends = now() + KEPT_S
        await within(PATIENCE_S, loan.is_settled.wait())
        if loan.refusal:
            raise loan.refusal
        if not loan.is_settled.is_set():
            return b""
        if not (part := await ctx.bundles.port.read(bundle, offset, size)):
            self._end(bundle, loan)
            if ctx.bundles.has(bundle.name):  # otherwise it was damaged, and the next request fetches it again
                raise Unsure(f"this peer cannot read that part of the weights of {record.id.hex()}")
        return part

    def _end(self, bundle: Bundle, loan: _Loan) -> None:
        if self._loans.get(bundle.name) is loan:
            del self._loans[bundle.name]


async def _lend(ctx: Context, loan: _Loan, bundle: Bundle, others: list[_Loan]) -> None:
    if others and not ctx.bundles.has(bundle.name):
        await within(ROOM_S, _make_room(ctx, bundle, others))
    async with contextlib.AsyncExitStack() as held:
        try:
            await held.enter_async_context(at_hand(ctx, loan.record))
        except Unsure as error:
            loan.refusal = error
        loan.is_settled.set()
        while not (loan.refusal or loan.is_recalled.is_set()) and now() < loan.ends:
            await within(loan.ends - now() + 1, loan.is_recalled.wait())


async def _make_room(ctx: Context, bundle: Bundle, others: list[_Loan]) -> None:
    """A client may read more weights in a minute than the disk holds. Those that nobody is reading then give way."""
    while await ctx.bundles.port.free_bytes() < RESERVE_BYTES + bundle.size:
        for each in others:
            if now() > each.ends - KEPT_S + PATIENCE_S and each.is_settled.is_set():
                each.is_recalled.set()
        await asyncio.sleep(PATIENCE_S / 4)
