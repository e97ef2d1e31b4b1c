"""Which of the old run's folders a new peer imports.

`--from` names one peer's folder, or a launcher's folder with many. Those are shared out by claims, which are links in
the new launcher's folder. A peer claims that of its own name when it starts, and another whenever it has none left
to import. So the rings may differ in size, and machines may or may not share their folders.
"""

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
from evoring.model.syncing import sync

CLAIMS = "imports"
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
    """For a launcher. Raises InvalidInput."""
    if old is not None and old.absolute() != remembered(folder):
        check(run, old, folder.path)
        folder.create()
        write_private(folder.path / REMEMBERED, os.fsencode(old.absolute()), overwrite=True)


def remembered(folder: RingFolder) -> Path | None:
    with suppress(FileNotFoundError, NotADirectoryError):
        return Path(os.fsdecode((folder.path / REMEMBERED).read_bytes()))
    return None


def peer_options(folder: RingFolder) -> tuple[str, ...]:
    """The old folder may be deleted once it has been imported."""
    return ("--from", str(old)) if (old := remembered(folder)) and old.exists() else ()


class Share:
    """Of the peer whose data folder is `new`. Its methods raise OSError."""

    def __init__(self, old: Path | None, new: Path) -> None:
        self._old = old
        self._claims = new.absolute().parent / CLAIMS
        self._name = _name(new)

    def claimed(self) -> list[Path]:
        folders = data_folders(self._old)
        return folders if folders == [self._old] else [each for each in folders if self._claimant(each) == self._name]

    def claim(self, only_its_own: bool = False) -> bool:
        unclaimed = [each for each in data_folders(self._old) if each != self._old and not self._claimant(each)]
        for folder in [each for each in unclaimed if _name(each) == self._name] or unclaimed * (not only_its_own):
            self._claims.mkdir(parents=True, exist_ok=True)
            with suppress(FileExistsError):
                (self._claims / _name(folder)).symlink_to(self._name)
                sync(self._claims)
                return True
        return False

    def peers_with_a_folder(self) -> set[int | None] | None:
        """None unless the whole of the old ring ran in this one folder."""
        is_whole = self._old and (ring := RingFolder(self._old)).memory.exists() and not ring.launched.exists()
        return set(map(id_in, data_folders(self._old))) if is_whole else None

    def _claimant(self, folder: Path) -> str | None:
        with suppress(FileNotFoundError):
            return os.readlink(self._claims / _name(folder))
        return None


def _name(data: Path) -> str:
    """The same after a launcher has moved the peer to a copy of its folder."""
    return data.stem if data.suffix[1:].isdigit() else data.name
