"""The best result that a structure already has, wherever in the ring it is kept.

A submit is evaluated without parents, so it may score far less than the same structure did as a child. It therefore
takes that result if there is one: from an archive, an outbox, an island or the best of a lineage, or that of
an earlier submit which found no room. For one that only a silent peer knows of, see `better`.

The same poll tells every peer who is taking the structure up. Its evaluation may kill its peer, which the ring hears
only when that has started again. So while three that took it up are down, it waits, or a client that moves on at once
could take down the majority.
"""

from evoring.model import elites
from evoring.model.errors import Unsure
from evoring.model.record import Record
from evoring.peer.archive.budget import charge
from evoring.peer.archive.index import Index
from evoring.peer.archive.store import ArchiveStore
from evoring.peer.context import Context
from evoring.peer.membership import peerset
from evoring.peer.rpc.calls import Message, Request, transfer_timeout_s
from evoring.peer.rpc.scatter_gather import Query
from evoring.peer.rpc.shared_polls import SharedPolls
from evoring.peer.search.merit import merit_of
from evoring.peer.search.state import State
from evoring.peer.waiting import now

KEEPERS = 3
REFUSED_BYTES = 64_000_000
MOST_DOWN = 3  # as evoring's own client allows
TAKEN_KEPT, TAKEN_KEPT_S = 1000, 600.0

Keeper = tuple[float, int, int]  # a score, a peer, and the size in bytes


class Keepers(Message, frozen=True):
    best: list[Keeper]
    takers: bytes  # the peers that have lately asked for it


class WhoKeeps(Query[Keepers], frozen=True):
    awaits_the_slow = False  # a result that is missed is evaluated again
    id: bytes
    taker: int

    def combine(self, answers: list[Keepers]) -> Keepers:
        best = sorted({keeper for answer in answers for keeper in answer.best}, reverse=True)[:KEEPERS]
        return Keepers(best, peerset.union(answer.takers for answer in answers))


class FetchKept(Request[list[Record]], frozen=True):
    traffic = "archive"
    id: bytes


class EarlierResults:
    def __init__(self, ctx: Context, state: State, archive: ArchiveStore, index: Index, polls: SharedPolls) -> None:
        self._ctx = ctx
        self._state = state
        self._archive = archive
        self._index = index
        self._polls = polls
        self._refused: dict[bytes, Record] = {}  # by id, oldest first
        self._takers: dict[bytes, dict[int, float]] = {}  # likewise: when each asked
        polls.serve(WhoKeeps, self._on_who_keeps)
        ctx.rpc.serve(FetchKept, self._on_fetch)

    @property
    def refused(self) -> list[Record]:
        return list(self._refused.values())

    def keep_refused(self, record: Record) -> None:
        """In memory, for when its client tries again."""
        self._refused[record.id] = record
        excess = sum(charge(each.size) for each in self._refused.values()) - REFUSED_BYTES
        while excess > 0:
            excess -= charge(self._refused.pop(next(iter(self._refused))).size)

    async def find(self, id: bytes) -> Record | None:
        """Raises Unsure if a result is known of that cannot be fetched now, or if the structure has to wait."""
        replies = await self._polls.search(WhoKeeps(id, self._ctx.me), lambda _: False)
        scores = [score for score, *_ in replies.answer.best]
        if replies.silent and (leader := self._index.get(id)):
            scores.append(leader.score)
        for _, peer, size_bytes in replies.answer.best:
            for record in await self._ctx.rpc.call(peer, FetchKept(id), transfer_timeout_s(size_bytes)) or ():
                if record.is_intact() and self._score(record) >= max(scores):
                    return record
        if scores:
            raise Unsure(f"{id.hex()} has a result, but the peers that keep it do not answer; try again")
        silent = self._ctx.config.everyone - replies.answered - self._ctx.members.unpolled
        if len(down := peerset.unpack(replies.answer.takers) & silent) >= MOST_DOWN:
            raise Unsure(
                f"peers {list(down)} have gone down since they took up {id.hex()}, and its evaluation may be why. "
                f"See their logs. It is taken again once one of them is back, or in {TAKEN_KEPT_S / 60:g} minutes"
            )
        return None

    def _on_who_keeps(self, query: WhoKeeps, sender: int) -> Keepers:
        me, label = self._ctx.me, self._archive.label(query.id)
        in_the_state = [(self._score(record), me, len(record.body)) for record in self._in_the_state(query.id)]
        takers = {peer: at for peer, at in self._takers.pop(query.id, {}).items() if at > now() - TAKEN_KEPT_S}
        self._takers[query.id] = takers | {query.taker: now()}
        if len(self._takers) > TAKEN_KEPT:
            del self._takers[next(iter(self._takers))]
        keepers = in_the_state + ([(label.score, me, label.size_bytes)] if label else [])
        return query.combine([Keepers(keepers, peerset.pack(peerset.of(takers)))])

    async def _on_fetch(self, request: FetchKept, sender: int) -> list[Record]:
        kept = [*await self._archive.get([request.id]), *self._in_the_state(request.id)]
        return sorted(kept, key=lambda each: elites.precedence(self._score(each), elites.pack(each.traits)))[-1:]

    def _in_the_state(self, id: bytes) -> list[Record]:
        """A record is no result for others until it has had its repeat."""
        islands, outbox = self._state.islands, self._state.outbox
        if outbox.withholds(id):
            return []
        members = (each for each in islands.records.values() if each.id == id) if id in islands else ()
        kept = (
            *filter(self._state.may_list, members),
            *islands.bests.values(),
            outbox.records.get(id),
            outbox.delivered.get(id),
            self._refused.get(id),
        )
        return [record for record in kept if record and record.id == id]

    def _score(self, record: Record) -> float:
        return merit_of(record, self._ctx.sign) + 0.0
