"""What the processes of this machine have done to the project's files since a call of the problem began.

inotify shows shell scripts and native code as well as Python, and in order. It does not say which process it was.
"""

import os
import re
import select
import threading
import time
from collections.abc import Callable
from contextlib import suppress

import msgspec
from msgspec.structs import astuple

from evoring.evaluate.project.contents import FOLDER, state_of
from evoring.evaluate.watch import inotify
from evoring.evaluate.watch.inotify import CLOSED_AFTER_WRITING, CREATED, IS_A_FOLDER, MODIFIED, OPENED, READ, REMOVED
from evoring.evaluate.watch.openings import Openings
from evoring.evaluate.watch.tree import Listing, Tree, changed_between, marks_a_tools_folder

DRAIN_EVERY_S = 0.02  # the kernel keeps only some thousands of events
NAMES_REMEMBERED = 20_000
_BYTECODE = "/__pycache__"  # a read there counts as one of the source
_KINDS = OPENED | READ | MODIFIED | CLOSED_AFTER_WRITING | CREATED | REMOVED


class Traffic(msgspec.Struct, gc=False):
    """That of one file."""

    is_opened: bool = False
    is_read_first: bool = False  # before any change
    is_changed: bool = False
    is_written: bool = False  # by a writer that came and went, unlike that of a redirected log
    is_read_after: bool = False
    is_guessed: bool = False  # events were lost, so it counts as read
    is_made: bool = False
    is_only_found: bool = False  # in a new folder, so it counts as read although no read was seen
    is_a_draft: bool = False  # it was written and then renamed to a watched name, which answers for its contents

    @property
    def is_read(self) -> bool:
        return self.is_read_first or self.is_read_after


_GROWN = Traffic(is_changed=True)  # by a writer that has not closed it


class Activity:
    def __init__(self, tree: Tree) -> None:
        self.lock = threading.RLock()
        self._tree, self._watch = tree, inotify.Watch()
        self.own = Openings()
        self.has_news = True  # events may have been taken since the call began
        self.poll = (events := select.poll()).poll  # for those that have not
        self.listed: set[str] = set()  # folders
        self._traffic: dict[str, Traffic] = {}
        self.between: dict[str, Traffic] = {}  # that of the snapshot's data, from the last call's end to this one
        self._since_the_end: dict[str, Traffic] = {}
        self.read_between: set[str] = set()  # by a thread of this process
        self.ended_ns = time.time_ns()
        self._names: dict[str, str | None] = {}  # by path; None if it is not watched
        self.began_ns, self._has_gaps = 0, False
        self._before: Listing = {}  # only without inotify
        self._was_news = True  # the last event
        self._draft: tuple[int, Traffic] | None = None  # the last written file that has lost its name, by the cookie
        tree.on_exempt = self._remove
        if not self._watch.is_blind:
            events.register(self._watch.descriptor, select.POLLIN)

    @property
    def is_blind(self) -> bool:
        return bool(self._watch.is_blind)

    def follow(self, on_news: Callable[[], None]) -> None:
        """From now on a thread takes the events in as they come."""

        def drain() -> None:
            events = select.poll()
            events.register(self._watch.descriptor, select.POLLIN)
            while events.poll()[0][1] == select.POLLIN and not self._watch.is_blind:
                with self.lock:
                    self._take()
                    on_news()
                time.sleep(DRAIN_EVERY_S)

        self._watch_all()
        if not self._watch.is_blind:
            threading.Thread(target=drain, name="project", daemon=True).start()

    def begin(self) -> set[str]:
        """Gives the names of what was written since the last call began."""
        before = self.so_far()
        self._traffic, self.began_ns, self._has_gaps = {}, time.time_ns(), False
        if self._watch.is_blind:
            self._before = self._listing()
        self.between, self._since_the_end = self._since_the_end, {}
        self.read_between = set(filter(self.own.has_read, self.between))
        self.own.forget()
        self.listed.clear()
        self.has_news = False
        return {name for name, each in before.items() if each.is_written}

    def end(self) -> dict[str, Traffic]:
        """A program or a thread may go on reading, and the next call answers for that."""
        traffic = self.so_far()
        self._since_the_end, self.ended_ns = {}, time.time_ns()
        return traffic

    def forget_appends(self, held: set[str]) -> bool:
        """True if all that has happened is that open logs have grown, which are neither pinned nor held for reading."""
        with self.lock:
            for name, file in self.so_far().items():
                if file != _GROWN or name in held or name in self._tree.entries:
                    return False
            if self.listed or self.own.names or self._watch.is_blind:
                return False
            self._traffic, self.has_news = {}, False
            return True

    def so_far(self) -> dict[str, Traffic]:
        traffic = self._take()
        if self._has_gaps or self._watch.is_blind:
            self._has_gaps = False
            self._fill_gaps()
        return traffic

    def _watch_all(self) -> None:
        tree = self._tree
        self._files("", self._add)
        for folder in {os.path.dirname(name) for name in tree.entries if name.startswith("/")}:
            self._add(folder)

    def _files(self, top: str = "", before_listing: Callable[[str], None] = lambda path: None) -> list[str]:
        with self.own.without_listings():
            return list(self._tree.files(top, before_listing))

    def _add(self, path: str) -> None:
        self.own.add(path)
        self._watch.add(path, _KINDS)
        self._watch.add(path + _BYTECODE, OPENED | READ)

    def _remove(self, top: str) -> None:
        """A folder is watched before it is known to be a tool's. A peer's database makes an event for every page."""
        for path in {top, *self._watch.remove(top)}:
            self.own.remove(path)

    def _take(self) -> dict[str, Traffic]:
        """Many evaluators do the same to the same files, and each gets the events of all. So repeats are skipped."""
        self.has_news = True
        for path, kinds in self._watch.events(lambda: self._was_news):
            self._was_news = bool(kinds & (CREATED | REMOVED))
            if path is None:
                self._has_gaps = True
            elif path.endswith(_BYTECODE):
                self._watch.add(path, OPENED | READ)
            elif kinds & IS_A_FOLDER and kinds & (OPENED | READ):
                self.listed.add(self._tree.name_of(path))
            elif name := self._name_of(path):
                before = self._known_of(name)
                self._note(name, kinds)
                if name in self._tree.entries and not name.endswith(".py"):  # Pythons report what they read
                    self._note_for_the_next_call(name, kinds)
                self._was_news |= self._known_of(name) != before
        self.own.take()
        return self._traffic

    def _known_of(self, name: str) -> object:
        file, for_the_next_call = self._traffic.get(name), self._since_the_end.get(name)
        return file and astuple(file), for_the_next_call and astuple(for_the_next_call)

    def _name_of(self, path: str) -> str | None:
        if path not in self._names:
            if len(self._names) > NAMES_REMEMBERED:
                self._names.clear()
            name = self._tree.name_of(re.sub(rf"{_BYTECODE}(/[^./]+)\.[^/]+\.pyc$", r"\1.py", path))
            self._names[path] = name if self._tree.is_watched(name) else None
        return self._names[path]

    def _note_for_the_next_call(self, name: str, kinds: int) -> None:
        file = self._since_the_end.setdefault(name, Traffic())
        if kinds & OPENED:
            file.is_opened = True
        elif kinds & READ:
            file.is_read_after |= file.is_changed
            file.is_read_first |= not file.is_changed
        else:
            file.is_changed |= kinds != CLOSED_AFTER_WRITING
            file.is_written |= file.is_changed and kinds != MODIFIED

    def _note(self, name: str, kinds: int) -> None:
        file = self._traffic.get(name) or self._traffic.setdefault(name, Traffic())
        if kinds & OPENED:
            file.is_opened = True
        elif kinds & READ:
            file.is_only_found = False
            file.is_opened |= name in self.between and self.between[name].is_opened
            file.is_read_after |= file.is_opened and file.is_changed
            file.is_read_first |= file.is_opened and not file.is_changed
        else:
            was_changed = file.is_changed
            self._note_rename(file, kinds)
            file.is_made |= bool(kinds & CREATED)
            file.is_changed |= kinds != CLOSED_AFTER_WRITING or self._is_new(name)  # a mapping is written unseen
            file.is_written |= file.is_changed and kinds != MODIFIED
            if kinds & CREATED and kinds & IS_A_FOLDER:
                for each in self._files(name, self._add):  # these came before their folder was watched
                    if each not in self._traffic or was_changed:
                        self._traffic[each] = Traffic(True, False, True, True, True, is_only_found=not was_changed)
            if kinds & CREATED and marks_a_tools_folder(os.path.basename(name)):
                self._tree.exempt(os.path.dirname(name))
            if kinds & CREATED and not self._tree.is_watched(name):
                self._names.clear()
                self._traffic = {each: it for each, it in self._traffic.items() if self._tree.is_watched(each)}

    def _note_rename(self, file: Traffic, kinds: int) -> None:
        file.is_a_draft = False
        if kinds == inotify.MOVED_AWAY and file.is_changed:
            self._draft = self._watch.cookie, file
        elif kinds == inotify.MOVED_HERE and self._draft and self._draft[0] == self._watch.cookie:
            self._draft[1].is_a_draft = True

    def _is_new(self, name: str) -> bool:
        with suppress(OSError):
            return os.lstat(self._tree.path_of(name)).st_mtime_ns > self.began_ns
        return False

    def _listing(self) -> Listing:
        """With folders, whose times tell of files that came and went."""
        folders: list[str] = []
        with self.own.without_listings():
            files = self._tree.listing(folders.append)
        for path in folders:
            self.own.add(path)
        return files | {self._tree.name_of(path) or ".": state_of(path + FOLDER) for path in folders}

    def _fill_gaps(self) -> None:
        """Any file may have been read, and its state tells whether it has changed."""
        if self._watch.is_blind:
            changed = changed_between(self._before, self._listing())
        else:
            self._watch_all()
            changed = list(filter(self._is_new, (*self._files(), *self._tree.folders, ".")))
        self.listed.update(self._tree.folders, [""])
        for name in self._tree.entries.keys() - self._traffic.keys():
            self._traffic[name] = Traffic(True, True, is_guessed=True)
        for name in changed:
            if name not in self._traffic or not self._traffic[name].is_changed:
                self._traffic[name] = Traffic(True, False, True, True, True, is_guessed=True)
