"""Tells a backup's folder from any other. Launchers and light commands import this, so it stays small."""

import os
from pathlib import Path

from evoring.model.errors import InvalidInput

MARK, WHOLE, INCOMPLETE, PACKS = "backup.json", "seal", "incomplete", "packs"
FORMAT = 7
IS_NO_RING = "is a backup. `export` and `history` read it, and `evoring restore` makes a ring's folder of it"
RESTORED = "restored"  # in the ring's folder: its own copy of the backup, since the original may go on changing


def is_backup(path: Path | None) -> bool:
    return path is not None and os.path.isfile(path / MARK) and os.path.isdir(path / PACKS)


def refuse_as_a_ring(path: Path) -> None:
    """No new search may begin in a backup, or where the user expects a restored one. Raises InvalidInput."""
    if is_backup(path):
        raise InvalidInput(f"{path} {IS_NO_RING}")
    if os.path.isdir(path / RESTORED / PACKS) and not (path / "run.toml").exists():
        raise InvalidInput(f"a restore into {path} did not come to its end; repeat that `evoring restore`")
