"""One peer as a process of this machine."""

import os
import signal
import subprocess
import sys
from collections.abc import Mapping, Sequence
from contextlib import ExitStack, suppress
from dataclasses import dataclass
from pathlib import Path


@dataclass(frozen=True)
class PeerCommand:
    """The arguments of `evoring peer`."""

    run_file: Path
    id: int | None
    data: Path
    listen: str
    http: str
    join: tuple[str, ...] = ()
    options: tuple[str, ...] = ()  # further arguments, such as "--exit-when-finished"

    def argv(self) -> list[str]:
        return [
            *(sys.executable, "-P", "-m", "evoring", "peer", str(self.run_file.absolute())),
            *(() if self.id is None else ("--id", str(self.id))),
            *("--data", str(self.data.absolute())),
            *("--listen", self.listen, "--http", self.http),
            *(word for address in self.join for word in ("--join", address)),
            *self.options,
        ]


def spawn(
    command: PeerCommand, log: Path, env: Mapping[str, str] | None = None, keep_fds: Sequence[int] = ()
) -> subprocess.Popen[bytes]:
    """Start a peer that appends its output to `log`.

    It gets a session of its own and no pipe, so it outlives whoever started it, and Ctrl-C does not reach it.
    SIGINT and SIGTERM wait until `run_peer` handles them, since Python may end in any way if they come earlier.
    """
    log.parent.mkdir(parents=True, exist_ok=True)
    log.touch(0o600)
    with log.open("ab") as output, ExitStack() as held:
        with suppress(PermissionError):  # another user has made it
            log.chmod(0o600)  # evaluations may print anything
        mask = signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGINT, signal.SIGTERM])
        held.callback(signal.pthread_sigmask, signal.SIG_SETMASK, mask)
        return subprocess.Popen(
            command.argv(),
            stdin=subprocess.DEVNULL,
            stdout=output,
            stderr=output,
            env=env,
            pass_fds=keep_fds,
            start_new_session=True,
        )


def find_holder(lock: Path) -> tuple[int, str, str] | None:
    """The id and the two addresses of the peer process on this machine that was handed this lock."""
    for process in Path("/proc").glob("[0-9]*"):
        with suppress(OSError, ValueError, IndexError):
            words, pid = os.fsdecode((process / "cmdline").read_bytes()).split("\0"), int(process.name)
            listen, http = (words[words.index(name, words.index("peer")) + 1] for name in ("--listen", "--http"))
            for descriptor in (process / "fd").iterdir() if os.getsid(pid) == pid else ():
                with suppress(OSError):
                    if descriptor.samefile(lock):
                        return pid, listen, http
    return None
