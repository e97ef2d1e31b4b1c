"""What the programs that a function of `minimize` runs have done with files, as inotify shows it.

It covers the working folder, and the files and folders that a command names. It cannot tell which process it was.
"""

import fnmatch
import os
import re
from collections import Counter
from collections.abc import Iterator
from contextlib import suppress
from dataclasses import dataclass, field
from typing import ClassVar

from evoring.evaluate.project.contents import State, file_clock_ns, state_of
from evoring.evaluate.watch import audit
from evoring.evaluate.watch.audit import Unwatched, Use
from evoring.evaluate.watch.inotify import CLOSED_AFTER_WRITING, IS_A_FOLDER, MODIFIED, MOVED_HERE, Watch
from evoring.model.search import ProblemSettings

MOST_FOLDERS = 200  # below each, nearest first
MOST_FILES, MOST_LINKS = 20_000, 1000  # that are looked at one by one
_CLOSED_AFTER_READING = 0x10
_KINDS = _CLOSED_AFTER_READING | CLOSED_AFTER_WRITING | MODIFIED | MOVED_HERE
_BYTECODE = re.compile(r"(.*/)__pycache__/([^./]+)\..*")
_MARKS = {"pyvenv.cfg", "conda-meta", "launcher.lock", "peer.db"}  # of a folder that is a tool's


@dataclass
class Done:
    """During one evaluation."""

    read_first: set[str] = field(default_factory=set)
    passed: set[str] = field(default_factory=set)  # read after a write
    imported: set[str] = field(default_factory=set)  # sources whose bytecode was used
    writes: Counter[str] = field(default_factory=Counter)  # how often each changed file was closed after writing


class Programs:
    _own: ClassVar["Programs | None"] = None

    def __init__(self, settings: ProblemSettings) -> None:
        self._home = settings.path_of(".")
        self._declared = tuple(f"{settings.path_of(each)}/" for each in (*settings.inputs, *settings.outputs))
        self._watch: Watch | None = None
        self._watched: set[str] = set()
        self.found: dict[str, State | None] = {}  # each file, when its folder was first watched
        self._links: dict[str, State | None] = {}  # a folder has no events for the targets of its links
        self._began_ns = 0
        self._done: Done | None = None
        audit.listen(self._note)

    @classmethod
    def of(cls, settings: ProblemSettings) -> "Programs":
        """A process has one, as the kernel allows each user few."""
        cls._own = cls._own or cls(settings)
        return cls._own

    def begin(self) -> None:
        self._began_ns, self._done = file_clock_ns(), None

    def done(self) -> Done | None:
        """None if the evaluation has run no program."""
        if not (self._watch and (done := self._done)):
            return None
        for path, kinds in self._watch.events():
            if not path or kinds & IS_A_FOLDER or f"{path}/".startswith(self._declared):
                continue
            if source := _BYTECODE.fullmatch(path):
                done.imported.add(f"{source[1]}{source[2]}.py")
            elif kinds & _CLOSED_AFTER_READING:
                (done.passed if path in done.writes else done.read_first).add(path)
            else:
                done.writes[path] += bool(kinds & CLOSED_AFTER_WRITING)
        caches = {f"{os.path.dirname(each)}/__pycache__" for each in done.read_first if each.endswith(".py")}
        for cache in filter(os.path.isdir, caches - self._watched):  # a program has just made it
            self._watch_bytecode(self._watch, cache)
            done.imported.update(_BYTECODE.sub(r"\1\2.py", each) for each in _matches(f"{cache}/*.pyc"))
        done.read_first |= done.imported - done.passed
        # Nothing shows whether a new target was read.
        done.read_first.update(link for link, state in self._links.items() if state != state_of(link))
        return done

    def _note(self, use: Use, path: str) -> None:
        if use is Use.RUN and self._began_ns and not self._done:
            self._watch = self._watch or Watch()
            self._add(self._watch, self._home)
            for link in self._links:  # its target may have been replaced
                self._links[link] = state_of(link)
                self._watch.add(link, _KINDS)
            self._watch.changes()
            self._done = Done()
        if self._watch and use in (Use.RUN, Use.PASS, Use.MENTION) and not audit.is_installed(path):
            self._cover(self._watch, path)

    def _cover(self, watch: Watch, word: str) -> None:
        for path in (word, *(() if os.path.dirname(word) in self._watched else _matches(word))):
            is_covered = f"{self._home}/".startswith(os.path.join(path, "")) or os.path.dirname(path) in self._watched
            if not is_covered and os.access(path, os.R_OK) and os.lstat(path).st_ctime_ns < self._began_ns:
                self._add(watch, path)

    def _add(self, watch: Watch, top: str) -> None:
        for path, files in () if top in self._watched else folders_below(top, self._declared):
            self._watched.add(path)
            watch.add(path, _KINDS)
            self._watch_bytecode(watch, f"{path}/__pycache__")
            for name in files[: MOST_FILES - len(self.found)]:
                self._find(os.path.join(path, name))
        self._watched.add(top)

    def _watch_bytecode(self, watch: Watch, cache: str) -> None:
        if os.path.isdir(cache):
            self._watched.add(cache)
            watch.add(cache, _KINDS)

    def _find(self, path: str) -> None:
        self.found[path] = state_of(path)
        if len(self._links) < MOST_LINKS and os.path.islink(path):
            self._links[path] = self.found[path]


def folders_below(top: str, but: tuple[str, ...] = ()) -> Iterator[tuple[str, list[str]]]:
    """With the top, and without those of tools. Each comes with the names of its files."""
    for path in (paths := [top]):  # the list grows
        _, folders, files = next(os.walk(Unwatched(path)), (path, [], []))
        if not f"{path}/".startswith(but) and (path == top or _MARKS.isdisjoint((*folders, *files))):
            yield from [(path, files)] * ("launcher.lock" not in files)
            below = [os.path.join(path, each) for each in sorted(folders) if not each.startswith((".", "__py"))]
            paths += below[: MOST_FOLDERS - len(paths)]


def _matches(word: str) -> list[str]:
    """Some of what a shell may make of an absolute path. Python's `glob` would pass for a listing by the function."""
    if {*"*?["}.isdisjoint(word) or word.count("/") == 1:  # as in /* a comment */
        return [word]
    (above, pattern), found = os.path.split(word), list[str]()
    for folder in _matches(above):
        with suppress(OSError):
            found += [os.path.join(folder, each) for each in fnmatch.filter(os.listdir(Unwatched(folder)), pattern)]
    return found[:MOST_FOLDERS]
