"""Turns code that never yields into a failure with a traceback, where it would hang a whole campaign."""

import contextlib
import signal
import threading
from collections.abc import Iterator

from evoring.proving.sim.loop import Clock, Stuck


@contextlib.contextmanager
def watching(clock: Clock, patience_cpu_s: float) -> Iterator[None]:
    """Raises Stuck inside a peer that uses much CPU while no virtual time passes. It changes no run that passes."""
    if threading.current_thread() is not threading.main_thread():  # no other gets signals
        yield
        return
    seen_s = 0.0

    def look(*_: object) -> None:
        nonlocal seen_s
        if clock.now == seen_s > 0:  # at 0 the disks are still being aged
            raise Stuck(f"{patience_cpu_s:g} s of CPU have passed without a wait")
        seen_s = clock.now

    handler = signal.signal(signal.SIGVTALRM, look)
    signal.setitimer(signal.ITIMER_VIRTUAL, patience_cpu_s, patience_cpu_s)
    try:
        yield
    finally:
        signal.setitimer(signal.ITIMER_VIRTUAL, 0)
        signal.signal(signal.SIGVTALRM, handler)
