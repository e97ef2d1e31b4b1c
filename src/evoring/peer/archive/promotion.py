"""Promotes leaders into the archive (P1): the best first, at the budget's pace, and all of them when the run ends.

A segment's owner decides, since it sees what the segment holds. The other holders step in, one after another, only at
the end: the owner's disk may be full.
"""

import asyncio
import math
from collections.abc import Callable

from evoring.peer.archive.budget import budget_of
from evoring.peer.archive.index import Index
from evoring.peer.archive.poll import LeaderPoll
from evoring.peer.archive.repair import Repair
from evoring.peer.archive.room import Room
from evoring.peer.archive.store import ArchiveStore, Label, Segment
from evoring.peer.archive.writes import Writer
from evoring.peer.consensus.reconfigure import has_slow_disks
from evoring.peer.consensus.register import Register
from evoring.peer.context import Context
from evoring.peer.membership.config import Span
from evoring.peer.ports import BEAT_S
from evoring.peer.storage.archive import Retention
from evoring.peer.waiting import AutoResetEvent, now

LOOK_EVERY_S = 2.0
PATIENT_LOOK_EVERY_S = 10.0  # on a full core, or at ease: more leaders then share each sync
STEP_IN_S = 2.0
HOLD_UP_THE_FINISH_S = 60.0
WITHOUT_ROOM_S = 6.0
BATCH_BYTES = 16_000_000


class Promoter:
    def __init__(
        self,
        ctx: Context,
        archive: ArchiveStore,
        register: Register,
        writer: Writer,
        repair: Repair,
        room: Room,
        index: Index,
        polls: LeaderPoll,
        elapsed_s: Callable[[], float],
    ) -> None:
        self._ctx = ctx
        self._archive = archive
        self._register = register
        self._writer = writer
        self._repair = repair
        self._room = room
        self._index = index
        self._polls = polls
        self._elapsed_s = elapsed_s
        self._ending_since = math.inf
        self._polled_for = math.inf  # the ending for which the floor was last raised as far as it goes
        self._idle_at = -math.inf  # when there was last no majority, or nothing to archive. The wait begins then
        self._wake = AutoResetEvent()
        register.listeners.append(self._note_the_ending)

    @property
    def is_busy(self) -> bool:
        """Whether the finish should wait. Peers may exit after it, so it does unless too few disks can be written."""
        if (waited_s := now() - max(self._ending_since, self._idle_at)) < 0:
            return False
        has_work = self._polled_for != self._ending_since or self._holds_unarchived()
        has_room = not self._ctx.store.trouble and self._repair.has_enough_holders()
        if self._polls.outcome.unarchived and has_room:
            return waited_s < HOLD_UP_THE_FINISH_S
        return waited_s < WITHOUT_ROOM_S and (has_work or self._polls.outcome.unarchived)

    def _holds_unarchived(self) -> bool:
        held = (span for span, segment in self._archive.segments.items() if segment.unarchived)
        return any(self._ctx.me in self._repair.holders(each) for each in held)

    async def run(self) -> None:
        while True:
            can_wait = (self._ctx.health.is_crowded or self._ctx.round_s == BEAT_S) and self._register.awaited
            await self._wake.wait(self._ctx.tick_in(PATIENT_LOOK_EVERY_S if can_wait else LOOK_EVERY_S))
            if self._polled_for != (ending_since := self._ending_since) < math.inf:
                await self._polls.refresh()
                self._polled_for = ending_since
            if self._ctx.members.margin < 0 or not (self._polls.outcome.unarchived or self._holds_unarchived()):
                self._idle_at = now()
            due = {span: labels for span in self._archive.segments if (labels := self._due(span))}
            promoted = await asyncio.gather(*(self._promote(span, labels) for span, labels in due.items()))
            if any(promoted) and self._ending_since < math.inf:
                if not any(map(self._due, self._archive.segments)):  # with many leaders a poll takes long
                    await self._polls.refresh()
                self._wake.set()

    def _note_the_ending(self) -> None:
        if self._register.awaited:
            self._ending_since = math.inf
        elif self._ending_since == math.inf:
            self._ending_since = now()
            self._wake.set()

    def _due(self, span: Span) -> list[Label]:
        segment = self._archive.segments[span]
        if not segment.unarchived or self._ctx.me not in (targets := self._repair.holders(span)):
            return []
        turn = targets.index(self._ctx.me)
        if now() - self._ending_since >= turn * STEP_IN_S:
            return self._within(segment, math.inf)
        # A peer that is still being repaired would take its own gaps for room, and so would one on a smaller side.
        if turn == 0 and self._ctx.members.margin >= 0 and self._repair.is_caught_up(span):
            budget = budget_of(self._ctx)
            return self._within(segment, budget.for_promotions(self._room.usual_bytes, self._elapsed_s()))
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
        """Enough pins are the acknowledgement. A slow disk's finish does not wait for the holders to sync that too."""
        peers = self._repair.holders(span)
        holders = await self._writer.raise_retention(labels, peers, Retention.PINNED)
        copied = [label for label in labels if self._repair.are_enough(span, holders.get(label.id, []))]
        archived = [each for each in copied if not self._ctx.members.placement.lack_a_machine(holders[each.id])]
        for score, id, *_ in (each for each in archived if not each.is_repeat):
            self._ctx.log("archived", id=id.hex(), fitness=score * self._ctx.sign + 0.0, holders=holders[id])
        if archived and self._ending_since < math.inf and has_slow_disks(self._ctx):
            self._index.add(each._replace(retention=Retention.ARCHIVED) for each in archived)
            self._ctx.spawn(self._polls.refresh())
        if archived:
            await self._writer.raise_retention(archived, peers, Retention.ARCHIVED)
        return bool(archived)
