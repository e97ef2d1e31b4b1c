"""Finding one entry. The peers that should hold it are asked first; a miss is believed only after a poll.

A client's find of a leader answers the next ones for a while, unless a holder restarts or changes, or its label in the
index. Nothing would show that any other entry has been archived, or replaced by a better result.
"""

import asyncio
import contextlib
import itertools
from collections.abc import Awaitable, Callable, Sequence
from typing import TypeVar

import msgspec

from evoring.model import elites
from evoring.model.candidate import Metrics, Origin
from evoring.model.errors import NotFound, Unsure
from evoring.model.record import Record, Traits
from evoring.peer.archive.repair import Repair
from evoring.peer.archive.store import ArchiveStore, Label, label_of
from evoring.peer.consensus.register import BRING_BACK, Register
from evoring.peer.context import Context
from evoring.peer.membership import peerset
from evoring.peer.replication.priority import Priority
from evoring.peer.replication.records import as_blob, pull_one
from evoring.peer.replication.transfer import Blob, Transfer, Wanted
from evoring.peer.rpc.calls import Message, Request, transfer_timeout_s
from evoring.peer.rpc.scatter_gather import DIRECT_PEERS, Query
from evoring.peer.rpc.shared_polls import SharedPolls
from evoring.peer.waiting import AutoResetEvent, first_successes, now

T = TypeVar("T")

ASK_S = 0.12
HOLDER_TRIES = 2
FETCH_HEDGE_S = 0.3
REFETCH_S, LONGEST_REFETCH_S = 2.0, 16.0
MOST_MISSES = 30
MENDED_AT_ONCE = 64
FOUND = "found"  # the kind of set: whatever a client may fetch from this peer
POLL_EVERY = 5
REMEMBER_S = 30.0
CACHED_SUMMARIES = 1000
CACHED_SUMMARY_BYTES = 2000
BATCH_ENTRIES = 128
BATCH_BYTES = 1_000_000  # of records, weights included
BATCHES_AT_A_TIME = 32  # bounds what one request makes the holders read
BATCHES_S = 1.0
SUMMARIES_BYTES = 1_000_000


class Summary(Message, frozen=True):
    """An entry without its weights."""

    fitness: float
    structure: bytes
    metrics: Metrics
    parents: tuple[bytes, ...]
    origin: Origin | None
    record_bytes: int  # with the weights
    traits: Traits | None = None
    checksum: int = 0

    @property
    def size_bytes(self) -> int:
        return len(self.structure) + sum(len(f"{name}{value}") + 8 for name, value in self.metrics.items())

    def precedence(self, sign: float) -> tuple[float, bytes]:
        return elites.precedence(self.fitness * sign, elites.pack(self.traits))

    def order(self, sign: float) -> elites.Order:
        return self.precedence(sign), self.checksum


class Described(Message, frozen=True):
    summary: Summary | None
    archived: bool


class Describe(Request[Described], frozen=True):
    traffic = "archive"
    id: bytes


class DescribeBatch(Request[list[Summary]], frozen=True):
    """Answered for the first few, up to one that the receiver lacks."""

    traffic = "archive"
    labels: list[Label]


class Sightings(Message, frozen=True):
    holders: bytes
    caught_up: bytes
    makers: bytes  # who keep it as the best of a lineage


class WhoHolds(Query[Sightings], frozen=True):
    id: bytes

    def combine(self, answers: list[Sightings]) -> Sightings:
        return Sightings(*(peerset.union(getattr(a, name) for a in answers) for name in Sightings.__struct_fields__))


class Found(msgspec.Struct, frozen=True):
    summary: Summary
    archived: bool
    holders: list[int]  # those with the best evaluation first


class Lookup:
    def __init__(
        self,
        ctx: Context,
        archive: ArchiveStore,
        register: Register,
        polls: SharedPolls,
        repair: Repair,
        lineage_best: Callable[[bytes], list[Record]],
        transfer: Transfer,
    ) -> None:
        self.best_record: Record | None = None  # every peer keeps the best, beside its store
        self.knows_its_best = asyncio.Event()  # that has been read from the disk
        self._ctx = ctx
        self._archive = archive
        self._register = register
        self._polls = polls
        self._repair = repair
        self._lineage_best = lineage_best
        self._summaries: dict[bytes, Summary] = {}  # least recently read first
        self._found: dict[bytes, tuple[Found, object, float]] = {}  # with what it depends on, and when
        self._transfer = transfer
        self._mending = asyncio.Semaphore(MENDED_AT_ONCE)
        ctx.rpc.serve(Describe, self._on_describe)
        ctx.rpc.serve(DescribeBatch, self._on_describe_batch)
        transfer.serve(FOUND, self._read, lambda _: Priority.LEADERS)
        polls.serve(WhoHolds, self._on_who_holds)

    async def mend(self) -> None:
        """Neighbours believe that this peer still has a damaged entry, so only their audit would bring it."""
        while True:
            await self._archive.found_damage.wait(3600)
            while self._archive.damaged:
                self._ctx.spawn(self._fetch_again(self._archive.damaged.pop()))

    def remembered(self, id: bytes, leader: Label | None) -> Found | None:
        found, then, when = self._found.get(id, (None, None, 0.0))
        return found if then == (leader, self._nearest_processes(id)) and now() - when < REMEMBER_S else None

    async def find_and_remember(self, id: bytes, leader: Label | None) -> Found:
        asked, nearest, found = now(), self._nearest_processes(id), await self.find(id)
        is_listed = leader and found.summary.precedence(self._ctx.sign) >= leader.precedence
        if is_listed and set(found.holders) == set(nearest):
            _cache(self._found, id, (found, (leader, nearest), asked), found.summary)
        return found

    async def find(self, id: bytes, polls: int = 2) -> Found:
        """Raises NotFound or Unsure."""
        if found := await self.find_nearby(id):
            return found
        members = self._ctx.members
        # The poll leaves out peers that are believed down, and that belief may be wrong or out of date.
        segment = members.position_of(id)
        likeliest = [*members.usual_holders(segment, self._register.copies), *members.order[segment:], *members.order]
        absent = (peer for peer in dict.fromkeys(likeliest) if not members.is_alive(peer))
        among_the_absent = self._ctx.spawn(self._describe(id, list(itertools.islice(absent, DIRECT_PEERS)), tries=2))
        replies = await self._polls.search(WhoHolds(id), lambda replies: bool(replies.answer.holders))
        if holders := list(peerset.unpack(replies.answer.holders)):
            if found := await self._describe(id, holders[:8], tries=8):
                return found
            if polls > 1:  # they may have dropped it since, as the floor rose
                return await self.find(id, polls - 1)
            raise Unsure(f"the peers that hold {id.hex()} stopped answering")
        if found := await among_the_absent:
            return found
        if not members.is_majority(members.counted - replies.silent):
            raise Unsure(f"{len(replies.silent)} peers did not answer, and may hold it. {BRING_BACK}")
        usual = list(members.usual_holders(members.position_of(id), self._register.copies))
        if replies.silent and not peerset.of(usual) & peerset.unpack(replies.answer.caught_up):
            raise Unsure(f"peers {usual}, which would hold it, are down or still catching up; start or `retire` them")
        if record := await self.fetch(id, makers := list(peerset.unpack(replies.answer.makers))):
            return Found(_summary(record), False, makers)
        self._register.require_the_present(replies.silent)
        raise NotFound(f"no reachable peer holds {id.hex()}", tuple(replies.silent))

    async def find_nearby(self, id: bytes) -> Found | None:
        return await self._describe(id, self._nearest(id), self._ctx.health.tries(1))

    async def find_here(self, id: bytes) -> Found:
        for record in await self._archive.get([id]):
            return Found(summary := _summary(record), self._is_archived(id, summary), [self._ctx.me])
        raise NotFound(f"peer {self._ctx.me} does not hold {id.hex()}")

    async def summaries(self, labels: list[Label]) -> list[Summary | None]:
        """For the first of these listed entries, in order of id: as many as bounded work gives, and at least one.

        None stands for one that has been displaced since. One that has been outdone gets the better one's summary.
        """
        found: list[Summary | None] = []
        ends, size_bytes = now() + BATCHES_S, 0
        for _ in range(BATCHES_AT_A_TIME):
            if len(found) == len(labels) or size_bytes > SUMMARIES_BYTES or now() > ends:
                break
            batch = await self._batch(labels[len(found) : len(found) + BATCH_ENTRIES])
            found += batch
            size_bytes += sum(summary.size_bytes for summary in batch if summary)
        return found

    async def fetch(self, id: bytes, holders: list[int]) -> Record | None:
        """The next holder is asked too whenever nothing has arrived for a while."""
        began = moved_at = now()
        records: list[Record] = []

        def goes_on() -> bool:
            nonlocal moved_at
            moved_at = now()
            return not records

        async def fetch_from(peer: int) -> Record | None:
            if peer != self._ctx.me:
                return await pull_one(self._transfer, peer, FOUND, id, goes_on)
            with contextlib.suppress(Unsure):
                return next(iter(await self._fetchable(id)), None)
            return None

        attempts = (self._ctx.spawn(fetch_from(peer)) for peer in holders)
        records += await first_successes(
            attempts, 1, FETCH_HEDGE_S, lambda: moved_at - began + self._ctx.health.slack_for(*holders)
        )
        return records[0] if records else None

    async def fetch_found(self, id: bytes, found: Found) -> Record:
        if record := await self.fetch(id, found.holders):
            return record
        raise Unsure(f"the peers that hold {id.hex()} stopped answering")

    async def _batch(self, labels: list[Label]) -> Sequence[Summary | None]:
        async def ask(peer: int) -> list[Summary] | None:
            return await self._ctx.rpc.call(peer, DescribeBatch(labels), transfer_timeout_s(BATCH_BYTES)) or None

        first = labels[0].id
        # The last holder of a segment is likeliest to hold the next ones.
        attempts = (self._ctx.spawn(ask(peer)) for peer in reversed(self._nearest(first)))
        if batches := await first_successes(
            attempts, 1, FETCH_HEDGE_S + self._ctx.health.slack_for(*self._nearest(first))
        ):
            return batches[0]
        try:
            return [(await self.find(first)).summary]
        except NotFound:
            if labels[0] < self._register.run_state.floor.rank:
                return [None]
            raise Unsure(f"the peers that hold {first.hex()} stopped answering") from None

    def _nearest(self, id: bytes) -> list[int]:
        holders = self._ctx.members.holders(self._ctx.members.position_of(id))
        return list(itertools.islice(holders, self._register.copies))

    def _nearest_processes(self, id: bytes) -> dict[int, int]:
        return {peer: self._ctx.members.incarnation_of(peer) for peer in self._nearest(id)}

    async def _describe(self, id: bytes, peers: list[int], tries: int) -> Found | None:
        """A miss is given up after `tries`. A find waits longer, to name every holder that is not suspected."""
        health, members, began = self._ctx.health, self._ctx.members, now()
        calls = {peer: self._ctx.rpc.call(peer, Describe(id), ASK_S, max(tries, HOLDER_TRIES)) for peer in peers}
        replied = AutoResetEvent()
        for call in calls.values():
            call.add_done_callback(lambda _: replied.set())
        ends = began + (ASK_S + health.slack_for(*peers)) * tries
        found: dict[int, Summary] = {}
        archived: list[Summary] = []
        while calls and await replied.wait(ends - now()):
            replies = {peer: reply for peer, call in calls.items() if call.done() and (reply := call.result())}
            found = {peer: reply.summary for peer, reply in replies.items() if reply.summary}
            archived = [summary for peer, summary in found.items() if replies[peer].archived]
            if all(call.done() for call in calls.values()):
                break
            if found:
                silent = (peer for peer, call in calls.items() if not call.done())
                awaited = [peer for peer in silent if members.is_alive(peer) and peer not in members.suspects]
                if not awaited:
                    break
                ends = began + ASK_S * HOLDER_TRIES + health.readers_slack_for(*awaited)
        if not found:
            return None
        holders = sorted(found, key=lambda peer: found[peer].order(self._ctx.sign), reverse=True)
        best, sign = found[holders[0]], self._ctx.sign
        return Found(best, any(each.precedence(sign) == best.precedence(sign) for each in archived), holders)

    async def _here(self, id: bytes) -> list[Record]:
        best = self.best_record
        if best is not None and best.id == id and self._archive.lacks(label_of(best, self._ctx.sign)):
            return [best]
        return await self._archive.get([id])

    async def _read(self, wanted: Wanted, room_bytes: int) -> list[Blob]:
        return [as_blob(record.id, record) for record in await self._fetchable(wanted.names[0])]

    async def _fetchable(self, id: bytes) -> list[Record]:
        return await self._here(id) or self._lineage_best(id)[:1]

    def _is_archived(self, id: bytes, summary: Summary) -> bool:
        label = self._archive.label(id)
        return label is not None and label.is_archived and label.precedence == summary.precedence(self._ctx.sign)

    def _on_describe(self, request: Describe, sender: int) -> Described | Awaitable[Described]:
        summary, label = self._summaries.pop(request.id, None), self._archive.label(request.id)
        held = label and (label.precedence, self._archive.checksums[label.id])
        if summary is None or summary.order(self._ctx.sign) != held:
            return self._describe_from_disk(request.id)
        self._summaries[request.id] = summary
        return Described(summary, self._is_archived(request.id, summary))

    async def _describe_from_disk(self, id: bytes) -> Described:
        for record in await self._here(id):
            _cache(self._summaries, id, summary := _summary(record), summary)
            return Described(summary, self._is_archived(id, summary))
        return Described(None, False)

    async def _on_describe_batch(self, request: DescribeBatch, sender: int) -> list[Summary]:
        held = [each.id for each in itertools.takewhile(lambda label: not self._archive.lacks(label), request.labels)]
        records = await self._archive.get(self._archive.first_that_fit(held, BATCH_BYTES))
        # After a damaged record, which is left out, no position matches.
        return [_summary(record) for id, record in zip(held, records, strict=False) if record.id == id]

    def _on_who_holds(self, query: WhoHolds, sender: int) -> Sightings:
        me = peerset.pack(peerset.of([self._ctx.me]))
        holds = self._archive.score(query.id) is not None or (self.best_record and self.best_record.id == query.id)
        caught_up = self._repair.is_caught_up(self._ctx.config.span_of(query.id))
        return Sightings(me if holds else b"", me if caught_up else b"", me if self._lineage_best(query.id) else b"")

    async def _fetch_again(self, label: Label) -> None:
        """It gives up only on one that is not found. Any disk that fails meanwhile may be mended."""
        id, misses, pause_s = label.id, 0, REFETCH_S
        while misses < MOST_MISSES:
            async with self._mending:
                if not self._archive.lacks(label) or self._archive.is_displaced(label):
                    return
                found = await self.find_nearby(id)
                if found is None and misses % POLL_EVERY == 1:  # a spare copy may be the last
                    with contextlib.suppress(NotFound, Unsure):
                        found = await self.find(id)
                record = await self.fetch(id, found.holders) if found else None
                retentions = {id: label.retention_for(label_of(record, self._ctx.sign))} if record else {}
                if record and await self._archive.put([record], retentions):
                    return
            misses += found is None
            await asyncio.sleep(pause_s)
            pause_s = min(2 * pause_s, LONGEST_REFETCH_S) if found else REFETCH_S


def _cache(cache: dict[bytes, T], id: bytes, value: T, summary: Summary) -> None:
    cache.pop(id, None)
    if summary.size_bytes <= CACHED_SUMMARY_BYTES:
        cache[id] = value
        if len(cache) > CACHED_SUMMARIES:
            del cache[next(iter(cache))]


def _summary(record: Record) -> Summary:
    body = record.open()
    return Summary(
        record.fitness,
        body.structure,
        body.metrics,
        body.parents,
        body.origin,
        record.size,
        body.traits,
        record.checksum,
    )
