"""The data files that the function reads. Evaluators list them as they go; a run keeps their hashes.

A *hint* is a folder that it lists, a database, or a file that it opens for update or names to a program. Those also
change for other reasons, so a change only has old results evaluated again.

No noisy score shows that a file was wrong for a while. So there an evaluator also lists the hash of each later
*version* of a listed file, as it opens it, and the files that have come or gone in a folder that it lists.

A listed file *may go* if it came during the call, as a copy that keeps its date does; or while the only evaluation that
has read it lets a program have it.

Python source counts without its comments and layout.
"""

import ast
import errno
import hashlib
import importlib.util
import os
import stat
import sys
import warnings
from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import Any, NamedTuple

import msgspec
from msgspec.structs import replace

from evoring.evaluate.contents import Unwatched
from evoring.evaluate.inputs import (
    FILE_EVENTS,
    FOLDER_EVENTS,
    file_use,
    is_checkpoint,
    opens_for_update,
    portable_name,
)
from evoring.evaluate.watched import HARMLESS_AFTER
from evoring.optimize.fingerprint import is_installed
from evoring.optimize.listings import Listings, kind_of

MOST_FILES = 1000
_LIST = "inputs.jsonl"
_HINTS = {"os.scandir": 0, "os.listdir": 0, "sqlite3.connect": 0, "os.system": 0, "subprocess.Popen": 1}  # the argument
_PROGRAMS = "os.system", "subprocess.Popen"
_REMOVALS = {"os.remove": 1, "os.rename": 2}  # the argument that is the descriptor of its folder
_SYSTEM = ("/proc/", "/sys/", "/dev/", "/etc/", "/usr/share/")


class Seen(msgspec.Struct, frozen=True):
    size: int
    mtime_ns: int
    sha256: str = ""  # empty: it had changed before it could be hashed
    is_relative: bool = False  # it was opened by a name that leads from the working folder
    may_go: bool = False

    def holds_for(self, path: str) -> bool:
        now = _seen(path)
        may_hold = now is not None and (now.size == self.size or is_source(path))
        if may_hold and (self.is_untouched(path) or _hash(path) == self.sha256):
            return True
        return self.may_go and None in (now, _seen(path))

    def is_untouched(self, path: str) -> bool:
        return _seen(path) == Seen(self.size, self.mtime_ns)


MIXED = Seen(-1, 0)  # it was read with two contents, and so holds for none


class Read(msgspec.Struct, frozen=True):
    files: dict[str, Seen] = {}
    hints: dict[str, int] = {}  # their times

    def moved_from(self, home: str) -> "Read":
        """As seen from this working folder. A full name may or may not move with the project, so both places count."""

        def places(path: str, is_relative: bool = False) -> list[str]:
            if is_relative:
                return [os.path.abspath(os.path.relpath(path, home))]
            return list(filter(os.path.exists, (path, os.path.abspath(portable_name(path, home))))) or [path]

        if home in ("", os.getcwd()):
            return self
        files = {place: seen for path, seen in self.files.items() for place in places(path, seen.is_relative)}
        return Read(files, {place: time_ns for path, time_ns in self.hints.items() for place in places(path)})


class _State(NamedTuple):
    size: int
    mtime_ns: int
    ctime_ns: int  # which no tool sets back


class Versions:
    """Of the files that any evaluator has listed."""

    def __init__(self, shared_list: int, began_ns: int) -> None:
        self._list, self._offset, self._began_ns = shared_list, 0, began_ns
        self._listed: dict[str, Seen | None] = {}  # as first read; None: it is written
        self._states: dict[str, _State] = {}  # as last opened
        self._opened: set[str] = set()  # by this evaluation
        self._untold: dict[str, Seen] = {}
        self._told: set[tuple[str, str]] = set()
        self._tears = Counter[str]()
        self._listings = Listings()
        self._kinds_written: set[str] = set()

    def note_written(self, path: str) -> None:
        """So that no evaluator takes it for added data."""
        has_room = len(self._kinds_written) < MOST_FILES or self._listings.has(os.path.dirname(path))
        if has_room and (kind := kind_of(path)) not in self._kinds_written and not is_checkpoint(path):
            self._kinds_written.add(kind)
            _append(self._list, kind, None)

    def note_program(self) -> None:
        self._listings.note_program()

    def note_listed(self, folder: str) -> None:
        for path in filter(self._first, self._listings.gone_from(folder)):
            self._untold[path] = MIXED

    def note_opened(self, path: str) -> None:
        if (state := _state(path)) and state != self._states.get(path) and (first := self._first(path)):
            self._states[path] = state
            self._untold.pop(path, None)
            if (state.size, state.mtime_ns) != (first.size, first.mtime_ns) or state.ctime_ns >= self._began_ns:
                self._untold[path] = Seen(state.size, state.mtime_ns, _hash(path))
        if path in self._states:
            self._opened.add(path)
        if not is_source(path) and self._listings.note_opened(path) and not self._first(path):
            self.note_written(path)

    def vouch(self) -> None:
        """Before an outcome is given. If a file changed under the evaluation, this has it made again."""
        opened, self._opened = self._opened, set()
        torn = [path for path in opened if _state(path) not in (None, self._states[path]) and self._first(path)]
        self._tears.update(torn)
        for path in torn:
            if self._tears[path] <= HARMLESS_AFTER:
                raise OSError(errno.ESTALE, "it was written during the evaluation, which is made again", path)
        for path in self._listings.added_beside(filter(self._first, opened)):
            if not self._is_written(kind_of(path)):
                self._untold[path] = MIXED
        for path, seen in self._untold.items():
            if (path, seen.sha256) not in self._told:
                self._told.add((path, seen.sha256))
                _append(self._list, path, seen)
        self._untold.clear()

    def _is_written(self, path: str) -> bool:
        return self._first(path) is None and path in self._listed

    def _first(self, path: str) -> Seen | None:
        lines = os.pread(self._list, os.fstat(self._list).st_size - self._offset, self._offset).rpartition(b"\n")
        self._offset += len(lines[0] + lines[1])
        for name, seen in _decoded(lines[0]):
            if seen is None or (isinstance(seen, Seen) and name not in self._listed):
                self._listed[name] = seen
        return self._listed.get(path)


class Recorder:
    """A file that is newer than the call of `minimize`, or that the function writes or removes, is its output."""

    def __init__(self, scratch: Path, began_ns: int, lists_versions: bool = False) -> None:
        self.is_on = False
        self._list = os.open(scratch / _LIST, os.O_RDWR | os.O_APPEND | os.O_CREAT, 0o600)
        self._versions = Versions(self._list, began_ns) if lists_versions else None
        self._began_ns, self._home = began_ns, os.getcwd()
        self._hinted: set[str] = set()
        self._listed: set[tuple[str, bool]] = set()
        self._fresh: dict[str, Seen] = {}  # older than the call, and listed by this evaluation
        self._handed: dict[str, Seen] = {}  # those of them that it has named to a program
        # Warnings read these, and the fingerprint covers them.
        self._sources = {vars(each).get("__file__") for each in list(sys.modules.values()) if type(each) is type(sys)}
        sys.addaudithook(self._audit)

    def vouch(self) -> None:
        for path in filter(_seen, self._handed):
            _append(self._list, path, self._handed[path])
        self._fresh, self._handed = {}, {}
        if self._versions:
            self._versions.vouch()

    def _audit(self, event: str, arguments: tuple[object, ...]) -> None:
        if event in _REMOVALS and self.is_on:
            with suppress(OSError, ValueError, TypeError):
                self._note_removal(_path(arguments[0], arguments[_REMOVALS[event]]))
        if event in _PROGRAMS and self.is_on:
            with suppress(OSError, ValueError, TypeError):
                self._note_program(arguments[_HINTS[event]])
        if event in FILE_EVENTS and self.is_on and (use := file_use(event, arguments)):
            with suppress(OSError, ValueError):
                self._note_use(event, arguments, *use)
        elif event in _HINTS and self.is_on and not isinstance(arguments[0], Unwatched):
            with suppress(OSError, ValueError, TypeError):
                if len(self._hinted) < MOST_FILES:
                    self._hint(event, arguments[_HINTS[event]])
                if self._versions and event in FOLDER_EVENTS and (folder := _path(arguments[0])) in self._hinted:
                    self._versions.note_listed(folder)

    def _note_removal(self, path: str) -> None:
        inside = [each for each, _ in self._listed if each.startswith(path + os.sep)] if os.path.isdir(path) else []
        for each in (path, *inside):
            self._note(each, writes=True)

    def _note_program(self, command: Any) -> None:
        if self._versions:
            self._versions.note_program()
        named = {os.path.abspath(word.partition("*")[0]) for word in _words(command) if self._fresh}
        for path in [path for path in self._fresh if any(map(Path(path).is_relative_to, named))]:
            self._handed[path] = self._fresh.pop(path)
            _append(self._list, path, replace(self._handed[path], may_go=True))

    def _note_use(self, event: str, arguments: tuple[Any, ...], path: str, writes: bool) -> None:
        path = importlib.util.source_from_cache(path) if path.endswith(".pyc") and not writes else path
        if writes or len(self._listed) < MOST_FILES:  # or a listed file that it writes would pass for data
            self._note(path, writes, not os.path.isabs(arguments[0]) and os.getcwd() == self._home)
            if opens_for_update(event, arguments) and len(self._hinted) < MOST_FILES:
                self._hint(event, path)
        if self._versions:
            (self._versions.note_written if writes else self._versions.note_opened)(path)

    def _hint(self, event: str, argument: Any) -> None:
        for path in set(map(os.path.abspath, filter(os.path.exists, _words(argument)))) - self._hinted:
            is_import = event == "os.listdir" and path in map(os.path.abspath, sys.path)
            if not (is_import or path.startswith(_SYSTEM) or is_installed(path) or is_checkpoint(path)):
                self._hinted.add(path)
                if self._is_older(path):
                    _append(self._list, path, time_of(path))

    def _is_older(self, path: str) -> bool:
        """Than the call. A file from an archive or another machine may be dated in the future."""
        status = os.stat(path)
        return min(status.st_mtime_ns, status.st_ctime_ns) < self._began_ns

    def _note(self, path: str, writes: bool, is_relative: bool = False) -> None:
        if (path, writes) in self._listed or path in self._sources or path.startswith(_SYSTEM) or is_installed(path):
            return
        if is_checkpoint(path):
            return
        if (seen := _seen(path)) and (self._is_older(path) or (writes and (path, False) in self._listed)):
            self._listed.add((path, writes))
            seen = replace(seen, is_relative=is_relative, may_go=os.stat(path).st_ctime_ns >= self._began_ns)
            _append(self._list, path, None if writes else seen)
            if not (writes or seen.may_go):
                self._fresh[path] = seen


def is_source(path: str) -> bool:
    return path.endswith(".py")


def _words(argument: Any) -> list[str]:
    """Of a name or a command, all that may be a path."""
    names = list(map(os.fsdecode, argument if isinstance(argument, list | tuple) else [argument or "."]))
    return names + [word for name in names for word in name.replace("=", " ").split()]


def _path(name: Any, folder: object = -1) -> str:
    """`folder` is a descriptor."""
    start = "" if folder == -1 else os.readlink(f"/proc/self/fd/{folder}")
    return os.path.abspath(os.path.join(start, os.fsdecode(name or ".")))


def _append(shared_list: int, path: str, entry: Seen | int | None) -> None:
    os.write(shared_list, msgspec.json.encode((path, entry)) + b"\n")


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
    firsts = {path: seen for path, seen in reversed(entries) if seen and not seen.sha256}
    added = {path for path, seen in entries if seen == MIXED} - {path for path, seen in entries if seen != MIXED}
    written |= {path for path in added if kind_of(path) in written}  # its maker was not the first to read it
    read = {path: seen for path, seen in firsts.items() if path not in known and path not in written}
    hashed = {
        path: replace(seen, sha256=_hash(path)) if seen.is_untouched(path) else seen for path, seen in read.items()
    }
    files = {path: seen for path, seen in known.items() if path not in written} | hashed
    files |= {
        path: replace(files[path], may_go=may) for path, may in _may_go(entries) if files.get(path, MIXED) != MIXED
    }
    versions = ((path, seen.sha256) for path, seen in entries if seen and seen.sha256 and path in files)
    mixed = {path for path, sha256 in versions if sha256 != files[path].sha256 and not files[path].may_go}
    moved = {path for path, seen in entries if seen == MIXED} - written
    mixed |= {path for path in moved if not files.get(path, MIXED).may_go or _seen(path)}
    return Read(files | dict.fromkeys(mixed, MIXED), hints)


def _may_go(entries: Iterable[tuple[str, Seen | None]]) -> Iterator[tuple[str, bool]]:
    """Of each file. One that is older than the call may only if nothing has followed its handing to a program."""
    said = defaultdict[str, list[bool]](list)
    for path, seen in entries:
        if seen and not seen.sha256 and seen != MIXED:
            said[path].append(seen.may_go)
    return ((path, all(each[1:] or each)) for path, each in said.items())


def _entries(folder: Path) -> Iterator[tuple[str, Seen | int | None]]:
    with suppress(FileNotFoundError):
        yield from _decoded((folder / _LIST).read_bytes())


def _decoded(lines: bytes) -> Iterator[tuple[str, Seen | int | None]]:
    for line in lines.splitlines():
        with suppress(msgspec.DecodeError, UnicodeError):  # it is being written, or the power was cut
            yield _decode(line)


def _seen(path: str) -> Seen | None:
    return Seen(state.size, state.mtime_ns) if (state := _state(path)) else None


def _state(path: str) -> _State | None:
    with suppress(OSError):
        if stat.S_ISREG((status := os.stat(path)).st_mode):
            return _State(status.st_size, status.st_mtime_ns, status.st_ctime_ns)
    return None


def _hash(path: str) -> str:
    with suppress(OSError), open(Unwatched(path), "rb") as file:
        if is_source(path):
            with suppress(SyntaxError, ValueError, RecursionError), warnings.catch_warnings(action="ignore"):
                return hashlib.sha256(ascii(ast.dump(ast.parse(file.read()))).encode()).hexdigest()
            file.seek(0)
        return hashlib.file_digest(file, "sha256").hexdigest()
    return "unreadable"


_decode = msgspec.json.Decoder(tuple[str, Seen | int | None]).decode
