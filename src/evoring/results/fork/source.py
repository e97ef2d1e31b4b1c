"""The old run's folders or its backup on a real file system, for one process of the new run."""

import asyncio
import dataclasses
import functools
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import AbstractContextManager, ExitStack, contextmanager, nullcontext
from pathlib import Path
from typing import TypeVar

from evoring.evaluate.breeders.spool import has_running_calls
from evoring.host.folder import CALLS, DATABASE, id_in
from evoring.launch.folder import RingFolder
from evoring.model.search import Run
from evoring.peer.ports import Ports
from evoring.results.backup.folder import SEALS, Backup, read_contents
from evoring.results.fork import folders, given
from evoring.results.fork.importer import begin_importing
from evoring.results.fork.part import PARTS_OF_A_BACKUP, Part, StillWritten
from evoring.results.seal.folders import Folders

T = TypeVar("T")


def importing(run: Run, old: Path | None, data: Path) -> Callable[[Ports], Ports]:
    """Adapts the ports of a fork's peer. Raises InvalidInput.

    `old` is checked once, here or by the launcher. Later it may be away, deleted, or in other use.
    """
    if old is not None and not (run.fork.run_id and (data / DATABASE).exists()):
        folders.check(run, old, data)
    source = _OldRun(run, old.absolute() if old else folders.remembered(RingFolder(data.absolute().parent)), data)
    # A restored `minimize` may have some.
    take_the_given = functools.partial(given.begin, given.read(data.parent), data=data)

    def adapt(ports: Ports) -> Ports:
        begin = functools.partial(begin_importing, source, ports.evaluator.works, beside=take_the_given)
        return dataclasses.replace(ports, on_evolving=begin)

    return adapt


@contextmanager
def opened(run: Run, id: int, paths: list[Path]) -> Iterator[Part]:
    """The part that is these folders of one old id. Raises what MAY_PASS."""
    with ExitStack() as held:
        for path in paths:
            held.enter_context(folders.at_rest(path))
            if has_running_calls(path / CALLS):
                raise StillWritten(f"calls of `breed` are still under way in {path}")
        source = held.enter_context(Folders(folders.run_before(run), paths, is_strict=True))
        yield Part(source, run.fork, id, source.merge, _gathered_with(run, id, paths[0].parent, source.seal.members))


def _gathered_with(run: Run, id: int, ring: Path, members: list[int]) -> Backup | None:
    """It may have all that is left of machines that are gone, so it is read with the first member beside it."""
    if not (path := RingFolder(ring).gathered).is_dir():
        return None
    owed = set(members).difference(run.fork.without).intersection(map(id_in, folders.data_folders(ring)))
    if id > min(owed, default=id) or not any(read_contents(path / seal) for seal in SEALS):
        return None
    return backup if (backup := Backup.open(path, latest=True)).contents.run_id == run.fork.run_id else None


class _OldRun:
    def __init__(self, run: Run, old: Path | None, new: Path) -> None:
        self.where = str(old or "")
        self._run, self._old, self._new = run, old, new
        self._folders: dict[int, list[Path]] = {}
        self._backup: Backup | None = None
        self._thread = ThreadPoolExecutor(1)  # an SQLite connection keeps to one

    def call(self, work: Callable[[], T]) -> asyncio.Future[T]:
        return asyncio.get_running_loop().run_in_executor(self._thread, work)

    def look(self) -> tuple[dict[int, str], list[int]]:
        self._backup = None
        if not self._old:
            return {}, []
        if backup := folders.backup_in(self._run, self._old):
            self._backup = Backup.to_import(backup, self._run.fork)
            return dict.fromkeys(range(PARTS_OF_A_BACKUP), self.where), []
        found, own = folders.of_the_old_run(self._run, self._old), set(folders.own(self._old, self._new))
        self._folders = found
        return {id: str(each[0]) for id, each in found.items()}, [id for id in found if own.intersection(found[id])]

    def open(self, id: int) -> AbstractContextManager[Part]:
        if self._backup:
            return nullcontext(Part(self._backup, self._run.fork, id))
        return opened(self._run, id, self._folders[id])
