"""One peer in a launcher's care: its process, whether ours or an earlier launcher's, and when to start the next."""

import os
import shutil
import socket
import subprocess
import time
from contextlib import ExitStack, suppress
from pathlib import Path
from typing import BinaryIO

import msgspec
from msgspec.structs import replace

from evoring.host.folder import EVENTS
from evoring.launch.addresses import address, port_of, reserve
from evoring.launch.folder import RingFolder, Whereabouts
from evoring.launch.process import PeerCommand, spawn
from evoring.model.views import RestartReport

FIRST_PAUSE_S = 0.25
LONGEST_PAUSE_S = 60.0
STEADY_AFTER_S = 30.0
TAIL_BYTES = 256 * 1024
LOG_BYTES = 16 * 1024 * 1024


class Backoff:
    """Pauses that double while processes die young. One that had settled is replaced at once."""

    def __init__(self) -> None:
        self._next_s = 0.0

    def after(self, lived_s: float) -> float:
        pause_s = 0.0 if lived_s >= STEADY_AFTER_S else self._next_s
        self._next_s = min(LONGEST_PAUSE_S, max(FIRST_PAUSE_S, 2 * pause_s))
        return pause_s


class Slot:
    def __init__(self, folder: RingFolder, peer: int, host: str, ports: tuple[int, int]) -> None:
        """`ports` are for peers and for HTTP; 0 asks for a free one."""
        self.peer = peer
        self.where = folder.whereabouts(peer)
        self.child: subprocess.Popen[bytes] | None = None
        self.due = 0.0
        self.ended = False  # for good
        self._folder, self._host, self._ports = folder, host, ports
        self._backoff = Backoff()
        self._born = 0.0
        self._log_start = 0
        self._events_read = _size(folder.data(peer) / EVENTS)
        self._held = ExitStack()

    def choose_addresses(self) -> None:
        """Keep the last ones while they are free, so that links to the dashboard go on working."""
        self._born = time.monotonic()
        self.release()
        last = (port_of(self.where.listen), port_of(self.where.http)) if self.where else (0, 0)
        listen, http = (
            address(self._host, fixed or reserve(self._host, wanted, self._held))
            for fixed, wanted in zip(self._ports, last, strict=True)
        )
        self.where = Whereabouts(listen, http, socket.gethostname(), time.time())
        self._folder.record(self.peer, self.where)

    def start(self, life_lock: BinaryIO, join: tuple[str, ...], options: tuple[str, ...]) -> None:
        assert self.where
        folder, log = self._folder, self._folder.log(self.peer)
        self._log_start = _size(log)
        self._events_read = _size(folder.data(self.peer) / EVENTS)
        command = PeerCommand(
            folder.run_file, self.peer, folder.data(self.peer), self.where.listen, self.where.http, join, options
        )
        self.child = spawn(command, log, keep_fds=[life_lock.fileno()])
        folder.record(self.peer, replace(self.where, pid=self.child.pid))

    def pause(self) -> float:
        """Put off the next start, and say by how many seconds."""
        pause_s = self._backoff.after(time.monotonic() - self._born)
        self.due = time.monotonic() + pause_s
        return pause_s

    def pid(self) -> int | None:
        """Of the peer's process, if it runs on this machine."""
        if self.child:
            return self.child.pid if self.child.poll() is None else None
        where = self._folder.whereabouts(self.peer)
        here = where and where.machine == socket.gethostname() and self._folder.is_running(self.peer)
        return where.pid if where and here else None

    def signal(self, number: int) -> None:
        if pid := self.pid():
            with suppress(ProcessLookupError):
                os.kill(pid, number)

    def last_words(self) -> str:
        """The message with which the last process exited."""
        return _tail(self._folder.log(self.peer), self._log_start).rpartition("evoring: ")[2].strip()[-4000:]

    def saw_finish(self) -> bool:
        """A peer exits with 0 after the finish, but also after a SIGTERM."""
        return '"event":"finished"' in _tail(self._folder.data(self.peer) / EVENTS, 0)

    def restart_reports(self) -> list[str]:
        """What the peer has said of its start since the last call. A first start is no news."""
        path = self._folder.data(self.peer) / EVENTS
        if (size := _size(path)) == self._events_read:
            return []
        start = self._events_read if size > self._events_read else 0  # it was rotated
        messages = []
        with suppress(OSError), path.open("rb") as file:
            file.seek(start)
            *lines, unfinished = file.read().split(b"\n")
            self._events_read = file.tell() - len(unfinished)
            for line in lines:
                with suppress(msgspec.DecodeError):
                    if b'"event":"restart"' in line:
                        report = msgspec.json.decode(line, type=RestartReport)
                        messages += [] if report.outcome == "new" else [report.message]
        return messages

    def trim_log(self) -> None:
        """A problem that prints would fill the disk in three weeks. The peer appends, so it survives the cut."""
        log = self._folder.log(self.peer)
        with suppress(OSError):
            if log.stat().st_size > LOG_BYTES:
                shutil.copyfile(log, log.with_suffix(".log.1"))
                os.truncate(log, 0)
                self._log_start = 0

    def release(self) -> None:
        self._held.close()


def _size(path: Path) -> int:
    try:
        return path.stat().st_size
    except OSError:
        return 0


def _tail(path: Path, start: int) -> str:
    with suppress(OSError), path.open("rb") as file:
        file.seek(max(start, file.seek(0, os.SEEK_END) - TAIL_BYTES))
        return file.read().decode(errors="replace")
    return ""
