"""Tells which of the listed files are read, even by native code, since inotify shows reads by any process.

If the problem has no means to read a file unseen by Python, the reader was another.
"""

import os
import resource
import threading
from collections.abc import Callable

from evoring.evaluate.project import contents
from evoring.evaluate.watch import audit
from evoring.evaluate.watch.inotify import READ, Watch

MOST_ADDITIONS = 1000


class UnreadFiles:
    def __init__(self) -> None:
        self.doubted: set[str] = set()  # listings with a file that something has read, and that is no input; or folders
        self._folders: dict[str, str] = {}  # their names, by path
        self._watch: Watch | None = None
        self._lock, self._told, self._has_ended = threading.RLock(), 0, False

    @property
    def has_folders(self) -> bool:
        return bool(self._folders)

    def watch(self, path: str, name: str) -> None:
        """A folder that is being listed."""
        self._folders[path] = name
        if self._has_ended:
            self.doubted.add(name)
        else:
            self._watch = self._watch or Watch()
            self._watch.add(path, READ)

    def pause(self) -> None:
        """After the load, since forks cannot share a watch."""
        if self._watch:
            self._watch.close()
            self._watch = None

    def end(self) -> None:
        """For good, as the kernel allows each user few watches. Any file may be read from now on."""
        if not self._has_ended:
            with self._lock:
                self._has_ended = True
                self.pause()
                self.resume()

    def resume(self) -> None:
        for path, name in self._folders.items():
            self.watch(path, name)

    def look(self, is_input: Callable[[str], bool]) -> bool:
        """Whether there are new doubts since the last look."""
        self.take(is_input)
        before, self._told = self._told, len(self.doubted)
        return self._told > before

    def take(self, is_input: Callable[[str], bool]) -> None:
        """Any thread may call it."""
        if not self._watch:
            return
        with self._lock:
            reads = self._watch.changes() if self._watch else {}
            found = {*self._folders.values()} if reads is None else set()
            for folder, file in map(os.path.split, reads or ()):
                if folder in self._folders and not is_input(name := f"{self._folders[folder]}/{file}"):
                    found.add(contents.listing_of(name))
            if found - self.doubted and _may_read_unseen():
                self.doubted = self.doubted | found

    def earlier_digests(self, listing: str, path: str, names: list[str], used: list[str]) -> list[str]:
        """What the listing's digest was before each of its newest unread files came."""
        if listing.endswith(contents.SUBFOLDERS) or not self.doubted.isdisjoint((listing, os.path.dirname(listing))):
            return []
        states = {name: contents.state_of(os.path.join(os.path.dirname(path), name)) for name in {*names} - {*used}}
        times = sorted((state[1], name) for name, state in states.items() if state)
        left, digests = dict.fromkeys(names), []
        for _, name in reversed(times[-MOST_ADDITIONS:]):
            del left[name]
            digests.append(contents.names_digest(list(left)))
        return digests


def _may_read_unseen() -> bool:
    """By native code, a server, or a program that has ended or still runs."""
    if audit.has_native_code or audit.has_connected or resource.getrusage(resource.RUSAGE_CHILDREN).ru_minflt:
        return True
    return len(list(contents.family(os.getpid()))) > 1
