"""What is archived stays for ever, so nothing is admitted that would take a disk far past its budget.
Nor is anything that would give a holder more than its `link` can copy in time.

A submit has its holders set room aside: the usual size before it is evaluated, and its own size before it is sent. Any
holder's refusal is enough, since one that is being repaired sees too much room. A reservation is in memory, and ends
when the entry is pinned, when it is given back, or after a while. A submit that only reservations keep out waits for
them to end, and holds none meanwhile.

Every finish archives all the leaders. So a run is continued only while there is room for as many again.
"""

import asyncio
import enum
import math
from collections.abc import Awaitable

from evoring.model import limits
from evoring.model.errors import NoRoom, Unsure
from evoring.peer.archive.budget import budget_of, charge
from evoring.peer.archive.index import Index
from evoring.peer.archive.store import ArchiveStore
from evoring.peer.archive.writes import Writer
from evoring.peer.context import Context
from evoring.peer.rpc.calls import Request
from evoring.peer.rpc.scatter_gather import Query, ScatterGather
from evoring.peer.storage.archive import Retention
from evoring.peer.waiting import now

ASK_S = 0.12
TRIES, PATIENT_TRIES = 3, 16
PATIENCE_S = 5.0
RESERVED_S = 60.0
WAIT_S = 0.5
SIZES_SAMPLED = 33
MOST_BUDGETS = 2  # that a segment may take, leaders included
RAISE_IT = "`evoring configure archive.disk_mb=MB` raises it"


class Verdict(enum.IntEnum):
    """Of several, the last in this order holds."""

    SILENT = 0
    GRANTED = 1
    MEASURING = 2
    RESERVED_BY_OTHERS = 3
    LINK_IS_TOO_SLOW = 4
    USED_UP = 5


class Reserve(Request[Verdict], frozen=True):
    id: bytes
    size_bytes: int | None  # None: the usual size; 0 gives the room back


class Fullest(Query[int], frozen=True):
    """Answered with the most bytes that are pinned in one segment."""

    def combine(self, answers: list[int]) -> int:
        return max(answers, default=0)


class Room:
    def __init__(
        self, ctx: Context, archive: ArchiveStore, index: Index, writer: Writer, scatter: ScatterGather
    ) -> None:
        self._ctx = ctx
        self._archive = archive
        self._index = index
        self._writer = writer
        self._scatter = scatter
        self._reserved: dict[bytes, tuple[int, float]] = {}  # by id: how many bytes, and until when
        ctx.rpc.serve(Reserve, self._on_reserve)
        ctx.rpc.serve(Fullest, self._on_fullest)

    @property
    def usual_bytes(self) -> int:
        """The median size of all leaders, which the next will be like. The very best may be a few large submits.

        While the index is too short to tell, the best entries here stand in for it.
        """
        ranking, size = self._index.ranking, self._ctx.run.archive.size
        count = min(max(len(ranking), SIZES_SAMPLED), size)
        ranking = ranking if len(ranking) >= count else self._archive.ranking
        sizes = sorted(label.size_bytes for label in ranking[-count :: max(1, count // SIZES_SAMPLED)])
        return sizes[(len(sizes) - 1) // 2] if sizes else charge(0)

    @property
    def submits_share_bytes(self) -> float:
        return budget_of(self._ctx).for_submits(self.usual_bytes)

    async def reserve(self, id: bytes, size_bytes: int | None = None) -> None:
        """Raises NoRoom or Unsure. A result that has a size holds up the finish, so its wait is short."""
        began = heard = now()
        while (verdict := await self._ask_holders(Reserve(id, size_bytes))) not in (Verdict.GRANTED, Verdict.USED_UP):
            if verdict in (Verdict.SILENT, Verdict.MEASURING):
                if now() > heard + PATIENCE_S * (1 if verdict == Verdict.SILENT else 3):
                    raise Unsure(f"the peers that would hold {id.hex()} do not answer; try again")
                await asyncio.sleep(ASK_S)
                continue
            await self.release(id)
            if verdict == Verdict.LINK_IS_TOO_SLOW and now() > began + PATIENCE_S:
                raise Unsure(
                    f"a peer that would hold {id.hex()} has too slow a link to copy its entries in 30 s; "
                    "try again, or add peers, so that each has fewer entries"
                )
            if (heard := now()) > began + PATIENCE_S + (RESERVED_S if size_bytes is None else 0):
                raise Unsure("the archive's last room is set aside for other submits; try again when they have ended")
            await asyncio.sleep(self._ctx.rng.uniform(WAIT_S, 2 * WAIT_S))
        if verdict == Verdict.USED_UP:
            what = "this candidate" if size_bytes is None else f"the {size_bytes:,} bytes of this candidate's result"
            raise NoRoom(
                f"the archive has no room for {what}: what `archive.disk_mb` leaves beside the leaderboard is used up. "
                + RAISE_IT
            )

    def release(self, id: bytes) -> Awaitable[object]:
        return asyncio.gather(*(self._ask(peer, Reserve(id, 0)) for peer in self._writer.nearest(id)))

    async def fullest_bytes(self) -> int:
        return (await self._scatter.poll(Fullest())).answer

    def require_for_more_leaders(self, pinned_bytes: int) -> None:
        """Given `fullest_bytes`. Raises NoRoom."""
        budget = budget_of(self._ctx)
        if pinned_bytes > (most_bytes := MOST_BUDGETS * budget.segment_bytes - budget.leader_bytes):
            disk_mb = self._ctx.run.archive.disk_mb
            raise NoRoom(
                f"the archive has used up its `archive.disk_mb` of {disk_mb:g}, and each finish adds the leaders to it "
                f"for good. With the peers running, `evoring configure archive.disk_mb="
                f"{math.ceil(2 * disk_mb * pinned_bytes / most_bytes)}` makes room to continue"
            )

    async def _ask_holders(self, request: Reserve) -> Verdict:
        """The owner goes first, or each holder might give its last room to another submit.

        A large result passes over no holder that is up, whose refusal may be waiting behind weights on its slow link.
        """
        holders = list(self._writer.nearest(request.id))
        verdict, is_large = Verdict.SILENT, (request.size_bytes or 0) > limits.INLINE_BYTES
        tries, unheard = (PATIENT_TRIES, Verdict.MEASURING) if is_large else (TRIES, Verdict.SILENT)
        for peers in (holders[:1], holders[1:]):
            answers = await asyncio.gather(*(self._ask(peer, request, tries) for peer in peers))
            if (verdict := max([verdict, *(each or unheard for each in answers)])) > Verdict.GRANTED:
                break
        return verdict

    def _ask(self, peer: int, request: Reserve, tries: int = TRIES) -> asyncio.Future[Verdict | None]:
        return self._ctx.rpc.call(peer, request, ASK_S, tries)

    def _on_reserve(self, request: Reserve, sender: int) -> Verdict:
        id, archive, span_of = request.id, self._archive, self._ctx.config.span_of
        self._reserved = {
            of: each for of, each in self._reserved.items() if each[1] > now() and not self._is_pinned(of)
        }
        held_bytes, _ = self._reserved.pop(id, (0, 0.0))
        if request.size_bytes == 0 or self._is_pinned(id):
            return Verdict.GRANTED
        size_bytes = charge(request.size_bytes or self.usual_bytes)
        others_bytes = sum(each[0] for of, each in self._reserved.items() if span_of(of) == span_of(id))
        free_bytes = self.submits_share_bytes - archive.segment_of(id).pinned_bytes
        if size_bytes > max(held_bytes, free_bytes - others_bytes):
            return Verdict.USED_UP if size_bytes > free_bytes else Verdict.RESERVED_BY_OTHERS
        reserved_bytes = size_bytes + sum(each for each, _ in self._reserved.values())
        in_time = self._writer.link.sends_in_time(archive.pinned_bytes_with(id) + reserved_bytes)
        if not in_time and size_bytes > held_bytes:
            return Verdict.MEASURING if in_time is None else Verdict.LINK_IS_TOO_SLOW
        self._reserved[id] = size_bytes, now() + RESERVED_S
        return Verdict.GRANTED

    def _on_fullest(self, query: Fullest, sender: int) -> int:
        return query.combine([segment.pinned_bytes for segment in self._archive.segments.values()])

    def _is_pinned(self, id: bytes) -> bool:
        label = self._archive.label(id)
        return label is not None and label.retention > Retention.LEADER
