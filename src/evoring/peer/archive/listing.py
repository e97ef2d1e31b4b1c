"""Lists entries, by rank or by id. A listing is a poll, since a fallback replica anywhere may hold the only copies.

Answers combine by id, so each candidate appears once however many peers hold it (P3).
"""

import bisect
import heapq
import itertools
from collections.abc import Iterable
from typing import NamedTuple

from evoring.model import elites
from evoring.model.candidate import ID_BYTES
from evoring.model.errors import Unsure
from evoring.peer.archive.store import ArchiveStore, Label, Rank
from evoring.peer.consensus.register import BRING_BACK, Register
from evoring.peer.context import Context
from evoring.peer.membership.peerset import PeerSet
from evoring.peer.rpc.scatter_gather import WAVES_S, Query, ScatterGather
from evoring.peer.storage.archive import Retention

PAGE_ENTRIES = 2000
STALE_SHARE = 8
LAST_KEY = 2 ** (8 * ID_BYTES) - 1


class Entry(NamedTuple):
    score: float
    id: bytes
    size_bytes: int
    archived: bool
    holders: tuple[int, ...]  # of this evaluation
    traits: bytes = b""

    @classmethod
    def of(cls, label: Label, holder: int) -> "Entry":
        return cls(*label[:3], label.is_archived, (holder,), label.traits)

    @property
    def precedence(self) -> tuple[float, bytes]:
        return elites.precedence(self.score, self.traits)

    @property
    def label(self) -> Label:
        return Label(*self[:3], Retention.ARCHIVED if self.archived else Retention.LEADER, self.traits)


def merged(entries: Iterable[Entry]) -> dict[bytes, Entry]:
    """Each id once, with the better of its evaluations."""
    by_id: dict[bytes, Entry] = {}
    for entry in entries:
        if (other := by_id.get(entry.id)) is not None:
            if entry.score == other.score and entry.traits == other.traits:
                holders = tuple({*entry.holders, *other.holders})
                entry = Entry(*other[:3], entry.archived or other.archived, holders, other.traits)
            elif entry.precedence < other.precedence:
                continue
        by_id[entry.id] = entry
    return by_id


class AskArchived(Query[list[Entry]], frozen=True):
    below: Rank
    count: int

    def combine(self, answers: list[list[Entry]]) -> list[Entry]:
        return heapq.nlargest(self.count, merged(itertools.chain.from_iterable(answers)).values())


class AskPage(Query[list[Entry]], frozen=True):
    after: bytes
    last: bytes

    def combine(self, answers: list[list[Entry]]) -> list[Entry]:
        entries = merged(itertools.chain.from_iterable(answers))
        return [entries[id] for id in sorted(entries)[:PAGE_ENTRIES]]


class Listing:
    def __init__(self, ctx: Context, archive: ArchiveStore, register: Register, scatter: ScatterGather) -> None:
        self._ctx = ctx
        self._archive = archive
        self._register = register
        self._scatter = scatter
        self._ids: list[bytes] = []  # in order, while clients are listing, so that a page need not look at all
        self._changed: set[bytes] = set()  # since then
        archive.listeners.append(self._note_change)
        ctx.rpc.serve(AskArchived, self._on_ask_archived)
        ctx.rpc.serve(AskPage, self._on_ask_page)

    async def archived_below(self, floor: Rank, count: int) -> list[Label]:
        """The best of the entries that are kept although they are no leaders. Raises Unsure."""
        replies = await self._scatter.search(AskArchived(floor, count), lambda _: False)
        return [entry.label for entry in replies.answer]

    async def page(self, after: bytes, partial: bool = False, parts: int = 1) -> tuple[list[Entry], bool, int]:
        """The next entries by id, whether there may be more, and how many peers did not answer.

        A page that is dear to fill is cut into `parts`, of which this gives the first.
        """
        peers = len(self._ctx.config.spans)
        fullest = max((len(segment.entries) for segment in self._archive.segments.values()), default=0)
        span = LAST_KEY * PAGE_ENTRIES // ((fullest + 1) * peers * parts)
        unreachable = 0
        while True:
            last = min(LAST_KEY, int.from_bytes(after) + span)
            replies = await self._scatter.poll(AskPage(after, last.to_bytes(ID_BYTES)), straggler_waves=len(WAVES_S))
            unreachable = max(unreachable, len(replies.silent) if partial else self.unreachable(replies.silent))
            if replies.answer or last == LAST_KEY:
                return replies.answer, last < LAST_KEY or len(replies.answer) == PAGE_ENTRIES, unreachable
            span *= 4

    def unreachable(self, silent: PeerSet) -> int:
        if not self._ctx.members.is_majority(self._ctx.members.counted - silent):
            raise Unsure(f"{len(silent)} peers did not answer, so a listing would miss too much. {BRING_BACK}")
        self._register.require_the_present(silent)
        return len(silent)

    def _on_ask_archived(self, query: AskArchived, sender: int) -> list[Entry]:
        end = bisect.bisect_left(self._archive.ranking, query.below)
        labels = self._archive.ranking[max(0, end - query.count) : end]
        return [Entry.of(label, self._ctx.me) for label in labels if not label.is_repeat]

    def _note_change(self, id: bytes) -> None:
        if self._ids:
            self._changed.add(id)
            if len(self._changed) > PAGE_ENTRIES + len(self._ids) // STALE_SHARE:
                self._ids, self._changed = [], set()

    def _on_ask_page(self, query: AskPage, sender: int) -> list[Entry]:
        archive, after, last = self._archive, query.after, query.last
        ids = self._ids = self._ids or sorted(id for segment in archive.segments.values() for id in segment.entries)
        asked = {*ids[bisect.bisect(ids, after) : bisect.bisect(ids, last)]}
        asked.update(id for id in self._changed if after < id <= last)
        labels = (label for id in sorted(asked) if (label := archive.listed(id)) and not label.is_repeat)
        return [Entry.of(each, self._ctx.me) for each in itertools.islice(labels, PAGE_ENTRIES)]
