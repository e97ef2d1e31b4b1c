"""Looks after the bundles on this disk: deletes those that nothing names, and finds those that have come to harm.

The collector takes one look at all that names a bundle, and deletes in the same step of the loop. Everything that is
stored is also listed in memory, and whatever is on its way between two lists is held (`bundles.py`), so no commit,
fetch or reader can be missed. It begins once the disk has been read and the state restored.

A file that is named and not had is read again and again, so whatever was away or unreadable comes back by itself.

A search without bundles costs one listing of an empty folder.
"""

import asyncio
import contextlib
import itertools
from collections.abc import AsyncIterator, Callable, Iterable

from evoring.model.errors import Unsure
from evoring.model.record import Bundle, Record
from evoring.peer.context import Context
from evoring.peer.membership import peerset
from evoring.peer.ports import DiskError
from evoring.peer.replication.bundles import Got
from evoring.peer.replication.priority import Priority
from evoring.peer.rpc.scatter_gather import Query, ScatterGather

COLLECT_EVERY_S = 1.0
SPARED_LOOKS = 2  # another peer may have just been given the name
SPARED_PARTIAL_LOOKS = 15  # a fetch that broke off is usually taken up again
LONGEST_RETRY_S = 8.0
SOURCES = 8
SCRUB_AFTER_S = 3.0
SCRUB_BYTES_PER_S = 20e6
SCRUB_EVERY_S = 6 * 3600.0


class WhoHas(Query[bytes], frozen=True):
    """A peer that cannot tell answers that it has."""

    name: bytes

    def combine(self, answers: list[bytes]) -> bytes:
        return peerset.union(answers)


def likely_sources(ctx: Context, record: Record) -> list[int]:
    """Its entry's holders and its maker, in any order, so that they share the load."""
    members, origin = ctx.members, record.open().origin
    if not ctx.config.spans:  # a peer that waits to be let in can have entries before it knows of any member
        return []
    holders = itertools.islice(members.holders(members.position_of(record.id)), ctx.run.archive.copies)
    peers = list(dict.fromkeys([*holders, *filter(members.is_alive, [origin.peer] if origin else [])]))
    ctx.rng.shuffle(peers)
    return peers


async def fetch_weights(ctx: Context, record: Record, priority: Priority) -> Got:
    if not (bundle := record.bundle):
        return Got.HERE
    return await ctx.bundles.obtain(bundle, ctx.members.others(2) + likely_sources(ctx, record), priority)


@contextlib.asynccontextmanager
async def at_hand(ctx: Context, record: Record, priority: Priority = Priority.LEADERS) -> AsyncIterator[None]:
    """Has any record's bundle on this disk for the length of the block, as for a download. Raises Unsure."""
    with ctx.bundles.holding([record.bundle]):
        if got := await fetch_weights(ctx, record, priority):
            why = "this peer's disk fails, or has no room for" if got == Got.NO_ROOM else "no peer in reach has"
            raise Unsure(f"{why} the weights of {record.id.hex()}")
        yield


class Stock:
    def __init__(self, ctx: Context, scatter: ScatterGather, named: Callable[[], Iterable[Bundle | None]]) -> None:
        self._ctx = ctx
        self._port = ctx.bundles.port
        self._scatter = scatter
        self._unread: list[Bundle] = []  # named, on the disk and not had, at the last look
        self._is_retrying = False
        self._named: Callable[[], dict[bytes, Bundle]] = lambda: {bundle.name: bundle for bundle in named() if bundle}
        ctx.rpc.serve(WhoHas, lambda query, _: peerset.pack(peerset.of([ctx.me] * ctx.bundles.may_have(query.name))))
        ctx.bundles.who_has = self._who_has

    async def run(self, all_is_read: asyncio.Event) -> None:
        ctx, port = self._ctx, self._port
        await all_is_read.wait()
        if not (on_disk := await self._list()) and not self._named():
            await ctx.bundles.in_use.wait()
        ctx.spawn(self._scrub(set(on_disk)))
        unnamed: dict[bytes, int] = {}  # at how many looks in a row
        while True:
            on_disk, named = await self._list(), self._named()
            kept = named.keys() | ctx.bundles.held
            unnamed = {name: unnamed.get(name, 0) + 1 for name in on_disk if name not in kept}
            spared = {name: SPARED_LOOKS if port.has(name) else SPARED_PARTIAL_LOOKS for name in unnamed}
            port.discard([name for name, looks in unnamed.items() if looks > spared[name]])
            self._unread = [bundle for name, bundle in named.items() if not port.has(name) and name in on_disk]
            if self._unread and not self._is_retrying:
                self._is_retrying = True
                ctx.spawn(self._retry())
            await asyncio.sleep(ctx.tick_in(COLLECT_EVERY_S))

    async def _list(self) -> dict[bytes, int]:
        while True:
            with contextlib.suppress(DiskError):
                return await self._port.names()
            await asyncio.sleep(COLLECT_EVERY_S)

    async def _retry(self) -> None:
        bundles, pause_s = self._ctx.bundles, COLLECT_EVERY_S
        while self._unread:
            for bundle in self._unread:
                if not bundles.has(bundle.name):
                    await bundles.verify(bundle)
            await asyncio.sleep(pause_s)
            pause_s = min(2 * pause_s, LONGEST_RETRY_S)
        self._is_retrying = False

    async def _scrub(self, unread: set[bytes]) -> None:
        """A file that was here at the start may be named only later, as after the loss of the database.

        A damaged file passes for a copy until it is read. So once one is found, the rest are read without pauses.
        """
        while True:
            is_sound = True
            while unread := set(filter(self._port.has, unread)):
                await asyncio.sleep(SCRUB_AFTER_S)
                for bundle in [bundle for name, bundle in self._named().items() if name in unread]:
                    unread.remove(bundle.name)
                    if self._port.has(bundle.name):
                        is_sound &= await self._port.verify(bundle)
                        await asyncio.sleep(is_sound * bundle.size / SCRUB_BYTES_PER_S)
            await asyncio.sleep(SCRUB_EVERY_S)
            unread = set(self._named())

    async def _who_has(self, name: bytes) -> tuple[list[int], bool]:
        replies = await self._scatter.poll(WhoHas(name))
        others = [peer for peer in peerset.unpack(replies.answer) if peer != self._ctx.me]
        return self._ctx.rng.sample(others, min(len(others), SOURCES)), not replies.silent
