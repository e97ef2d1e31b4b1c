"""The CPU of saving a full table of known ids, as a peer does every 30 s: `python -m studies.speed.known_saves`."""

import asyncio
import os
import sqlite3
import tempfile
import time
from collections.abc import Callable
from typing import Any

from evoring.model.candidate import ID_BYTES
from evoring.peer.search.known import IN_MEMORY, KnownIds
from evoring.peer.storage import meta, schema

SAVES = 150
IDS_BETWEEN = {"0.8 s": 112, "50 ms": 1800}  # that a one-core peer gets from three breeders


class Store:
    def __init__(self, folder: str) -> None:
        self._connection = sqlite3.connect(f"{folder}/known.db")
        self._connection.execute("PRAGMA journal_mode = WAL")
        schema.create(self._connection)

    async def write(self, work: Callable[[sqlite3.Connection], Any], commit_delay_s: float = 0.0) -> Any:
        with self._connection:
            return work(self._connection)

    async def put(self, key: str, value: object, commit_delay_s: float) -> bool:
        return await self.write(lambda connection: meta.put(connection, key, value)) is None


async def save_s(store: Any, ids: int) -> float:
    known, total_s = KnownIds(store), 0.0
    known.add(os.urandom(ID_BYTES * IN_MEMORY))
    for _ in range(SAVES):
        known.add(os.urandom(ID_BYTES * ids))
        began = time.process_time()
        await known.make_room(ids)
        await known.save(0.0, is_last=False)
        total_s += time.process_time() - began
    return total_s / SAVES


if __name__ == "__main__":
    for cost, ids in IDS_BETWEEN.items():
        with tempfile.TemporaryDirectory() as folder:
            print(f"At {cost}: {1e3 * asyncio.run(save_s(Store(folder), ids)):.1f} ms a save")
