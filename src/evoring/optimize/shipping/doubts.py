"""Notices when the function may be failing only because it runs in a fork.

That can happen only if the caller had threads or connections, which a fork lacks. Then each fork notes its structure in
a file named by its process id. A failure is held back until the caller has looked into it, so it spends no budget.
Once the function itself proves to be at fault, that kind of failure is no longer looked into.
"""

import os
import signal
import time
from contextlib import suppress
from pathlib import Path
from typing import Literal, get_args

import msgspec

from evoring.evaluate.workers.cuda import a_kernel_has_failed
from evoring.model.candidate import Structure

Kind = Literal["fails", "crashes", "deadlocks"]
LOOK_S = 0.1
CRASH_HELD_S = 1.5
DEADLOCK_LOOKS = 3
_FUTEX = {"x86_64": "202", "ppc64le": "221", "s390x": "238"}.get(os.uname().machine, "98")
_FUTEX_PRIVATE = 128


class Doubt(Exception):
    def __init__(self, kind: Kind, structure: Structure) -> None:
        self.kind, self.structure = kind, structure


class Doubts:
    def __init__(self, scratch: Path) -> None:
        self._scratch = scratch
        self._slate: int | None = None
        self._stuck_looks: dict[str, int] = {}
        self._next_look = self._held_until = 0.0

    def open(self) -> None:
        for kind in get_args(Kind):
            self._question(kind).touch()

    def settle(self, kind: Kind) -> None:
        self._question(kind).unlink(missing_ok=True)

    def begin(self) -> None:
        """In a fork."""
        if any(self._question(kind).exists() for kind in get_args(Kind)):
            self._slate = os.open(self._scratch / str(os.getpid()), os.O_WRONLY | os.O_CREAT)

    def note(self, structure: Structure) -> None:
        if self._slate is not None:
            os.pwrite(self._slate, msgspec.json.encode(structure) + b"\n", 0)

    def hold_failure(self) -> None:
        """A kernel that has failed here would take the caller's CUDA with it."""
        if self._slate is not None and not a_kernel_has_failed() and self.report("fails", os.getpid()):
            while self._question("fails").exists():
                time.sleep(LOOK_S / 5)

    def hold_crash(self, pid: int, status: int) -> None:
        """In the server, for each fork that ends. The caller gets time to stop the ring before a crash counts."""
        if status not in (0, -signal.SIGKILL) and self.report("crashes", pid):
            self._held_until = self._held_until or time.monotonic() + CRASH_HELD_S
            time.sleep(max(0.0, self._held_until - time.monotonic()))
        (self._scratch / str(pid)).unlink(missing_ok=True)

    def report(self, kind: Kind, pid: int) -> bool:
        """Whether the caller will look into it. The fork's slate must stay as it is until then."""
        with suppress(FileNotFoundError):
            if self._question(kind).exists() and (slate := self._scratch / str(pid)).stat().st_size:
                with suppress(FileExistsError):
                    os.link(slate, self._scratch / kind)
                return True
        return False

    def look(self) -> Doubt | None:
        """In the caller."""
        if time.monotonic() >= self._next_look and self._question("deadlocks").exists():
            self._next_look = time.monotonic() + LOOK_S
            stuck = [name for name in os.listdir(self._scratch) if name.isdigit() and _is_stuck(name)]
            self._stuck_looks = {pid: self._stuck_looks.get(pid, 0) + 1 for pid in stuck}
            for pid in (pid for pid, looks in self._stuck_looks.items() if looks >= DEADLOCK_LOOKS):
                self.report("deadlocks", int(pid))
        for kind in get_args(Kind):
            if self._question(kind).exists() and (slate := self._scratch / kind).exists():
                return Doubt(kind, msgspec.json.decode(slate.read_bytes().partition(b"\n")[0]))
        return None

    def _question(self, kind: Kind) -> Path:
        return self._scratch / f"{kind}?"


def _is_stuck(pid: str) -> bool:
    """Every thread waits without a timeout for a lock that only this process could release."""
    with suppress(OSError):
        for thread in os.listdir(f"/proc/{pid}/task"):
            call, *arguments = Path(f"/proc/{pid}/task/{thread}/syscall").read_text().split()
            if call != _FUTEX or not int(arguments[1], 16) & _FUTEX_PRIVATE or int(arguments[3], 16):
                return False
        return True
    return False
