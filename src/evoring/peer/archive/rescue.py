"""Copies acknowledged entries over a link that is too poor for ordinary repair (P1).

Where a fifth of the packets are lost, a stream carries next to nothing, and what it does carry waits behind leaders and
islands. So here every message fits a datagram, and is repeated by itself. No piece that has arrived is fetched again,
and no time limit depends on what an entry weighs. A lost datagram is repeated within a few round trips, so the link
sets the pace, and no timer.

A process that waits to be let in copies them in the same way from a member that has too few peers in reach. Without a
majority it gets no id, but it can still outlive that member.
"""

import asyncio
import heapq
import math
from collections.abc import Iterator

from evoring.model.record import Record
from evoring.peer.archive.store import BUCKETS, ArchiveStore, Label, Rank, Segment, bucket_of
from evoring.peer.context import Context
from evoring.peer.membership.config import Span
from evoring.peer.rpc.calls import ANYONE, Message, Reply, Request, Stranger
from evoring.peer.storage.archive import Retention
from evoring.peer.waiting import now

PAGE_LABELS = 24
PIECE_BYTES = 900
PIECES_AT_ONCE = 64
ENTRIES_AT_ONCE = 8
QUICK_TRY_S = 0.002  # beyond two round trips
QUICK_TRIES = 8
TRY_S = 0.1
TRIES = 30
KEPT_S = 5.0
SHELTER_EVERY_S = 10.0


class ListAcknowledged(Request[list[Label]], frozen=True):
    """Answered with the best few below that rank."""

    traffic = "repair"
    segment: Span
    buckets: list[int]
    below: Rank | None


class Piece(Message, frozen=True):
    part: Record  # whose body is only that piece
    size_bytes: int  # of the whole body


class GetPiece(Request[list[Piece]], frozen=True):
    traffic = "repair"
    id: bytes
    offset: int


class Rescue:
    def __init__(self, ctx: Context, archive: ArchiveStore) -> None:
        self._ctx = ctx
        self._archive = archive
        self._under_way: set[tuple[Span, int]] = set()
        self._fetching: set[bytes] = set()
        self._entries = asyncio.Semaphore(ENTRIES_AT_ONCE)
        self._calls = asyncio.Semaphore(PIECES_AT_ONCE)
        self._read: dict[bytes, tuple[Record, float]] = {}  # that others are fetching, and when one last asked
        self._shelters_at: dict[str, float] = {}  # by address: when to copy from it again
        ctx.rpc.serve(ListAcknowledged, self._on_list)
        ctx.rpc.serve(GetPiece, self._on_get_piece)

    def begin(self, span: Span, buckets: list[int], source: int) -> None:
        """A crowded peer's timeouts are no fault of the link."""
        if (span, source) not in self._under_way and not self._ctx.health.is_crowded:
            self._under_way.add((span, source))
            self._ctx.spawn(self._copy(span, buckets, source))

    def shelter(self, address: str) -> None:
        if self._ctx.is_applicant and now() >= self._shelters_at.get(address, 0.0):
            self._shelters_at[address] = math.inf
            self._ctx.spawn(self._shelter(address))

    async def _shelter(self, address: str) -> None:
        for span in self._ctx.config.spans:
            await self._copy(span, list(range(BUCKETS)), Stranger(address))
        self._shelters_at[address] = now() + SHELTER_EVERY_S

    def forget_what_was_read(self) -> None:
        self._read = {id: each for id, each in self._read.items() if now() - each[1] < KEPT_S}

    async def _copy(self, span: Span, buckets: list[int], source: int) -> None:
        below, goes_on = None, True
        while goes_on and (page := await self._ask(source, ListAcknowledged(span, buckets, below))):
            below = page[-1][:2]
            await self._archive.follow_retentions(page)
            copies = [self._ctx.spawn(self._copy_one(label, source)) for label in page if self._is_wanted(label)]
            goes_on = all(await asyncio.gather(*copies))
        self._under_way.discard((span, source))

    async def _copy_one(self, label: Label, source: int) -> bool:
        """False if the source or the disk fails. The next offer then begins another rescue."""
        async with self._entries:
            if label.id in self._fetching or not self._is_wanted(label):
                return True
            self._fetching.add(label.id)
            record = await self._fetch(label, source)
            if record and self._is_wanted(label):
                await self._archive.put([record], {label.id: label.retention})
            self._fetching.discard(label.id)
        return not self._is_wanted(label)

    def _is_wanted(self, label: Label) -> bool:
        return self._archive.lacks(*label[:2]) and (self._ctx.is_applicant or self._ctx.members.stays(self._ctx.me))

    async def _fetch(self, label: Label, source: int) -> Record | None:
        pieces: dict[int, Piece] = {}

        async def fetch(offsets: Iterator[int]) -> None:
            for offset in offsets:
                if not self._is_wanted(label) or not (got := await self._ask(source, GetPiece(label.id, offset))):
                    return
                pieces[offset] = got[0]

        await fetch(iter([0]))
        if not pieces:
            return None
        rest = range(PIECE_BYTES, pieces[0].size_bytes, PIECE_BYTES)
        offsets = iter(rest)
        await asyncio.gather(*[self._ctx.spawn(fetch(offsets)) for _ in rest[:PIECES_AT_ONCE]])
        head, body = pieces[0].part, b"".join(pieces[offset].part.body for offset in sorted(pieces))
        record = Record(head.id, head.fitness, head.checksum, body, head.digest)
        return record if record.is_intact() else None

    async def _ask(self, source: int, request: Request[Reply]) -> Reply | None:
        """A source that has gone must not take up the room of the others."""
        ctx = self._ctx
        async with self._calls:
            quick_s = min(QUICK_TRY_S + 2 * ctx.health.round_trip_s(source), TRY_S)
            for try_s, tries in ((quick_s, QUICK_TRIES), (TRY_S, TRIES)):
                is_there = source == ANYONE or ctx.members.is_alive(source)
                if is_there and (reply := await ctx.rpc.call(source, request, try_s, tries)) is not None:
                    return reply
            return None

    def _on_list(self, request: ListAcknowledged, sender: int) -> list[Label]:
        labels = (self._archive.segments.get(request.segment) or Segment()).entries.values()
        pinned = (
            each for each in labels if each.retention > Retention.LEADER and bucket_of(each.id) in request.buckets
        )
        return heapq.nlargest(PAGE_LABELS, (each for each in pinned if not request.below or each[:2] < request.below))

    async def _on_get_piece(self, request: GetPiece, sender: int) -> list[Piece]:
        known = self._read.get(request.id) if request.offset else None
        for record in [known[0]] if known else await self._archive.get([request.id]):
            self._read[record.id] = record, now()
            body = record.body[request.offset : request.offset + PIECE_BYTES]
            return [Piece(Record(record.id, record.fitness, record.checksum, body, record.digest), len(record.body))]
        return []
