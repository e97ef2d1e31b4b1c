"""The old run's folders on a real file system, for one process of the new run."""

import asyncio
import dataclasses
import functools
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import AbstractContextManager, suppress
from pathlib import Path
from typing import TypeVar

from evoring.fork.folders import Share, check
from evoring.fork.importer import begin_importing
from evoring.fork.results import OldResults, opened
from evoring.host.folder import DATABASE, id_in
from evoring.model.search import Fork, Run
from evoring.peer.ports import Ports

T = TypeVar("T")


def importing(run: Run, old: Path | None, data: Path) -> Callable[[Ports], Ports]:
    """Adapts the ports of a fork's peer. Raises InvalidInput."""
    if old is not None and (old.exists() or not (data / DATABASE).exists()):  # it may be deleted once imported
        check(run, old, data)
    share = Share(old and old.absolute(), data)
    with suppress(OSError):
        share.claim(only_its_own=True)  # before the run starts, or a quicker peer might take it
    begin = functools.partial(begin_importing, _Folders(share, run.fork))
    return lambda ports: dataclasses.replace(ports, on_evolving=begin)


class _Folders:
    def __init__(self, share: Share, fork: Fork) -> None:
        self._share = share
        self._fork = fork
        self._thread = ThreadPoolExecutor(1)  # an SQLite connection keeps to one

    def call(self, work: Callable[[], T]) -> asyncio.Future[T]:
        return asyncio.get_running_loop().run_in_executor(self._thread, work)

    def claimed(self) -> dict[str, str]:
        return {str(id_in(folder)): str(folder) for folder in self._share.claimed()}

    def claim(self) -> bool:
        return self._share.claim()

    def open(self, folder: str) -> AbstractContextManager[OldResults]:
        return opened(Path(folder), self._fork, self._share.peers_with_a_folder())
