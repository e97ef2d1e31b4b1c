"""The data files that the function reads. Evaluators list them in a scratch folder; a run keeps their hashes."""

import hashlib
import importlib.util
import os
import stat
import sys
from contextlib import suppress
from pathlib import Path

import msgspec

from evoring.host.evaluator.inputs import FILE_EVENTS, file_use, is_checkpoint
from evoring.optimize.fingerprint import is_installed

MOST_FILES = 1000
_LIST = "inputs.jsonl"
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


class Recorder:
    """A file that is newer than the call of `minimize`, or that the function writes, is its output."""

    def __init__(self, scratch: Path, began_ns: int) -> None:
        self.is_on = False
        self._list, self._began_ns = os.open(scratch / _LIST, os.O_WRONLY | os.O_APPEND | os.O_CREAT), began_ns
        self._listed: set[tuple[str, bool]] = set()
        # Warnings read these, and the fingerprint covers them.
        self._sources = {vars(each).get("__file__") for each in list(sys.modules.values()) if type(each) is type(sys)}
        sys.addaudithook(self._audit)

    def _audit(self, event: str, arguments: tuple[object, ...]) -> None:
        is_wanted = event in FILE_EVENTS and self.is_on and len(self._listed) < MOST_FILES
        if is_wanted and (use := file_use(event, arguments)):
            with suppress(OSError, ValueError):
                self._note(*use)

    def _note(self, path: str, writes: bool) -> None:
        path = importlib.util.source_from_cache(path) if path.endswith(".pyc") and not writes else path
        if (path, writes) in self._listed or path in self._sources or path.startswith(_SYSTEM) or is_installed(path):
            return
        if is_checkpoint(path):
            return
        if (seen := _seen(path)) and (seen.mtime_ns < self._began_ns or (writes and (path, False) in self._listed)):
            self._listed.add((path, writes))
            os.write(self._list, msgspec.json.encode((path, None if writes else seen)) + b"\n")


def gathered(scratch: Path, known: dict[str, Seen]) -> dict[str, Seen]:
    """What is `known`, and what the evaluators have read since."""
    lines = b""
    with suppress(FileNotFoundError):
        lines = (scratch / _LIST).read_bytes()
    entries = _decode_lines(lines[: lines.rfind(b"\n") + 1])
    written = {path for path, seen in entries if seen is None}
    read = {path: seen for path, seen in entries if seen and path not in known and path not in written}
    hashed = {
        path: msgspec.structs.replace(seen, sha256=_hash(path)) if _seen(path) == seen else seen
        for path, seen in read.items()
    }
    return {path: seen for path, seen in known.items() if path not in written} | hashed


def _seen(path: str) -> Seen | None:
    with suppress(OSError):
        if stat.S_ISREG((status := os.stat(path)).st_mode):
            return Seen(status.st_size, status.st_mtime_ns)
    return None


def _hash(path: str) -> str:
    with suppress(OSError), open(path, "rb") as file:
        return hashlib.file_digest(file, "sha256").hexdigest()
    return "unreadable"


_decode_lines = msgspec.json.Decoder(tuple[str, Seen | None]).decode_lines
