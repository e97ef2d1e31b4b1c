"""Counts a peer's failures by cause."""

import threading
import time

import msgspec

from evoring.host.history import folder
from evoring.host.history.files import Files
from evoring.model import causes
from evoring.model.history import FAILURES
from evoring.model.views import Failure
from evoring.peer.orders import Failed

CAUSES = 32
EXAMPLE_BYTES = 16_000
OTHER_CAUSES = "rarer causes, which are not kept apart"


class Tables:
    """`add` is for the loop. The other methods block, and raise OSError."""

    def __init__(self, files: Files) -> None:
        self._files = files
        self._tables: dict[int, tuple[str, list[Failure]]] = {}  # by peer, with the file's name
        self._waiting: list[Failure] = []
        self._lock = threading.Lock()  # never held across a call to the disk

    def add(self, peer: int, id: bytes | None, structure: bytes | None, failure: Failed) -> None:
        example = msgspec.json.decode(structure) if structure and len(structure) <= EXAMPLE_BYTES else None
        name = id.hex() if id else None
        count = int(failure.began)
        one = Failure(
            failure.error, peer, time.time(), count, {peer: count}, failure.traceback, name, example, 1 - count
        )
        with self._lock:
            self._waiting.append(one)
            if len(self._waiting) > 4 * CAUSES:
                self._waiting = _bounded(self._waiting)

    def write(self, peer: int) -> None:
        """Counts either all that wait or, if it raises, none."""
        failures = self._take()
        try:
            if failures:
                self._count(peer, failures)
        except OSError:
            with self._lock:
                self._waiting += failures
            raise

    def set_aside(self, peer: int) -> None:
        name, content = self._files.latest_aside(peer, FAILURES)
        if failures := self._take():
            self._files.set_aside(name, msgspec.json.encode(_bounded(causes.decode_table(content) + failures)))

    def count_apart(self, peer: int) -> None:
        """An empty table keeps the next process from going back to an earlier one."""
        self._tables[peer] = (name := self._files.new_name(peer, FAILURES)), []
        if any(folder.matches(each, f"{peer}-*{FAILURES}") for each in self._files.sizes):
            self._files.put(name, msgspec.json.encode([]))
            self._files.sizes[name] = 0

    def forget(self, name: str) -> None:
        """A larger copy has replaced this file."""
        self._tables = {peer: table for peer, table in self._tables.items() if table[0] != name}

    def _count(self, peer: int, failures: list[Failure]) -> None:
        files = self._files
        if peer not in self._tables:
            try:
                earlier = folder.find(files.path, f"{peer}-*{FAILURES}")
            except OSError:  # they stay as they are, and readers add up the tables
                earlier = {}
            name = max(earlier, default=files.new_name(peer, FAILURES))
            self._tables[peer] = name, causes.decode_table(earlier.get(name, b""))
        name, table = self._tables[peer]
        table = _bounded(table + failures)
        files.put(name, msgspec.json.encode(table))
        self._tables[peer], files.sizes[name] = (name, table), sum(each.count + each.vain_tries for each in table)

    def _take(self) -> list[Failure]:
        with self._lock:
            failures, self._waiting = self._waiting, []
        return failures


def _bounded(failures: list[Failure]) -> list[Failure]:
    """The newest cause always has a place, or a full table would never show a new one."""
    table = causes.combined(failures)
    newest = max(table, key=lambda each: each.time)
    rare = [each for each in table[CAUSES:] if each is not newest]
    others = [
        Failure(OTHER_CAUSES, each.peer, each.time, each.count, each.peers, vain_tries=each.vain_tries) for each in rare
    ]
    return causes.combined([each for each in table if each not in rare] + others)
