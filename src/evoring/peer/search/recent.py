"""The ids that this peer has evaluated lately, which the ring may not know to be done (E1).

A grant becomes known soon after its result is saved, and reaches a disk up to half a minute later. An exit in between
would let the structure be evaluated again. So a peer notes the ids of its saved results on its own disk, and tells
their replicas as it exits and when it has started again.
"""

import asyncio
import itertools
import sqlite3
from collections import deque
from collections.abc import Iterable

from evoring.model.candidate import ID_BYTES
from evoring.peer.context import Context
from evoring.peer.island_replication.replicator import Replicator
from evoring.peer.search.claims import SYNC_S, Known, replicas
from evoring.peer.search.packed import by_segment, pack, unpack
from evoring.peer.search.state import State
from evoring.peer.storage import meta
from evoring.peer.waiting import now

KEY = "recent"
BATCH_S = 1.0
BATCHES = 48
BATCH_IDS = 4000  # the latest. Results that come faster are so cheap that a repeat is too
UNSAVED_IDS = 200_000  # while the disk takes no commit
TOLD_AT_THE_EXIT = 10  # batches
TELL_AGAIN_S = 0.25
TELL_FOR_S = 60.0  # since peers that start together do not all come up at once

Batch = tuple[int, list[bytes]]  # its number, and strings of packed ids


class RecentResults:
    def __init__(self, ctx: Context, state: State, replicator: Replicator) -> None:
        self._ctx = ctx
        self._state = state
        self._replicator = replicator
        self._batches: deque[Batch] = deque(maxlen=BATCHES)

    async def load(self) -> None:
        def read(connection: sqlite3.Connection) -> list[Batch]:
            slots = (meta.get(connection, f"{KEY}/{slot}", tuple[int, list[bytes]]) for slot in range(BATCHES))
            return sorted(filter(None, slots))

        self._batches.extend(await self._ctx.store.read(read) or ())

    async def run(self) -> None:
        self._ctx.spawn(self._tell_until_heard(self._by_segment(self._batches)))
        while True:
            await asyncio.sleep(self._ctx.tick_in(BATCH_S))
            if batch := self._next_batch():
                self._ctx.spawn(self._save(batch, commit_delay_s=2 * BATCH_S))

    async def close(self) -> None:
        batch = self._next_batch()
        for ids in self._by_segment(itertools.islice(reversed(self._batches), TOLD_AT_THE_EXIT)):
            self._ctx.rpc.tell(replicas(self._ctx, self._ctx.members.position_of(ids)), Known(ids))
        if batch:
            await self._save(batch, commit_delay_s=0.0)

    def _next_batch(self) -> Batch | None:
        committed, finished = self._replicator.committed, self._state.finished
        saved = committed.manifest.version.evaluations if committed else -1
        parts = [ids for _, ids in itertools.takewhile(lambda each: each[0] <= saved, finished)]
        for _ in parts:
            finished.popleft()
        excess_bytes = sum([len(ids) for _, ids in finished]) - UNSAVED_IDS * ID_BYTES
        while excess_bytes > 0:
            excess_bytes -= len(finished.popleft()[1])
        if not parts:
            return None
        number = self._batches[-1][0] + 1 if self._batches else 0
        self._batches.append((number, [pack(parts)[-BATCH_IDS * ID_BYTES :]]))
        return self._batches[-1]

    async def _save(self, batch: Batch, commit_delay_s: float) -> None:
        await self._ctx.store.put(f"{KEY}/{batch[0] % BATCHES}", batch, commit_delay_s)

    def _by_segment(self, batches: Iterable[Batch]) -> list[bytes]:
        ids = unpack(pack(part for _, parts in batches for part in parts)) if self._ctx.config.members else ()
        return [pack(segment) for segment in by_segment(self._ctx.config, ids)]

    async def _tell_until_heard(self, segments: list[bytes]) -> None:
        ctx, told, ends = self._ctx, set[tuple[bytes, int]](), now() + TELL_FOR_S

        async def tell(segment: bytes, peer: int) -> None:
            if not await ctx.rpc.call(peer, Known(segment), SYNC_S):
                told.discard((segment, peer))

        while segments and now() < ends:
            for segment in segments:
                for peer in replicas(ctx, ctx.members.position_of(segment)):
                    if (segment, peer) not in told:
                        told.add((segment, peer))
                        ctx.spawn(tell(segment, peer))
            await asyncio.sleep(ctx.tick_in(TELL_AGAIN_S))
