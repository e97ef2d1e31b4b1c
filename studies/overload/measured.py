"""Simulates a scenario in which each peer pays for the CPU time that its own code takes.

The simulator's usual costs go by messages and bytes, so they cannot see a small message that causes much work. Measured
time can, but such a run does not replay exactly.
"""

import gc
import time
from collections.abc import Iterator
from contextlib import contextmanager
from unittest.mock import patch

from evoring.proving.sim import process
from evoring.proving.sim.loop import Loop

COLD = 3.0  # how much more a real peer spends; see journal/mass-drain.md


@contextmanager
def measured_costs() -> Iterator[None]:
    drain, collecting_s = Loop.drain, 0.0

    def note_collection(phase: str, _: object) -> None:
        """The collector goes through the objects of all peers, so no single one pays for it."""
        nonlocal collecting_s
        collecting_s += time.thread_time() * (1 if phase == "stop" else -1)

    def drain_at_a_cost(loop: Loop) -> int:
        began_s = time.thread_time() - collecting_s
        drain(loop)
        loop.spend(COLD * (time.thread_time() - collecting_s - began_s))
        return 0  # no callbacks are left to be paid for

    gc.callbacks.append(note_collection)
    try:
        with patch.object(Loop, "drain", drain_at_a_cost), patch.multiple(process, ROW_S=0.0, MEMBER_S=0.0):
            yield
    finally:
        gc.callbacks.remove(note_collection)
