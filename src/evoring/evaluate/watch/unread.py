"""Tells which of the listed files are read, even by native code, since inotify shows reads by any process."""

import os
from collections.abc import Callable

from evoring.evaluate.project import contents
from evoring.evaluate.watch.inotify import READ, Watch

MOST_ADDITIONS = 1000


class UnreadFiles:
    def __init__(self) -> None:
        self.doubted: set[str] = set()  # listings with a file that something has read, and that is no input; or folders
        self._folders: dict[str, str] = {}  # their names, by path
        self._watch: Watch | None = None

    def watch(self, path: str, name: str) -> None:
        """A folder that is being listed."""
        self._folders[path], self._watch = name, self._watch or Watch()
        self._watch.add(path, READ)

    def pause(self) -> None:
        """After the load, since forks cannot share a watch."""
        if self._watch:
            self._watch.close()
            self._watch = None

    def resume(self) -> None:
        for path, name in self._folders.items():
            self.watch(path, name)

    def look(self, is_input: Callable[[str], bool]) -> bool:
        """Whether there are new doubts."""
        if not self._watch:
            return False
        before = len(self.doubted)
        if (reads := self._watch.changes()) is None:
            self.doubted.update(self._folders.values())
        for folder, file in map(os.path.split, reads or ()):
            if folder in self._folders and not is_input(name := f"{self._folders[folder]}/{file}"):
                self.doubted.add(contents.listing_of(name))
        return len(self.doubted) > before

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
