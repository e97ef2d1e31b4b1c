"""One peer in a launcher's care: its process, whether ours or an earlier launcher's, and when to start the next."""

import os
import socket
import subprocess
import time
from contextlib import ExitStack, suppress
from threading import Thread
from typing import BinaryIO

from msgspec.structs import replace

from evoring.host.folder import EVENTS
from evoring.launch import handovers
from evoring.launch.addresses import address, port_of, reserve
from evoring.launch.folder import PeerName, RingFolder, Whereabouts, boot_id, lock_file
from evoring.launch.output import Output
from evoring.launch.process import PeerCommand, find_holder, spawn
from evoring.launch.retry import Backoff, Refusals
from evoring.launch.takeover import life_lock

ADOPTED_LOOK_S = 10.0  # its lock has the last word, as a pid can outlive its process or pass to another


class Slot:
    def __init__(self, folder: RingFolder, peer: PeerName, ports: tuple[int, int], patience_s: float) -> None:
        """`ports` are for peers and for HTTP; 0 asks for a free one."""
        self.peer = peer
        self.data = folder.data(peer)
        self.where = folder.whereabouts(peer)
        self.output = Output(folder.log(peer), self.data / EVENTS)
        self.refusals = Refusals(patience_s)
        self.child: subprocess.Popen[bytes] | None = None
        self.standby: Thread | None = None  # waits for a lock that is held elsewhere
        self.ended = False  # for good
        self._folder, self._ports = folder, ports
        self._backoff = Backoff()
        self._adopted: int | None = None
        self._born = self._due = 0.0
        self._held = ExitStack()

    def is_due(self) -> bool:
        """Whether to try a start. It asks no file system."""
        if self.child or self.ended or (self.standby and self.standby.is_alive()):
            return False
        return self._due <= time.monotonic() or (self._adopted is not None and not _exists(self._adopted))

    def lock(self) -> BinaryIO | None:
        self._born, self._adopted = time.monotonic(), None
        self.data = self._folder.data(self.peer)
        return life_lock(self.data)

    def adopt(self) -> bool:
        """Watch the process that holds the lock, if it runs on this machine."""
        self._adopted = self.pid()
        if self._adopted:
            self._due = time.monotonic() + ADOPTED_LOOK_S
            self.refusals.clear()
        return self._adopted is not None

    def choose_addresses(self, host: str) -> None:
        """Keep the last ones while they are free, so that links to the dashboard go on working."""
        self.release()
        last = (port_of(self.where.listen), port_of(self.where.http)) if self.where else (0, 0)
        listen, http = (
            address(host, fixed or reserve(host, wanted, self._held))
            for fixed, wanted in zip(self._ports, last, strict=True)
        )
        self.where = Whereabouts(listen, http, socket.gethostname(), time.time(), boot=boot_id())
        self._folder.record(self.peer, self.where)

    def start(self, lock: BinaryIO, join: tuple[str, ...], options: tuple[str, ...]) -> None:
        assert self.where
        folder, log = self._folder, self._folder.log(self.peer)
        self.output = Output(log, self.data / EVENTS)
        id = self.peer if isinstance(self.peer, int) else None
        options += handovers.options_for(self.peer)
        command = PeerCommand(folder.run_file, id, self.data, self.where.listen, self.where.http, join, options)
        self.child = spawn(command, log, keep_fds=[lock.fileno()])
        folder.record(self.peer, replace(self.where, pid=self.child.pid))

    def has_ended_unseen(self, event: str) -> bool:
        """For a process that was adopted, whose exit status nobody gets."""
        return self._adopted is not None and not self.pid() and self.output.saw(event)

    def runs_in_a_copy(self) -> bool:
        """Another machine has taken the peer over, and keeps it running."""
        with suppress(OSError):
            return self._folder.data(self.peer) != self.data and self._folder.is_running(self.peer)
        return False

    def note_leaving(self) -> None:
        self.ended = True
        with suppress(OSError):
            if self.where:
                self._folder.record(self.peer, replace(self.where, left=True, pid=None))
            self._folder.target(self.peer).unlink()

    def pause(self, settles: bool = True) -> float:
        """Put off the next start, and say by how many seconds. `settles`: a long life earns a start at once."""
        pause_s = self._backoff.after(time.monotonic() - self._born if settles else 0.0)
        self._due = time.monotonic() + pause_s
        return pause_s

    def pid(self) -> int | None:
        """Of the peer's process, if it runs on this machine."""
        if self.child:
            return self.child.pid if self.child.poll() is None else None
        where = self._folder.whereabouts(self.peer)
        pid = where.pid if where and where.is_here() else None
        if not (where and where.pid) and self._folder.is_running(self.peer):
            return self._find_unrecorded()
        return pid if pid and _exists(pid) and self._folder.is_running(self.peer) else None

    def _find_unrecorded(self) -> int | None:
        """Its launcher was killed as it started it, or found the disk full."""
        with suppress(OSError):
            if found := find_holder(lock_file(self._folder.data(self.peer))):
                pid, listen, http = found
                self.where = Whereabouts(listen, http, socket.gethostname(), time.time(), pid, boot=boot_id())
                with suppress(OSError):
                    self._folder.record(self.peer, self.where)
                return pid
        return None

    def signal(self, number: int) -> None:
        if pid := self.pid():
            with suppress(ProcessLookupError):
                os.kill(pid, number)

    def release(self) -> None:
        self._held.close()


def _exists(pid: int) -> bool:
    with suppress(ProcessLookupError, PermissionError):
        os.kill(pid, 0)
        return True
    return False
