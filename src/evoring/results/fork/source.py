"""The old run's folders on a real file system, for one process of the new run."""

import asyncio
import dataclasses
import functools
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from pathlib import Path
from typing import TypeVar

from evoring.host.folder import DATABASE
from evoring.launch.folder import RingFolder
from evoring.model.search import Run
from evoring.peer.ports import Ports
from evoring.results.fork import folders
from evoring.results.fork.importer import begin_importing
from evoring.results.fork.results import OldResults, opened

T = TypeVar("T")


def importing(run: Run, old: Path | None, data: Path) -> Callable[[Ports], Ports]:
    """Adapts the ports of a fork's peer. Raises InvalidInput.

    `old` is checked once, here or by the launcher. Later it may be away, deleted, or in other use.
    """
    if old is not None and not (run.fork.run_id and (data / DATABASE).exists()):
        folders.check(run, old, data)
    source = _Folders(run, old.absolute() if old else folders.remembered(RingFolder(data.absolute().parent)), data)

    def adapt(ports: Ports) -> Ports:
        return dataclasses.replace(ports, on_evolving=functools.partial(begin_importing, source, ports.evaluator.works))

    return adapt


class _Folders:
    def __init__(self, run: Run, old: Path | None, new: Path) -> None:
        self.where = str(old or "")
        self._run, self._old, self._new = run, old, new
        self._twins: dict[str, list[Path]] = {}  # the earlier folders with the id of each
        self._thread = ThreadPoolExecutor(1)  # an SQLite connection keeps to one

    def call(self, work: Callable[[], T]) -> asyncio.Future[T]:
        return asyncio.get_running_loop().run_in_executor(self._thread, work)

    def look(self) -> tuple[dict[int, str], list[int]]:
        if not self._old:
            return {}, []
        found, own = folders.of_the_old_run(self._run, self._old), set(folders.own(self._old, self._new))
        self._twins = {str(latest): twins for latest, *twins in found.values()}
        return {id: str(each[0]) for id, each in found.items()}, [id for id in found if own.intersection(found[id])]

    @contextmanager
    def open(self, folder: str, copy_of: int | None) -> Iterator[OldResults]:
        with opened(Path(folder), self._run.fork, copy_of) as results, ExitStack() as held:
            for twin in self._twins[folder]:
                results.add_twin(held.enter_context(opened(twin, self._run.fork, copy_of)))
            yield results
