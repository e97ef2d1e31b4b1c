"""Notes what a problem's results can depend on, so that a peer knows when to check them against the run's.

A *fingerprint* is 8 bytes: 4 name an input, and 4 its state. The first stands for the machine, the environment and
every file that was read while the problem loaded. The others are for files that it first read later, and for
those that its source or its options name, since what native code opens is not seen. A change only ever leads to a
check, so a needless one costs an evaluation or two.
"""

import hashlib
import importlib.util
import os
import re
import sys
from contextlib import suppress
from pathlib import Path

from evoring.model.record import FINGERPRINT_BYTES, SETUP
from evoring.model.search import ProblemSettings

LATE_FILES = 32
_VOLATILE = (  # differ from one launch to the next
    "EVORING_PEER_PID", "SLURM", "SRUN", "PMI", "PBS_", "LSB_", "SSH_", "XDG_", "DBUS_", "TMUX", "TERM", "TMP",
    "OLDPWD", "PWD", "SHLVL", "INVOCATION_ID", "JOURNAL_STREAM", "SYSTEMD_", "_",
)  # fmt: skip
_PYTHON = tuple(os.path.join(prefix, "") for prefix in (sys.prefix, sys.base_prefix))
_FILE_NAME = re.compile(rb"""["']([\w./-]*[./][\w./-]+)["']""")
_SYSTEM = ("/proc/", "/sys/", "/dev/")


class Inputs:
    """Make it before the problem is loaded, and call `loaded` after."""

    def __init__(self) -> None:
        self.code = ""  # a hash of the problem's own source, the same on every machine that has it
        self._environment = sorted(item for item in os.environ.items() if not item[0].startswith(_VOLATILE))
        self._opened: dict[str, tuple[int, int]] = {}  # size and time, as they were before the read
        self._written: set[str] = set()
        self._fingerprints: dict[bytes, bytes] = {}
        sys.addaudithook(self._audit)

    def loaded(self, settings: ProblemSettings) -> bytes:
        """Gives the first fingerprint."""
        written, files = self._written, self._take()
        package = sys.modules[settings.factory.partition(":")[0].partition(".")[0]]
        home = tuple(getattr(package, "__path__", [package.__file__ or ""]))
        own = [path for path in files if path.startswith(home) or not path.startswith(_PYTHON)]
        sources = [Path(path).read_bytes() for path in own if path.endswith(".py") and os.path.exists(path)]
        self.code = _digest(sorted(_digest(source, 8) for source in sources), 6).hex()
        state = (os.uname(), sys.version, self._environment, settings.threads, self.code, sorted(files.items()))
        self._fingerprints[SETUP] = SETUP + _digest(state)
        self._take()
        for name in _FILE_NAME.findall(b"".join([ascii(settings.options).encode(), *sources])):
            if os.path.isfile(name) and (path := os.path.abspath(name.decode())) not in written | files.keys():
                self._audit("open", (path, None, os.O_RDONLY))
        return self._fingerprints[SETUP]

    def fingerprints(self, since_ns: int) -> tuple[bytes, ...]:
        """After an evaluation. A new file that was written since it began is its output."""
        for path, state in self._take().items():
            name = _digest(path)
            is_input = state[1] < since_ns and not path.startswith(_PYTHON)
            if name in self._fingerprints or (is_input and len(self._fingerprints) <= LATE_FILES):
                self._fingerprints[name] = name + _digest(state)
        return tuple(self._fingerprints.values())

    def _take(self) -> dict[str, tuple[int, int]]:
        opened, written, self._opened, self._written = self._opened, self._written, {}, set()
        return {path: state for path, state in opened.items() if path not in written}

    def _audit(self, event: str, arguments: tuple[object, ...]) -> None:
        if event == "open" and isinstance(name := arguments[0], str | bytes | os.PathLike):
            with suppress(OSError, ValueError):
                self._note(os.path.abspath(os.fsdecode(name)), arguments[2])

    def _note(self, path: str, flags: object) -> None:
        if isinstance(flags, int) and flags & os.O_ACCMODE != os.O_RDONLY:
            self._written.add(path)
        elif not path.startswith(_SYSTEM):
            path = importlib.util.source_from_cache(path) if path.endswith(".pyc") else path
            found = os.stat(path)
            self._opened[path] = found.st_size, found.st_mtime_ns


def _digest(value: object, size: int = FINGERPRINT_BYTES // 2) -> bytes:
    return hashlib.blake2b(ascii(value).encode(), digest_size=size).digest()
