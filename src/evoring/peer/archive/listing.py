"""Lists the archive, by rank or by id. A listing is a poll, since a stand-in anywhere may hold the only copies.

Answers combine by id, so each candidate appears once however many peers hold it (P3).

Polling a large ring for every `top` would cost each peer more than all its other routine work. So there the hub serves
its last list for a moment, and is told of submitted entries meanwhile. The head of a list never comes from here (P4).
"""

import heapq
import itertools
from collections import deque

from evoring.model.candidate import ID_BYTES
from evoring.model.errors import Unsure
from evoring.peer.archive.shelf import Rank, Shelf
from evoring.peer.context import Context
from evoring.peer.quorum.facts import Champion, Facts
from evoring.peer.quorum.poll import DIRECT_PEERS, Poller, Question
from evoring.peer.quorum.register import Register
from evoring.peer.ring.hubs import Hub, ask_hub
from evoring.peer.ring.placement import segment_of
from evoring.peer.ring.rpc import Message, Request
from evoring.peer.waiting import SharedRounds, now

TOP_LASTS_S_PER_PEER = 1 / 300
PAGE_ENTRIES = 2000
LAST_KEY = 2 ** (8 * ID_BYTES) - 1
NO_FLOOR: Rank = (float("-inf"), b"")


def _distinct(ranks: list[Rank]) -> list[Rank]:
    """Each id once, with the better of its scores."""
    return [(score, id) for id, score in {id: score for score, id in sorted(ranks)}.items()]


class Leaders(Message, frozen=True):
    ranks: list[Rank]
    best: Champion | None  # if better than the asker's


class AskTop(Question[Leaders], frozen=True):
    count: int
    floor: Rank  # most peers hold nothing above it, and so answer with next to nothing
    best: Rank

    def combine(self, answers: list[Leaders]) -> Leaders:
        ranks = heapq.nlargest(self.count, _distinct([rank for answer in answers for rank in answer.ranks]))
        return Leaders(ranks, max((answer.best for answer in answers if answer.best), default=None))


class AskPage(Question[list[Rank]], frozen=True):
    after: bytes
    last: bytes

    def combine(self, answers: list[list[Rank]]) -> list[Rank]:
        ranks = _distinct(list(itertools.chain.from_iterable(answers)))
        return heapq.nsmallest(PAGE_ENTRIES, ranks, key=lambda rank: rank[1])


class Listed(Message, frozen=True):
    ranks: list[Rank]
    answered: int
    best: Champion | None


class ReadTop(Request[Listed], frozen=True):
    count: int


class Nominate(Request[bool], frozen=True):
    rank: Rank


class Listing:
    def __init__(self, ctx: Context, shelf: Shelf, register: Register, poller: Poller) -> None:
        self._ctx = ctx
        self._shelf = shelf
        self._register = register
        self._poller = poller
        self._last_top: list[Rank] = []
        self._recent: tuple[Listed, int, float] | None = None  # a list, how many were asked for, and until when
        self._nominated: deque[Rank] = deque(maxlen=1000)
        self._rounds = SharedRounds(ctx.spawn, self._poll_top, lambda: ctx.beat_in(0.0))
        ctx.rpc.serve(AskTop, self._on_ask_top)
        ctx.rpc.serve(AskPage, self._on_ask_page)
        ctx.rpc.serve(Nominate, self._on_nominate)
        ctx.rpc.serve(ReadTop, self._on_read_top)

    async def top(self, count: int) -> tuple[list[Rank], int]:
        """The best entries on any disk, acknowledged or not, and how many peers did not answer."""
        listed = await ask_hub(self._ctx, Hub.TOP, ReadTop(count), hedge_s=1.0, timeout_s=5.0)
        if listed is None or listed.answered < self._ctx.members.majority:
            listed = await self._on_read_top(ReadTop(count), self._ctx.me)
        self._register.learn(Facts(best=listed.best))
        return listed.ranks, self._unreachable(listed.answered)

    async def nominate(self, rank: Rank) -> None:
        """So that the next `top` shows this acknowledged entry."""
        if self._ctx.run.peers > DIRECT_PEERS:
            await ask_hub(self._ctx, Hub.TOP, Nominate(rank), hedge_s=0.1, timeout_s=0.3)

    async def page(self, after: bytes) -> tuple[list[Rank], bool, int]:
        """The next entries by id, whether there may be more, and how many peers did not answer."""
        peers = self._ctx.run.peers
        fullest = max((len(segment.entries) for segment in self._shelf.segments.values()), default=0)
        span = LAST_KEY * PAGE_ENTRIES // ((fullest + 1) * peers)
        unreachable = 0
        while True:
            last = min(LAST_KEY, int.from_bytes(after) + span)
            tally = await self._poller.poll(AskPage(after, last.to_bytes(ID_BYTES)))
            unreachable = max(unreachable, self._unreachable(tally.answered.bit_count()))
            if tally.answer or last == LAST_KEY:
                return tally.answer, last < LAST_KEY or len(tally.answer) == PAGE_ENTRIES, unreachable
            span *= 4

    def _unreachable(self, answered: int) -> int:
        members = self._ctx.members
        if answered < members.majority:
            raise Unsure(f"only {answered} of {members.size} peers answered, so a listing would miss too much")
        return members.size - answered

    async def _on_read_top(self, request: ReadTop, sender: int) -> Listed:
        if self._recent and request.count <= self._recent[1] and now() < self._recent[2]:
            listed = self._recent[0]
        else:
            listed = await self._rounds.join(request.count)
        ranks = heapq.nlargest(request.count, _distinct([*listed.ranks, *self._nominated]))
        return Listed(ranks, listed.answered, self._register.facts.best)

    def _on_nominate(self, request: Nominate, sender: int) -> bool:
        self._nominated.append(request.rank)
        return True

    async def _poll_top(self, counts: list[int]) -> Listed:
        count, began, nominated = max(counts), now(), list(self._nominated)
        floor = self._last_top[count - 1] if len(self._last_top) >= count else NO_FLOOR
        tally = await self._poller.poll(AskTop(count, floor, self._best_rank()))
        if len(tally.answer.ranks) < count and floor != NO_FLOOR:  # some of the last list's holders are down
            tally = await self._poller.poll(AskTop(count, NO_FLOOR, self._best_rank()))
        self._last_top = tally.answer.ranks + [rank for rank in self._last_top[count:] if rank < floor]
        self._register.learn(Facts(best=tally.answer.best))
        listed = Listed(tally.answer.ranks, tally.answered.bit_count(), self._register.facts.best)
        peers = self._ctx.run.peers
        if peers > DIRECT_PEERS and listed.answered >= self._ctx.members.majority:
            self._recent = (listed, count, began + peers * TOP_LASTS_S_PER_PEER)
        for rank in nominated:  # the poll has covered them
            if self._nominated and self._nominated[0] == rank:
                self._nominated.popleft()
        return listed

    def _best_rank(self) -> Rank:
        best = self._register.facts.best
        return (best.score, best.id) if best else NO_FLOOR

    def _on_ask_top(self, question: AskTop, sender: int) -> Leaders:
        ranks = [rank for rank in self._shelf.top(question.count) if rank >= question.floor]
        return Leaders(ranks, self._register.facts.best if self._best_rank() > question.best else None)

    def _on_ask_page(self, question: AskPage, sender: int) -> list[Rank]:
        peers = self._ctx.run.peers
        first, last = segment_of(question.after.ljust(ID_BYTES, b"\0"), peers), segment_of(question.last, peers)
        segments = (segment for index, segment in self._shelf.segments.items() if first <= index <= last)
        ranks = [rank for segment in segments for rank in segment.ranks() if question.after < rank[1] <= question.last]
        return question.combine([ranks])
