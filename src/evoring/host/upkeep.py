"""The chores that keep the ring process fit to run for weeks."""

import asyncio
import contextlib
import ctypes
import faulthandler
import gc
import os
import signal
import time
from collections.abc import Callable, Iterator

from evoring.evaluate.workers.leaks import resident_bytes
from evoring.peer.ports import until_tick

EVERY_S = 10.0
COLLECT_EVERY_S = 60.0
GROWTH_BYTES = 2_000_000
MOST_SKIPPED = 9  # collections in a row
SPIN_CPU_S = 120.0
_M_TRIM_THRESHOLD, _M_MMAP_THRESHOLD, _M_ARENA_MAX = -1, -3, -8


@contextlib.contextmanager
def watch_for_spinning(limit_cpu_s: float = SPIN_CPU_S) -> Iterator[None]:
    """Turn an endless loop into a crash, which a launcher can cure and a traceback explains.

    The process would otherwise hold its folder and ports for good, deaf even to SIGTERM. The limit is on CPU time, so a
    peer that is merely paused or starved is left alone.
    """
    faulthandler.register(signal.SIGVTALRM, file=2, chain=True)  # on to the default action, which ends the process
    try:
        with _repeating(lambda: signal.setitimer(signal.ITIMER_VIRTUAL, limit_cpu_s), EVERY_S):
            yield
    finally:
        signal.setitimer(signal.ITIMER_VIRTUAL, 0)
        faulthandler.unregister(signal.SIGVTALRM)


def compact_heap() -> contextlib.AbstractContextManager[None]:
    """Keep resident memory close to what is in use. Call it before any thread starts.

    Weights are allocated and freed on two threads, in bursts when copies are made. By default glibc gives each thread
    an arena of its own, and returns only the top of each to the system.
    """
    libc = ctypes.CDLL(None)
    if not hasattr(libc, "malloc_trim"):  # not glibc
        return contextlib.nullcontext()
    libc.mallopt(_M_ARENA_MAX, 1)
    # Every delta passes through several large buffers. Given back at once, each would cost a fault for every page.
    libc.mallopt(_M_MMAP_THRESHOLD, 32 * 1024 * 1024)
    libc.mallopt(_M_TRIM_THRESHOLD, 64 * 1024 * 1024)
    return _repeating(lambda: libc.malloc_trim(0), EVERY_S)


@contextlib.contextmanager
def collect_garbage() -> Iterator[None]:
    """Python collects by the count of new objects, whatever they weigh, and a peer's count hardly grows.

    So days may pass before it frees a node that another has followed, or the weights in a failed request's traceback.
    But a collection costs as much as seconds of a calm peer's work, so a process that has not grown makes fewer.
    """
    least_bytes, skipped = 0, MOST_SKIPPED  # both since the last collection

    def held_bytes() -> int:
        return resident_bytes(os.pread(statm.fileno(), 128, 0))

    def collect_if_due() -> None:
        nonlocal least_bytes, skipped
        if skipped < MOST_SKIPPED and held_bytes() < least_bytes + GROWTH_BYTES:
            least_bytes, skipped = min(least_bytes, held_bytes()), skipped + 1
        else:
            gc.collect()
            least_bytes, skipped = held_bytes(), 0

    with open("/proc/self/statm", "rb", buffering=0) as statm, _repeating(collect_if_due, COLLECT_EVERY_S):
        yield


@contextlib.contextmanager
def _repeating(chore: Callable[[], object], every_s: float) -> Iterator[None]:
    timer: asyncio.TimerHandle

    def repeat() -> None:
        nonlocal timer
        chore()
        timer = asyncio.get_running_loop().call_later(until_tick(time.time(), every_s, min(every_s, 1.0)), repeat)

    repeat()
    try:
        yield
    finally:
        timer.cancel()
