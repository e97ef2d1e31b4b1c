"""Sees a noisy function's data change by a file more or less in a folder that it lists.

A file is *added* if the evaluator's first listing lacked it, and an evaluation that cannot have made it reads it beside
a data file with the same suffix. An evaluation has *made* a file that it reads if that came after it started a program,
or after it listed the folder.
"""

import math
import os
import time
from collections.abc import Iterable, Iterator
from pathlib import PurePath

from evoring.evaluate.contents import Unwatched

_CLOCK_OF_FILES = 5  # CLOCK_REALTIME_COARSE


def kind_of(path: str) -> str:
    """A pattern for the files that are like it."""
    return os.path.join(os.path.dirname(path), f"*{os.path.splitext(path)[1]}")


class Listings:
    def __init__(self) -> None:
        self._names: dict[str, set[str]] = {}  # of each folder, as first listed
        self._latest: dict[str, set[str]] = {}  # and as last listed
        self._times: dict[str, int] = {}  # likewise
        self._added: dict[str, str] = {}  # that this evaluation has opened, with the folder that lacked each
        self._since_ns = time.clock_gettime_ns(_CLOCK_OF_FILES)
        self._program_ns = math.inf  # when this evaluation started its first

    def has(self, folder: str) -> bool:
        return folder in self._names

    def gone_from(self, folder: str) -> list[str]:
        """As the function lists it."""
        if (changed_ns := os.stat(folder).st_ctime_ns) == self._times.get(folder):
            return []
        self._times[folder] = changed_ns
        self._latest[folder] = names = set(os.listdir(Unwatched(folder)))
        return [os.path.join(folder, name) for name in self._names.setdefault(folder, names) - names]

    def note_program(self) -> None:
        self._program_ns = min(self._program_ns, time.clock_gettime_ns(_CLOCK_OF_FILES))

    def note_opened(self, path: str) -> bool:
        """Whether this evaluation has made it."""
        folder, name = os.path.split(path)
        while self._names and name:
            if name not in self._names.get(folder, (name,)):
                if os.stat(path).st_ctime_ns < self._since_ns:
                    self._added[path] = folder
                elif name not in self._latest[folder]:
                    return True
            folder, name = os.path.split(folder)
        return self._program_ns < math.inf and os.stat(path).st_ctime_ns >= self._program_ns

    def added_beside(self, data: Iterable[str]) -> Iterator[str]:
        """At the end of an evaluation, which has opened that data."""
        added, self._added, self._since_ns = self._added, {}, time.clock_gettime_ns(_CLOCK_OF_FILES)
        self._program_ns = math.inf
        older = [PurePath(path) for path in data if path not in added] if added else []
        for path, folder in added.items():
            if any(each.suffix == PurePath(path).suffix and each.is_relative_to(folder) for each in older):
                yield path
