"""Claims, which keep two peers from evaluating one structure. Two of an id's three replicas must grant it.

Each replica votes for one breeder, and the id becomes *known* there once that breeder's row in the ledger shows the
result to be safe on another peer. Until then the vote lapses if its breeder goes down or reboots, but never because
it is slow. A breeder that loses gives its votes back, or they would make the id known without a result.

A replica abstains until it has fetched the segment's book from the others, who carry the vote meanwhile. Claims can be
recomputed, so none of this needs to be certain: a mistake is one repeat.
"""

import asyncio
import enum
import functools
import itertools
from collections import Counter
from collections.abc import Callable

from evoring.peer.archive.shelf import Shelf
from evoring.peer.context import Context
from evoring.peer.evolve.idset import IdSet
from evoring.peer.ring.placement import majority, segment_of
from evoring.peer.ring.rpc import Message, Request
from evoring.peer.waiting import Bell, now

KNOWN_BUCKETS = 4096  # 131,072 ids in 1 MB, for each segment
GRANTS = 20_000
REPLICAS = 3
FETCHED_SEGMENTS = 8  # behind a longer run of absent peers, nobody has the books
LOOK_EVERY_S = 1.0
FETCH_S = 0.7
CLAIM_S = 0.25
CLAIM_PATIENCE_S = 5.0
SAVE_EVERY_S = 30.0
KEY = "claims"

Grant = tuple[int, int, int]  # the breeder, its boot, and the number of its claim


class Verdict(enum.IntEnum):
    GRANTED = 0
    KNOWN = 1
    IN_PROGRESS = 2
    ABSTAIN = 3


Vote = tuple[Verdict, int]  # and the breeder that has the vote


class Claim(Request[Vote], frozen=True):
    id: bytes
    boot: int
    number: int


class Release(Request[bool], frozen=True):
    claim: Claim


class Table(Message, frozen=True):
    known: dict[int, bytes]
    grants: dict[bytes, Grant]


class GetTable(Request[Table], frozen=True):
    traffic = "repair"
    segment: int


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


def _replicas(ctx: Context, segment: int) -> list[int]:
    return list(itertools.islice(ctx.members.clockwise(segment), REPLICAS))


class Canvass:
    """The breeder's side of one claim. Nearly all end in the first round, which is made without the cost of a task."""

    def __init__(self, ctx: Context, claim: Claim, is_idle: Callable[[], bool], then: Callable[[Verdict], None]):
        self._ctx = ctx
        self._claim = claim
        self._is_idle = is_idle
        self._then = then
        self._began = now()
        self._verdict: Verdict | None = None
        self._ask()

    def _ask(self) -> None:
        self._voters = _replicas(self._ctx, segment_of(self._claim.id, self._ctx.run.peers))
        self._votes: dict[int, Vote] = {}
        self._won = 0
        for peer in self._voters:
            self._ctx.rpc.ask(peer, self._claim, CLAIM_S, functools.partial(self._count, peer))

    def _count(self, voter: int, vote: Vote | None) -> None:
        verdict, _ = self._votes[voter] = vote or (Verdict.ABSTAIN, voter)
        self._won += verdict == Verdict.GRANTED
        if self._verdict is None and (verdict == Verdict.KNOWN or self._won == majority(len(self._voters))):
            self._decide(verdict)
        if self._verdict is None and len(self._votes) == len(self._voters):
            self._after_a_round_without_a_majority()

    def _after_a_round_without_a_majority(self) -> None:
        """Of breeders that split the votes, all but the lowest give theirs back. Silence counts as a grant at last."""
        rivals = Counter(peer for verdict, peer in self._votes.values() if verdict == Verdict.IN_PROGRESS)
        has_lost = max(rivals.values(), default=0) >= majority(len(self._voters))
        if has_lost or min(rivals, default=self._ctx.me) < self._ctx.me:
            for voter, (verdict, _) in self._votes.items():
                if verdict in (Verdict.GRANTED, Verdict.ABSTAIN):
                    self._ctx.rpc.call(voter, Release(self._claim), CLAIM_S, tries=3)
        if has_lost:
            self._decide(Verdict.IN_PROGRESS)
        elif now() - self._began > (2 * CLAIM_S if self._is_idle() else CLAIM_PATIENCE_S):
            self._decide(Verdict.GRANTED)
        else:
            self._ctx.spawn(self._ask_again())

    async def _ask_again(self) -> None:
        await asyncio.sleep(CLAIM_S / 2)
        self._ask()

    def _decide(self, verdict: Verdict) -> None:
        self._verdict = verdict
        self._then(verdict)


class Claims:
    """A replica's side."""

    def __init__(self, ctx: Context, shelf: Shelf, settled_claims: Callable[[int], tuple[int, int]]) -> None:
        """`settled_claims(peer)` gives a boot of that peer, and the number below which its claims are safe."""
        self._ctx = ctx
        self._shelf = shelf
        self._settled_claims = settled_claims
        self._home = ctx.members.positions[ctx.me]
        self._books: dict[int, Book] = {}
        self._voting: set[int] = set()
        self._backing: set[int] = set()  # segments whose book this peer has fetched, or is fetching
        self._bell = Bell()
        ctx.members.listeners.append(self._on_change)
        ctx.rpc.serve(Claim, self._on_claim)
        ctx.rpc.serve(Release, self._on_release)
        ctx.rpc.serve(GetTable, self._on_get_table)

    async def run(self) -> None:
        self._book(self._home).known.merge(await self._ctx.store.get(KEY, dict[int, bytes]) or {})
        save_at = now() + SAVE_EVERY_S
        while True:
            self._follow_the_ring()
            if now() >= save_at:
                save_at = now() + SAVE_EVERY_S
                self._ctx.spawn(self.save(patience_s=2.0))
            await self._bell.wait(self._ctx.beat_in(LOOK_EVERY_S))

    async def save(self, patience_s: float = 0.0) -> None:
        """Only so that a restart of the whole ring does not forget what has been tried."""
        await self._ctx.store.put(KEY, dict(self._book(self._home).known.buckets), patience_s)

    def settle(self) -> None:
        """Call when the ledger has moved."""
        for book in self._books.values():
            for id, (peer, boot, number) in list(book.grants.items()):
                reported_boot, settled = self._settled_claims(peer)
                if (boot == reported_boot and number < settled) or len(book.grants) > GRANTS:
                    book.known.add(id)
                    del book.grants[id]
                elif boot < reported_boot:
                    del book.grants[id]

    def _book(self, segment: int) -> Book:
        return self._books.get(segment) or self._books.setdefault(segment, Book())

    def _on_claim(self, claim: Claim, sender: int) -> Vote:
        members = self._ctx.members
        segment = segment_of(claim.id, members.size)
        if segment not in self._voting:
            return Verdict.ABSTAIN, sender
        book, asked = self._book(segment), (sender, claim.boot, claim.number)
        if book.known.touch(claim.id) or self._shelf.score(claim.id) is not None:
            return Verdict.KNOWN, sender
        grant = book.grants.get(claim.id)
        if grant is not None and grant != asked:
            boot_now = max(members.boot_of(grant[0]), claim.boot if grant[0] == sender else 0)
            if grant[1] >= boot_now and members.is_alive(grant[0]):
                return Verdict.IN_PROGRESS, grant[0]
        book.grants[claim.id] = asked
        return Verdict.GRANTED, sender

    def _on_release(self, release: Release, sender: int) -> bool:
        claim = release.claim
        book = self._books.get(segment_of(claim.id, self._ctx.run.peers))
        if book and book.grants.get(claim.id) == (sender, claim.boot, claim.number):
            del book.grants[claim.id]
        return True

    def _on_change(self, peer: int) -> None:
        if peer == self._ctx.me:  # it was taken for dead, so it has missed claims
            self._voting.clear()
            self._backing.clear()
        if peer == self._ctx.me or self._ctx.members.positions[peer] in self._backing:
            self._bell.ring()

    def _follow_the_ring(self) -> None:
        members = self._ctx.members
        backed: list[int] = []
        nearer = 0
        for step in range(members.size):
            segment = (self._home - step) % members.size
            nearer += step > 0 and members.is_alive(members.order[segment])
            if nearer >= REPLICAS:
                break
            backed.append(segment)
        for segment in backed[:FETCHED_SEGMENTS]:
            if segment not in self._backing:
                self._ctx.spawn(self._catch_up(segment))
        self._backing = set(backed)
        self._voting = self._voting.intersection(backed).union(backed[FETCHED_SEGMENTS:])
        for segment in self._books.keys() - self._backing:
            del self._books[segment]

    async def _catch_up(self, segment: int) -> None:
        """A grant may be on any two replicas, so both of the others are asked."""
        others = [peer for peer in _replicas(self._ctx, segment) if peer != self._ctx.me]
        if fetches := [self._ctx.spawn(self._fetch(segment, peer)) for peer in others]:
            await asyncio.wait(fetches, timeout=FETCH_S)
        self._voting.add(segment)

    async def _fetch(self, segment: int, peer: int) -> None:
        if table := await self._ctx.rpc.call(peer, GetTable(segment), FETCH_S, tries=3):
            self._book(segment).merge(table)

    def _on_get_table(self, request: GetTable, sender: int) -> Table:
        return self._books[request.segment].table() if request.segment in self._books else Table({}, {})
