"""The peer processes of this machine.

All of them join the process group of a janitor, which kills that group when its input closes. The drill holds the
only other end, so no peer outlives it, however it ends. Ctrl-C goes to the terminal's group and misses them.
"""

import asyncio
import contextlib
import os
import signal
import subprocess
import threading
import time
from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass, field
from pathlib import Path

from evoring.proving import history
from evoring.proving.drill import procfs
from evoring.proving.faults import GRACE_S
from evoring.proving.workload import PLACE


@dataclass(eq=False)
class Process:
    peer: int
    popen: subprocess.Popen[bytes]
    data: Path
    http_address: str
    output: Path
    gone: asyncio.Event = field(default_factory=asyncio.Event)
    ending: history.Ending | None = None  # set once the drill has begun to end it
    asked_at: float | None = None  # when it got SIGTERM
    up: bool = True  # False from its Exit on; one that fell silent is still there, frozen
    has_left: bool = False  # the ring, and not for a SIGTERM
    frozen_by: set[str] = field(default_factory=set)
    frozen: list[int] = field(default_factory=list)

    @property
    def pid(self) -> int:
        return self.popen.pid


class Fleet:
    def __init__(
        self,
        record: Callable[[history.Item], None],
        logs: Path,
        cores: dict[int, set[int]],
        earlier: Sequence[history.Launch] = (),
    ) -> None:
        """`cores` names the cores of each peer that is to be pinned."""
        self._record = record
        self._logs = logs
        self._cores = cores
        self._names = {(launch.peer, launch.pid) for launch in earlier}
        self._processes: list[Process] = []
        self._allowed = os.sched_getaffinity(0)
        os.sched_setaffinity(0, self._allowed.difference(*cores.values()) or self._allowed)  # keep out of their way
        self._janitor = subprocess.Popen(["sh", "-c", "read _; kill -KILL 0"], stdin=subprocess.PIPE, process_group=0)
        self.failures: list[str] = []  # of peers that ended by themselves

    def up(self, peer: int | None = None) -> list[Process]:
        """Oldest first. A peer has two while a twin runs."""
        return [process for process in self._processes if process.up and peer in (None, process.peer)]

    def launch(
        self,
        peer: int,
        argv: Sequence[str],
        data: Path,
        http_address: str,
        disk: history.DiskState,
        copied_at: float | None = None,
    ) -> Process:
        began = time.time()
        name = f"peer-{peer}-{round(began * 1000)}"
        output, events = self._logs / f"{name}.output", self._logs / f"{name}.events"
        popen = self._spawn(peer, [*argv, "--events", str(events)], output)
        host = http_address.rpartition(":")[0]
        self._record(history.Launch(began, peer, popen.pid, disk, copied_at, host, events.name))
        process = Process(peer, popen, data, http_address, output)
        self._processes.append(process)
        threading.Thread(target=self._await_exit, args=(process, asyncio.get_running_loop()), daemon=True).start()
        return process

    def kill(self, process: Process) -> None:
        process.ending = "kill"
        self._signal(process, signal.SIGKILL)
        self._exit(process, "kill")

    def kill_evaluators(self, process: Process, count: int) -> None:
        for pid in procfs.Family().of(process.pid)[1:][:count]:
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, signal.SIGKILL)

    def silence(self, process: Process) -> None:
        """A killed process closes its connections, which tells its neighbours. A frozen one tells nobody."""
        process.ending = "power_loss"
        self.freeze(process, "silence")
        self._exit(process, "power_loss")

    async def terminate(self, process: Process, leave_within_s: float = 0.0) -> None:
        process.ending, process.asked_at = "term", time.time()
        process.popen.terminate()
        try:
            async with asyncio.timeout(GRACE_S + leave_within_s):
                await process.gone.wait()
        except TimeoutError:
            self.kill(process)

    async def clear(self, peer: int) -> None:
        """Wait until nothing is left of a peer that has gone down, so that its disk and ports are free."""
        for process in [each for each in self._processes if each.peer == peer and not each.up]:
            self._signal(process, signal.SIGKILL)
            await process.gone.wait()

    def freeze(self, process: Process, reason: str, evaluators: bool = True) -> None:
        """The process stands still until every reason has been lifted."""
        if process.gone.is_set():
            return
        process.frozen_by.add(reason)
        if evaluators and len(process.frozen) < 2:
            process.popen.send_signal(signal.SIGSTOP)
            process.frozen = procfs.Family().of(process.pid)
        self._signal(process, signal.SIGSTOP)

    def thaw(self, process: Process, reason: str) -> None:
        process.frozen_by.discard(reason)
        if not process.frozen_by:
            self._signal(process, signal.SIGCONT)
            process.frozen = []

    async def close(self) -> None:
        """End everything. That is no fault, so it is not recorded."""
        for process in self._processes:
            process.up = False
            self._signal(process, signal.SIGKILL)
        self._janitor.communicate()
        os.sched_setaffinity(0, self._allowed)
        for process in list(self._processes):
            await process.gone.wait()

    def _spawn(self, peer: int, argv: Sequence[str], output: Path) -> subprocess.Popen[bytes]:
        """A history names a process by its peer and pid, and a machine that has rebooted gives out old pids."""
        with output.open("ab") as sink, _running_on(self._cores.get(peer)):
            while True:
                popen = subprocess.Popen(
                    argv,
                    stdin=subprocess.DEVNULL,
                    stdout=sink,
                    stderr=sink,
                    process_group=self._janitor.pid,
                    env={**os.environ, PLACE: str(peer)},
                )
                if (peer, popen.pid) not in self._names:
                    self._names.add((peer, popen.pid))
                    return popen
                popen.kill()
                popen.wait()

    def _signal(self, process: Process, number: signal.Signals) -> None:
        if not process.gone.is_set():
            for pid in process.frozen or [process.pid]:
                with contextlib.suppress(ProcessLookupError):
                    os.kill(pid, number)

    def _exit(self, process: Process, how: history.Ending, error: str = "") -> None:
        if process.up:
            process.up = False
            self._record(history.Exit(time.time(), process.peer, process.pid, how, error, process.asked_at))

    def _await_exit(self, process: Process, loop: asyncio.AbstractEventLoop) -> None:
        """Leaves the reaping to the loop, which may be about to signal this pid. Not every Python has `pidfd_open`."""
        with contextlib.suppress(ChildProcessError):  # Popen reaps it too, when it sends a signal
            os.waitid(os.P_PID, process.pid, os.WEXITED | os.WNOWAIT)
        loop.call_soon_threadsafe(self._reap, process)

    def _reap(self, process: Process) -> None:
        code = process.popen.wait()
        if process.up:
            # SIGTERM kills a process that has not yet set up its handler, and has nothing to save.
            clean = code == 0 or (process.ending == "term" and code == -signal.SIGTERM)
            error = "" if clean else f"exit status {code}: {_last_line(process.output)}"
            process.has_left = clean and process.ending is None
            self._exit(process, process.ending or "exited", error)
            if error:
                self.failures.append(f"peer {process.peer} ended with {error}")
        self._processes.remove(process)
        process.gone.set()


@contextlib.contextmanager
def _running_on(cores: set[int] | None) -> Iterator[None]:
    """A child inherits the cores of the thread that starts it, and so is pinned before its first instruction."""
    allowed = os.sched_getaffinity(0)
    os.sched_setaffinity(0, cores or allowed)
    try:
        yield
    finally:
        os.sched_setaffinity(0, allowed)


def _last_line(output: Path) -> str:
    lines = output.read_text(errors="replace").strip().splitlines()
    return lines[-1][:500] if lines else "no output"
