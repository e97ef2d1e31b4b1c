"""Keeps some peers of this machine running.

The peers never hear from it. If it is killed they carry on, and the next launcher in their folder takes over the
ones that still run and starts the rest.
"""

import resource
import signal
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass
from threading import Event

from evoring.launch.folder import RingFolder
from evoring.launch.slot import Slot
from evoring.model.errors import EvoringError

EXIT_REFUSED = 2  # a peer's way of saying that a restart would not help
TICK_S = 0.1
STOP_SIGNALS = (signal.SIGINT, signal.SIGTERM)


@dataclass(frozen=True)
class Plan:
    folder: RingFolder
    peers: list[int]
    host: str = "127.0.0.1"
    port: int = 0  # of the first peer, and counting up; 0: free ones
    http_port: int = 0
    join: tuple[str, ...] = ()
    evaluators: int = 1
    exit_when_finished: bool = False
    grace_s: float = 20.0


class Supervisor:
    def __init__(self, plan: Plan, report: Callable[[str], None]) -> None:
        self.refusals: dict[int, str] = {}  # by peer
        self.idle = Event()  # no peer is left to look after
        self._plan, self._report = plan, report
        self._leaving = Event()
        self._slots = [
            Slot(plan.folder, peer, plan.host, (plan.port and plan.port + at, plan.http_port and plan.http_port + at))
            for at, peer in enumerate(plan.peers)
        ]

    @contextmanager
    def running(self) -> Iterator[None]:
        """Look after the peers during the block, in which SIGINT and SIGTERM raise KeyboardInterrupt.

        They are stopped when it ends, is interrupted or is refused. A launcher that fails in any other way, such as
        by losing its terminal, leaves them running, as one that is killed does.
        """
        _, most_files = resource.getrlimit(resource.RLIMIT_NOFILE)
        resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))  # up to three for each peer
        for number in STOP_SIGNALS:
            signal.signal(number, _interrupt_once)
        try:
            with self._watching():
                yield
        except (KeyboardInterrupt, EvoringError):
            self._stop_peers()
            raise
        self._stop_peers()

    @contextmanager
    def _watching(self) -> Iterator[None]:
        with ThreadPoolExecutor(1) as thread:
            watch = thread.submit(self._watch)
            watch.add_done_callback(lambda _: self.idle.set())
            try:
                yield
            finally:
                _ignore_stop_signals()
                self._leaving.set()
                watch.result()

    def _watch(self) -> None:
        if running := [slot.peer for slot in self._slots if slot.pid()]:
            self._report(f"{len(running)} of the {len(self._slots)} peers here are still running; taking them over")
        while slots := [slot for slot in self._slots if not slot.ended]:
            for slot in slots:
                for message in slot.restart_reports():
                    self._report(f"peer {slot.peer}: {message}")
                self._notice_exit(slot)
                slot.trim_log()
            self._start([slot for slot in slots if not (slot.child or slot.ended) and slot.due <= time.monotonic()])
            if self._leaving.wait(TICK_S):
                return

    def _notice_exit(self, slot: Slot) -> None:
        if not slot.child or (code := slot.child.poll()) is None:
            return
        slot.child = None
        if code == EXIT_REFUSED:
            self.refusals[slot.peer] = slot.last_words()
        slot.ended = code == EXIT_REFUSED or (code == 0 and self._plan.exit_when_finished and slot.saw_finish())
        if not slot.ended:
            how = f"was killed by signal {-code}" if code < 0 else f"exited with code {code}"
            log = f" (see {self._plan.folder.log(slot.peer)})" if code > 0 else ""
            self._report(f"peer {slot.peer} {how}{log}; starting it again in {slot.pause():g} s")

    def _start(self, due: list[Slot]) -> None:
        """All get their addresses before any starts, so that each can be told of the others."""
        with ExitStack() as locks:
            vacant = []
            for slot in due:
                with self._trying(slot):
                    if lock := self._plan.folder.life_lock(slot.peer):
                        locks.enter_context(lock)
                        slot.choose_addresses()
                        vacant.append((slot, lock))
            elsewhere = self._addresses_elsewhere() if vacant else ()
            options: tuple[str, ...] = ("--evaluators", str(self._plan.evaluators))
            options += ("--exit-when-finished",) if self._plan.exit_when_finished else ()
            for slot, lock in vacant:
                if not self._leaving.is_set():
                    with self._trying(slot):
                        slot.start(lock, (*self._addresses_here(slot), *elsewhere, *self._plan.join), options)

    @contextmanager
    def _trying(self, slot: Slot) -> Iterator[None]:
        try:
            yield
        except OSError as error:  # a full disk or process table may pass
            self._report(f"cannot start peer {slot.peer}: {error}; trying again in {slot.pause():g} s")

    def _addresses_here(self, joiner: Slot) -> list[str]:
        return [slot.where.listen for slot in self._slots if slot is not joiner and slot.where][:8]

    def _addresses_elsewhere(self) -> list[str]:
        """Of the peers that other launchers in this folder started last."""
        ours = set(self._plan.peers)
        return [where.listen for peer, where in self._plan.folder.all_whereabouts().items() if peer not in ours][:8]

    def _stop_peers(self) -> None:
        for slot in self._slots:
            slot.signal(signal.SIGTERM)
            slot.signal(signal.SIGCONT)  # a paused peer could not save
        for slot in self._survivors(self._plan.grace_s):
            slot.signal(signal.SIGKILL)
            self._report(f"peer {slot.peer} did not stop within {self._plan.grace_s:g} s and was killed")
        self._survivors(5.0)
        for slot in self._slots:
            slot.release()

    def _survivors(self, patience_s: float) -> list[Slot]:
        deadline = time.monotonic() + patience_s
        while (alive := [slot for slot in self._slots if slot.pid()]) and time.monotonic() < deadline:
            time.sleep(TICK_S / 2)
        return alive


def _interrupt_once(_number: int, _frame: object) -> None:
    _ignore_stop_signals()
    raise KeyboardInterrupt


def _ignore_stop_signals() -> None:
    """A second Ctrl-C must not cut the stopping short. SIG_IGN would be inherited by a peer that is just starting."""
    for number in STOP_SIGNALS:
        signal.signal(number, lambda *_: None)
