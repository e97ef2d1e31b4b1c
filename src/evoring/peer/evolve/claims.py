"""The owner's side of claims, which keep two peers from evaluating one structure.

An id is *granted* to one breeder, and becomes *known* once that breeder's row in the ledger shows the result to be
safe on another peer. So a claim costs one call, and no second message. Until then the grant lapses if its breeder
goes down or reboots, but never because it is slow.

The receiver decides whether it is the owner. It serves a segment only once the peers after it have handed it over,
and they serve it until then. Claims can be recomputed, so none of this needs to be certain: a mistake is one repeat.
"""

import asyncio
import enum
import itertools
from collections.abc import Callable

from evoring.peer.archive.shelf import Shelf
from evoring.peer.context import Context
from evoring.peer.evolve.idset import IdSet
from evoring.peer.ring.placement import segment_of
from evoring.peer.ring.rpc import Message, Request
from evoring.peer.waiting import Bell, now

KNOWN_BUCKETS = 4096  # 131,072 ids in 1 MB, for each segment
GRANTS = 20_000  # in all; a peer that is alone has no other to make its results safe
REPLICAS = 2
FETCHED_SEGMENTS = 6  # behind a longer run of absent peers, nobody has the books
PASS_ON_EVERY_S = 1.0
GRANTS_PER_DATAGRAM = 24
HANDOVER_S = 0.7
GIVE_BACK_S = 5.0
SAVE_EVERY_S = 30.0
KEY = "claims"

Grant = tuple[int, int, int]  # the breeder, its boot, and the number of its claim


class Verdict(enum.IntEnum):
    GRANTED = 0
    KNOWN = 1
    IN_PROGRESS = 2
    NOT_THE_OWNER = 3


class Claim(Request[Verdict], frozen=True):
    id: bytes
    boot: int
    number: int


class Granted(Request[None], frozen=True):
    grants: dict[bytes, Grant]


class Table(Message, frozen=True):
    known: dict[int, bytes]
    grants: dict[bytes, Grant]


class GetTable(Request[Table], frozen=True):
    traffic = "repair"
    segment: int
    take_over: bool


class GiveBack(Request[bool], frozen=True):
    traffic = "repair"
    segment: int
    table: Table


class Book:
    """The claims of one segment."""

    def __init__(self) -> None:
        self.known = IdSet(KNOWN_BUCKETS)
        self.grants: dict[bytes, Grant] = {}

    def table(self) -> Table:
        return Table(dict(self.known.buckets), dict(self.grants))

    def merge(self, table: Table) -> None:
        self.known.merge(table.known)
        self.grants.update(table.grants)


class Claims:
    def __init__(self, ctx: Context, shelf: Shelf, settled_claims: Callable[[int], tuple[int, int]]) -> None:
        """`settled_claims(peer)` gives a boot of that peer, and the number below which its claims are safe."""
        self._ctx = ctx
        self._shelf = shelf
        self._settled_claims = settled_claims
        self._home = ctx.members.positions[ctx.me]
        self._books: dict[int, Book] = {}
        self._serving: set[int] = set()
        self._backing: set[int] = set()  # segments whose book this peer has fetched, or is fetching
        self._taking_over: set[int] = set()
        self._displaced: dict[int, float] = {}  # served here although a nearer peer is up, and since when
        self._unsent: dict[bytes, Grant] = {}
        self._bell = Bell()
        ctx.members.listeners.append(self._on_change)
        ctx.rpc.serve(Claim, self._on_claim)
        ctx.rpc.serve(Granted, self._on_granted)
        ctx.rpc.serve(GetTable, self._on_get_table)
        ctx.rpc.serve(GiveBack, self._on_give_back)

    async def load(self) -> None:
        self._book(self._home).known.merge(await self._ctx.store.get(KEY, dict[int, bytes]) or {})

    async def run(self) -> None:
        save_at = now() + SAVE_EVERY_S
        while True:
            self._follow_the_ring()
            self._pass_on()
            if now() >= save_at:
                save_at = now() + SAVE_EVERY_S
                self._ctx.spawn(self.save(patience_s=2.0))
            await self._bell.wait(self._ctx.beat_in(PASS_ON_EVERY_S))

    async def save(self, patience_s: float = 0.0) -> None:
        """Only so that a restart of the whole ring does not forget what has been tried."""
        await self._ctx.store.put(KEY, dict(self._book(self._home).known.buckets), patience_s)

    def settle(self) -> None:
        """Call when the ledger has moved."""
        room = GRANTS // max(len(self._books), 1)
        for book in self._books.values():
            for id, (peer, boot, number) in list(book.grants.items()):
                reported_boot, settled = self._settled_claims(peer)
                if (boot == reported_boot and number < settled) or len(book.grants) > room:
                    book.known.add(id)
                    del book.grants[id]
                elif boot < reported_boot:
                    del book.grants[id]

    def _book(self, segment: int) -> Book:
        return self._books.get(segment) or self._books.setdefault(segment, Book())

    def _on_claim(self, claim: Claim, sender: int) -> Verdict:
        members = self._ctx.members
        segment = segment_of(claim.id, members.size)
        if segment not in self._serving:
            return Verdict.NOT_THE_OWNER
        book, asked = self._book(segment), (sender, claim.boot, claim.number)
        if book.known.touch(claim.id) or self._shelf.score(claim.id) is not None:
            return Verdict.KNOWN
        grant = book.grants.get(claim.id)
        if grant is not None and grant != asked:
            boot_now = max(members.boot_of(grant[0]), claim.boot if grant[0] == sender else 0)
            if grant[1] >= boot_now and members.is_alive(grant[0]):
                return Verdict.IN_PROGRESS
        book.grants[claim.id] = self._unsent[claim.id] = asked
        return Verdict.GRANTED

    def _successors(self) -> list[int]:
        after = self._ctx.members.clockwise(self._home + 1)
        return [peer for peer in itertools.islice(after, REPLICAS) if peer != self._ctx.me]

    def _pass_on(self) -> None:
        grants, self._unsent = iter(self._unsent.items()), {}
        while batch := dict(itertools.islice(grants, GRANTS_PER_DATAGRAM)):
            self._ctx.rpc.tell(self._successors(), Granted(batch))

    def _on_granted(self, news: Granted, sender: int) -> None:
        for id, grant in news.grants.items():
            self._book(segment_of(id, self._ctx.run.peers)).grants[id] = grant

    def _on_change(self, peer: int) -> None:
        if peer == self._ctx.me:  # it was taken for dead, so others have served its segments meanwhile
            self._serving.clear()
        if peer == self._ctx.me or self._ctx.members.positions[peer] in self._backing:
            self._bell.ring()

    def _follow_the_ring(self) -> None:
        members = self._ctx.members
        owned: list[int] = []
        backed: list[int] = []
        nearer = 0
        for step in range(members.size):
            segment = (self._home - step) % members.size
            nearer += step > 0 and members.is_alive(members.order[segment])
            if nearer > REPLICAS:
                break
            (backed if nearer else owned).append(segment)
        self._serving.update(owned[FETCHED_SEGMENTS:])
        for segment in owned[:FETCHED_SEGMENTS]:
            if segment not in self._serving and segment not in self._taking_over:
                self._taking_over.add(segment)
                self._ctx.spawn(self._take_over(segment))
        for segment in backed[:FETCHED_SEGMENTS]:
            if segment not in self._backing:
                self._ctx.spawn(self._fetch(segment, members.owner(segment), take_over=False))
        self._backing = {*owned, *backed}
        self._displaced = {each: self._displaced.get(each, now()) for each in sorted(self._serving.difference(owned))}
        for segment, since in self._displaced.items():
            if now() - since > GIVE_BACK_S:
                self._serving.discard(segment)
                self._ctx.rpc.call(members.owner(segment), GiveBack(segment, self._book(segment).table()), 5.0)
        for segment in self._books.keys() - self._backing - self._serving:
            del self._books[segment]

    async def _take_over(self, segment: int) -> None:
        fetches = [self._ctx.spawn(self._fetch(segment, peer, take_over=True)) for peer in self._successors()]
        if fetches:
            await asyncio.wait(fetches, timeout=HANDOVER_S)
        self._serving.add(segment)
        self._taking_over.discard(segment)

    async def _fetch(self, segment: int, peer: int, take_over: bool) -> None:
        if table := await self._ctx.rpc.call(peer, GetTable(segment, take_over), HANDOVER_S, tries=3):
            self._book(segment).merge(table)

    def _on_get_table(self, request: GetTable, sender: int) -> Table:
        members, segment = self._ctx.members, request.segment
        is_nearer = members.distance(segment, sender) < members.distance(segment, self._ctx.me)
        if request.take_over and is_nearer and members.is_alive(sender):
            self._serving.discard(segment)
        return self._books[segment].table() if segment in self._books else Table({}, {})

    def _on_give_back(self, request: GiveBack, sender: int) -> bool:
        self._book(request.segment).merge(request.table)
        return True
