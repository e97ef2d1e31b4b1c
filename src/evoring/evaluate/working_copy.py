"""A copy of the snapshot, for a machine that lacks the project.

The folder may hold files of the user's, and evaluations write in it. So a record in it lists what evoring has put
there, and only such a file, if it is still as it was put there, is ever replaced or removed.
"""

import fcntl
import os
import shutil
from contextlib import suppress
from pathlib import Path

import msgspec

from evoring.evaluate.contents import Digests, some_of
from evoring.evaluate.plan import ADDED
from evoring.evaluate.snapshot import EXECUTABLE, holds
from evoring.model.errors import InvalidInput
from evoring.model.search import stays_inside
from evoring.model.syncing import sync

RECORD = ".evoring-copies"  # a line for each snapshot that has been copied there


def fill(folder: Path, store: Path, entries: Digests) -> None:
    """Adds the snapshot's files that the folder lacks, and takes away the copies of an earlier one."""
    folder.mkdir(parents=True, exist_ok=True)
    present = (name for name, entry in entries.items() if entry and os.path.lexists(folder / name))
    strangers = (name for name in present if (folder / name).lstat().st_uid not in (os.getuid(), folder.stat().st_uid))
    if wrong := [name for name in strangers if not holds(folder / name, entries[name])]:
        raise InvalidInput(
            f"another user has put {some_of(wrong)} in {folder}, where the run's own must go. Move the run file or "
            "the invitation, with the declared inputs, to a folder of your own"
        )
    if not (folder / RECORD).exists() and all(os.path.lexists(folder / name) for name in entries):
        return
    with (folder / RECORD).open("ab") as record:
        fcntl.flock(record, fcntl.LOCK_EX)  # the peers of one launcher start together
        for name, entry in _placed(folder):
            if entries.get(name) != entry and holds(folder / name, entry):
                (folder / name).unlink()
        if lacking := {name: entry for name, entry in entries.items() if not os.path.lexists(folder / name)}:
            record.write(b"\n" + msgspec.json.encode(lacking))
            record.flush()
            os.fsync(record.fileno())
        for name, entry in lacking.items():
            ((path := folder / name).parent if entry else folder / name).mkdir(parents=True, exist_ok=True)
            if entry:
                shutil.copy2(store / name, draft := path.with_name(f"{ADDED}{os.urandom(6).hex()}"))
                draft.chmod(0o755 if entry.endswith(EXECUTABLE) else 0o644)
                sync(draft)  # a copy that a power cut had emptied would pass for an edit
                draft.rename(path)


def remove(folder: Path) -> None:
    """A folder of evoring's own making. It stays if the problem has left anything in it."""
    with suppress(OSError):
        for name, entry in sorted(_placed(folder), reverse=True):
            with suppress(OSError):
                (folder / name).unlink() if entry and holds(folder / name, entry) else (folder / name).rmdir()
        (folder / RECORD).unlink(missing_ok=True)
        folder.rmdir()


def is_one(folder: str) -> bool:
    return os.path.exists(os.path.join(folder, RECORD))


def _placed(folder: Path) -> set[tuple[str, str]]:
    found: set[tuple[str, str]] = set()
    with suppress(FileNotFoundError):
        for line in (folder / RECORD).read_bytes().splitlines():
            with suppress(msgspec.DecodeError):
                found.update(msgspec.json.decode(line, type=Digests).items())
    return {(name, entry) for name, entry in found if stays_inside(name)}
