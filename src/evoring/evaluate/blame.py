"""An evaluation that a full or failing disk has ended is no outcome of its structure, and is made again.

The structure may be the cause, as when it needs more room than there is. So that is done only a few times, unless a
small write of the worker's own fails too. After a long wait its checkpoints go, in case they are what fills the disk.

Any other volume may stay full for good while the ring is sound. So one that is full is waited for, but only briefly.
"""

import errno
import math
import os
import stat
import tempfile
import time
from collections.abc import Iterable, Iterator
from contextlib import suppress
from pathlib import Path

from msgspec.structs import replace

from evoring.evaluate.protocol import TRIALS, Raised

DISK_FAULTS = (errno.ENOSPC, errno.EDQUOT, errno.EIO, errno.ESTALE, errno.EROFS)
PAUSE_S = 0.25  # or a disk that fails at once would keep the peer busy with nothing
TRIES = 3
PATIENCE_S = 300.0
VOLUME_WAIT_S = 60.0
VOLUME_WAIT_EVERY_S = 600.0
OUTAGES_APART_S = 30.0  # or each structure that fills the volume by itself would get a wait
PROBE_BYTES = 1024 * 1024
REMEMBERED = 10_000
_CAUSES = 10


class Blame:
    def __init__(self) -> None:
        self._faults: dict[bytes, tuple[int, float]] = {}  # by id: how many, and when the first was
        self._volume_wait_began = self._last_full = -math.inf
        self._full: list[Path] = []

    def note_result(self) -> None:
        """Once the volume has room again, its next outage gets a wait of its own."""
        if self._full and time.monotonic() > self._last_full + OUTAGES_APART_S and not any(map(_is_full, self._full)):
            self._full, self._volume_wait_began = [], -math.inf

    def may_keep_checkpoints(self, id: bytes, error: BaseException) -> bool:
        _, since = self._faults.get(id, (0, time.monotonic()))
        return is_a_disk_fault(error) and time.monotonic() - since <= PATIENCE_S

    def judge(self, id: bytes, error: BaseException, raised: Raised, folders: Iterable[str] = ()) -> Raised:
        """`folders` are those in which the evaluation wrote."""
        if raised.infeasible or not is_a_disk_fault(error):
            return raised
        before, since = self._faults.pop(id, (0, time.monotonic()))
        if before + 1 >= TRIES and not _disk_fails() and not self._waits_for(folders, since):
            return raised
        self._faults[id] = before + 1, since
        if len(self._faults) > REMEMBERED:
            del self._faults[next(iter(self._faults))]
        return replace(raised, blames_machine=True)

    def _waits_for(self, folders: Iterable[str], since: float) -> bool:
        """All structures share one wait."""
        if not (full := list(filter(_is_full, (*map(_nearest_folder, folders), *_open_for_writing())))):
            return False
        now = time.monotonic()
        self._full, self._last_full = full, now
        if now > self._volume_wait_began + VOLUME_WAIT_EVERY_S:
            self._volume_wait_began = now
        return now < min(since, self._volume_wait_began) + VOLUME_WAIT_S


def is_a_disk_fault(error: BaseException | None) -> bool:
    """Libraries wrap it in errors of their own."""
    for _ in range(_CAUSES):
        if error is None:
            break
        if isinstance(error, OSError) and error.errno in DISK_FAULTS:
            return True
        error = error.__cause__ or error.__context__
    return False


def _nearest_folder(name: str) -> Path:
    """A temporary one is gone by now."""
    path = Path(name).absolute()
    return next(filter(os.path.isdir, (path, *path.parents)))


def _open_for_writing() -> Iterator[Path]:
    """The folders of such files, which an earlier evaluation may have opened."""
    for link in Path("/proc/self/fd").iterdir():
        with suppress(OSError):
            if link.lstat().st_mode & stat.S_IWUSR and link.is_file():
                yield link.readlink().parent


def _is_full(folder: Path) -> bool:
    """Without a write of its own, since the folder is the user's."""
    with suppress(OSError):
        volume = os.statvfs(str(folder))
        return bool(volume.f_blocks) and volume.f_bavail * volume.f_frsize < PROBE_BYTES
    return False


def _disk_fails() -> bool:
    """That of the checkpoints, or that of temporary files."""
    for name in filter(None, (os.environ.get(TRIALS), os.environ.get("TMPDIR", "/tmp"))):
        try:
            with tempfile.TemporaryFile(dir=_nearest_folder(name)) as file:
                file.write(bytes(PROBE_BYTES))
        except OSError as error:
            if error.errno in DISK_FAULTS:
                return True
    return False
