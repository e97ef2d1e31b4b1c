"""The old run's folders that `--from` leads to: one peer's folder, or a launcher's folder with many."""

import fcntl
import os
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

from evoring.host.folder import DATABASE, id_in, run_in
from evoring.launch.folder import RingFolder
from evoring.model.errors import InvalidInput
from evoring.model.files import write_private
from evoring.model.search import Run

REMEMBERED = "from"


def data_folders(old: Path | None) -> list[Path]:
    folders = [] if old is None else [old] if run_in(old) else RingFolder(old).all_data()
    return [folder for folder in folders if (folder / DATABASE).exists() and id_in(folder) is not None]


def check(run: Run, old: Path, new: Path) -> None:
    """Raises InvalidInput."""
    if not run.fork.run_id:
        raise InvalidInput("--from is for a run that `evoring fork` has made, and this one is no fork")
    if new.resolve().is_relative_to(old.resolve()):
        raise InvalidInput(f"{old} is to be left as it is; give the new run a folder outside it")
    if not (folders := data_folders(old)):
        raise InvalidInput(f"{old} holds no peer's data; a peer that has nothing to import needs no --from")
    for folder in folders:
        if (found := run_in(folder)) != run.fork.run_id:
            raise InvalidInput(f"{folder} belongs to run {found}, but this run is a fork of {run.fork.run_id}")
        with at_rest(folder):
            pass


@contextmanager
def at_rest(folder: Path) -> Iterator[None]:
    """Keeps the old peer from starting meanwhile. Raises InvalidInput if it runs."""
    descriptor = os.open(folder, os.O_RDONLY | os.O_DIRECTORY)
    try:
        try:
            fcntl.flock(descriptor, fcntl.LOCK_SH | fcntl.LOCK_NB)
        except BlockingIOError:
            raise InvalidInput(f"{folder} is in use by a peer of the old run; end that first") from None
        yield
    finally:
        os.close(descriptor)


def remember(run: Run, old: Path | None, folder: RingFolder) -> None:
    """For a launcher, whose peers read it. Raises InvalidInput."""
    if old is not None and old.absolute() != remembered(folder):
        check(run, old, folder.path)
        folder.create()
        write_private(folder.path / REMEMBERED, os.fsencode(old.absolute()), overwrite=True)


def remembered(folder: RingFolder) -> Path | None:
    with suppress(FileNotFoundError, NotADirectoryError):
        return Path(os.fsdecode((folder.path / REMEMBERED).read_bytes()))
    return None


def of_the_old_run(run: Run, old: Path) -> dict[int, Path]:
    """By id. Raises InvalidInput if there is none: the path may be away, or have gone to another run."""
    ours = [folder for folder in data_folders(old) if run_in(folder) == run.fork.run_id]
    if not ours:
        raise InvalidInput(f"{old} holds no folder of run {run.fork.run_id}")
    return {id: folder for folder in ours if (id := id_in(folder)) is not None}


def is_namesake(old: Path, new: Path) -> bool:
    return _name(old) == _name(new)


def _name(data: Path) -> str:
    """The same after a launcher has moved the peer to a copy of its folder."""
    return data.stem if data.suffix[1:].isdigit() else data.name
