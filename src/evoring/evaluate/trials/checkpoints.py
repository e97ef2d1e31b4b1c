"""The folders in which evaluations keep checkpoints. Any number of machines may share them.

    ID/lock      locked by the evaluation that uses the folder; holds its highest step, and whether it has ended
    ID/inputs    the code and data that its files were made with; see `provenance`
    ID/reads     what its scripts have read, until that is in `inputs`; see `scripts`
    ID/alive     the unsure files that have changed while it ran. Its time is the last sign of life
    ID/files/    the evaluation's own
    removed-*    a folder that is being deleted

A lock ends with its process, so a folder is either in use or free for the next evaluation of that structure.
"""

import fcntl
import itertools
import math
import os
import shutil
import struct
import time
from contextlib import suppress
from pathlib import Path

from evoring.model.syncing import sync

ENDED_KEPT_S = 600.0  # if its peer went down before it could remove the folder
UNUSED_KEPT_S = 7 * 24 * 3600.0
CHECK = ".check-"  # in the name of a repeat's folder
_STATE = struct.Struct("<d?")


class Checkpoints:
    def __init__(self, folder: Path, own: int | None = None) -> None:
        """If another evaluation of the structure has the folder, as in a partition, this one works on a copy.
        A repeat then begins anew, or it would be no second evaluation.

        `own` is the `number` that another process of this very evaluation has got.
        """
        first = _furthest(folder) if own is None else own
        for number in itertools.count(first):
            self._folder = _numbered(folder, number)
            if (lock := _made_and_locked(self._folder)) is not None:
                break
            if number == own:
                lock = os.open(self._folder / "lock", os.O_RDWR | os.O_CREAT, 0o600)
                break
        assert lock is not None
        self.number = number
        self._lock, self.files = lock, self._folder / "files"
        self.reads, self.alive = self._folder / "reads", self._folder / "alive"
        self.step, _ = _state(lock)
        self.is_open, self._is_durable, self._is_recorded = True, False, True
        if number > first and own is None and CHECK not in folder.name and not os.listdir(self.files):
            self._copy_from(_numbered(folder, first))
        self.note(self.step)

    def _copy_from(self, folder: Path) -> None:
        """The other may replace a file or begin anew meanwhile. A copy that fails has no record, so none resumes it."""
        (self._folder / "inputs").unlink(missing_ok=True)
        with suppress(OSError):
            before = _record_in(folder)
            shutil.copytree(folder / "files", self.files, dirs_exist_ok=True)
            for own in (self.reads, self.alive):
                with suppress(FileNotFoundError):
                    shutil.copy2(folder / own.name, own)
            if before and (after := _record_in(folder)):
                (self._folder / "draft").write_bytes(before + after)
                (self._folder / "draft").replace(self._folder / "inputs")

    def note(self, step: float, has_ended: bool = False) -> None:
        self.step = step
        with suppress(OSError):
            os.pwrite(self._lock, _STATE.pack(step, has_ended), 0)

    def inputs(self) -> bytes:
        return _record_in(self._folder)

    def add_input(self, entry: bytes) -> None:
        """If that fails the whole record goes, so this evaluation goes on, and no later one resumes its files."""
        if not self._is_recorded:
            return
        try:
            with open(self._folder / "inputs", "ab") as file:
                file.write(entry)
                if self._is_durable:
                    file.flush()
                    os.fsync(file.fileno())
        except OSError:
            (self._folder / "inputs").unlink(missing_ok=True)
            with suppress(FileNotFoundError):
                sync(self._folder)
            self._is_recorded = False

    def make_durable(self) -> None:
        """For an evaluation that is about to save. What it syncs must not outlast the record of its inputs."""
        if not self._is_durable:
            with suppress(FileNotFoundError):
                sync(self._folder / "inputs")
            sync(self._folder)
            self._is_durable = True

    def clear(self) -> None:
        """The record goes first, so that what a kill leaves of the files is never resumed."""
        (self._folder / "inputs").unlink(missing_ok=True)
        remove_tree(self.files)
        self.files.mkdir()
        self.note(-math.inf)

    def size_bytes(self) -> int:
        size = 0
        for folder, _, names in os.walk(self.files):
            for name in names:
                with suppress(FileNotFoundError):
                    size += os.lstat(os.path.join(folder, name)).st_size
        return size

    def close(self, keep: bool) -> None:
        self.is_open = False
        if not keep:
            _delete(self._folder)
        fcntl.flock(self._lock, fcntl.LOCK_UN)  # the user's forks have the descriptor too
        os.close(self._lock)


def remove(folder: Path, ended_s: float = 0.0, unused_s: float = 0.0) -> None:
    """Unless it is in use, or has been more lately than that."""
    with suppress(OSError):
        if (lock := _lock(folder)) is not None:
            try:
                kept_s = ended_s if _state(lock)[1] else unused_s
                if not kept_s or time.time() - os.fstat(lock).st_mtime > kept_s:
                    _delete(folder)
            finally:
                os.close(lock)


def sweep(root: Path, is_finished: bool) -> int:
    """Removes the folders that were left behind. Gives how many there were to look at."""
    for folder in root.glob("removed-*"):
        remove_tree(folder)
    folders = list(root.glob("[0-9a-f]*"))
    for folder in folders:
        is_needless = is_finished and CHECK in folder.name  # a training may go on after `continue`, but no repeat
        remove(folder, 0.0 if is_finished else ENDED_KEPT_S, 0.0 if is_needless else UNUSED_KEPT_S)
    return len(folders)


def _numbered(folder: Path, number: int) -> Path:
    return folder.with_name(f"{folder.name}.{number}") if number else folder


def _furthest(folder: Path) -> int:
    """The number of the copy with the highest step. A training may have gone on in one while a dead node had a lock."""
    steps = {0: -math.inf}
    for number in itertools.count():
        try:
            with open(_numbered(folder, number) / "lock", "rb") as lock:
                steps[number] = _state(lock.fileno())[0]
        except FileNotFoundError:
            if number:
                break
    return max(steps, key=steps.__getitem__)


def _record_in(folder: Path) -> bytes:
    with suppress(FileNotFoundError):
        return (folder / "inputs").read_bytes()
    return b""


def _made_and_locked(folder: Path) -> int | None:
    """Its last user may delete it between the two steps. That is not tried for ever, as a link may lead nowhere."""
    with suppress(FileNotFoundError):
        (folder / "files").mkdir(parents=True, exist_ok=True)
        return _lock(folder)
    (folder / "files").mkdir(parents=True, exist_ok=True)
    return _lock(folder)


def _lock(folder: Path) -> int | None:
    lock = os.open(folder / "lock", os.O_RDWR | os.O_CREAT, 0o600)
    try:
        fcntl.flock(lock, fcntl.LOCK_EX | fcntl.LOCK_NB)
        if os.fstat(lock).st_nlink:  # or it was removed meanwhile
            return lock
    except BlockingIOError:
        pass
    os.close(lock)
    return None


def _state(lock: int) -> tuple[float, bool]:
    content = os.pread(lock, _STATE.size, 0)
    return _STATE.unpack(content) if len(content) == _STATE.size else (-math.inf, False)


def _delete(folder: Path) -> None:
    """It first loses its name, so that nobody resumes from a part of the files or makes a new lock among them."""
    with suppress(OSError):
        folder = folder.rename(folder.with_name(f"removed-{folder.name}-{time.time_ns()}"))
    remove_tree(folder)


def remove_tree(root: Path) -> None:
    """A folder that was copied from a read-only one is read-only too, and only root could empty it as it is."""
    for folder, names, _ in os.walk(root):
        for path in (folder, *(os.path.join(folder, name) for name in names)):
            with suppress(OSError):
                if not (root.is_symlink() or os.path.islink(path)) and os.stat(path).st_mode & 0o700 != 0o700:
                    os.chmod(path, 0o700)
    shutil.rmtree(root, ignore_errors=True)
