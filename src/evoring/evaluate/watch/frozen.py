"""Ends an evaluator that has been stopped, as by SIGSTOP, while the others of its snapshot wait for its lock.

Its turn cannot simply pass on, since it may wake and write at any time. Its peer has the job done again.
"""

import os
import signal
import threading
import zlib
from collections import Counter
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

from evoring.evaluate.watch.turns import machine

LOOK_S, LOOKS = 1.0, 10


class Frozen:
    def __init__(self, ledger: str, descriptor: int) -> None:
        """Enters this worker, which holds the folder's lock by that descriptor."""
        here = zlib.crc32(machine() + os.readlink(b"/proc/self/ns/pid"))
        self._folder = Path(ledger, f"workers-{here}")
        with suppress(OSError):
            self._folder.mkdir(0o700, parents=True, exist_ok=True)
            self._stopped_holders()
            (self._folder / f"{os.getpid()}-{_stat(os.getpid())[1]}-{descriptor}").touch()

    @contextmanager
    def watching(self) -> Iterator[None]:
        """While this worker waits."""

        def watch() -> None:
            looks = Counter[int]()
            while not ended.wait(LOOK_S):
                with suppress(OSError):
                    looks = Counter({pid: looks[pid] + 1 for pid in self._stopped_holders()})
                    for pid in (pid for pid in looks if looks[pid] >= LOOKS):
                        os.killpg(pid, signal.SIGKILL)

        ended = threading.Event()
        threading.Thread(target=watch, daemon=True).start()
        try:
            yield
        finally:
            ended.set()

    def _stopped_holders(self) -> list[int]:
        """It strikes out the workers that have ended. The time of its start tells one from a later user of its id."""
        found = []
        for entry in list(self._folder.glob("[0-9]*-[0-9]*-[0-9]*")):
            pid, started, descriptor = entry.name.split("-")
            if (now := _stat(int(pid)))[1] != started:
                entry.unlink(missing_ok=True)
            elif now[0] == "T" and b"lock:" in Path(f"/proc/{pid}/fdinfo/{descriptor}").read_bytes():
                found.append(int(pid))
        return found


def _stat(pid: int) -> tuple[str, str]:
    """A process's state, and the time of its start."""
    with suppress(FileNotFoundError, ProcessLookupError):
        fields = Path(f"/proc/{pid}/stat").read_bytes().rpartition(b")")[2].decode().split()
        return fields[0], fields[19]
    return "", ""
