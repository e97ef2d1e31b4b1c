"""Backups that 0.4.0 wrote, whose seals say less."""

from pathlib import Path

_FUNCTION = "function.json"


def files_outside_the_seal(backup: Path) -> dict[str, bytes]:
    """It kept only this one of the files of a `minimize`. Raises OSError."""
    return {_FUNCTION: (backup / _FUNCTION).read_bytes()}


def is_of_the_last_finish(later_evaluations: int, later_epochs: int, has_finished: bool) -> bool:
    """Judges a gathered result that names no finish, by how far the disks beside it have come since."""
    return later_evaluations <= 0 and (has_finished or later_epochs <= 0)
