"""Makes what has been written outlast a power cut. A command syncs before it says that it has written something."""

import os
from contextlib import suppress
from pathlib import Path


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
    """For what was written under its final name, which a user may have given as a pipe or a terminal."""
    if path.is_file() or path.is_dir():
        sync_content(path)
        sync_name(path)


def put_in_place(draft: Path, path: Path) -> None:
    """Renames a file or a folder so that a power cut leaves all of it or none, and after the return, all."""
    sync_content(draft)
    draft.rename(path)
    sync_name(path)
