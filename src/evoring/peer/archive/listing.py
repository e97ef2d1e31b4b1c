"""Lists entries, by rank or by id. A listing is a poll, since a stand-in anywhere may hold the only copies.

Answers combine by id, so each candidate appears once however many peers hold it (P3).
"""

import heapq
import itertools
from collections.abc import Iterable
from typing import NamedTuple

from evoring.model.candidate import ID_BYTES
from evoring.model.errors import Unsure
from evoring.peer.archive.outbox import Outbox
from evoring.peer.archive.shelf import Label, Rank, Shelf
from evoring.peer.context import Context
from evoring.peer.quorum.facts import Facts, Floor
from evoring.peer.quorum.poll import Poller, Question, Tally
from evoring.peer.quorum.register import Register
from evoring.peer.ring.rpc import Message
from evoring.peer.storage.archive import Retention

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
    facts: Facts  # only the best and the floor, and only if above the asker's


class AskTop(Question[Ranking], frozen=True):
    count: int
    least: Rank  # most peers hold little above it
    best: Rank
    floor: Floor

    def combine(self, answers: list[Ranking]) -> Ranking:
        entries = merged(itertools.chain.from_iterable(answer.entries for answer in answers))
        facts = Facts()
        for answer in answers:
            facts = facts.merge(answer.facts)
        overdue = max((answer.overdue for answer in answers), default=LOWEST)
        return Ranking(sorted(entries.values(), reverse=True)[: self.count], overdue, facts)


class AskPage(Question[list[Entry]], frozen=True):
    after: bytes
    last: bytes

    def combine(self, answers: list[list[Entry]]) -> list[Entry]:
        entries = merged(itertools.chain.from_iterable(answers))
        return [entries[id] for id in heapq.nsmallest(PAGE_ENTRIES, entries)]


class Listing:
    def __init__(self, ctx: Context, shelf: Shelf, outbox: Outbox, register: Register, poller: Poller) -> None:
        self._ctx = ctx
        self._shelf = shelf
        self._outbox = outbox
        self._register = register
        self._poller = poller
        ctx.rpc.serve(AskTop, self._on_ask_top)
        ctx.rpc.serve(AskPage, self._on_ask_page)

    async def top(self, count: int, least: Rank) -> Tally[Ranking]:
        """The best entries on any disk, acknowledged or not."""
        facts = self._register.facts
        tally = await self._poller.poll(AskTop(count, least, facts.best_rank, facts.floor))
        self._register.learn(tally.answer.facts)
        return tally

    async def page(self, after: bytes) -> tuple[list[Entry], bool, int]:
        """The next entries by id, whether there may be more, and how many peers did not answer."""
        peers = len(self._ctx.config.spans)
        fullest = max((len(segment.entries) for segment in self._shelf.segments.values()), default=0)
        span = LAST_KEY * PAGE_ENTRIES // ((fullest + 1) * peers)
        unreachable = 0
        while True:
            last = min(LAST_KEY, int.from_bytes(after) + span)
            tally = await self._poller.poll(AskPage(after, last.to_bytes(ID_BYTES)))
            unreachable = max(unreachable, self.unreachable(tally.silent))
            if tally.answer or last == LAST_KEY:
                return tally.answer, last < LAST_KEY or len(tally.answer) == PAGE_ENTRIES, unreachable
            span *= 4

    def unreachable(self, silent: int) -> int:
        if not self._ctx.members.is_majority(~silent):
            raise Unsure(f"{silent.bit_count()} peers did not answer, so a listing would miss too much")
        return silent.bit_count()

    def _entries(self, labels: Iterable[Label]) -> list[Entry]:
        me = (self._ctx.me,)
        return [Entry(score, id, size, retention == Retention.ARCHIVED, me) for score, id, size, retention in labels]

    def _on_ask_top(self, question: AskTop, sender: int) -> Ranking:
        facts = self._register.facts
        labels = itertools.takewhile(lambda label: label >= question.least, self._shelf.top(question.count))
        is_ahead = facts.best_rank > question.best or facts.floor > question.floor
        news = Facts(best=facts.best, floor=facts.floor) if is_ahead else Facts()
        return Ranking(self._entries(labels), self._outbox.best_overdue(), news)

    def _on_ask_page(self, question: AskPage, sender: int) -> list[Entry]:
        first, last = (int.from_bytes(id[:8].ljust(8, b"\0")) for id in (question.after, question.last))
        held = self._shelf.segments.items()
        segments = (each for (start, end), each in held if end <= start or (start <= last and first < end))
        labels = (label for segment in segments for label in segment.entries.values())
        return question.combine([self._entries(each for each in labels if question.after < each.id <= question.last)])
