"""Notes what a problem's results can depend on, so that a peer knows when to check its workers.

A *fingerprint* is 8 bytes: 4 name an input, and 4 its state. The first stands for the machine, the environment and
every file that was read while the problem loaded. The others are for files that it first read later, and for
those that its source or its options name, since what native code opens is not seen. A change only ever leads to a
check, so a needless one costs an evaluation or two.

The *hash* is of contents, so it is the same on every machine that has the same code, comments apart, and the same data.
"""

import hashlib
import importlib.util
import io
import math
import os
import re
import sys
import tokenize
from collections.abc import Sequence
from contextlib import suppress
from pathlib import Path

from evoring.host.evaluator.protocol import SCRATCH_PREFIX, TRIALS
from evoring.model.record import FINGERPRINT_BYTES, SETUP
from evoring.model.search import ProblemSettings

LATE_FILES = 32
FILE_EVENTS = ("open", "os.rename")  # of audit hooks
FILE_CLOCK_S = 0.01  # by which the times of files lag
_VOLATILE = (  # differ from one launch to the next
    "EVORING_PEER", "EVORING_SLOT", "EVORING_TRIALS", "CUDA_VISIBLE",
    "SLURM", "SRUN", "PMI", "PBS_", "LSB_", "SSH_", "XDG_", "DBUS_", "TMUX", "TERM", "TMP",
    "OLDPWD", "PWD", "SHLVL", "INVOCATION_ID", "JOURNAL_STREAM", "SYSTEMD_", "_",
)  # fmt: skip
_PYTHON = tuple(os.path.join(prefix, "") for prefix in (sys.prefix, sys.base_prefix))
_FILE_NAME = re.compile(rb"""["']([\w./-]+)["']""")
_OURS = os.path.join(Path(__file__).parents[2], "")  # an upgrade is no change to the problem
_OUTPUT = b"\xff" * len(SETUP)  # the state of a file that the problem names or reads, but also writes
_SYSTEM = ("/proc/", "/sys/", "/dev/")

Fingerprints = tuple[bytes, ...]


def changed(inputs: Fingerprints, known: Fingerprints) -> bool:
    """A file that is read for the first time is no change, and nor is one that the problem writes."""
    new = [each[: len(SETUP)] for each in inputs if each not in known and not each.endswith(_OUTPUT)]
    names = {SETUP, *(each[: len(SETUP)] for each in known)}
    return any(name in names and name + _OUTPUT not in known for name in new)


def is_checkpoint(path: str) -> bool:
    return path.startswith(os.environ.get(TRIALS, "\0")) or f"/{SCRATCH_PREFIX}" in path


def file_use(event: str, arguments: tuple[object, ...]) -> tuple[str, bool] | None:
    """The path, and whether it is written. So it is when a draft is renamed to it."""
    name, flags = (arguments[0], arguments[2]) if event == "open" else (arguments[1], os.O_WRONLY)
    if isinstance(name, str | bytes | os.PathLike):
        with suppress(OSError, ValueError):
            return os.path.abspath(os.fsdecode(name)), isinstance(flags, int) and flags & os.O_ACCMODE != os.O_RDONLY
    return None


class Inputs:
    """Make it before the problem is loaded, and call `loaded` after."""

    def __init__(self) -> None:
        self.code = ""  # a hash of the problem's own source, the same on every machine that has it
        self._environment = sorted(item for item in os.environ.items() if not item[0].startswith(_VOLATILE))
        self._opened: dict[str, tuple[int, int]] = {}  # size and time, as they were before the read
        self._written: set[str] = set()
        self._fingerprints: dict[bytes, bytes] = {}
        self._latest: Fingerprints = ()
        self._sources: list[bytes] = []
        self._data: dict[str, tuple[int, int]] = {}
        self._outputs: set[str] = set()
        sys.addaudithook(self._audit)

    def loaded(self, settings: ProblemSettings) -> Fingerprints:
        written, files = self._written, self._take()
        package = sys.modules[settings.factory.partition(":")[0].partition(".")[0]]
        home = tuple(getattr(package, "__path__", [package.__file__ or ""]))
        own = [path for path in files if path.startswith(home) or not path.startswith(_PYTHON)]
        sources = {path: Path(path).read_bytes() for path in own if path.endswith(".py") and os.path.exists(path)}
        self._sources = [source for path, source in sources.items() if not path.startswith(_OURS)]
        self._data = {path: files[path] for path in own if path.startswith(os.path.join(os.getcwd(), ""))}
        self.code = _digest(sorted(_digest(source, 8) for source in sources.values()), 6).hex()
        state = (os.uname(), sys.version, self._environment, settings.threads, self.code, sorted(files.items()))
        self._fingerprints[SETUP] = SETUP + _digest(state)
        self._latest = (self._fingerprints[SETUP],)
        self._take()
        for name in _FILE_NAME.findall(b"".join([ascii(settings.options).encode(), *sources.values()])):
            if os.path.isfile(name) and (path := os.path.abspath(name.decode())) not in written:
                if path in files:
                    self._data[path] = files[path]
                else:
                    self._audit("open", (path, None, os.O_RDONLY))
        return self.fingerprints(math.inf)

    def data_files(self) -> tuple[str, ...]:
        """Those that have been read or named, and that nothing has written since."""
        read = {path for path, state in self._data.items() if path[-3:] != ".py" and _state(path) == state}
        return tuple(sorted(path.removeprefix(os.path.join(os.getcwd(), "")) for path in read - self._outputs))

    def hash(self, data_files: Sequence[str]) -> str:
        """Empty if a file cannot be read. This reads all the data, so it is asked for only if a fingerprint is new."""
        digests = [_digest(_without_comments(source), 8) for source in self._sources]
        try:
            for path in data_files:
                with open(path, "rb") as file:
                    digests.append(hashlib.file_digest(file, "sha256").digest())
        except OSError:
            return ""
        finally:
            self._take()
        return _digest(sorted(digests), 8).hex()

    def fingerprints(self, began: float) -> Fingerprints:
        """After an evaluation. A new file that was written since it began is its output."""
        if not (self._opened or self._written):
            return self._latest
        for path, state in self._take().items():
            name = _digest(path)
            is_input = state[1] < (began - FILE_CLOCK_S) * 1e9 and not path.startswith(_PYTHON)
            if name in self._fingerprints or (is_input and len(self._fingerprints) <= LATE_FILES):
                self._fingerprints[name] = name + _digest(state)
                self._data.setdefault(path, state)
        for name in map(_digest, self._outputs):
            self._fingerprints[name] = name + _OUTPUT
        self._latest = tuple(self._fingerprints.values())
        return self._latest

    def _take(self) -> dict[str, tuple[int, int]]:
        opened, written, self._opened, self._written = self._opened, self._written, {}, set()
        self._outputs |= written & self._data.keys()
        return {path: state for path, state in opened.items() if path not in written}

    def _audit(self, event: str, arguments: tuple[object, ...]) -> None:
        if event in FILE_EVENTS and (use := file_use(event, arguments)):
            with suppress(OSError, ValueError):
                self._note(*use)

    def _note(self, path: str, writes: bool) -> None:
        if is_checkpoint(path):
            return
        if writes:
            self._written.add(path)
        elif not path.startswith(_SYSTEM):
            path = importlib.util.source_from_cache(path) if path.endswith(".pyc") else path
            if state := _state(path):
                self._opened[path] = state


def _state(path: str) -> tuple[int, int] | None:
    with suppress(OSError):
        found = os.stat(path)
        return found.st_size, found.st_mtime_ns
    return None


def _without_comments(source: bytes) -> list[str]:
    lines = importlib.util.decode_source(source).split("\n")
    with suppress(tokenize.TokenError, SyntaxError):  # a file that was read as text
        for token in tokenize.tokenize(io.BytesIO(source).readline):
            if token.type == tokenize.COMMENT:
                lines[token.start[0] - 1] = lines[token.start[0] - 1][: token.start[1]]
    return [line.rstrip() for line in lines if line.strip()]


def _digest(value: object, size: int = FINGERPRINT_BYTES // 2) -> bytes:
    return hashlib.blake2b(ascii(value).encode(), digest_size=size).digest()


BUILT_IN_HASH = _digest([], 8).hex()  # of a problem that is part of this package, and has no data
