"""The folders that a problem has listed, and which of their files it has read, before or since.

A listing is an input only if every file in it is read. Otherwise the problem picks its files by a rule that is not
seen, and the rest may be what its programs leave there.
"""

import os
import time
from collections.abc import Callable, Container
from contextlib import suppress

from evoring.evaluate.contents import FILE_CLOCK_S, files_in, listing_of

FOLDERS = 1000


class Listings:
    def __init__(self) -> None:
        self._listed_at: dict[str, float] = {}  # by folder
        self._unread: dict[str, dict[str, set[str]]] = {}  # by folder, and then by listing
        self._read: dict[str, set[str]] = {}  # by listing; a problem may keep them, and not read them again

    def __contains__(self, folder: str) -> bool:
        return folder in self._unread

    def note_listed(self, folder: str, began: float) -> None:
        """An evaluation may pick its files from any list that it has made since it began."""
        if folder in self._unread or len(self._unread) < FOLDERS:
            self._unread[folder] = {}
            if self._listed_at.get(folder, 0.0) < began:
                self._listed_at[folder] = time.time()

    def is_completed_by(self, path: str, is_input: bool, has_read: Callable[[str], bool]) -> bool:
        """Notes that a file in a listed folder is read. Only an input can be the first of its listing."""
        listings, listing = self._unread[os.path.dirname(path)], listing_of(path)
        if is_input and listing not in listings:
            files, read = set(files_in(listing)), self._read.get(listing, set())
            self._read[listing] = {each for each in files if each in read or has_read(each)} - {path}
            listings[listing] = files - self._read[listing]
        if path not in listings.get(listing, ()):
            return False
        listings[listing].remove(path)
        self._read[listing].add(path)
        return not listings[listing]

    def partly_read(self) -> set[str]:
        return {listing for listings in self._unread.values() for listing, unread in listings.items() if unread}

    def has_passed_over(self, listing: str, just_read: Container[str]) -> bool:
        """Whether it has left out only new files, though it had them in its list."""
        folder = os.path.dirname(listing)
        unread, listed_at = self._unread[folder][listing], self._listed_at[folder] - FILE_CLOCK_S
        if all(path in just_read for path in self._read[listing]):
            with suppress(OSError):
                return any(os.stat(path).st_ctime < listed_at for path in unread)
        return False
