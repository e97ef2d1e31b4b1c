"""The files in which a data folder remembers its evaluators' checks and crashes. Losing one costs only more of them."""

import asyncio
import concurrent.futures
import contextlib
import functools
import os
import queue
import threading
import zlib
from collections.abc import Iterable
from pathlib import Path
from typing import TypeVar

import msgspec

from evoring.evaluate.checks.samples import Samples
from evoring.evaluate.checks.state import Passes, Tested, Variables
from evoring.evaluate.workers.culprits import Attempts
from evoring.model.baseline import Baseline
from evoring.model.search import Run

T = TypeVar("T", Passes, Samples, Tested, Variables, Attempts)
Kept = Passes | Samples | Tested | Variables | Attempts
CLOSE_S = 1.0
WRITE_S = 5.0
SHIFTS = "check.shifts"
_NAMES = {
    Passes: "check.passes",
    Samples: "check.samples",
    Tested: SHIFTS,
    Variables: "check.variables",
    Attempts: "submits",
}


def recall(folder: Path, kind: type[T]) -> T:
    with contextlib.suppress(OSError):
        return recall_or_raise(folder, kind)
    return kind()


def recall_or_raise(folder: Path, kind: type[T]) -> T:
    with contextlib.suppress(FileNotFoundError, NotADirectoryError):
        return decoded((folder / _NAMES[kind]).read_bytes(), kind)
    return kind()


def decoded(content: bytes, kind: type[T]) -> T:
    with contextlib.suppress(msgspec.DecodeError):
        if content[:4] == zlib.crc32(content[4:]).to_bytes(4):
            return msgspec.msgpack.decode(content[4:], type=kind)
    return kind()


def baseline_of(run: Run, folders: Iterable[Path]) -> Baseline:
    """With what these data folders have gained since the run file was written."""
    return functools.reduce(
        Baseline.merged, (recall(each, Tested).baseline for each in folders), run.reference.baseline
    )


class Memory:
    """Writes on a thread of its own, as the disk may hang."""

    def __init__(self, folder: Path) -> None:
        self._folder = folder
        self._latest: dict[str, Kept] = {}
        self._wake: queue.SimpleQueue[concurrent.futures.Future[None] | bool] = queue.SimpleQueue()
        self._awaited: concurrent.futures.Future[None] | None = None
        self._thread = threading.Thread(target=self._write_all, daemon=True, name="checks")
        self._thread.start()

    def read(self) -> tuple[Passes, Samples]:
        return recall(self._folder, Passes), recall(self._folder, Samples)

    def keep(self, value: Kept) -> None:
        self._latest[_NAMES[type(value)]] = value
        self._wake.put(True)

    async def written(self) -> None:
        """All that was given to `keep`, unsynced. A disk that hangs is waited for only once."""
        if self._awaited is None or self._awaited.done():
            self._awaited = concurrent.futures.Future()
            self._wake.put(self._awaited)
            await asyncio.wait([asyncio.wrap_future(self._awaited)], timeout=WRITE_S)

    def close(self) -> None:
        self._wake.put(False)
        self._thread.join(CLOSE_S)

    def _write_all(self) -> None:
        while call := self._wake.get():
            while self._latest:
                name, value = self._latest.popitem()
                content, draft = msgspec.msgpack.encode(value), self._folder / f"{name}.draft"
                with contextlib.suppress(OSError):
                    draft.touch(0o600)
                    draft.write_bytes(zlib.crc32(content).to_bytes(4) + content)
                    os.replace(draft, self._folder / name)
            if isinstance(call, concurrent.futures.Future):
                call.set_result(None)
