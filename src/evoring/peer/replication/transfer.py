"""Moves blobs from a peer that has them to one that lacks them.

The receiver drives. Each `Pull` names the next blobs that it wants and grants credit in bytes. The sender fills that
credit, or as much of it as its own allows, and cuts the last blob where the room ends. The next pull goes on from
there, even after a failure and from another sender, as long as the blob's head shows that the content is the same.

A batch counts against the sender's credit until the receiver reports it. So neither end ever has more than its slots
under way, however many peers ask at once, and the network's queues never fill.

The network delivers large messages reliably, but may lose small ones. The receiver therefore repeats a pull after a
few round trips. The sender knows it by its number, and sends a large batch only once.
"""

import asyncio
import contextlib
import itertools
from collections import defaultdict
from collections.abc import Awaitable, Callable, Iterable
from typing import NamedTuple

from msgspec.structs import replace

from evoring.model.errors import Unsure
from evoring.peer.context import Context
from evoring.peer.ports import DATAGRAM_PAYLOAD_BYTES
from evoring.peer.replication.priority import Priority
from evoring.peer.replication.scheduler import BATCH_BYTES, LONG_WAY_BATCH_BYTES, TOKEN_BYTES, Scheduler
from evoring.peer.replication.slots import Slots
from evoring.peer.rpc.calls import ANYONE, Message, Request, raw, transfer_timeout_s
from evoring.peer.waiting import now, resolve

SLOTS_IN = 8
SLOTS_OUT = 8
READS_AT_ONCE = 4  # for each kind of set, so that a disk that hangs holds up no other kind
FIRST_NAMES = 4  # more are asked for as they prove to fit, so that other senders can take the rest
NAMES_FROM_AFAR = 160  # at least, where each further round trip costs more than that sharing gains
MOST_NAMES = 2048
PULL_S = transfer_timeout_s(BATCH_BYTES)
PATIENT_PULL_S = 4 * PULL_S
REPEAT_S = 0.1
LONGEST_REPEAT_S = 1.0
REPORT_TRIES = 8
SMALL_BATCH_BYTES = 1500  # such a batch is not reported, and is sent again if its pull is repeated
CRUMB_BYTES = 100
CUT_BLOBS = 8  # that each end keeps in memory between two batches
CUT_BLOB_KEPT_S = 30.0

SetName = tuple[str, int]  # the kind, and which set of that kind


class Blob(Message, frozen=True, gc=False):
    name: bytes
    head: bytes  # identifies the content, and lets the receiver check it
    content: bytes


class Batch(Message, frozen=True):
    """The first of the wanted blobs that the sender has, in order. The first begins at the pull's offset."""

    blobs: list[Blob]
    is_cut: bool = False  # the last blob goes on
    is_coming: bool = False  # this only answers a repeated pull
    has_failed: bool = False  # the sender cannot read its disk


class Pull(Request[Batch], frozen=True):
    traffic = "repair"
    number: int
    set: SetName
    names: list[bytes]
    offset: int  # in the first of those
    room_bytes: int
    attempt: int = 0
    is_patient: bool = False

    @property
    def timeout_s(self) -> float:
        return PATIENT_PULL_S if self.is_patient else PULL_S


class Received(Request[bool], frozen=True):
    """The receiver has this batch, or wants it no longer."""

    traffic = "repair"
    number: int


class Wanted(NamedTuple):
    key: int  # which set of the kind
    names: list[bytes]
    receiver: int


Read = Callable[[Wanted, int], Awaitable[list[Blob]]]
"""Gives the wanted blobs that are here, in order and whole, until they fill so many bytes. May raise Unsure."""


class _Source(NamedTuple):
    read: Read
    priority: Callable[[Wanted], Priority]
    reads: asyncio.Semaphore
    reading_since: list[float]

    @property
    def hangs(self) -> bool:
        return len(self.reading_since) == READS_AT_ONCE and now() - max(self.reading_since) > PULL_S / 2


class Transfer:
    def __init__(self, ctx: Context) -> None:
        self.listeners: list[Callable[[Pull, int], None]] = []  # told of each pull that is served, and for whom
        self._ctx = ctx
        self._in, self._out = Slots(SLOTS_IN), Slots(SLOTS_OUT)
        # By kind of set, so that a pull which waits at a sender in another zone holds up no more urgent one.
        self._in_across: defaultdict[str, Slots] = defaultdict(lambda: Slots(SLOTS_IN))
        self.uplink = Scheduler(ctx)
        self._numbers = itertools.count(ctx.session)
        self._sources: dict[str, _Source] = {}
        self._serving: dict[int, tuple[int, asyncio.Future[None]]] = {}  # by pull: the attempt, and its report
        self._being_sent: dict[tuple[SetName, bytes], tuple[list[Blob], float]] = {}
        self._broken_off: dict[tuple[SetName, bytes], tuple[list[Blob], float]] = {}
        ctx.rpc.serve(Pull, self._on_pull)
        ctx.rpc.serve(Received, self._on_received)

    def serve(self, kind: str, read: Read, priority: Callable[[Wanted], Priority]) -> None:
        self._sources[kind] = _Source(read, priority, asyncio.Semaphore(READS_AT_ONCE), [])

    async def pull(
        self,
        sender: int,
        set: SetName,
        names: Iterable[bytes],
        keep: Callable[[list[Blob]], Awaitable[bool]],
        is_patient: bool = False,
    ) -> bool:
        """Hands `keep` the blobs that each batch completes. Those that the sender lacks are left out.

        Names are drawn only as they are asked for. False if the sender fails, or `keep` gives False.
        A patient pull is for a sender whose delay can only be the link's, where giving up would just add traffic.
        """
        cursor = iter(names)

        def at_least(count: int) -> int:
            return max(count, NAMES_FROM_AFAR) if is_patient and self._ctx.health.long_way_s(sender) else count

        asked = list(itertools.islice(cursor, at_least(FIRST_NAMES)))
        chunks: list[Blob] = []  # of the first blob that is asked for
        while asked:
            chunks = chunks or self._broken_off.pop((set, asked[0]), ([], 0.0))[0]
            batch = await self._ask(sender, set, asked, sum(len(each.content) for each in chunks), is_patient)
            if batch is None:
                break
            blobs = batch.blobs
            if chunks and blobs and blobs[0].name == asked[0] and blobs[0].head != chunks[0].head:
                chunks = []  # this sender has other content under that name
                continue
            parts = [[*chunks, blob] if blob.name == asked[0] else [blob] for blob in blobs]
            chunks = parts.pop() if batch.is_cut else []
            asked = asked[asked.index(blobs[-1].name) + (not batch.is_cut) :] if blobs else []
            if not await keep(list(map(_joined, parts))):
                break
            count = min((1 if batch.is_cut else 4) * max(len(parts), 1) + 1, MOST_NAMES)
            asked += itertools.islice(cursor, max(0, at_least(count) - len(asked)))
        else:
            return True
        if chunks:
            _remember(self._broken_off, (set, asked[0]), chunks)
        return False

    async def _ask(self, sender: int, set: SetName, names: list[bytes], offset: int, is_patient: bool) -> Batch | None:
        async with (self._in_across[set[0]] if self._ctx.is_remote(sender) else self._in).slot(sender):
            room_bytes = LONG_WAY_BATCH_BYTES if is_patient else BATCH_BYTES
            pull = Pull(next(self._numbers), set, names, offset, room_bytes, is_patient=is_patient)
            batch = await self._repeat_until_answered(sender, pull)
        if batch is None or _size_of(batch) > SMALL_BATCH_BYTES:
            self._ctx.rpc.call(sender, Received(pull.number), 2 * REPEAT_S, REPORT_TRIES)
        return None if batch is None or batch.has_failed else batch

    async def _repeat_until_answered(self, sender: int, pull: Pull) -> Batch | None:
        """Each repeat is a call of its own, since the batch may answer any of them."""
        rpc, wait_s = self._ctx.rpc, REPEAT_S
        may_be_lost = sum(map(len, pull.names)) <= DATAGRAM_PAYLOAD_BYTES
        calls = [rpc.call(sender, pull, pull.timeout_s)]
        try:
            while calls:
                timeout_s = wait_s + self._ctx.health.slack_s if may_be_lost else None
                await asyncio.wait(calls, timeout=timeout_s, return_when=asyncio.FIRST_COMPLETED)
                if not (ended := [call for call in calls if call.done()]):
                    pull, wait_s = replace(pull, attempt=pull.attempt + 1), min(1.2 * wait_s, LONGEST_REPEAT_S)
                    calls.append(rpc.call(sender, pull, pull.timeout_s))
                for call in ended:
                    if (batch := call.result()) is None or not batch.is_coming:
                        return batch
                    calls.remove(call)
                    wait_s = LONGEST_REPEAT_S
            return None
        finally:
            for call in calls:
                call.cancel()

    def _on_pull(self, pull: Pull, receiver: int) -> Batch | Awaitable[Batch] | None:
        if pull.number in self._serving:
            is_doubled = pull.attempt == self._serving[pull.number][0]  # by the network; the batch answers this call
            return None if is_doubled else Batch([], is_coming=True)
        if pull.set[0] not in self._sources or self._sources[pull.set[0]].hangs:
            return Batch([], has_failed=True)
        for listener in self.listeners:
            listener(pull, receiver)
        loop = asyncio.get_running_loop()
        reply: asyncio.Future[Batch] = loop.create_future()
        self._serving[pull.number] = pull.attempt, loop.create_future()
        self._ctx.spawn(self._send(pull, receiver, reply))
        return reply

    def _on_received(self, report: Received, receiver: int) -> bool:
        if report.number in self._serving:
            resolve(self._serving[report.number][1], None)
        return True

    async def _send(self, pull: Pull, receiver: int, reply: asyncio.Future[Batch]) -> None:
        source, wanted = self._sources[pull.set[0]], Wanted(pull.set[1], pull.names, receiver)
        priority, reported = source.priority(wanted), self._serving[pull.number][1]
        incarnation = self._ctx.members.incarnation_of(receiver)
        async with contextlib.AsyncExitStack() as held:
            if not (has_turn := await held.enter_async_context(self.uplink.turn(priority, receiver))):
                pull = replace(pull, room_bytes=TOKEN_BYTES)
            async with source.reads:
                batch = Batch([], has_failed=True)
                source.reading_since.append(began := now())
                with contextlib.suppress(Unsure):
                    batch = batch if reported.done() else await self._read(source, pull, wanted, priority)
                source.reading_since.remove(began)
                await held.enter_async_context(self._out.slot(receiver))
            resolve(reply, batch := batch if has_turn else _trimmed(batch))
            if is_large := _size_of(batch) > SMALL_BATCH_BYTES:
                held.enter_context(self.uplink.crossing.carrying(receiver, _size_of(batch)))
                await self._until_reported(reported, receiver, incarnation, _size_of(batch), priority, pull.timeout_s)
        if is_large or not has_turn:
            del batch, reply
            await asyncio.sleep(LONGEST_REPEAT_S)  # a repeat of the pull may still be on its way
        elif (queue_s := self._ctx.health.queue_s) and len(raw(batch)) > DATAGRAM_PAYLOAD_BYTES:
            await asyncio.sleep(queue_s)  # it waits in the link's queue, which each repeat's answer would lengthen
        del self._serving[pull.number]

    async def _read(self, source: _Source, pull: Pull, wanted: Wanted, priority: Priority) -> Batch:
        room_bytes = min(pull.room_bytes, self.uplink.room_bytes(priority, wanted.receiver))
        begun = self._being_sent.pop((pull.set, pull.names[0]), ([], 0.0))[0] if pull.offset else []
        rest = wanted._replace(names=pull.names[len(begun) :])
        to_read_bytes = pull.offset + room_bytes - sum(len(each.content) for each in begun)
        chunks = []
        for blob in begun + (await source.read(rest, to_read_bytes) if rest.names and to_read_bytes > 0 else []):
            start = pull.offset if blob.name == pull.names[0] else 0
            chunks.append(Blob(blob.name, blob.head, blob.content[start : start + room_bytes]))
            if (room_bytes := room_bytes - max(0, len(blob.content) - start)) < 0:
                _remember(self._being_sent, (pull.set, blob.name), [blob])
                return Batch(chunks, is_cut=True)
        return Batch(chunks)

    async def _until_reported(
        self,
        reported: asyncio.Future[None],
        receiver: int,
        incarnation: int,
        size_bytes: int,
        priority: Priority,
        timeout_s: float,
    ) -> None:
        """A process that has crashed reports nothing, and its successor may be up before it is seen to be down."""
        sent, members = now(), self._ctx.members
        while not (await asyncio.wait([reported], timeout=LONGEST_REPEAT_S / 2))[0] and now() < sent + timeout_s:
            if receiver != ANYONE and not (
                members.is_alive(receiver) and members.incarnation_of(receiver) == incarnation
            ):
                return
        self.uplink.note_batch(receiver, size_bytes, now() - sent, priority)


def _size_of(batch: Batch) -> int:
    return sum(len(blob.content) for blob in batch.blobs)


def _trimmed(token: Batch) -> Batch:
    """A part of a blob is of no use yet, and only keeps the pull alive. Many such parts would fill a narrow link."""
    if not token.is_cut:
        return token
    *whole, cut = token.blobs
    return Batch([*whole, replace(cut, content=cut.content[:CRUMB_BYTES])], is_cut=True)


def _joined(chunks: list[Blob]) -> Blob:
    first = chunks[0]
    return Blob(first.name, first.head, b"".join([each.content for each in chunks])) if len(chunks) > 1 else first


def _remember(
    cache: dict[tuple[SetName, bytes], tuple[list[Blob], float]], key: tuple[SetName, bytes], chunks: list[Blob]
) -> None:
    """Keeps the latest few, each for a while."""

    def forget(since: float) -> None:
        if key in cache and cache[key][1] == since:
            del cache[key]

    cache.pop(key, None)
    cache[key] = chunks, now()
    asyncio.get_running_loop().call_later(CUT_BLOB_KEPT_S, forget, cache[key][1])
    if len(cache) > CUT_BLOBS:
        del cache[next(iter(cache))]
