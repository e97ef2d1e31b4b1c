"""The owner's side of claims, which keep two peers from evaluating one structure.

An id is *granted* to one breeder, and becomes *known* once that breeder's row in the progress table shows the result to
be safe on another peer. So a claim costs one call, and no second message. Until then the grant lapses if its breeder
goes down or restarts, but never because it is slow. A claim names a batch of ids of one segment, under one number.

Whoever is asked answers, and tells the id's other replicas. Replicas that were apart exchange what they missed. None of
this needs to be certain, as long as every doubt ends in a grant: a mistake is then one repeat, never a dropped child.
"""

import asyncio
import contextlib
import enum
import itertools
from collections import OrderedDict
from collections.abc import Awaitable, Callable, Collection, Iterator, Sequence

from evoring.model.candidate import ID_BYTES
from evoring.model.errors import Unsure
from evoring.peer.context import Context
from evoring.peer.membership.config import KEYS, Span
from evoring.peer.rpc.calls import Message, Request
from evoring.peer.search.grants import Batch, Grant, Grants
from evoring.peer.search.known import BUCKETS, KnownIds, Tails, entries
from evoring.peer.search.packed import pack, unpack
from evoring.peer.waiting import AutoResetEvent, now, within

REPLICAS = 3
PASS_ON_EVERY_S = 10  # and sooner, once there are this many grants:
PASS_ON_GRANTS = 12
PASS_ON_AT_ONCE = 2000
SETTLE_BYTES = 4000 * ID_BYTES  # in one turn of the loop
READ_S = 1.0
SYNC_S = 3.0
PAGE_BUCKETS = 4096
PAGE_BYTES = 250_000
SAVE_EVERY_S = 30.0
REFUSALS_KEPT = 20_000


class Verdict(enum.IntEnum):
    GRANTED = 0
    KNOWN = 1
    IN_PROGRESS = 2
    ASK_ANOTHER = 3


Refused = dict[bytes, Verdict]  # by id. The rest of the claim is granted


class Claim(Request[Refused], frozen=True):
    ids: bytes
    incarnation: int
    number: int
    evaluations: int  # that the breeder has made


class Notice(Request[None], frozen=True):
    """Claims that need no answer if they are granted."""

    claims: list[Claim]


class Refusals(Request[None], frozen=True):
    claims: list[tuple[int, Refused]]  # each with its number


class Granted(Request[None], frozen=True):
    batches: list[Batch]


class Known(Request[bool], frozen=True):
    """Ids whose results the sender has saved."""

    traffic = "repair"
    ids: bytes


class Missed(Message, frozen=True):
    tails: Tails
    grants: list[Batch]
    next_bucket: int


class SyncClaims(Request[Missed], frozen=True):
    traffic = "repair"
    first_bucket: int
    counts: list[int]
    grants_until: int  # a bucket. The first page brings the grants of the whole range


class Claims:
    def __init__(self, ctx: Context, settled_claims: Callable[[int], tuple[int, int]]) -> None:
        """`settled_claims(peer)` gives an incarnation of that peer, and the number below which its claims are safe."""
        self.known = KnownIds(ctx.store)
        self.last_claims: dict[int, Claim] = ctx.members.by_peer()
        self._ctx = ctx
        self._settled_claims = settled_claims
        self._grants = Grants()
        self._unsent: dict[Span, list[Batch]] = {}
        self._unsent_ids = 0
        self._refusals: OrderedDict[tuple[Grant, bytes], None] = OrderedDict()  # the latest, of ids in progress
        self._is_settling = False
        self._synced: set[tuple[Span, int]] = set()  # with peers that have been in touch since
        self._answers_from = float("inf")
        self._wake = AutoResetEvent()
        self._save_soon = AutoResetEvent()
        ctx.members.listeners.append(self._on_change)
        ctx.rpc.serve(Claim, self._on_claim)
        ctx.rpc.serve(Notice, self._on_notice)
        ctx.rpc.serve(Granted, lambda news, _: self._hold(news.batches))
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
            if second >= passed_on + PASS_ON_EVERY_S or self._unsent_ids >= PASS_ON_GRANTS:
                passed_on = second
                self._pass_on()

    async def save(self) -> None:
        await self.known.save(0.0, is_last=True)

    def settle(self) -> None:
        """Call when the progress table has moved."""
        if not self._is_settling and next(turns := self._settle_in_turns(), False):
            self._is_settling = True
            self._ctx.spawn(self._go_on_settling(turns))

    async def _go_on_settling(self, turns: Iterator[bool]) -> None:
        for _ in turns:
            await asyncio.sleep(0)
        self._is_settling = False

    def _settle_in_turns(self) -> Iterator[bool]:
        grants, is_former, settled = self._grants, self._ctx.config.is_former, bytearray()
        held = grants.all()
        reports = {peer: (*self._settled_claims(peer), is_former(peer)) for peer in {grant[0] for grant in held}}
        for grant in sorted(held):  # so that replicas take the ids in one order
            incarnation, safe_below, has_left = reports[grant[0]]
            if grant[1] == incarnation and grant[2] < safe_below:
                settled += grants.pop(grant)
            elif grant[1] < incarnation or has_left:
                grants.pop(grant)
            if len(settled) >= SETTLE_BYTES:
                self.known.add(bytes(settled))
                settled.clear()
                yield True
        self.known.add(bytes(settled))
        for grant in grants.excess():
            grants.pop(grant)
            self.known.has_forgotten = True
        if self.known.is_flooded:
            self._save_soon.set()

    def _on_known(self, news: Known, sender: int) -> bool:
        self.known.add(news.ids)
        if self._ctx.config.is_former(sender):
            self._save_soon.set()
        return True

    def _hold(self, batches: list[Batch]) -> None:
        for grant, ids in batches:
            self._grants.add_packed(self._ctx.config.span_of(ids), grant, ids)

    def _on_claim(self, claim: Claim, sender: int) -> Refused | Awaitable[Refused]:
        self.last_claims[sender] = claim
        ids = unpack(claim.ids)
        if now() < self._answers_from:
            return dict.fromkeys(ids, Verdict.ASK_ANOTHER)
        self.known.note_claim(len(ids))
        grant, known = (sender, claim.incarnation, claim.number), set(self.known.recent_among(ids))
        if doubted := self.known.to_look_up(_without(ids, known)):
            return self._decide_from_disk(grant, ids, known, doubted)
        return self._decide(grant, ids, known)

    def _on_notice(self, notice: Notice, sender: int) -> Awaitable[None] | None:
        answers = [(claim.number, answer) for claim in notice.claims if (answer := self._on_claim(claim, sender))]

        async def refuse() -> None:
            decided = [(number, each if isinstance(each, dict) else await each) for number, each in answers]
            if refused := [each for each in decided if each[1]]:
                self._ctx.rpc.tell([sender], Refusals(refused))

        return refuse() if answers else None

    async def _decide_from_disk(
        self, grant: Grant, ids: Sequence[bytes], known: set[bytes], doubted: list[bytes]
    ) -> Refused:
        with contextlib.suppress(Unsure):
            if (older := await within(READ_S, self.known.older_among(doubted))) is not None:
                return self._decide(grant, ids, known.union(older, self.known.recent_among(ids)))
        return dict.fromkeys(ids, Verdict.ASK_ANOTHER)

    def _decide(self, grant: Grant, ids: Sequence[bytes], known: set[bytes]) -> Refused:
        """An id that this grant already has is granted again whoever else holds it, since it will settle as known.

        One that it was refused is refused again: the breeder has dropped that child, and would not hear of a grant.
        """
        config, grants = self._ctx.config, self._grants
        grants.index(span := config.span_of(ids[0]), config.spans)
        is_owner, holders = self._ctx.members.owner_of(ids[0]) == self._ctx.me, grants.holders
        refused = dict.fromkeys(filter(known.__contains__, ids) if known else (), Verdict.KNOWN)
        new = _without(ids, known.union(grants.ids_of(grant)))
        if self._refusals:
            refused |= {id: Verdict.IN_PROGRESS for id in new if (grant, id) in self._refusals}
            new = _without(new, refused)
        if contested := list(filter(holders.__contains__, new)):
            standing = {rival for rival in set(map(holders.__getitem__, contested)) if self._stands(rival, grant)}
            for id in (id for id in contested if holders[id] in standing):
                refused[id], self._refusals[grant, id] = Verdict.IN_PROGRESS, None
                if len(self._refusals) > REFUSALS_KEPT:
                    self._refusals.popitem(last=False)
            new = _without(new, refused)
        if new:
            grants.add(grant, new)
            self._unsent.setdefault(span, []).append((grant, pack(new)))
            self._unsent_ids += len(new)
        if not is_owner or self._unsent_ids >= PASS_ON_AT_ONCE:  # the owner may be asked for the same id next
            self._pass_on()
        return refused

    def _stands(self, rival: Grant, asked: Grant) -> bool:
        members, breeder = self._ctx.members, rival[0]
        incarnation_now = max(members.incarnation_of(breeder), asked[1] if breeder == asked[0] else 0)
        return rival[1] >= incarnation_now and members.is_alive(breeder)

    def _pass_on(self) -> None:
        unsent, self._unsent, self._unsent_ids = self._unsent, {}, 0
        for batches in unsent.values():
            self._ctx.rpc.tell(replicas(self._ctx, self._ctx.members.position_of(batches[0][1])), Granted(batches))

    async def _keep_saved(self) -> None:
        while True:
            await self._save_soon.wait(self._ctx.tick_in(SAVE_EVERY_S))
            commit_delay_s = 0.0 if self.known.is_flooded else 2.0  # nothing is moved meanwhile
            await self.known.move_to_disk(SAVE_EVERY_S)
            await self.known.save(commit_delay_s, is_last=False)

    def _on_change(self, peer: int) -> None:
        if peer == self._ctx.me:  # it was taken for dead, so others have answered in its place
            self._synced.clear()
        self._synced = {pair for pair in self._synced if pair[1] != peer}
        if self._ctx.config.is_former(peer):  # its disk no longer stands in for the ids that are not saved here
            self._save_soon.set()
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
                if not await self.sync(peer, span):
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

    async def sync(self, peer: int, span: Span) -> bool:
        first, end = span[0] * BUCKETS // KEYS, -(-span[1] * BUCKETS // KEYS)
        ranges = [(first, end)] if span[0] < span[1] else [(first, BUCKETS), (0, end)]
        return all([await self._sync_buckets(peer, *each) for each in ranges])

    async def _sync_buckets(self, peer: int, first: int, end: int) -> bool:
        grants_until = end
        while first < end:
            request = SyncClaims(first, self.known.counts_from(first, min(PAGE_BUCKETS, end - first)), grants_until)
            if (missed := await self._ctx.rpc.call(peer, request, SYNC_S)) is None:
                return False
            self._hold(missed.grants)
            await self.known.make_room(self.known.merge(missed.tails))
            first, grants_until = missed.next_bucket, 0
        return True

    async def _on_sync(self, request: SyncClaims, sender: int) -> Missed:
        tails: Tails = {}
        first, theirs, size_bytes = request.first_bucket, request.counts, 0
        end, mine = first + len(theirs), self.known.counts_from(first, len(theirs))
        held = self._grants.batches(self._ctx.config) if request.grants_until else ()
        grants = [(grant, ids) for grant, ids in held if first <= next(entries(ids))[0] < request.grants_until]
        for at in itertools.compress(itertools.count(), map(int.__gt__, mine, theirs) if mine != theirs else ()):
            with contextlib.suppress(Unsure):
                tails[first + at] = mine[at], await self.known.tail(first + at, mine[at] - theirs[at])
                size_bytes += len(tails[first + at][1]) + PAGE_BYTES // 500  # at most so many reads
            if size_bytes > PAGE_BYTES:
                end = first + at + 1
                break
        return Missed(tails, grants, end)


def _without(ids: Sequence[bytes], others: Collection[bytes]) -> Sequence[bytes]:
    return list(itertools.filterfalse(others.__contains__, ids)) if others else ids


def replicas(ctx: Context, segment: int) -> list[int]:
    """The owner first."""
    return list(itertools.islice(ctx.members.holders(segment), REPLICAS))
