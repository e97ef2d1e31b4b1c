"""Reads the best from the register (P4). A hub does so once for all who are waiting."""

import asyncio

from evoring.peer.context import Context
from evoring.peer.ports import TICK_S
from evoring.peer.quorum.register import Committed, Register
from evoring.peer.quorum.run_state import Best, RunState
from evoring.peer.rpc.calls import Message, Request
from evoring.peer.rpc.hubs import Hub, ask_hub
from evoring.peer.waiting import Batcher, now

READ_SPACING_S = TICK_S / 2
FORWARD_SPACING_S = 0.01
READ_HEDGE_S = 0.2
REFUTE_S = 2.0


class Reading(Message, frozen=True):
    caught_up: bool
    best: Best | None


class ReadBest(Request[Reading], frozen=True):
    offer: Best | None


class BestReader:
    def __init__(self, ctx: Context, register: Register) -> None:
        self._ctx = ctx
        self._register = register
        self._reads = Batcher(ctx.spawn, self._read, lambda: ctx.tick_in(0.0, READ_SPACING_S))
        self._forwarded = Batcher(ctx.spawn, self._forward, lambda: FORWARD_SPACING_S)
        self._members_changed_at = float("-inf")
        ctx.members.listeners.append(self._on_change)
        ctx.rpc.serve(ReadBest, self._on_read)

    async def best(self) -> Best | None:
        """A peer that is wrongly declared down counts so until it refutes that. A refusal waits out such news."""
        began = now()
        while (reading := await self._forwarded.join(None)) is None or not reading.caught_up:
            if now() - min(began, self._members_changed_at) > REFUTE_S:
                raise self._register.no_majority()
            await asyncio.sleep(READ_SPACING_S)
        return reading.best

    def _on_change(self, peer: int) -> None:
        self._members_changed_at = now()

    async def _forward(self, wishes: list[None]) -> Reading | None:
        if self._ctx.members.margin < 0:
            return None
        reading = await ask_hub(
            self._ctx, Hub.BEST, ReadBest(self._register.run_state.best), READ_HEDGE_S, timeout_s=4.0
        )
        if reading is not None and not reading.caught_up and not self._ctx.health.is_overloaded:
            reading = await self._on_read(ReadBest(None), self._ctx.me)  # the hub may be behind a bad link
        return reading

    async def _on_read(self, request: ReadBest, sender: int) -> Reading:
        self._register.merge(RunState(best=request.offer))
        committed = await self._reads.join(None)
        return Reading(committed is not None, committed.run_state.best if committed else None)

    async def _read(self, wishes: list[None]) -> Committed | None:
        return await self._register.read_with_writeback(caught_up=True)
