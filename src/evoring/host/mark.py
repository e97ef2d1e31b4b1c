"""A folder's *mark*, by which a backup that is put back is told from the original.

No tool can give a copy its inode's time of change. So the mark is that time for an empty file, with the database's
inode. A tool that skips unchanged files and writes the rest in place leaves both alone, but it sets the witness's time
of writing back. The empty file is then touched.
"""

import contextlib
import os
from pathlib import Path

from evoring.host.witness import WITNESS
from evoring.model.syncing import sync

DATABASE = "peer.db"
ORIGINAL = "original"
SUCCEEDS = "succeeds"  # this folder's own mark, and that of the folder whose place it has taken
BACKDATED_S = 2.0


def prepare(folder: Path) -> None:
    """Before the witness is written. Raises OSError."""
    witness, is_backdated = folder / WITNESS, False
    with contextlib.suppress(FileNotFoundError):
        is_backdated = (status := witness.stat()).st_ctime - status.st_mtime > BACKDATED_S
    if is_backdated or not (folder / ORIGINAL).exists():
        renew(folder)
    if is_backdated:
        os.utime(witness)


def renew(folder: Path) -> None:
    """The database no longer passes for the original. Raises OSError."""
    (folder / ORIGINAL).touch(0o600)
    sync(folder / ORIGINAL)
    sync(folder)


def mark_of(folder: Path) -> str:
    """Empty if it cannot be told."""
    own = ""
    with contextlib.suppress(OSError):
        own = _own(folder)
        successor, _, predecessor = (folder / SUCCEEDS).read_text(errors="replace").partition("\n")
        return predecessor if successor == own else own
    return own


def pass_on(folder: Path, copy: Path) -> None:
    """For a copy that is known to be up to date, and that is used from now on."""
    if mark := mark_of(folder):
        (copy / SUCCEEDS).write_text(f"{_own(copy)}\n{mark}")


def _own(folder: Path) -> str:
    return f"{(folder / ORIGINAL).stat().st_ctime_ns} {(folder / DATABASE).stat().st_ino}"
