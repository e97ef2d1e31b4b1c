"""Keeps one worker fed, and replaces it when it crashes, overruns or leaks.

A job stays in `pending` until its output has been read, so a new worker is simply sent all of them again. Only the job
that was running when its worker died is failed.
"""

import asyncio
import os
from collections import OrderedDict
from collections.abc import Callable, Collection, Iterable, Mapping
from pathlib import Path

from evoring.host.evaluator import protocol
from evoring.host.evaluator.child import WorkerProcess, cannot_load
from evoring.host.evaluator.probe import check_identity
from evoring.host.evaluator.spool import KEEP_S, Spool
from evoring.model.errors import InvalidInput
from evoring.model.record import Record
from evoring.peer.ports import WITHDRAWN, Bred, Breed, Evaluate, Evaluated, Failed, Job, Output

# Enough for a parent to last from a child's breeding to its evaluation, and small beside the islands themselves.
PARENT_CACHE_BYTES = 4 * 1024 * 1024
PARENT_OVERHEAD_BYTES = 512
BARREN_STARTS = 3  # workers in a row that may end with nothing to show before their jobs are failed
RESTART_PAUSE_S = 0.5
REAP_POLL_S = 0.005


class ParentCache:
    """Tracks which parents a worker holds, least recently used first."""

    def __init__(self) -> None:
        self._sizes: OrderedDict[bytes, int] = OrderedDict()
        self._total_bytes = 0

    def orders(self, jobs: Iterable[Job]) -> protocol.Orders:
        missing: list[Record] = []
        orders: list[protocol.BreedOrder | protocol.EvaluateOrder] = []
        for job in jobs:
            refs = [self._use(parent, missing) for parent in job.parents]
            if isinstance(job, Breed):
                orders.append(protocol.BreedOrder(job.job, hex(job.seed), refs))
            else:
                orders.append(
                    protocol.EvaluateOrder(job.job, job.id, job.structure, refs, job.urgent, job.peer, job.claimed)
                )
        evicted = []
        while self._total_bytes > PARENT_CACHE_BYTES:
            ref, size = self._sizes.popitem(last=False)
            self._total_bytes -= size
            evicted.append(ref)
        return protocol.Orders(missing, orders, evicted)

    def _use(self, parent: Record, missing: list[Record]) -> bytes:
        ref = parent.ref
        if ref in self._sizes:
            self._sizes.move_to_end(ref)
        else:
            self._sizes[ref] = size = len(parent.body) + PARENT_OVERHEAD_BYTES
            self._total_bytes += size
            missing.append(parent)
        return ref


class Slot:
    def __init__(
        self, loaded: WorkerProcess, identity: Mapping[str, str], spool: Spool, emit: Callable[[Output], None]
    ) -> None:
        self.pending: dict[int, Job] = {}
        self._loop = asyncio.get_running_loop()
        self._settings, self._environment = loaded.settings, loaded.environment
        self._identity = identity
        self._spool = spool
        self._emit = emit
        self._withdrawn: set[int] = set()
        self._barren_starts = 0
        self._replacing: asyncio.Task[None] | None = None
        self._adopt(loaded)
        self._is_loaded = True

    def _adopt(self, process: WorkerProcess) -> None:
        self._process = process
        self._cache = ParentCache()
        self._stem: Path = self._spool.new_stem()
        self._is_loaded = False
        self._load_error = ""
        self._awaits_room = False
        self._last_seen_job = protocol.NO_JOB
        self._running_s = 0.0
        self._loop.add_reader(process.doorbell, self._on_doorbell)
        self._send(protocol.SpoolTo(os.fsencode(self._stem)))

    def submit(self, jobs: list[Job]) -> None:
        for job in jobs:
            self.pending[job.job] = job
        if self._is_ready:
            self._send(self._cache.orders(jobs))

    def withdraw(self, jobs: Collection[int] | None) -> None:
        """The worker alone knows which jobs have begun, so it gives them back, once its current one ends."""
        routine = (number for number, job in self.pending.items() if not _is_urgent(job))
        self._withdrawn.update(routine if jobs is None else self.pending.keys() & jobs)
        if self._is_ready:
            self._send(protocol.Withdraw(self._withdrawn))
        elif self._replacing is None:
            self._give_back_withdrawn()

    def look(self, elapsed_s: float, timeout_s: float) -> None:
        """Collect outputs and enforce the timeout. `elapsed_s` is how long the worker had since the last look."""
        if self._replacing is not None:
            return
        if self._collect() == 0 and (self._load_error or self._process.has_ended()):
            self._replace()
            return
        running = self._process.running_job
        self._running_s = self._running_s + elapsed_s if running == self._last_seen_job else 0.0
        self._last_seen_job = running
        if not self._is_loaded and self._running_s > max(self._process.load_timeout_s, timeout_s):
            self._load_error = str(cannot_load(self._settings, f"it took more than {self._running_s:.0f} s"))
            self._replace()
        elif running != protocol.NO_JOB and self._running_s > timeout_s:
            self._replace(Failed(running, f"timed out after {timeout_s:g} s", "", self._running_s))

    def close(self) -> None:
        if self._replacing is None:
            self._stop_watching()
        else:
            self._replacing.cancel()
        self._process.close()

    @property
    def setup(self) -> bytes:
        """Empty while it has no worker that has loaded the problem."""
        return self._process.setup if self._is_ready else b""

    @property
    def _is_ready(self) -> bool:
        return self._is_loaded and self._replacing is None

    def _send(self, request: protocol.Request) -> None:
        if not self._process.send(request) and not self._awaits_room:
            self._awaits_room = True
            self._loop.add_writer(self._process.stream.fileno(), self._on_room)

    def _on_room(self) -> None:
        if self._process.flush():
            self._awaits_room = False
            self._loop.remove_writer(self._process.stream.fileno())

    def _on_doorbell(self) -> None:
        self._process.answer_doorbell()
        self._collect()
        if self._process.hung_up or self._load_error:
            self._replace()

    def _collect(self) -> int:
        replies = self._process.replies()
        for reply in replies:
            if isinstance(reply, protocol.Scored):
                self._finish(Evaluated(reply.job, reply.record, reply.seconds, reply.inputs, reply.agrees))
            elif isinstance(reply, protocol.Child):
                self._finish(Bred(reply.job, reply.id, reply.structure))
            elif isinstance(reply, protocol.Withdrawn):
                self._finish(Failed(reply.job, WITHDRAWN, "", 0.0))
            elif isinstance(reply, protocol.Loaded):
                self._process.setup = reply.setup
                self._on_loaded(reply.identity)
            elif reply.job == protocol.NO_JOB:
                self._load_error = str(cannot_load(self._settings, reply.error))
            else:
                self._finish(Failed(reply.job, reply.error, reply.traceback, reply.seconds, reply.infeasible))
        return len(replies)

    def _on_loaded(self, identity: Mapping[str, str]) -> None:
        """The user's files may have changed since the last worker read them."""
        try:
            check_identity(identity, self._identity)
        except InvalidInput as error:
            self._load_error = str(error)
            return
        self._is_loaded = True
        if self._replacing is None:
            self._send(self._cache.orders(self.pending.values()))

    def _finish(self, output: Output) -> None:
        if self.pending.pop(output.job, None) is not None:
            self._withdrawn.discard(output.job)
            self._barren_starts = 0
            self._emit(output)

    def _give_back_withdrawn(self) -> None:
        for number in sorted(self._withdrawn):
            self._finish(Failed(number, WITHDRAWN, "", 0.0))

    def _stop_watching(self) -> None:
        self._loop.remove_reader(self._process.doorbell)
        self._loop.remove_writer(self._process.stream.fileno())

    def _replace(self, overdue: Failed | None = None) -> None:
        self._stop_watching()
        self._process.kill()
        self._replacing = self._loop.create_task(self._bury_and_restart(overdue))

    async def _bury_and_restart(self, overdue: Failed | None) -> None:
        while (ending := self._process.reap()) is None:
            await asyncio.sleep(REAP_POLL_S)
        self._collect()
        self._process.close()
        self._loop.call_later(2 * KEEP_S, self._spool.forget, self._stem)
        error = self._load_error or f"the evaluator process {ending}"
        self._finish(overdue or Failed(self._process.running_job, error, "", self._running_s))
        while True:
            self._give_back_withdrawn()
            await self._back_off(error)
            try:
                process = WorkerProcess(self._settings, self._environment)
            except OSError as refusal:
                error = f"cannot start an evaluator process: {refusal}"
                continue
            self._give_back_withdrawn()
            self._adopt(process)
            self._replacing = None
            return

    async def _back_off(self, error: str) -> None:
        """If no worker gets as far as a job, the jobs come back, and so the peer learns why."""
        barren_starts = self._barren_starts
        if barren_starts >= BARREN_STARTS:
            for number in list(self.pending):
                self._finish(Failed(number, error, "", 0.0, began=False))
        self._barren_starts = barren_starts + 1
        await asyncio.sleep(min(barren_starts, BARREN_STARTS) * RESTART_PAUSE_S)


def _is_urgent(job: Job) -> bool:
    return isinstance(job, Evaluate) and job.urgent
