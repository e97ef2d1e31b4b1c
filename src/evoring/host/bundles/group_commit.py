"""Syncs files side by side, so that a slow disk can serve them all with one commit.

Each file has an `fsync` of its own. A sync of the whole file system would wait for all that other programs have
written, and an overlay does not pass its errors on.

A *group* is the files that came while the one before was being synced. So a file waits for two syncs at most, and holds
a thread only during its own.
"""

import contextlib
import resource
import threading
from collections import deque
from collections.abc import Collection, Sequence
from concurrent.futures import Future
from pathlib import Path

from evoring.model.syncing import sync

THREADS = min(4096, resource.getrlimit(resource.RLIMIT_NOFILE)[1] // 4)  # of one group, each with a descriptor

_Job = tuple[Sequence[Path], Future[bool]]


class GroupCommit:
    def __init__(self, folder: Path) -> None:
        self._folders = folder, folder.parent
        self._lock = threading.Lock()
        self._waiting: list[_Job] = []
        self._is_running = False

    def settle(self, paths: Sequence[Path]) -> Future[bool]:
        """Ends once the files are synced and have lost their suffix, or with an OSError."""
        job = paths, Future[bool]()
        with self._lock:
            if not self._is_running:
                try:
                    threading.Thread(target=self._run, name="bundles", daemon=True).start()
                except RuntimeError as error:
                    raise OSError(str(error)) from None
            self._waiting.append(job)
            self._is_running = True
        return job[1]

    def _run(self) -> None:
        while True:
            with self._lock:
                jobs, self._waiting = self._waiting, []
                if not jobs:
                    self._is_running = False
                    return
            errors = _sync_all([path for paths, _ in jobs for path in paths], self._folders)
            for paths, outcome in jobs:
                try:
                    _rename(paths, self._folders, errors)
                except OSError as error:
                    outcome.set_exception(error)
                else:
                    outcome.set_result(True)


def settle(paths: Sequence[Path], folders: Sequence[Path]) -> None:
    """As `GroupCommit.settle`, but at once."""
    _rename(paths, folders, _sync_all(paths, folders))


def _sync_all(files: Sequence[Path], folders: Collection[Path]) -> dict[Path, OSError]:
    """After a failed sync the cache shows bytes that the disk lacks, and a second sync succeeds. So the file goes."""
    errors, unsynced, helpers = dict[Path, OSError](), deque([*files, *folders]), list[threading.Thread]()

    def sync_some() -> None:
        with contextlib.suppress(IndexError):
            while path := unsynced.popleft():
                try:
                    sync(path)
                except OSError as error:
                    errors[path] = error
                    if error.filename is None and path not in folders:  # it was opened
                        with contextlib.suppress(OSError):
                            path.unlink()

    with contextlib.suppress(RuntimeError):  # the process may have no more threads
        while len(unsynced) > 1 and len(helpers) < min(THREADS, len(files) + len(folders) - 1):
            (helper := threading.Thread(target=sync_some, name="bundles", daemon=True)).start()
            helpers.append(helper)
    sync_some()
    for helper in helpers:
        helper.join()
    return errors


def _rename(paths: Sequence[Path], folders: Sequence[Path], errors: dict[Path, OSError]) -> None:
    for path in (*paths, *folders):
        if path in errors:
            raise errors[path]
    for path in paths:
        path.rename(path.with_suffix(""))
