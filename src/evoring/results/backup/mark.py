"""Tells a backup's folder from any other. Launchers and light commands import this, so it stays small."""

import os
from pathlib import Path

MARK, WHOLE, INCOMPLETE, PACKS = "backup.json", "seal", "incomplete", "packs"
FORMAT = 4
IS_NO_RING = "is a backup. `export` and `history` read it, and `evoring restore` makes a ring's folder of it"
RESTORED = "restored"  # in the ring's folder: its own copy of the backup, since the original may go on changing
FUNCTION = "function.json"  # in the folder of a search by `minimize`, and in its backup


def is_backup(path: Path | None) -> bool:
    return path is not None and os.path.isfile(path / MARK) and os.path.isdir(path / PACKS)
