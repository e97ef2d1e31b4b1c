"""Whose a database of format 1 or 2 is. It names neither its run nor its peer.

Only the label that those releases put beside it, `evoring-v1.peer-I.run-ID`, can vouch for it. The migration stamps the
database with that run, and then deletes the label. So a backup of the whole folder opens again, since it brings its
label back, and a bare database that turns up later is refused until an operator vouches for it.
"""

from pathlib import Path

_LABEL = "evoring-v1."
_FIRST_NAMED = 3


def refusal(version: int, folder: Path, format_at_init: int) -> str:
    """Why a database of this format is not taken for the folder's own, as the end of a sentence. Empty if it is."""
    if 0 < version < format_at_init:
        return "belongs to another run, of an earlier release"
    labels = sorted(label.name for label in folder.glob("evoring-v*.peer-*"))
    if not 0 < version < _FIRST_NAMED or not labels or labels[0].startswith(_LABEL):
        return ""
    return (
        "may belong to another run: it is older than its folder, and names none (to vouch for it, create the "
        f"empty file {folder / _old_label(labels[0])})"
    )


def adopt(database: Path, label: Path) -> None:
    """Vouches for a database that a folder came with, as the run's own. Call it before the folder's first label."""
    if database.exists():
        label.with_name(_old_label(label.name)).touch(0o600)


def vouchers(folder: Path) -> list[Path]:
    """The labels to delete once the folder's database names its run."""
    return list(folder.glob(f"{_LABEL}*"))


def _old_label(label: str) -> str:
    return _LABEL + label.partition(".")[2]
