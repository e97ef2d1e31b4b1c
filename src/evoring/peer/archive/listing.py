"""Lists entries, by rank or by id. A listing is a poll, since a fallback replica anywhere may hold the only copies.

Answers combine by id, so each candidate appears once however many peers hold it (P3).
"""

import heapq
import itertools
from collections.abc import Callable, Iterable
from typing import NamedTuple

from evoring.model.candidate import ID_BYTES
from evoring.model.errors import Unsure
from evoring.model.record import Record
from evoring.peer.archive.outbox import OVERDUE_S, Outbox
from evoring.peer.archive.store import ArchiveStore, Label, Rank
from evoring.peer.context import Context
from evoring.peer.quorum.register import Register
from evoring.peer.quorum.run_state import Floor, RunState
from evoring.peer.rpc.calls import Message
from evoring.peer.rpc.scatter_gather import Query, Replies, ScatterGather
from evoring.peer.storage.archive import Retention
from evoring.peer.waiting import now

PAGE_ENTRIES = 2000
LAST_KEY = 2 ** (8 * ID_BYTES) - 1
LOWEST = Floor().rank


class Entry(NamedTuple):
    score: float
    id: bytes
    size_bytes: int
    archived: bool
    holders: tuple[int, ...]  # of this evaluation


def merged(entries: Iterable[Entry]) -> dict[bytes, Entry]:
    """Each id once, with the better of its evaluations."""
    by_id: dict[bytes, Entry] = {}
    for entry in entries:
        if (other := by_id.get(entry.id)) is not None:
            best = max(entry, other)
            holders = tuple({*entry.holders, *other.holders}) if entry.score == other.score else best.holders
            entry = Entry(best.score, best.id, best.size_bytes, entry.archived or other.archived, holders)
        by_id[entry.id] = entry
    return by_id


class Ranking(Message, frozen=True):
    entries: list[Entry]  # best first
    overdue: Rank  # the best result that is stuck in an outbox
    run_state: RunState  # only the best and the floor, and only if above the asker's
    settled: Rank  # the best entry that has been on a disk for so long that it should be the run's best by now


class AskTop(Query[Ranking], frozen=True):
    count: int
    least: Rank  # most peers hold little above it
    best: Rank
    floor: Floor
    missing: list[bytes]  # leaders that no holder had at the last poll

    def combine(self, answers: list[Ranking]) -> Ranking:
        entries = merged(itertools.chain.from_iterable(answer.entries for answer in answers))
        run_state = RunState()
        for answer in answers:
            run_state = run_state.merge(answer.run_state)
        overdue = max((answer.overdue for answer in answers), default=LOWEST)
        settled = max((answer.settled for answer in answers), default=LOWEST)
        return Ranking(sorted(entries.values(), reverse=True)[: self.count], overdue, run_state, settled)


class AskPage(Query[list[Entry]], frozen=True):
    after: bytes
    last: bytes

    def combine(self, answers: list[list[Entry]]) -> list[Entry]:
        entries = merged(itertools.chain.from_iterable(answers))
        return [entries[id] for id in heapq.nsmallest(PAGE_ENTRIES, entries)]


class Listing:
    def __init__(
        self, ctx: Context, archive: ArchiveStore, outbox: Outbox, register: Register, scatter: ScatterGather
    ) -> None:
        self.in_islands: Callable[[], Iterable[Record]] = tuple
        self._ctx = ctx
        self._archive = archive
        self._outbox = outbox
        self._register = register
        self._scatter = scatter
        ctx.rpc.serve(AskTop, self._on_ask_top)
        ctx.rpc.serve(AskPage, self._on_ask_page)

    async def top(self, count: int, least: Rank, missing: list[bytes]) -> Replies[Ranking]:
        """The best entries on any disk, acknowledged or not."""
        run_state = self._register.run_state
        replies = await self._scatter.poll(AskTop(count, least, run_state.best_rank, run_state.floor, missing))
        self._register.merge(replies.answer.run_state)
        return replies

    async def page(self, after: bytes) -> tuple[list[Entry], bool, int]:
        """The next entries by id, whether there may be more, and how many peers did not answer."""
        peers = len(self._ctx.config.spans)
        fullest = max((len(segment.entries) for segment in self._archive.segments.values()), default=0)
        span = LAST_KEY * PAGE_ENTRIES // ((fullest + 1) * peers)
        unreachable = 0
        while True:
            last = min(LAST_KEY, int.from_bytes(after) + span)
            replies = await self._scatter.poll(AskPage(after, last.to_bytes(ID_BYTES)))
            unreachable = max(unreachable, self.unreachable(replies.silent))
            if replies.answer or last == LAST_KEY:
                return replies.answer, last < LAST_KEY or len(replies.answer) == PAGE_ENTRIES, unreachable
            span *= 4

    def unreachable(self, silent: int) -> int:
        if not self._ctx.members.is_majority(~silent):
            raise Unsure(f"{silent.bit_count()} peers did not answer, so a listing would miss too much")
        return silent.bit_count()

    def _entries(self, labels: Iterable[Label]) -> list[Entry]:
        me = (self._ctx.me,)
        return [Entry(score, id, size, retention == Retention.ARCHIVED, me) for score, id, size, retention in labels]

    def _on_ask_top(self, query: AskTop, sender: int) -> Ranking:
        run_state = self._register.run_state
        if query.missing and self._register.awaited:
            missing = set(query.missing).difference(self._outbox.records)
            for record in [each for each in self.in_islands() if each.id in missing]:
                self._outbox.post_again(record)
        labels = itertools.takewhile(lambda label: label >= query.least, self._archive.top(query.count))
        is_ahead = run_state.best_rank > query.best or run_state.floor > query.floor
        news = RunState(best=run_state.best, floor=run_state.floor) if is_ahead else RunState()
        is_settled = self._archive.ranking and now() - self._archive.best_since > OVERDUE_S
        settled = self._archive.ranking[-1][:2] if is_settled else LOWEST
        return Ranking(self._entries(labels), self._outbox.best_overdue(), news, settled)

    def _on_ask_page(self, query: AskPage, sender: int) -> list[Entry]:
        first, last = (int.from_bytes(id[:8].ljust(8, b"\0")) for id in (query.after, query.last))
        held = self._archive.segments.items()
        segments = (each for (start, end), each in held if end <= start or (start <= last and first < end))
        labels = (label for segment in segments for label in segment.entries.values())
        return query.combine([self._entries(each for each in labels if query.after < each.id <= query.last)])
