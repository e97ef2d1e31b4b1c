"""Tells a backup's folder from any other. Launchers and light commands import this, so it stays small."""

import os
from pathlib import Path

from evoring.system.terminal import warn

MARK, WHOLE, INCOMPLETE, PACKS = "backup.json", "seal", "incomplete", "packs"
FORMAT = 4
IS_NO_RING = "is a backup. `export` and `history` read it, and `evoring restore` makes a ring's folder of it"
RESTORED = "restored"  # in the ring's folder: its own copy of the backup, since the original may go on changing
FUNCTION = "function.json"  # in the folder of a search by `minimize`, and in its backup


def is_backup(path: Path | None) -> bool:
    return path is not None and os.path.isfile(path / MARK) and os.path.isdir(path / PACKS)


def warn_of_a_later_one(path: Path) -> None:
    """For whoever reads the last whole backup, which may be weeks older."""
    if (path / INCOMPLETE).exists() and (path / WHOLE).exists():
        warn(f"{path} also holds a later backup, which is incomplete; `export` and `restore` take that with --partial")
