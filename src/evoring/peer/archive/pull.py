"""Moves entries from a holder to a peer that lacks them, one batch at a time, so that the link sets the pace (P1).

No batch waits for a sync of its own. A sender with a slow disk is told what will be asked for next and reads that
ahead, and a receiver with one pulls on while it syncs.
"""

import asyncio
import itertools
from collections import Counter
from collections.abc import Callable

from evoring.model.record import Record
from evoring.peer.archive.budget import LEAST_CHARGE_BYTES, charge
from evoring.peer.archive.read_ahead import WINDOW_BYTES, ReadAhead
from evoring.peer.archive.store import ArchiveStore, Label
from evoring.peer.archive.write_behind import WriteBehind
from evoring.peer.context import Context
from evoring.peer.membership.config import Span
from evoring.peer.rpc.calls import Request, transfer_timeout_s
from evoring.peer.storage.store import QUICK_PATIENCE_S
from evoring.peer.waiting import now

PULL_BYTES = 800_000
SMALL_PULL_BYTES = 20_000
PULL_ENTRIES = 32
AHEAD_ENTRIES = 32  # each batch looks only this far beyond what is on its way, so a turn takes linear time
PULL_TURN_S = 4.0
OVERDUE_S = 5.0  # then another sender is asked for the same entries


class Pull(Request[list[Record]], frozen=True):
    """Answered with those that the sender has, as far as PULL_BYTES allows."""

    traffic = "repair"
    segment: Span
    ids: list[bytes]


class WillPull(Request[None], frozen=True):
    traffic = "repair"
    segment: Span
    ids: list[bytes]


class Puller:
    def __init__(self, ctx: Context, archive: ArchiveStore) -> None:
        self.read_ahead = ReadAhead(ctx)  # by segment and receiver
        self._ctx = ctx
        self._archive = archive
        self._under_way: list[tuple[int, float, list[bytes]]] = []  # each pull's sender, start and ids
        ctx.rpc.serve(Pull, self._on_pull)
        ctx.rpc.serve(WillPull, self._on_will_pull)

    def is_wanted(self, label: Label) -> bool:
        return self._archive.lacks(label.score, label.id) and not self._archive.is_displaced(label)

    async def take_a_turn(
        self, span: Span, lacking: list[Label], sender: int, patience_s: float, on_failure: Callable[[], None]
    ) -> bool:
        """Pulls for PULL_TURN_S, and at least until the first batch is synced. False if this disk fails.

        `patience_s` is that of the sender's disk.
        """
        archive, writes, turn_ends = self._archive, WriteBehind(self._ctx), now() + PULL_TURN_S
        retentions = {label.id: label.retention for label in lacking}
        announced: set[bytes] = set()
        everything, cursor = lacking, AHEAD_ENTRIES
        lacking = everything[:cursor]
        while lacking and (now() < turn_ends or (writes.begun and not writes.ended)):
            unasked = self._unasked(lacking, sender)
            upcoming = unasked or lacking  # this sender may be the next to be asked for what another was
            if patience_s > QUICK_PATIENCE_S and upcoming[0].id not in announced:
                announced = self._announce(span, upcoming + everything[cursor:], sender)
            if wanted := unasked[:PULL_ENTRIES]:
                if not (records := await self._pull(span, wanted, sender, patience_s)):
                    on_failure()
                    break
                size_bytes = sum(charge(len(record.body)) for record in records)
                if not await writes.add(archive.put(records, retentions), size_bytes):
                    return False
            elif not await writes.end():
                return False
            elif any(map(self.is_wanted, lacking)):
                await asyncio.sleep(0.05)  # the rest is on its way from others
            lacking = list(filter(self.is_wanted, lacking))
            free = len(self._unasked(lacking, sender))
            while free < AHEAD_ENTRIES and cursor < len(everything):
                more = list(filter(self.is_wanted, everything[cursor : (cursor := cursor + PULL_ENTRIES)]))
                lacking, free = lacking + more, free + len(self._unasked(more, sender))
        return await writes.end()

    def _unasked(self, lacking: list[Label], sender: int) -> list[Label]:
        """A holder whose disk hangs goes on offering its entries, and must not keep them from a holder that works."""
        late = (ids for peer, began, ids in self._under_way if peer != sender and now() - began > OVERDUE_S)
        overdue = Counter(itertools.chain.from_iterable(late))
        return [each for each in lacking if self._archive.arriving[each.id] <= overdue[each.id]]

    def _announce(self, span: Span, labels: list[Label], sender: int) -> set[bytes]:
        starts = itertools.accumulate((each.size_bytes for each in labels), initial=0)
        ids = [each.id for each, start in zip(labels, starts, strict=False) if start < WINDOW_BYTES]
        self._ctx.rpc.tell([sender], WillPull(span, ids))
        return set(ids)

    async def _pull(self, span: Span, wanted: list[Label], sender: int, patience_s: float) -> list[Record] | None:
        """A small reply is a datagram. Until a lost one is given up or overdue, no other peer is asked for these."""
        ids, sizes = [each.id for each in wanted], [each.size_bytes for each in wanted]
        may_be_small = sum(sizes) < SMALL_PULL_BYTES or max(sizes) <= LEAST_CHARGE_BYTES  # a label gives no less
        tries = min(16, 16 * SMALL_PULL_BYTES // sum(sizes)) if may_be_small else 1
        timeout_s = transfer_timeout_s(PULL_BYTES + max(sizes)) + patience_s
        self._under_way.append(pull := (sender, now(), ids))
        try:
            with self._archive.expecting(ids):
                return await self._ctx.rpc.call(sender, Pull(span, ids), timeout_s / tries, tries)
        finally:
            self._under_way.remove(pull)

    def _on_will_pull(self, request: WillPull, sender: int) -> None:
        async def read(ids: list[bytes], room_bytes: int) -> dict[bytes, Record]:
            return {each.id: each for each in await self._archive.get(self._archive.first_that_fit(ids, room_bytes))}

        self.read_ahead.begin((request.segment, sender), request.ids, read)

    async def _on_pull(self, request: Pull, sender: int) -> list[Record]:
        archive, ids = self._archive, self._archive.first_that_fit(request.ids, PULL_BYTES)
        read = await self.read_ahead.take((request.segment, sender), ids, PULL_BYTES)
        current = [record for record in read if record.fitness * self._ctx.sign == archive.score(record.id)]
        return current or await archive.get(ids)
