"""Tells, in a worker, whether an evaluation was ended by a full or failing disk. That is no outcome of its structure.

The structure may still be the cause, as when it needs more room than there is. It is not if a small write of the
worker's own fails too. `peer.search.failures` decides how long a structure gets the benefit of the doubt.
"""

import errno
import os
import tempfile
from pathlib import Path

from msgspec.structs import replace

from evoring.evaluate.protocol import TRIALS, Raised

DISK_FAULTS = (errno.ENOSPC, errno.EDQUOT, errno.EIO, errno.ESTALE, errno.EROFS)
PROBE_BYTES = 1024 * 1024
_BLOCK_BYTES = 4096
_CAUSES = 10
# Native libraries and programs pass on only the words.
_FULL = os.strerror(errno.ENOSPC), os.strerror(errno.EDQUOT), "database or disk is full"


def judge(error: BaseException, raised: Raised) -> Raised:
    if raised.infeasible or raised.blames_machine or raised.lacks or not is_a_disk_fault(error):
        return raised
    return replace(
        raised, blames_machine=True, may_be_at_fault=not _disk_fails(), may_fill_the_disk=_has_saved_much(raised.id)
    )


def is_a_disk_fault(error: BaseException | None) -> bool:
    """Libraries wrap it in errors of their own."""
    for _ in range(_CAUSES):
        if error is None:
            break
        texts = [each for each in error.args if isinstance(each, str)]
        if (isinstance(error, OSError) and error.errno in DISK_FAULTS) or any(w in t for w in _FULL for t in texts):
            return True
        error = error.__cause__ or error.__context__
    return False


def _has_saved_much(id: bytes) -> bool:
    """Otherwise the small write would fail without this structure's checkpoints too."""
    trials, size_bytes = os.environ.get(TRIALS), 0
    try:
        for path in Path(trials).glob(f"{id.hex()}*/**/*") if trials else ():
            if (size_bytes := size_bytes + max(path.lstat().st_size, _BLOCK_BYTES)) >= PROBE_BYTES:
                break
    except OSError:
        return False  # the disk itself fails
    return size_bytes >= PROBE_BYTES


def _disk_fails() -> bool:
    """That of the checkpoints, or that of temporary files."""
    for name in filter(None, (os.environ.get(TRIALS), os.environ.get("TMPDIR", "/tmp"))):
        path = Path(name).absolute()
        try:
            with tempfile.TemporaryFile(dir=next(filter(os.path.isdir, (path, *path.parents)))) as file:
                file.write(bytes(PROBE_BYTES))
        except OSError as error:
            if error.errno in DISK_FAULTS:
                return True
    return False
