"""A peer's data folder: who may use it, and whose it is.

The lock is a flock on the folder itself, so it ends with the process and leaves nothing behind. Whose folder it is
stands in the name of an empty file. Such a file appears atomically, needs no data block on a full disk, and has no
content that damage could turn into somebody else's. A folder has one for each id that its peer has had, and one for
`new` if it began without. The name also has the format, so once this release has used a folder, earlier ones refuse it.
The last id is the highest, except that a recovery may give a lower one. Further empty files then name the former ids.
"""

import contextlib
import errno
import fcntl
import os
import re
from pathlib import Path
from urllib.parse import quote, unquote

from evoring.host.mark import DATABASE as DATABASE
from evoring.host.mark import mark_of, prepare
from evoring.migrate import unnamed
from evoring.model.errors import InvalidInput
from evoring.model.syncing import sync, sync_name

FORMAT_VERSION = 7
EVENTS = "events.jsonl"
SPOOL = "spool"
CALLS = "calls"  # the breeders' spool
TRIALS = "trials"
GIVEN = "given.json"  # beside the folders of a local ring
FUNCTION = "function.json"  # likewise, for a search by `minimize`
LAUNCHER_LOCK = "launcher.lock"  # in the folder above, if a launcher runs the peer
OUT_OF_SPACE = (errno.ENOSPC, errno.EDQUOT, errno.EFBIG)
WRONG_PATH = (
    *(errno.EACCES, errno.EPERM, errno.EROFS, errno.ELOOP, errno.ENAMETOOLONG),
    *(errno.ENOENT, errno.EEXIST, errno.ENOTDIR, errno.EISDIR, errno.ENXIO),
)  # any other error may pass

_LABEL = re.compile(r"evoring-v(?P<version>\d+)\.(?:peer-(?P<peer>\d+|new)\.run-(?P<run>.*)|.*)", re.ASCII)


class DataFolder:
    """Locks and checks a folder that exists. Changes nothing until `claim`."""

    def __init__(self, path: Path, run_id: str, peer: int | None) -> None:
        self.path = path.absolute()
        self.real_path = os.path.realpath(path)
        self.is_fresh = True
        self.is_old = False  # `claim` will raise its format, for good
        self.peer = peer  # if none is given, the last that the folder has had
        self.ids = frozenset(() if peer is None else (peer,))  # all that it has had
        self.marks: set[str] = set()  # all that it has shown to this process
        self.run_id = run_id
        self._run = quote(run_id, safe="")[:200]
        self._lock: int | None = None
        try:
            self._lock_and_check()
        except FileNotFoundError:
            pass
        except OSError as error:
            if error.errno in WRONG_PATH:
                raise InvalidInput(f"cannot use {self.path} as the data folder: {error.strerror}") from None
            self.is_fresh = False  # for all that is known; `claim` checks again

    def claim(self) -> None:
        """Make the folder this peer's, and private. It may be repeated. Raises OSError, on a full disk for one."""
        if self._lock is not None:
            self._let_go_if_replaced(self._lock)
        if self._lock is None:
            self.path.mkdir(0o700, parents=True, exist_ok=True)
            self._lock_and_check()
        with contextlib.suppress(PermissionError):  # another user's folder, or a file system without modes
            self.path.chmod(self.path.stat().st_mode & ~0o077)
        if missing := [label for label in map(self._label, {self.peer, *self.ids}) if not label.exists()]:
            sync_name(self.path)
            if not (labels := _labels(self.path)):
                unnamed.adopt(self.path / DATABASE, missing[0])
            try:
                for label in missing:
                    label.touch(0o600)
                sync(self.path)
            except OSError as error:  # a label that would only raise the format can wait, as the database has that too
                if not (error.errno in OUT_OF_SPACE and labels and self.ids <= set(_ids(labels))):
                    raise
        prepare(self.path)

    def mark(self) -> str:
        if mark := mark_of(self.path):
            self.marks.add(mark)
        return mark

    def note_id(self, peer: int) -> None:
        """For an id that the ring has given. The database has it too, so a failure does no harm."""
        self.ids |= {peer}
        with contextlib.suppress(OSError):
            self._label(peer).touch(0o600)
            _former(self.path, peer).unlink(missing_ok=True)
            for higher in (each for each in self.ids if each > peer):
                _former(self.path, higher).touch(0o600)
            sync(self.path)

    def close(self) -> None:
        if self._lock is not None:
            os.close(self._lock)
            self._lock = None

    def _label(self, peer: int | None) -> Path:
        return self.path / f"evoring-v{FORMAT_VERSION}.peer-{'new' if peer is None else peer}.run-{self._run}"

    def _let_go_if_replaced(self, lock: int) -> None:
        """A folder that was deleted is made again. One that was moved, or whose mount has gone, is waited for."""
        is_deleted = False
        with contextlib.suppress(OSError):
            is_deleted = not (locked := os.fstat(lock)).st_nlink
            if not is_deleted and os.path.samestat(locked, self.path.stat()):
                return
        if is_deleted and not self.path.parent.exists():
            raise InvalidInput(f"{self.path.parent} has been deleted, with this peer's folder")
        if not is_deleted and not self._label(self.peer).exists():
            raise OSError(errno.ESTALE, f"{self.path} has gone away; put it back, or start the peer again")
        self.close()

    def _lock_and_check(self) -> None:
        self._lock = os.open(self.path, os.O_RDONLY | os.O_DIRECTORY)  # closed on exec, so no worker holds it
        try:
            fcntl.flock(self._lock, fcntl.LOCK_EX | fcntl.LOCK_NB)
            labels = _labels(self.path)
            for label in labels:
                self._check(label)
                self.is_fresh = False
            self.is_old = max((int(each["version"]) for each in labels), default=FORMAT_VERSION) < FORMAT_VERSION
            if ids := _ids(labels):
                last = _last(self.path, ids)
                self.peer = last if self.peer is None else self.peer
                if self.peer not in ids:
                    raise InvalidInput(f"the data folder {self.path} belongs to peer {last}, not peer {self.peer}")
                self.ids = self.ids.union(ids)
        except BlockingIOError:
            self.close()
            raise InvalidInput(f"the data folder {self.path} is in use by a peer that is running") from None
        except (OSError, InvalidInput):
            self.close()
            raise

    def _check(self, label: re.Match[str]) -> None:
        _check_format(self.path, label)
        if label["run"] != self._run:
            runs = f"{unquote(label['run'])!r}, not {unquote(self._run)!r}"
            raise InvalidInput(f"the data folder {self.path} belongs to another run ({runs})")


def refuse_later_format(path: Path) -> None:
    """For those who read a folder without running a peer in it."""
    with contextlib.suppress(OSError):
        for label in _labels(path):
            _check_format(path, label)


def _check_format(path: Path, label: re.Match[str]) -> None:
    if int(label["version"]) > FORMAT_VERSION or label["peer"] is None:
        raise InvalidInput(
            f"the data folder {path} has format {label['version']}, and this evoring reads formats up to "
            f"{FORMAT_VERSION}; upgrade evoring"
        )


def id_in(path: Path) -> int | None:
    """As `read_id`, but None if the folder cannot be read."""
    with contextlib.suppress(OSError):
        return read_id(path)
    return None


def read_id(path: Path) -> int | None:
    """The last id of the peer whose folder this is. Raises OSError."""
    with contextlib.suppress(FileNotFoundError, NotADirectoryError):
        return _last(path, ids) if (ids := _ids(_labels(path))) else None
    return None


def ids_in(path: Path) -> frozenset[int]:
    """All that the folder's peer has had."""
    return frozenset(_ids(_labels(path)))


def _last(path: Path, ids: list[int]) -> int:
    return max(ids, key=lambda each: (not _former(path, each).exists(), each))


def _former(path: Path, peer: int) -> Path:
    return path / f"former-id-{peer}"


def run_in(path: Path) -> str | None:
    """The id of the run whose peer's folder this is."""
    with contextlib.suppress(FileNotFoundError, NotADirectoryError):
        return next((unquote(label["run"]) for label in _labels(path) if label["run"]), None)
    return None


def _labels(path: Path) -> list[re.Match[str]]:
    return list(filter(None, map(_LABEL.fullmatch, os.listdir(path))))


def _ids(labels: list[re.Match[str]]) -> list[int]:
    return sorted(int(label["peer"]) for label in labels if label["peer"] not in (None, "new"))
