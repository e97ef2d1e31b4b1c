"""Reads the best from the register (P4). A hub does so once for all who are waiting."""

import asyncio

from evoring.peer.context import Context
from evoring.peer.ports import BEAT_S
from evoring.peer.quorum.facts import Champion, Facts
from evoring.peer.quorum.register import Register, Settled
from evoring.peer.ring.hubs import Hub, ask_hub
from evoring.peer.ring.rpc import Message, Request
from evoring.peer.waiting import SharedRounds, now

READ_SPACING_S = BEAT_S / 2
FORWARD_SPACING_S = 0.01
READ_HEDGE_S = 0.2
REFUTE_S = 2.0


class Reading(Message, frozen=True):
    sure: bool
    best: Champion | None


class ReadBest(Request[Reading], frozen=True):
    offer: Champion | None


class BestReader:
    def __init__(self, ctx: Context, register: Register) -> None:
        self._ctx = ctx
        self._register = register
        self._reads = SharedRounds(ctx.spawn, self._read, lambda: ctx.beat_in(0.0, READ_SPACING_S))
        self._forwarded = SharedRounds(ctx.spawn, self._forward, lambda: FORWARD_SPACING_S)
        self._presence_changed_at = float("-inf")
        ctx.members.listeners.append(self._on_change)
        ctx.rpc.serve(ReadBest, self._on_read)

    async def best(self) -> Champion | None:
        """A peer that is wrongly accused counts as down until it refutes that, so a refusal waits out such news."""
        began = now()
        while (reading := await self._forwarded.join(None)) is None or not reading.sure:
            if now() - min(began, self._presence_changed_at) > REFUTE_S:
                raise self._register.no_majority()
            await asyncio.sleep(READ_SPACING_S)
        return reading.best

    def _on_change(self, peer: int) -> None:
        self._presence_changed_at = now()

    async def _forward(self, wishes: list[None]) -> Reading | None:
        if self._ctx.members.margin < 0:
            return None
        reading = await ask_hub(self._ctx, Hub.BEST, ReadBest(self._register.facts.best), READ_HEDGE_S, timeout_s=4.0)
        if reading is not None and not reading.sure and not self._ctx.health.is_overloaded:
            reading = await self._on_read(ReadBest(None), self._ctx.me)  # the hub may be behind a bad link
        return reading

    async def _on_read(self, request: ReadBest, sender: int) -> Reading:
        self._register.learn(Facts(best=request.offer))
        settled = await self._reads.join(None)
        return Reading(settled is not None, settled.facts.best if settled else None)

    async def _read(self, wishes: list[None]) -> Settled | None:
        return await self._register.settle(sure=True)
