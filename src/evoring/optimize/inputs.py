"""The data files that the function reads. Evaluators list them as they go; a run keeps their hashes.

A *hint* is a folder that it lists, a database, or a file that it opens for update or names to a program. Those also
change for other reasons, so a change only has old results evaluated again.
"""

import hashlib
import importlib.util
import os
import stat
import sys
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import Any

import msgspec

from evoring.host.evaluator.inputs import FILE_EVENTS, file_use, is_checkpoint, opens_for_update
from evoring.optimize.fingerprint import is_installed

MOST_FILES = 1000
_LIST = "inputs.jsonl"
_HINTS = {"os.scandir": 0, "os.listdir": 0, "sqlite3.connect": 0, "os.system": 0, "subprocess.Popen": 1}  # the argument
_SYSTEM = ("/proc/", "/sys/", "/dev/", "/etc/", "/usr/share/")


class Seen(msgspec.Struct, frozen=True):
    size: int
    mtime_ns: int
    sha256: str = ""  # empty: it had changed before it could be hashed

    def holds_for(self, path: str) -> bool:
        now = _seen(path)
        return (
            now is not None and now.size == self.size and (now.mtime_ns == self.mtime_ns or _hash(path) == self.sha256)
        )


class Read(msgspec.Struct, frozen=True):
    files: dict[str, Seen] = {}
    hints: dict[str, int] = {}  # their times


class Recorder:
    """A file that is newer than the call of `minimize`, or that the function writes, is its output."""

    def __init__(self, scratch: Path, began_ns: int) -> None:
        self.is_on = False
        self._list = os.open(scratch / _LIST, os.O_WRONLY | os.O_APPEND | os.O_CREAT, 0o600)
        self._began_ns = began_ns
        self._hinted: set[str] = set()
        self._listed: set[tuple[str, bool]] = set()
        # Warnings read these, and the fingerprint covers them.
        self._sources = {vars(each).get("__file__") for each in list(sys.modules.values()) if type(each) is type(sys)}
        sys.addaudithook(self._audit)

    def _audit(self, event: str, arguments: tuple[object, ...]) -> None:
        is_wanted = event in FILE_EVENTS and self.is_on and len(self._listed) < MOST_FILES
        if is_wanted and (use := file_use(event, arguments)):
            with suppress(OSError, ValueError):
                self._note(*use)
                if opens_for_update(event, arguments) and len(self._hinted) < MOST_FILES:
                    self._hint(event, use[0])
        elif event in _HINTS and self.is_on and len(self._hinted) < MOST_FILES:
            with suppress(OSError, ValueError, TypeError):
                self._hint(event, arguments[_HINTS[event]])

    def _hint(self, event: str, argument: Any) -> None:
        names = list(map(os.fsdecode, argument if isinstance(argument, list | tuple) else [argument or "."]))
        words = [word for name in names for word in name.replace("=", " ").split()]
        for path in set(map(os.path.abspath, filter(os.path.exists, names + words))) - self._hinted:
            is_import = event == "os.listdir" and path in map(os.path.abspath, sys.path)
            if not (is_import or path.startswith(_SYSTEM) or is_installed(path) or is_checkpoint(path)):
                self._hinted.add(path)
                if (mtime_ns := time_of(path)) < self._began_ns:
                    os.write(self._list, msgspec.json.encode((path, mtime_ns)) + b"\n")

    def _note(self, path: str, writes: bool) -> None:
        path = importlib.util.source_from_cache(path) if path.endswith(".pyc") and not writes else path
        if (path, writes) in self._listed or path in self._sources or path.startswith(_SYSTEM) or is_installed(path):
            return
        if is_checkpoint(path):
            return
        if (seen := _seen(path)) and (seen.mtime_ns < self._began_ns or (writes and (path, False) in self._listed)):
            self._listed.add((path, writes))
            os.write(self._list, msgspec.json.encode((path, None if writes else seen)) + b"\n")


@contextmanager
def listed_in(folder: Path, scratch: Path) -> Iterator[None]:
    """Evaluators that start meanwhile write their list in the folder, where it outlives a kill of every process."""
    (scratch / _LIST).unlink(missing_ok=True)
    (scratch / _LIST).symlink_to(folder.absolute() / _LIST)
    try:
        yield
    finally:
        (scratch / _LIST).unlink()


def list_size(folder: Path) -> int:
    return seen.size if (seen := _seen(str(folder / _LIST))) else 0


def forget_list(folder: Path) -> None:
    (folder / _LIST).unlink(missing_ok=True)


def time_of(path: str) -> int:
    with suppress(OSError):
        return os.stat(path).st_mtime_ns
    return 0


def gathered(folder: Path, before: Read) -> Read:
    """With what the evaluators have read since."""
    listed, known = list(_entries(folder)), before.files
    entries = [(path, seen) for path, seen in listed if not isinstance(seen, int)]
    hints = {path: seen for path, seen in reversed(listed) if isinstance(seen, int)} | before.hints
    written = {path for path, seen in entries if seen is None}
    read = {path: seen for path, seen in entries if seen and path not in known and path not in written}
    hashed = {
        path: msgspec.structs.replace(seen, sha256=_hash(path)) if _seen(path) == seen else seen
        for path, seen in read.items()
    }
    return Read({path: seen for path, seen in known.items() if path not in written} | hashed, hints)


def _entries(folder: Path) -> Iterator[tuple[str, Seen | int | None]]:
    with suppress(FileNotFoundError):
        for line in (folder / _LIST).read_bytes().splitlines():
            with suppress(msgspec.DecodeError, UnicodeError):  # it is being written, or the power was cut
                yield _decode(line)


def _seen(path: str) -> Seen | None:
    with suppress(OSError):
        if stat.S_ISREG((status := os.stat(path)).st_mode):
            return Seen(status.st_size, status.st_mtime_ns)
    return None


def _hash(path: str) -> str:
    with suppress(OSError), open(path, "rb") as file:
        return hashlib.file_digest(file, "sha256").hexdigest()
    return "unreadable"


_decode = msgspec.json.Decoder(tuple[str, Seen | int | None]).decode
