"""Samples the Python stack of each peer and evaluator by the CPU time of its main thread.

    PYTHONPATH=studies/speed/sampler SAMPLES=folder evoring drill ...
    python -m studies.speed.samples folder

A peer runs in bursts of 100 µs on a tick, which a timer of the wall clock or of the kernel's own tick mostly misses.
The task clock of `perf_event_open` runs only while the thread does. Time in native code goes to the next Python line.
"""

import ctypes
import fcntl
import marshal
import os
import signal
import struct
import sys
import time
from types import FrameType

PERIOD_NS = 1_000_000
WRITE_EVERY_S = 5.0
_PERF_EVENT_OPEN, _SOFTWARE, _TASK_CLOCK, _ATTR_BYTES = 298, 1, 1, 128  # x86-64


class Sampler:
    def __init__(self, path: str) -> None:
        self._file = os.open(path, os.O_WRONLY | os.O_CREAT | os.O_APPEND)
        self._samples: list[tuple[float, float, list[tuple[str, str, int]]]] = []
        self._cpu_s, self._written_at, self._is_busy = time.thread_time(), time.time(), False
        signal.signal(signal.SIGURG, self._sample)
        attr = struct.pack("IIQQ", _SOFTWARE, _ATTR_BYTES, _TASK_CLOCK, PERIOD_NS).ljust(_ATTR_BYTES, b"\0")
        event = ctypes.CDLL(None).syscall(_PERF_EVENT_OPEN, attr, 0, -1, -1, 8)
        fcntl.fcntl(event, fcntl.F_SETOWN, os.getpid())
        fcntl.fcntl(event, fcntl.F_SETSIG, signal.SIGURG)
        fcntl.fcntl(event, fcntl.F_SETFL, os.O_ASYNC)

    def _sample(self, number: int, frame: FrameType | None) -> None:
        if self._is_busy:
            return
        self._is_busy, used_s, stack = True, time.thread_time() - self._cpu_s, []
        while frame:
            stack.append((frame.f_code.co_filename, frame.f_code.co_qualname, frame.f_lineno or 0))
            frame = frame.f_back
        self._samples.append((now := time.time(), used_s, stack))
        if now > self._written_at + WRITE_EVERY_S:
            os.write(self._file, marshal.dumps(self._samples))
            self._samples, self._written_at = [], now
        self._cpu_s, self._is_busy = time.thread_time(), False


if (
    role := "peer"
    if "peer" in sys.orig_argv
    else "worker"
    if "evoring.evaluate.workers.worker_main" in sys.orig_argv
    else ""
):
    Sampler(f"{os.environ['SAMPLES']}/{role}-{os.getpid()}")
    os.register_at_fork(after_in_child=lambda: Sampler(f"{os.environ['SAMPLES']}/{role}-{os.getpid()}"))
