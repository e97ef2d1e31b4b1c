"""The owner's side of claims, which keep two peers from evaluating one structure.

An id is *granted* to one breeder, and becomes *known* once that breeder's row in the progress table shows the result to
be safe on another peer. So a claim costs one call, and no second message. Until then the grant lapses if its breeder
goes down or restarts, but never because it is slow.

Whoever is asked answers, and tells the id's other replicas. Replicas that were apart exchange what they missed. None of
this needs to be certain, as long as every doubt ends in a grant: a mistake is then one repeat, never a dropped child.
"""

import asyncio
import contextlib
import enum
import itertools
from collections.abc import Awaitable, Callable

from evoring.model.errors import Unsure
from evoring.peer.context import Context
from evoring.peer.membership.config import KEYS, Span
from evoring.peer.rpc.calls import Message, Request
from evoring.peer.search.known import BUCKETS, KnownIds, Tails, bucket_of
from evoring.peer.waiting import AutoResetEvent, now, within

GRANTS = 100_000  # a peer that is alone has no other to make its results safe
REPLICAS = 3
PASS_ON_EVERY_S = 10  # and sooner, once there are this many grants:
PASS_ON_GRANTS = 12
CLAIMS_PER_DATAGRAM = 24
READ_S = 1.0
SYNC_S = 3.0
PAGE_BUCKETS = 4096
PAGE_BYTES = 250_000
SAVE_EVERY_S = 30.0

Grant = tuple[int, int, int]  # the breeder, its incarnation, and the number of its claim


class Verdict(enum.IntEnum):
    GRANTED = 0
    KNOWN = 1
    IN_PROGRESS = 2
    ASK_ANOTHER = 3


class Claim(Request[Verdict], frozen=True):
    id: bytes
    incarnation: int
    number: int
    evaluations: int  # that the breeder has made


class Notice(Request[None], frozen=True):
    """Claims that need no answer if they are granted."""

    claims: list[Claim]


class Refusals(Request[None], frozen=True):
    verdicts: dict[int, Verdict]  # by the claim's number


class Granted(Request[None], frozen=True):
    grants: dict[bytes, Grant]


class Known(Request[bool], frozen=True):
    """Ids whose results the sender has saved."""

    traffic = "repair"
    ids: list[bytes]


class Missed(Message, frozen=True):
    tails: Tails
    grants: dict[bytes, Grant]
    next_bucket: int


class SyncClaims(Request[Missed], frozen=True):
    traffic = "repair"
    first_bucket: int
    counts: list[int]


class Claims:
    def __init__(self, ctx: Context, settled_claims: Callable[[int], tuple[int, int]]) -> None:
        """`settled_claims(peer)` gives an incarnation of that peer, and the number below which its claims are safe."""
        self.known = KnownIds(ctx.store)
        self.last_claims: dict[int, Claim] = ctx.members.by_peer()
        self._ctx = ctx
        self._settled_claims = settled_claims
        self._grants: dict[bytes, Grant] = {}
        self._unsent: dict[bytes, Grant] = {}
        self._synced: set[tuple[Span, int]] = set()  # with peers that have been in touch since
        self._answers_from = float("inf")
        self._wake = AutoResetEvent()
        ctx.members.listeners.append(self._on_change)
        ctx.rpc.serve(Claim, self._on_claim)
        ctx.rpc.serve(Notice, self._on_notice)
        ctx.rpc.serve(Granted, lambda news, _: self._grants.update(news.grants))
        ctx.rpc.serve(Known, self._on_known)
        ctx.rpc.serve(SyncClaims, self._on_sync)

    async def load(self) -> None:
        await self.known.load()

    async def run(self) -> None:
        self._answers_from = now() + SYNC_S
        self._ctx.spawn(self._keep_in_sync())
        self._ctx.spawn(self._keep_saved())
        passed_on = 0
        for second in itertools.count():
            await asyncio.sleep(self._ctx.tick_in(1.0))
            if second >= passed_on + PASS_ON_EVERY_S or len(self._unsent) >= PASS_ON_GRANTS:
                passed_on = second
                self._pass_on()

    async def save(self, commit_delay_s: float = 0.0) -> None:
        await self.known.save(commit_delay_s)

    def settle(self) -> None:
        """Call when the progress table has moved."""
        is_former = self._ctx.config.is_former
        for id, (peer, incarnation, number) in list(self._grants.items()):
            reported_incarnation, settled = self._settled_claims(peer)
            if incarnation == reported_incarnation and number < settled:
                self.known.add(id)
            elif incarnation >= reported_incarnation and len(self._grants) <= GRANTS and not is_former(peer):
                continue
            del self._grants[id]

    def _on_known(self, news: Known, sender: int) -> bool:
        for id in news.ids:
            self.known.add(id)
        return True

    def _on_claim(self, claim: Claim, sender: int) -> Verdict | Awaitable[Verdict]:
        self.last_claims[sender] = claim
        if now() < self._answers_from:
            return Verdict.ASK_ANOTHER
        if self.known.has_older(bucket_of(claim.id)) and not self.known.is_recent(claim.id):
            return self._decide_from_disk(claim, sender)
        return self._decide(claim, sender)

    def _on_notice(self, notice: Notice, sender: int) -> Awaitable[None] | None:
        verdicts = {claim.number: self._on_claim(claim, sender) for claim in notice.claims}

        async def refuse() -> None:
            decided = {number: v if isinstance(v, Verdict) else await v for number, v in verdicts.items()}
            refused: dict[int, Verdict] = {number: v for number, v in decided.items() if v != Verdict.GRANTED}
            self._ctx.rpc.tell([sender] if refused else [], Refusals(refused))

        return refuse() if any(verdict is not Verdict.GRANTED for verdict in verdicts.values()) else None

    async def _decide_from_disk(self, claim: Claim, sender: int) -> Verdict:
        with contextlib.suppress(Unsure):
            if (is_known := await within(READ_S, self.known.is_older(claim.id))) is not None:
                return Verdict.KNOWN if is_known else self._decide(claim, sender)
        return Verdict.ASK_ANOTHER

    def _decide(self, claim: Claim, sender: int) -> Verdict:
        members, asked = self._ctx.members, (sender, claim.incarnation, claim.number)
        if self.known.is_recent(claim.id):
            return Verdict.KNOWN
        grant = self._grants.get(claim.id)
        if grant is not None and grant != asked:
            incarnation_now = max(members.incarnation_of(grant[0]), claim.incarnation if grant[0] == sender else 0)
            if grant[1] >= incarnation_now and members.is_alive(grant[0]):
                return Verdict.IN_PROGRESS
        self._grants[claim.id] = self._unsent[claim.id] = asked
        if members.owner_of(claim.id) != self._ctx.me:  # the owner is up, and may be asked for the same id next
            self._pass_on()
        return Verdict.GRANTED

    def _pass_on(self) -> None:
        by_segment: dict[int, dict[bytes, Grant]] = {}
        for id, grant in self._unsent.items():
            by_segment.setdefault(self._ctx.members.position_of(id), {})[id] = grant
        self._unsent = {}
        for segment, grants in by_segment.items():
            self._ctx.rpc.tell(replicas(self._ctx, segment), Granted(grants))

    async def _keep_saved(self) -> None:
        while True:
            await asyncio.sleep(self._ctx.tick_in(SAVE_EVERY_S))
            await self.known.move_to_disk()
            await self.save(commit_delay_s=2.0)

    def _on_change(self, peer: int) -> None:
        if peer == self._ctx.me:  # it was taken for dead, so others have answered in its place
            self._synced.clear()
        self._synced = {pair for pair in self._synced if pair[1] != peer}
        self._wake.set()

    async def _keep_in_sync(self) -> None:
        """Only where this peer is a usual replica, so that standing in for a minute moves no table."""
        members, me = self._ctx.members, self._ctx.me
        while True:
            spans, positions = members.spans_held(REPLICAS), members.config.spans
            pairs = [(span, peer) for span in spans for peer in self._sources(positions[span]) if peer != me]
            unsynced, self._synced = [pair for pair in pairs if pair not in self._synced], set(pairs)
            for span, peer in unsynced:
                if span != spans[0]:
                    self._answers_from = 0.0
                if not await self._sync(peer, span):
                    self._synced.discard((span, peer))
            self._answers_from = 0.0
            await self._wake.wait(SAVE_EVERY_S)

    def _sources(self, position: int) -> list[int]:
        """The replicas, and those among them that are leaving."""
        return list(
            dict.fromkeys(
                [*replicas(self._ctx, position), *itertools.islice(self._ctx.members.clockwise(position), REPLICAS)]
            )
        )

    async def _sync(self, peer: int, span: Span) -> bool:
        first, end = span[0] * BUCKETS // KEYS, -(-span[1] * BUCKETS // KEYS)
        ranges = [(first, end)] if span[0] < span[1] else [(first, BUCKETS), (0, end)]
        return all([await self._sync_buckets(peer, *each) for each in ranges])

    async def _sync_buckets(self, peer: int, first: int, end: int) -> bool:
        while first < end:
            counts = self.known.counts_from(first, min(PAGE_BUCKETS, end - first))
            if (missed := await self._ctx.rpc.call(peer, SyncClaims(first, counts), SYNC_S)) is None:
                return False
            self.known.merge(missed.tails)
            self._grants = missed.grants | self._grants
            await self.known.move_to_disk()
            first = missed.next_bucket
        return True

    async def _on_sync(self, request: SyncClaims, sender: int) -> Missed:
        tails: Tails = {}
        first, theirs, size_bytes = request.first_bucket, request.counts, 0
        end, has_more = first + len(theirs), map(int.__gt__, self.known.counts_from(first, len(theirs)), theirs)
        for bucket in itertools.compress(itertools.count(first), has_more):
            with contextlib.suppress(Unsure):
                tails[bucket] = self.known.counts[bucket], await self.known.tail(bucket, theirs[bucket - first])
                size_bytes += len(tails[bucket][1]) + PAGE_BYTES // 500  # at most so many reads
            if size_bytes > PAGE_BYTES:
                end = bucket + 1
                break
        return Missed(tails, {id: grant for id, grant in self._grants.items() if first <= bucket_of(id) < end}, end)


def replicas(ctx: Context, segment: int) -> list[int]:
    """The owner first."""
    return list(itertools.islice(ctx.members.holders(segment), REPLICAS))
