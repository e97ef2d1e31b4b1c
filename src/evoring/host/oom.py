"""Kills the largest evaluator just before the kernel would kill every process of the cgroup.

Kubernetes sets `memory.oom.group`, and so may Slurm, and a process inside cannot clear it. One hungry evaluation would
then take the launcher, the peer and all other evaluations with it. Elsewhere the kernel picks one process itself.
An evaluation that grows faster than this looks still ends them all, which to the ring is a crash.
"""

import asyncio
import contextlib
import os
import signal
from collections.abc import Callable, Collection, Sequence
from pathlib import Path

from evoring.host.resources import memory_by_process_group, pinned_memory
from evoring.peer.ports import EventLog

FULL_SHARE = 0.95
FILLS_BYTES_PER_S = 4e9  # about the most that one evaluator can touch
SOONEST_S, LATEST_S = 0.01, 1.0
FREED_S = 0.2


async def guard(cgroups: Sequence[tuple[Path, int]], evaluators: Callable[[], Collection[int]], log: EventLog) -> None:
    """Each cgroup comes with its limit. An evaluator leads the process group of the programs that it starts."""
    while True:
        wait_s, pids = LATEST_S, evaluators()
        for cgroup, limit_bytes in cgroups:
            room_bytes = FULL_SHARE * limit_bytes - pinned_memory(cgroup)
            if room_bytes < 0 and (sizes := memory_by_process_group(cgroup, pids)):
                pid, size_bytes = max(sizes.items(), key=lambda each: each[1])
                with contextlib.suppress(ProcessLookupError):
                    os.kill(pid, signal.SIGKILL)
                log("out_of_memory", evaluator_bytes=size_bytes, limit_bytes=limit_bytes)
                wait_s = FREED_S
                break
            wait_s = min(wait_s, room_bytes / FILLS_BYTES_PER_S / max(1, len(pids)))
        await asyncio.sleep(max(SOONEST_S, wait_s))
