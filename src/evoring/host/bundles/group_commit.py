"""Settles any number of files with one thread, by syncing their whole file system.

Each sync covers the content and the names of the files that came during the one before, so a file waits for two at
most. They also flush other programs' data, so this is only for files that would otherwise queue for syncs of their own.
"""

import contextlib
import ctypes
import os
import threading
from collections.abc import Callable, Sequence
from concurrent.futures import Future
from pathlib import Path

_libc = ctypes.CDLL(None, use_errno=True)
_WAIT_AFTER = 4  # SYNC_FILE_RANGE_WAIT_AFTER

_Job = tuple[Sequence[Path], Future[bool]]


class GroupCommit:
    def __init__(self, folder: Path) -> None:
        self._folder = folder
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
            try:
                sync_file_system(self._folder)
            except OSError as error:
                for job in jobs:
                    _fail(job, error)
            else:
                for job in jobs:
                    _rename(job)


def sync_file_system(folder: Path) -> None:
    _call(folder, _libc.syncfs)


def require_written(path: Path) -> None:
    """`syncfs` reports a failed write only to its next caller, who may be syncing other files. This takes no sync."""
    _call(path, _libc.sync_file_range, ctypes.c_int64(0), ctypes.c_int64(0), _WAIT_AFTER)


def _call(path: Path, function: Callable[..., int], *arguments: object) -> None:
    descriptor = os.open(path, os.O_RDONLY)
    try:
        if function(descriptor, *arguments):
            raise OSError(number := ctypes.get_errno(), os.strerror(number))
    finally:
        os.close(descriptor)


def _rename(job: _Job) -> None:
    try:
        for path in job[0]:
            require_written(path)
            path.rename(path.with_suffix(""))
    except OSError as error:
        _fail(job, error)
    else:
        job[1].set_result(True)


def _fail(job: _Job, error: OSError) -> None:
    """After a failed sync the cache shows bytes that the disk lacks, and a second sync succeeds. So the files go."""
    for path in job[0]:
        with contextlib.suppress(OSError):
            path.unlink()
    job[1].set_exception(error)
