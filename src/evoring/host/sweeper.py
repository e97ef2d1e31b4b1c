"""Removes an evaluation's checkpoints once its outcome is saved, and now and then those that were left behind."""

import asyncio
import threading
import time
from contextlib import suppress
from pathlib import Path

from evoring.evaluate.trials import checkpoints
from evoring.peer.peer import Peer
from evoring.peer.ports import until_tick
from evoring.peer.waiting import within

LOOK_S = 4.0  # in which an outcome also reaches the successors
SWEEP_EVERY_S = 600.0  # and a second more for each folder, since every peer that shares them looks at all
CLOSE_S = 2.0


class Sweeper:
    """It works on a thread that nobody waits for long, as a shared file system may hang."""

    def __init__(self, root: Path, ended: list[bytes], peer: Peer) -> None:
        """The pool appends the ids of evaluations to `ended`."""
        self._root, self._ended, self._peer = root, ended, peer
        self._sweep_at = time.monotonic() + SWEEP_EVERY_S
        self._thread = threading.Thread()

    async def run(self) -> None:
        while True:
            count, node = len(self._ended), self._peer.node
            await asyncio.sleep(until_tick(time.time(), LOOK_S, 1.0))
            if count and not (await within(LOOK_S, node.replicator.commit()) or self._is_saved):
                continue
            is_due = time.monotonic() >= self._sweep_at
            if (count or is_due) and not self._thread.is_alive():
                self._start(count, is_due)

    def close(self) -> None:
        """After the peer has saved for the last time."""
        self._start(len(self._ended) * self._is_saved, self._peer.finished.is_set())
        self._thread.join(CLOSE_S)

    @property
    def _is_saved(self) -> bool:
        return not self._peer.node.replicator.has_unsaved_results

    def _start(self, count: int, sweeps: bool) -> None:
        self._thread = threading.Thread(target=self._remove, args=(self._ended[:count], sweeps), daemon=True)
        del self._ended[:count]
        self._thread.start()

    def _remove(self, ids: list[bytes], sweeps: bool) -> None:
        for id in ids:
            checkpoints.remove(self._root / id.hex())
        if sweeps:
            folders = 0
            with suppress(OSError):  # its file server may be back for the next sweep
                folders = checkpoints.sweep(self._root, self._peer.finished.is_set())
            self._sweep_at = time.monotonic() + SWEEP_EVERY_S + folders
