"""Watches the declared inputs, which must stay as they were when the run began."""

import os
import posix
import time
from collections.abc import Callable, Iterable
from contextlib import suppress
from operator import attrgetter

from evoring.evaluate.project import contents, snapshot
from evoring.evaluate.project.contents import FOLDER, State, digest, file_clock_ns, state_of
from evoring.evaluate.project.plan import Plan
from evoring.evaluate.watch.inotify import READ, Watch
from evoring.model.search import ProblemSettings

LOOK_S_PER_FILE, ALWAYS_LOOKED_AT = 0.0005, 16  # more declared files are watched, and looked at for 1% of the time
WALK_EVERY_NS = 10**9  # at least, since a walk may have met a passing error
SETTLED_NS = 2 * 10**9  # the coarsest tick of any file system's times

Stamp = tuple[int, ...] | None  # it ends with the time of the last change


def _stamps_of(paths: Iterable[str]) -> dict[str, Stamp]:
    stamps: dict[str, Stamp] = {}
    for path in paths:
        try:
            stamps[path] = _stamp(posix.stat(path))  # `os.stat` is watched
        except OSError:
            stamps[path] = None
    return stamps


_stamp = attrgetter("st_dev", "st_ino", "st_size", "st_mtime_ns", "st_ctime_ns")


class Declared:
    def __init__(self, settings: ProblemSettings, plan: Plan, on_change: Callable[[object, object], None]) -> None:
        """`on_change` gets the state of them all, before and after."""
        self._settings, self._plan, self._on_change = settings, plan, on_change
        self.state: object = None
        self._broken: dict[bytes, tuple[str, ...]] = {}  # by the digest of a state
        self.used: set[str] = set()  # the paths of declared inputs that this evaluation has used
        self._declared_states: set[State | None] = set()
        self._stamps: dict[str, Stamp] = {}  # of all files and folders, while those show every change
        self._looked_ns, self._has_many_files = 0, False
        self._watch: Watch | None = None  # it shows this machine's edits, and which files any process here has read
        self._ever_read: set[str] = set()
        self._mapped: list[str] = []  # declared files that this process reads with no call of the kernel
        self.is_watching, self._next_look = bool(plan.snapshot and settings.inputs), 0.0
        self._declared_places, self._output_places = self._places(settings.inputs), self._places(settings.outputs)

    def _places(self, names: tuple[str, ...]) -> tuple[str, ...]:
        """The prefixes of all paths by which the problem may reach these declared files and folders."""
        paths = [*map(self._settings.path_of, names)]
        paths += [*map(os.path.realpath, paths)]
        return tuple(f"{path}/" for path in paths)

    def enter_worker(self) -> None:
        if self._has_many_files:
            self._watch, self._next_look = Watch(), 0.0
            self._find_mapped()
            self.look()

    def note(self, path: str) -> None:
        if f"{path}/".startswith(self._declared_places) and not f"{path}/".startswith(self._output_places):
            self.used.add(path)

    def look_now(self) -> None:
        self._next_look = 0.0
        self.look()

    def look(self) -> None:
        is_recent = self._stamps and not self._watch and 0 <= file_clock_ns() - self._looked_ns < WALK_EVERY_NS
        if is_recent and _stamps_of(self._stamps) == self._stamps:
            return
        if self.is_watching and self._is_a_look_due():
            paths, self._looked_ns = list[str](), file_clock_ns()
            with suppress(OSError):
                paths += (path for name in self._settings.inputs for path in snapshot.input_paths(self._settings, name))
            if self._watch:
                self._watch.add_all(paths)
            walked, paths = paths, list(filter(os.path.isfile, paths))
            self._has_many_files = len(paths) > ALWAYS_LOOKED_AT
            self._stamps = {} if self._has_many_files else self._settled(walked, paths)
            self._next_look = time.monotonic() + LOOK_S_PER_FILE * len(paths) * self._has_many_files
            if (state := [(path, state_of(path)) for path in paths]) != (before := self.state):
                self.state, self._declared_states = state, {each for _, each in state}
                self._on_change(state if before is None else before, state)

    def _settled(self, walked: list[str], files: list[str]) -> dict[str, Stamp]:
        """What spares the next walks. Empty if anything is so new that a further change might leave the same times."""
        stamps = _stamps_of((*walked, *(f"{path}-wal" for path in files if os.path.lexists(f"{path}-wal"))))
        is_old = all(each and each[-1] < self._looked_ns - SETTLED_NS for each in stamps.values())
        return stamps if is_old else {}

    def _is_a_look_due(self) -> bool:
        changes = self._watch.changes() if self._watch else {}
        if changes is None:
            self._find_mapped()
            return True
        if changes:
            changes = {path: kinds for path, kinds in changes.items() if not f"{path}/".startswith(self._output_places)}
            if not self._ever_read.issuperset(changes):
                self._ever_read.update(changes)
                self._find_mapped()
            if any(kinds & ~READ for kinds in changes.values()):
                return True
        return time.monotonic() >= self._next_look or any(map(self._is_new, {*self.used, *changes, *self._mapped}))

    def _find_mapped(self) -> None:
        declared = (path for path in contents.mapped() if f"{path}/".startswith(self._declared_places))
        self._mapped = [path for path in declared if not f"{path}/".startswith(self._output_places)]

    def _is_new(self, path: str) -> bool:
        """Whether a declared file is not as at the last look. A folder, or a missing file's, is judged by its time."""
        if state := state_of(path):
            return state not in self._declared_states
        while not (state := state_of(path + FOLDER)):
            path = os.path.dirname(path)
        return state[2] >= self._looked_ns

    def broken(self) -> tuple[str, ...] | None:
        """Those that are not the run's. None if one cannot be read."""
        if not self.is_watching:
            return ()
        if (key := digest(self.state, 16)) not in self._broken:
            try:
                found = snapshot.input_digests(self._settings)
            except OSError:
                return None
            self._broken[key] = tuple(contents.differing(found, self._plan.inputs))
        return self._broken[key]
