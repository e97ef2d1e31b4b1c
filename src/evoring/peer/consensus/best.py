"""Reads the best from the register (P4). A hub does so once for all who are waiting.

It asks the committee whether anything has changed since its last read, and polls the ring only if so.
"""

import asyncio

from evoring.peer.consensus.register import Register
from evoring.peer.consensus.run_state import Best, RunState
from evoring.peer.context import Context
from evoring.peer.rpc.calls import Message, Request
from evoring.peer.rpc.hubs import SMALL_RING, Hub, ask_hub
from evoring.peer.waiting import Batcher, now

FORWARD_SPACING_S = 0.004
CONFIRM_SPACING_S = 0.008
CONFIRM_SHARE, POLL_SHARE = (
    1 / 16,
    1 / 4,
)  # of the slack, between two rounds: a quarter of a round trip, and a whole one
RETRY_S = 0.1
READ_HEDGE_S = 0.1
SILENT_S = 0.1  # once the committee has been awaited for so long in vain, the next readers go straight to a poll
REFUTE_S = 2.0


class Reading(Message, frozen=True):
    caught_up: bool
    best: Best | None = None
    has_changed: bool = True  # since the asker last read it; if not, `best` is left out


class ReadBest(Request[Reading], frozen=True):
    confirmed: tuple[float, bytes] | None
    offer: Best | None


class BestReader:
    def __init__(self, ctx: Context, register: Register) -> None:
        self._ctx = ctx
        self._register = register
        self._confirmed: Best | None = None  # the last that this peer has read
        self._confirmations = Batcher(ctx.spawn, self._confirm, lambda: self._spacing_s(CONFIRM_SHARE))
        self._reads = Batcher(ctx.spawn, self._read, lambda: self._spacing_s(POLL_SHARE) + ctx.members.size / 6000)
        self._forwarded = Batcher(ctx.spawn, self._forward, lambda: FORWARD_SPACING_S)
        self._is_committee_silent = False
        self._members_changed_at = float("-inf")
        ctx.members.listeners.append(self._on_change)
        ctx.rpc.serve(ReadBest, self._on_read)

    async def best(self) -> Best | None:
        """A peer that is wrongly declared down counts so until it refutes that. A refusal waits out such news."""
        began = now()
        while (reading := await self._forwarded.join(None)) is None:
            if now() - min(began, self._members_changed_at) > REFUTE_S:
                raise self._register.no_majority()
            await asyncio.sleep(RETRY_S)
        return reading.best

    def _spacing_s(self, share: float) -> float:
        """The slower the ring, the more readers share each round."""
        health = self._ctx.health
        return max(CONFIRM_SPACING_S, health.readers_slack_s * (1 if health.is_crowded else share), health.loss_s)

    @property
    def _may_poll(self) -> bool:
        """In a hub's place. A large ring that waits for a voter after a power cut would be polled for every read."""
        return not self._ctx.health.is_crowded and (self._register.caught_up or self._ctx.members.size <= SMALL_RING)

    def _on_change(self, peer: int) -> None:
        self._members_changed_at = now()

    async def _forward(self, wishes: list[None]) -> Reading | None:
        if self._ctx.members.margin < 0:
            return None
        confirmed, best = self._confirmed, self._register.run_state.best
        rank = (confirmed.score, confirmed.id) if confirmed else None
        request = ReadBest(rank, best if best and (confirmed is None or best > confirmed) else None)
        reading = await ask_hub(self._ctx, Hub.BEST, request, READ_HEDGE_S, timeout_s=4.0)
        if reading is not None and not reading.caught_up and self._may_poll:
            reading = await self._on_read(request, self._ctx.me)  # the hub may be behind a bad link
        if reading is None or not reading.caught_up:
            return None
        self._confirmed = reading.best if reading.has_changed else confirmed
        return Reading(True, self._confirmed)

    async def _on_read(self, request: ReadBest, sender: int) -> Reading:
        if request.offer:
            self._register.merge(RunState(best=request.offer))
        confirmation = self._confirmations.join(None)  # if it is not awaited, it shows when the committee is back
        run_state = (None if self._is_committee_silent else await confirmation) or await self._reads.join(None)
        if run_state is None or run_state.best_rank == request.confirmed:
            return Reading(run_state is not None, has_changed=False)
        return Reading(True, run_state.best)

    async def _confirm(self, wishes: list[None]) -> RunState | None:
        """Where packets are lost, too few would answer the one try."""
        health, began = self._ctx.health, now()
        run_state = None if health.loss_s else await self._register.confirm()
        self._is_committee_silent = run_state is None and now() - began > SILENT_S and not health.is_crowded
        return run_state

    async def _read(self, wishes: list[None]) -> RunState | None:
        committed = await self._register.read_with_writeback(caught_up=True)
        return committed.run_state if committed else None
