"""Promotes leaders into the archive (P1): the best first, at the budget's pace, and all of them when the run ends.

A segment's owner decides, since it sees what the segment holds. The other holders step in, one after another, only at
the end: the owner's disk may be full.
"""

import asyncio
import math
from collections.abc import Callable

from evoring.peer.archive.budget import budget_of
from evoring.peer.archive.leaderboard import Leaderboard
from evoring.peer.archive.repair import Repair
from evoring.peer.archive.store import ArchiveStore, Label, Segment
from evoring.peer.archive.writes import Writer
from evoring.peer.context import Context
from evoring.peer.membership.config import Span
from evoring.peer.quorum.register import Register
from evoring.peer.storage.archive import Retention
from evoring.peer.waiting import AutoResetEvent, now

LOOK_EVERY_S = 2.0
STEP_IN_S = 2.0
HOLD_UP_THE_FINISH_S = 6.0
BATCH_BYTES = 16_000_000


class Promoter:
    def __init__(
        self,
        ctx: Context,
        archive: ArchiveStore,
        register: Register,
        writer: Writer,
        repair: Repair,
        leaderboard: Leaderboard,
        elapsed_s: Callable[[], float],
    ) -> None:
        self._ctx = ctx
        self._archive = archive
        self._register = register
        self._writer = writer
        self._repair = repair
        self._leaderboard = leaderboard
        self._elapsed_s = elapsed_s
        self._ending_since = math.inf
        self._wake = AutoResetEvent()
        register.listeners.append(self._on_run_state)

    @property
    def is_busy(self) -> bool:
        """Whether the finish should wait. Not for long: no leader is displaced after it, and promotion goes on."""
        if not 0 <= now() - self._ending_since < HOLD_UP_THE_FINISH_S or self._ctx.store.trouble:
            return False
        held = (span for span, segment in self._archive.segments.items() if segment.unarchived)
        return any(self._ctx.me in self._repair.targets(span) for span in held)

    async def run(self) -> None:
        raised_for = math.inf
        while True:
            await self._wake.wait(self._ctx.tick_in(LOOK_EVERY_S))
            if raised_for != self._ending_since < math.inf and any(map(self._due, list(self._archive.segments))):
                raised_for = self._ending_since
                await self._leaderboard.raise_floor()
            due = {span: labels for span in self._archive.segments if (labels := self._due(span))}
            promoted = await asyncio.gather(*(self._promote(span, labels) for span, labels in due.items()))
            if any(promoted) and self._ending_since < math.inf:
                self._wake.set()

    def _on_run_state(self) -> None:
        if self._register.awaited:
            self._ending_since = math.inf
        elif self._ending_since == math.inf:
            self._ending_since = now()
            self._wake.set()

    def _due(self, span: Span) -> list[Label]:
        segment = self._archive.segments[span]
        if not segment.unarchived or self._ctx.me not in (targets := self._repair.targets(span)):
            return []
        turn = targets.index(self._ctx.me)
        if now() - self._ending_since >= turn * STEP_IN_S:
            return self._within(segment, math.inf)
        # A peer that is still being repaired would take its own gaps for room.
        if turn == 0 and self._repair.is_caught_up(span):
            budget = budget_of(self._ctx)
            return self._within(segment, budget.for_promotions(self._archive.largest_bytes, self._elapsed_s()))
        return []

    def _within(self, segment: Segment, allowed_bytes: float) -> list[Label]:
        """Those that are pinned already, by a promotion or a submit that was cut short, need no more room."""
        room_bytes = min(allowed_bytes - segment.pinned_bytes, BATCH_BYTES)
        due = []
        for label in sorted(segment.unarchived.values(), reverse=True):
            if label.retention == Retention.LEADER:
                room_bytes -= min(label.size_bytes, BATCH_BYTES)
            if label.retention == Retention.PINNED or room_bytes >= 0:
                due.append(label)
        return due

    async def _promote(self, span: Span, labels: list[Label]) -> bool:
        holders = await self._writer.promote([label.id for label in labels], self._repair.targets(span))
        for label in labels:
            if label.id in holders:
                fitness = label.score * self._ctx.sign + 0.0
                self._ctx.log("archived", id=label.id.hex(), fitness=fitness, holders=holders[label.id])
        return bool(holders)
