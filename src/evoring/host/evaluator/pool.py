"""The Evaluator port over worker processes.

Waking the ring process costs more than anything that it then does with one result, since an evaluation leaves the
caches cold. So it looks for outputs only every BATCH_S, unless a worker rings.
"""

import asyncio
import time
from collections.abc import Collection, Mapping, Sequence
from pathlib import Path

import msgspec

from evoring.host.evaluator.child import WorkerProcess
from evoring.host.evaluator.protocol import BATCH_S
from evoring.host.evaluator.slot import Slot
from evoring.host.evaluator.spool import Spool
from evoring.peer.ports import Evaluate, Evaluated, Job, Output, until_tick

LONGEST_LOOK_S = 2.0  # a longer gap means that the machine was paused, which is no fault of the job


class WorkerPool:
    def __init__(self, loaded: Sequence[WorkerProcess], identity: Mapping[str, str], spool_folder: Path) -> None:
        """Takes over workers whose `wait_until_loaded` has returned."""
        self.slots = len(loaded)
        self.timeout_s = loaded[0].settings.timeout_s
        self.has_evaluated = asyncio.Event()
        self._loop = asyncio.get_running_loop()
        self._spool = Spool(spool_folder)
        self._outputs: list[Output] = []
        self._has_outputs = asyncio.Event()
        self._timer: asyncio.TimerHandle | None = None
        self._slots = [Slot(process, identity, self._spool, self._emit) for process in loaded]

    def submit(self, jobs: Sequence[Job]) -> None:
        shares: list[list[Job]] = [[] for _ in self._slots]
        loads = [len(slot.pending) for slot in self._slots]
        for job in jobs:
            idlest = loads.index(min(loads))
            if isinstance(job, Evaluate) and job.setup:
                idlest = min(range(self.slots), key=lambda n: (self._slots[n].setup != job.setup, loads[n]))
            loads[idlest] += 1
            shares[idlest].append(job)
        for slot, share in zip(self._slots, shares, strict=True):
            if share:
                slot.submit(share)
        self._keep_looking()

    async def outputs(self) -> list[Output]:
        while not self._outputs:
            self._has_outputs.clear()
            await self._has_outputs.wait()
        outputs, self._outputs = self._outputs, []
        return outputs

    def withdraw(self, jobs: Collection[int] | None = None) -> None:
        for slot in self._slots:
            slot.withdraw(jobs)

    def salvage(self) -> list[Evaluated]:
        """Available until this process has a result of its own."""
        return [Evaluated(*msgspec.structs.astuple(scored)) for scored in self._spool.salvage()]

    def close(self) -> None:
        if self._timer is not None:
            self._timer.cancel()
        for slot in self._slots:
            slot.close()

    def _emit(self, output: Output) -> None:
        if not self._outputs:
            self._has_outputs.set()
        self._outputs.append(output)
        if isinstance(output, Evaluated) and not self.has_evaluated.is_set():
            self.has_evaluated.set()
            self._spool.forget_earlier()

    def _keep_looking(self) -> None:
        if self._timer is None and any(slot.pending for slot in self._slots):
            self._timer = self._loop.call_later(until_tick(time.time(), 0.0, BATCH_S), self._look, self._loop.time())

    def _look(self, last_look: float) -> None:
        self._timer = None
        elapsed_s = min(self._loop.time() - last_look, LONGEST_LOOK_S)
        for slot in self._slots:
            slot.look(elapsed_s, self.timeout_s)
        self._keep_looking()
