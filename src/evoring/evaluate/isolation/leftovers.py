"""Removes the copies that nobody uses any more. Only files that evoring has put there, and that are unchanged, go.

The copies are `STEM-0`, `STEM-1` and so on. Until one is whole its name ends in `.draft`, and no evaluation writes
there. Their records are in the folder `STEM`:

    lock        shared by their owner and its workers, so it is free only once all of those have ended
    N.lock      held by the worker that uses that copy
    N.placed    the files that evoring has put there
"""

import fcntl
import os
import shutil
import stat
import sys
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path

import msgspec

from evoring.evaluate.project.snapshot import holds

PREFIX = ".evoring-work-"
LEFT = "evoring-work-left"  # in the project: a folder for each copy in which evaluations have written
LOCK = "lock"

Identity = tuple[int, int, int, int]
Placed = dict[bytes, tuple[Identity, str]]  # by name, with its entry in the snapshot, if any


def identity_of(path: Path) -> Identity:
    found = path.lstat()
    return found.st_ino, found.st_size, found.st_mtime_ns, found.st_ctime_ns


def files_in(folder: Path) -> Iterator[Path]:
    """All but folders. It follows no link."""
    for top, folders, files in os.walk(folder):
        yield from (Path(top, name) for name in (*files, *(n for n in folders if os.path.islink(f"{top}/{n}"))))


def is_a_pipe(path: Path) -> bool:
    """Or a socket. Neither holds anything once its processes have ended."""
    return stat.S_ISFIFO(mode := path.lstat().st_mode) or stat.S_ISSOCK(mode)


def is_own_folder(path: Path) -> bool:
    """Others may be able to write beside the project."""
    with suppress(OSError):
        return stat.S_ISDIR((found := path.lstat()).st_mode) and found.st_uid == os.getuid()
    return False


def copy_of(records: Path, number: int | str) -> Path:
    return Path(f"{records}-{number}")


def written_in(records: Path) -> list[str]:
    """The names of the files that evaluations have made or changed."""
    found = ((copy, path, is_ours) for copy in _copies(records) for path, is_ours in _files(records, copy))
    return sorted({str(path.relative_to(copy)) for copy, path, is_ours in found if not is_ours})


def retire(records: Path, left: Path, wait: bool = False) -> None:
    """It does nothing while they are in use, unless it may `wait`. After a kill it can be repeated."""
    with suppress(OSError), (records / LOCK).open("r+b") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX | fcntl.LOCK_NB * (not wait))
        for copy in _copies(records):
            _empty(records, copy)
            if copy.exists():
                with suppress(OSError):  # it stays where it is
                    _keep(copy, left / copy.name.removeprefix(PREFIX).partition("-")[2])
        for each in records.glob("*.lock"):
            remove_draft(copy_of(records, f"{each.stem}.draft"))
        shutil.rmtree(records)


def remove_draft(draft: Path) -> None:
    if is_own_folder(draft):
        shutil.rmtree(draft, ignore_errors=True)


def _copies(records: Path) -> list[Path]:
    return list(filter(is_own_folder, (copy_of(records, each.stem) for each in records.glob("*.lock"))))


def _files(records: Path, copy: Path) -> Iterator[tuple[Path, bool]]:
    """Each with whether it may be removed. A program's hard link or `touch` changes a file's times alone."""
    placed: Placed = {}
    with suppress(OSError, msgspec.DecodeError):  # a power cut has lost the record, so all is kept
        record = records / f"{copy.name.rpartition('-')[2]}.placed"
        placed = msgspec.msgpack.decode(record.read_bytes(), type=Placed)
    for path in files_in(copy):
        with suppress(OSError):
            identity, entry = placed.get(bytes(path.relative_to(copy)), (None, ""))
            is_a_cache = path.parent.name == "__pycache__" and path.suffix == ".pyc"
            is_ours = is_a_cache or identity_of(path) == identity or is_a_pipe(path)
            yield path, is_ours or (bool(entry) and not path.is_symlink() and holds(path, entry))


def _empty(records: Path, copy: Path) -> None:
    for path, is_ours in _files(records, copy):
        if is_ours:
            with suppress(OSError):
                path.unlink()
    for folder, _, _ in os.walk(copy, topdown=False):
        with suppress(OSError):
            os.rmdir(folder)


def _keep(copy: Path, target: Path) -> None:
    target.parent.mkdir(exist_ok=True)
    while os.path.lexists(target):  # a kill has cut a move between file systems short
        target = target.with_name(f"{target.name}+")
    shutil.move(copy, target)


if __name__ == "__main__":
    retire(Path(sys.argv[1]), Path(sys.argv[2]), wait=True)
