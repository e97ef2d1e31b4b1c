"""Tells a backup's folder from any other. Launchers and light commands import this, so it stays small."""

import os
from pathlib import Path

MARK = "backup.json"
FORMAT = 4
IS_NO_RING = "is a backup. `export` and `history` read it, and `evoring restore` makes a ring's folder of it"


def is_backup(path: Path | None) -> bool:
    return path is not None and os.path.isfile(path / MARK) and os.path.isdir(path / "packs")
