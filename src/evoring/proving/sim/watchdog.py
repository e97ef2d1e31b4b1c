"""Turns code that never yields into a failure with a traceback, where it would hang a whole campaign."""

import contextlib
import gc
import signal
import threading
import time
from collections.abc import Iterator

from evoring.proving.sim.loop import Clock, Stuck


@contextlib.contextmanager
def watching(clock: Clock, patience_cpu_s: float) -> Iterator[None]:
    """Raises Stuck inside a peer that uses much CPU while no virtual time passes. It changes no run that passes."""
    if threading.current_thread() is not threading.main_thread():  # no other gets signals
        yield
        return
    seen_s = seen_at_cpu_s = collecting_s = 0.0
    is_collecting = False

    def note_collection(phase: str, _: object) -> None:
        """One that frees the earlier runs of this process can take seconds, and is no peer's fault."""
        nonlocal collecting_s, is_collecting
        is_collecting = True
        collecting_s += time.thread_time() * (1 if phase == "stop" else -1)
        is_collecting = phase == "start"

    def look(*_: object) -> None:
        nonlocal seen_s, seen_at_cpu_s
        if is_collecting:
            return
        cpu_s = time.thread_time() - collecting_s
        if not clock.now == seen_s > 0:  # at 0 the disks are still being aged
            seen_s, seen_at_cpu_s = clock.now, cpu_s
        elif cpu_s - seen_at_cpu_s >= patience_cpu_s:
            raise Stuck(f"{patience_cpu_s:g} s of CPU have passed without a wait")

    gc.callbacks.append(note_collection)
    handler = signal.signal(signal.SIGVTALRM, look)
    signal.setitimer(signal.ITIMER_VIRTUAL, patience_cpu_s, patience_cpu_s)
    try:
        yield
    finally:
        signal.setitimer(signal.ITIMER_VIRTUAL, 0)
        signal.signal(signal.SIGVTALRM, handler)
        gc.callbacks.remove(note_collection)
