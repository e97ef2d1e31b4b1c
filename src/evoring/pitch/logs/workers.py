"""Reading many logs in several processes. Threads gain little, as half of the work holds the interpreter's lock."""

import multiprocessing
import os
import signal
import threading
from collections import deque
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import BrokenExecutor, Future, ProcessPoolExecutor
from pathlib import Path
from typing import TypeVar

from evoring.host.resources import allowed_cores, allowed_memory
from evoring.model.errors import InvalidInput

T = TypeVar("T")
MOST_WORKERS = 8
_WORTH_A_WORKER_BYTES = 16 * 2**20  # takes about as long to read as a worker to start
_WORKER_BYTES, _PEAK_PER_BYTE = 150 * 2**20, 12  # of memory


def read_each(read: Callable[[Path], T], paths: Sequence[Path]) -> Iterator[T]:
    """In order, with few results waiting."""
    sizes = [os.path.getsize(path) for path in paths if os.path.isfile(path)] or [0]
    fitting = allowed_memory()[0] // 2 // (_WORKER_BYTES + _PEAK_PER_BYTE * max(sizes))
    count = min(MOST_WORKERS, allowed_cores(), fitting, (sum(sizes) - max(sizes)) // _WORTH_A_WORKER_BYTES)
    if count < 2:
        yield from map(read, paths)
        return
    pending: deque[Future[T]] = deque()
    try:
        with ProcessPoolExecutor(count, multiprocessing.get_context("spawn"), _begin) as pool:
            for path in paths:
                if len(pending) > 2 * count:
                    yield pending.popleft().result()
                pending.append(pool.submit(read, path))
            yield from (future.result() for future in pending)
    except BrokenExecutor:
        raise InvalidInput("a process that reads the logs was killed, perhaps for lack of memory") from None


def _begin() -> None:
    os.environ["POLARS_MAX_THREADS"] = "1"
    signal.signal(signal.SIGINT, signal.SIG_IGN)  # the parent answers Ctrl-C
    threading.Thread(target=_end_with_parent, daemon=True).start()


def _end_with_parent() -> None:
    if parent := multiprocessing.parent_process():
        parent.join()
        os._exit(1)
