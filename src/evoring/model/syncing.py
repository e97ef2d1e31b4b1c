"""Makes what has been written outlast a power cut. A command syncs before it says that it has written something."""

import errno
import os
import shutil
import tempfile
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

_DRAFTS = ".evoring-"


def sync(path: Path) -> None:
    """A file's content, or the names in a folder."""
    descriptor = os.open(path, os.O_RDONLY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)


def sync_name(path: Path) -> None:
    """Any of the folders above it may be new, whoever made it."""
    folder, *above = path.resolve().parents
    with suppress(PermissionError):  # one that this user may enter but not read
        sync(folder)
    for each in above:
        with suppress(OSError):  # also one that is read-only, or of a kind that has no sync
            sync(each)


def sync_content(path: Path) -> None:
    """A file, or a folder with all that it holds."""
    for each in (*path.rglob("*"), path):
        sync(each)


def sync_written(path: Path) -> None:
    """For what already has its final name."""
    if path.exists():
        sync_content(path)
        sync_name(path)


def put_in_place(draft: Path, path: Path) -> None:
    """Renames a file or a folder so that a power cut leaves all of it or none, and after the return, all."""
    sync_content(draft)
    draft.rename(path)
    sync_name(path)


@contextmanager
def whole_file(path: Path) -> Iterator[Path]:
    """Gives where to write a file, which takes the place and the mode of an earlier one only once it is whole.

    A pipe, a terminal or a name for an open descriptor, such as /dev/stdout, is written directly.
    """
    names_a_descriptor = path.is_symlink() and os.path.abspath(path).startswith(("/dev/", "/proc/"))
    if names_a_descriptor or (path.exists() and not path.is_file()):
        yield path
        return
    if (path := Path(os.path.realpath(path))).exists():
        os.close(os.open(path, os.O_WRONLY))  # a rename would pass over its protection
    with tempfile.TemporaryDirectory(dir=path.parent, prefix=_DRAFTS) as scratch:
        yield (draft := Path(scratch, path.name))
        with suppress(FileNotFoundError, PermissionError):
            shutil.copymode(path, draft)
            os.chown(draft, -1, path.stat().st_gid)
            os.chown(draft, path.stat().st_uid, -1)
        put_in_place(draft, path)


@contextmanager
def whole_folder(path: Path, last: str = "") -> Iterator[Path]:
    """Gives a folder to fill, whose content then appears at a path that `is_vacant`.

    A folder that is there already may be private, a mount or somebody's working folder. So it stays, and the content
    moves into it, with the name `last` at the end.
    """
    is_there = (path := path.resolve()).is_dir()
    path.parent.mkdir(parents=True, exist_ok=True)
    with tempfile.TemporaryDirectory(dir=path if is_there else path.parent, prefix=_DRAFTS) as scratch:
        (draft := Path(scratch, "draft")).mkdir()
        yield draft
        if not is_there:
            put_in_place(draft, path)
            return
        sync_content(draft)
        if not is_vacant(path):
            raise OSError(errno.ENOTEMPTY, os.strerror(errno.ENOTEMPTY))
        for name in sorted(os.listdir(draft), key=last.__eq__):
            if name == last:
                sync(path)
            (draft / name).rename(path / name)
    sync(path)
    sync_name(path)


def is_vacant(path: Path) -> bool:
    """Whether nothing is there, or a folder that holds at most the drafts of commands that were killed."""
    return not os.path.lexists(path) or (path.is_dir() and all(name.startswith(_DRAFTS) for name in os.listdir(path)))
