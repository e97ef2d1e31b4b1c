"""A copy of the snapshot, for a machine that lacks the project.

The folder may hold files of the user's, and evaluations write in it. So a record in it lists what evoring has put
there, and only such a file, if it is still as it was put there, is ever replaced or removed.
"""

import os
import shutil
from contextlib import ExitStack, suppress
from pathlib import Path

import msgspec

from evoring.evaluate.project.contents import Digests, some_of
from evoring.evaluate.project.plan import ADDED
from evoring.evaluate.project.snapshot import EXECUTABLE, holds
from evoring.evaluate.watch.turns import Claim, lock_before_the_claims
from evoring.model.errors import InvalidInput
from evoring.model.search import stays_inside
from evoring.model.syncing import sync

RECORD = ".evoring-copies"  # a line for each file and folder that evoring has put there


class _Placed(msgspec.Struct, array_like=True, frozen=True, order=True):
    name: str
    entry: str
    run_id: str
    changed_ns: int = 0  # a user's file of the same contents may have the same inode too, but not this time

    def is_still_in(self, folder: Path) -> bool:
        path = folder / self.name
        return bool(self.entry) and holds(path, self.entry) and path.lstat().st_ctime_ns == self.changed_ns


def fill(folder: Path, store: Path, entries: Digests, run_id: str, held: ExitStack) -> None:
    """Adds the snapshot's files that the folder lacks, and takes away the copies of an earlier one.

    Until `held` closes, no other run replaces a file there.
    """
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
        lock_before_the_claims(record.fileno())  # the peers of one launcher start together
        held.callback((claim := Claim(folder / RECORD, run_id.encode())).close)
        for old in _placed(folder):
            is_outdated = entries[old.name] != old.entry if old.name in entries else old.run_id == run_id
            if is_outdated and old.is_still_in(folder):
                if old.run_id != run_id and claim.has_rivals():
                    raise InvalidInput(
                        f"another run is at work in {folder}, with another {old.name}. Stop its peers here, or move "
                        "this run's file or invitation, with the declared inputs, to a folder of its own"
                    )
                (folder / old.name).unlink()
        for name, entry in entries.items():
            if os.path.lexists(path := folder / name):
                continue
            (path.parent if entry else path).mkdir(parents=True, exist_ok=True)
            if entry:
                shutil.copy2(store / name, draft := path.with_name(f"{ADDED}{os.urandom(6).hex()}"))
                draft.chmod(0o755 if entry.endswith(EXECUTABLE) else 0o644)
                sync(draft)  # a copy that a power cut had emptied would pass for an edit
                draft.rename(path)
            record.write(b"\n" + msgspec.json.encode(_Placed(name, entry, run_id, path.stat().st_ctime_ns)))
            record.flush()


def remove(folder: Path) -> None:
    """A folder of evoring's own making. It stays if the problem has left anything in it."""
    with suppress(OSError):
        for each in sorted(_placed(folder), reverse=True):
            with suppress(OSError):
                (folder / each.name).unlink() if each.is_still_in(folder) else (folder / each.name).rmdir()
        (folder / RECORD).unlink(missing_ok=True)
        folder.rmdir()


def is_one(folder: str) -> bool:
    return os.path.exists(os.path.join(folder, RECORD))


def _placed(folder: Path) -> set[_Placed]:
    found: set[_Placed] = set()
    with suppress(FileNotFoundError):
        for line in (folder / RECORD).read_bytes().splitlines():
            with suppress(msgspec.DecodeError):
                found.add(msgspec.json.decode(line, type=_Placed))
    return {each for each in found if stays_inside(each.name)}
