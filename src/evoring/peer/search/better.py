"""The archive keeps the better of two results, also if one is the best of a lineage, which only its maker has.

A submit does not wait for a maker that is down, and so may archive a worse result under the same id. Every peer
therefore tells the owners of its lineages' bests what it has. An owner that holds a worse result fetches the better,
and passes that on to the other holders. A peer tells them soon after a restart, or after it was believed down, and
then ever more seldom, but for ever: the submit's evaluation may take long. At first it also tells of former bests that
are still on its islands, as a lineage may have moved on during the silence or just after.
"""

import asyncio
import math
from collections import defaultdict
from collections.abc import Iterable

from evoring.model.record import Record
from evoring.peer.archive.index import Index
from evoring.peer.archive.store import ArchiveStore, Label, label_of
from evoring.peer.archive.writes import Writer
from evoring.peer.context import Context
from evoring.peer.replication.bundles import Got
from evoring.peer.rpc.calls import Request, transfer_timeout_s
from evoring.peer.search.earlier import FetchKept
from evoring.peer.search.islands import Islands
from evoring.peer.waiting import now

LOOK_EVERY_S = 5.0
LONGEST_PAUSE_S = 120.0


class Keeps(Request[None], frozen=True):
    results: list[Label]  # each with the size of its record alone


class BetterResults:
    def __init__(self, ctx: Context, islands: Islands, archive: ArchiveStore, writer: Writer, index: Index) -> None:
        self._ctx = ctx
        self._islands = islands
        self._archive = archive
        self._writer = writer
        self._index = index
        self._shown: dict[bytes, Label] = {}  # by id: the bests, and the former ones
        ctx.rpc.serve(Keeps, self._on_keeps)

    async def run(self) -> None:
        members = self._ctx.members
        version, told_at = members.mine.version, now()
        back_at = now() if self._islands.bests else -math.inf
        while True:
            self._note_the_bests()
            await asyncio.sleep(self._ctx.tick_in(LOOK_EVERY_S))
            if version != members.mine.version:  # as when it refutes that it is down
                version, back_at = members.mine.version, now()
            if now() - told_at >= min(told_at - back_at, LONGEST_PAUSE_S):
                told_at = now()
                self._note_the_bests()
                bests = {record.id for record in self._islands.bests.values()}
                self._tell_the_owners(self._shown if now() - back_at < 2 * LONGEST_PAUSE_S else bests)

    def _note_the_bests(self) -> None:
        self._shown = {id: result for id, result in self._shown.items() if id in self._islands}
        for record in self._islands.bests.values():
            self._shown[record.id] = label_of(record, self._ctx.sign)._replace(size_bytes=len(record.body))

    def _tell_the_owners(self, ids: Iterable[bytes]) -> None:
        """A leader has reached its holders already."""
        ctx, by_owner = self._ctx, defaultdict[int, list[Label]](list)
        for id in sorted(ids):
            if self._index.lacks(self._shown[id]):
                by_owner[[*self._able_holders(id), ctx.me][0]].append(self._shown[id])
        self._on_keeps(Keeps(by_owner.pop(ctx.me, [])), ctx.me)
        for owner, results in by_owner.items():
            ctx.rpc.tell([owner], Keeps(results))

    def _able_holders(self, id: bytes) -> list[int]:
        failing = self._ctx.members.failing_disks
        return [peer for peer in self._writer.nearest(id, len(failing)) if peer not in failing]

    def _on_keeps(self, request: Keeps, sender: int) -> None:
        for label in request.results:
            held = self._archive.label(label.id)
            if held and label.outdoes(held) and label.id not in self._archive.arriving:
                self._ctx.spawn(self._fetch(label.id, label.size_bytes, sender))

    async def _fetch(self, id: bytes, size_bytes: int, maker: int) -> None:
        with self._archive.expecting([id]):
            records = await self._ctx.rpc.call(maker, FetchKept(id), transfer_timeout_s(size_bytes))
            if records and (held := self._archive.label(id)):
                await self._keep(records[0], held, maker)

    async def _keep(self, record: Record, held: Label, maker: int) -> None:
        """An archived id is not shown as such while the better result lacks copies, so those do not wait for repair."""
        with self._ctx.bundles.holding([record.bundle]):
            if not held.is_archived:
                await self._archive.put([record], {record.id: held.retention}, sender=maker)
            elif await self._archive.obtain(record, held.retention, maker) == Got.HERE:
                able, due = self._able_holders(record.id), len(list(self._writer.nearest(record.id)))
                holders = (await self._writer.raise_retention([held], able[:due], held.retention)).get(record.id, ())
                if len(holders) == due and self._writer.has_enough_peers():  # or the maker tells of it again
                    await self._writer.write(record, submitted=True, others_wait=False)
