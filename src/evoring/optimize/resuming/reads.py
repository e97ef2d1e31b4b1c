"""Keeps track of the files that a function reads and that its peers cannot hold to a digest.

A program or native code may have read such a file, or it may keep changing, or be missing. The forks log a *stamp* of
each. The search's folder keeps the first, and one that no longer fits raises a doubt. Only the stamp of a *restless*
file, which may be the function's own, follows its changes.
"""

import itertools
import os
import sys
from collections import deque
from collections.abc import Callable, Container, Iterable, Iterator
from contextlib import suppress
from pathlib import Path
from typing import NoReturn

from evoring.evaluate.project.contents import (
    CACHED_FROM_BYTES,
    State,
    digest,
    file_clock_ns,
    file_digest,
    on_disk,
    state_of,
    variable_digest,
)
from evoring.evaluate.project.plan import Plan
from evoring.evaluate.watch import audit
from evoring.evaluate.watch.audit import Use
from evoring.evaluate.watch.fingerprints import VOLATILE
from evoring.evaluate.watch.names import Names
from evoring.evaluate.watch.programs import Programs
from evoring.model.search import ProblemSettings
from evoring.optimize.resuming import logs
from evoring.optimize.resuming.natives import Natives, Used

Stamps = dict[str, str]  # by a file's name. That of a missing file is empty
ENVIRONMENT = "$"  # stands for all variables, in place of a name
TRIES = 3  # of one evaluation, which all read a changed file. After fewer, the reader may have been the user
MOST_STAMPS = 2000  # from then on, files that only native code reads get none
LAST_WRITE_NS = 2_000_000_000  # an evaluation may write for so long after the launcher's last sign of life
_RESTLESS = "?"  # follows the stamp of such a file, which may also go
_STATES, _MODULES, CHANGED = "states-of-files", "states-of-modules", "changed-files"  # logs
_UNUSED = Used(set(), set(), set(), set())
_READS, _WRITES = (Use.READ, Use.UPDATE, Use.CONNECT), (Use.WRITE, Use.APPEND, Use.REPLACE, Use.REMOVE)


class Reads:
    """A fork's watch."""

    def __init__(self, scratch: Path, call_ns: int, settings: ProblemSettings) -> None:
        self._scratch, self._call_ns, self._is_noisy = scratch, call_ns, settings.noisy
        self._names, self._programs = Names(settings, Plan()), Programs.of(settings)
        self._began_ns = 0  # while an evaluation runs
        self._read: set[str] = set()  # by this evaluation, through Python
        self._written: set[str] = set()  # likewise
        self._opened: set[str] = set()  # all that Python itself has read, which a database is not
        self._natives = Natives(scratch, settings.path_of(".")) if settings.noisy else None
        self.was_overtaken = self._has_been_overtaken = self.had_children = False
        self._recent = deque[dict[str, State | None]](maxlen=TRIES)  # what programs have read
        self._shared, self._modules = Stamper(scratch), Stamper(scratch, _MODULES)
        self._callers_modules = {audit.variables_of(each).get("__file__") for each in list(sys.modules.values())}
        self._by_programs: set[str] = set()  # held files that were read while programs ran
        self._imported: set[str] = set()  # by this evaluation's programs
        self._has_copied = self._has_forked = False
        os.register_at_fork(after_in_parent=lambda: setattr(self, "_has_forked", True))
        audit.listen(self._note)
        self._notice_copies()

    def begin(self) -> None:
        self._began_ns, self._read, self._written, self._has_copied = file_clock_ns(), set(), set(), False
        self._opened, self._has_forked, audit.has_passed_variables = set(), False, False
        self._programs.begin()
        if self._natives:
            self._natives.begin()

    def end(self) -> list[str]:
        """Gives the changed data that a noisy evaluation may have read unseen by Python. Its score must not count."""
        return self._changed_data() + (self._changed_modules() if self._is_noisy else [])

    def _changed_data(self) -> list[str]:
        """A file that changes behind its first reader may be a log, or data. Then the evaluation `was_overtaken`, and a
        repeat is right for both. Since a log does that each time, it holds only once.
        """
        self._began_ns, done, self.was_overtaken = 0, self._programs.done(), False
        used = self._natives.used() if self._natives else _UNUSED
        written = self._written | used.written
        if not (done or self._has_copied or self._has_forked or self._read or written or used.read):
            return self._unless_own([])
        self._shared.look()
        if self._has_copied and not audit.has_passed_variables and ENVIRONMENT not in self._shared.stamps:
            self._shared.add({ENVIRONMENT: ""})
        self.had_children = bool(self._has_forked or done)
        if self._natives and self.had_children and any(map(self._is_held, used.changed)):
            self._natives.lose_track()  # a child may have written for it
        natively = used.read - self._opened - written
        held = set(filter(self._is_held, natively))
        for path in (self._read - held) | written:
            self._log_a_use(path, path in written)
        unseen = (done.read_first | done.passed) - self._read - written if done else set()
        only_natively = held - self._by_programs
        self._by_programs.update(filter(self._is_held, unseen - used.changed))
        unseen |= {*held, *itertools.islice(natively - held, max(0, MOST_STAMPS - len(self._shared.stamps)))}
        self._imported = done.imported if done else set()
        self._recent.append({path: state_of(path) for path in unseen})
        overtaken = used.overtaken & natively
        for path in done.read_first & done.writes.keys() & unseen & self._programs.found.keys() if done else ():
            overtaken.update([path] * (not self._is_new(self._programs.found[path])))
        if self._is_noisy and not self._has_been_overtaken:
            self.was_overtaken = self._has_been_overtaken = any(map(self._is_data, overtaken))
        changed = self._unless_own([path for path in unseen if self._has_changed(path)], only_natively)
        return changed if self._is_noisy else []

    def _unless_own(self, changed: list[str], read_natively: Container[str] = ()) -> list[str]:
        """A fork logs a native library's write only at the end of its evaluation, so it may yet own up to one."""

        def left() -> list[str]:
            self._shared.look()
            return list(filter(self._is_held, changed))

        if self._natives:
            self._natives.end()
            own = [path for path in changed if path in read_natively]
            for path in own if own and not self._natives.have_all_logged(lambda: bool(left())) else ():
                self._log_a_use(path, is_written=True)
        return changed and left()

    def _is_held(self, path: str) -> bool:
        return not _is_restless(self._shared.stamps.get(self._names.name_of(path) or "", ""))

    def refuse(self, changed: list[str]) -> NoReturn:
        logs.hold(self._scratch / CHANGED, changed)

    def _log_a_use(self, path: str, is_written: bool) -> None:
        """A file is restless if the function writes it, if it is new, or once it has changed twice."""
        if not (name := self._names.name_of(path)):
            return
        first, latest = self._shared.stamps.get(name), self._shared.latest.get(name, "")
        if first is None and (path in self._written or path not in self._read):
            return
        stamp = _stamp(path, latest)
        is_new = self._is_new(state_of(path))
        is_restless = not (_are_same(first, latest) or _are_same(latest, stamp)) if first else is_new
        mark = _RESTLESS * (is_restless or is_written)
        if first is None or stamp != latest or not first.endswith(mark):
            self._shared.add({name: stamp + mark})

    def _has_changed(self, path: str) -> bool:
        """For a file that some process has read."""
        if not (name := self._names.name_of(path)):
            return False
        if (first := self._shared.stamps.get(name)) is None:
            if state_of(path) and self._is_no_log(path) and (self._is_data(path) or self._is_programs_code(path)):
                self._shared.add({name: _stamp(path)})
        elif not _is_restless(first):
            if (stamp := _stamp(path, latest := self._shared.latest[name])) != latest:
                self._shared.add({name: stamp})
            return not _are_same(first, stamp)
        return False

    def _is_programs_code(self, path: str) -> bool:
        """The user reads and edits sources all the time, so it takes the use of bytecode, or a read each time."""
        if not (self._is_noisy and audit.hides_pythons and path.endswith(".py")) or audit.is_installed(path):
            return False
        is_used = path in self._imported or sum(path in each for each in self._recent) == TRIES
        return is_used and path not in self._opened

    def _changed_modules(self) -> list[str]:
        """The peers pass over what the caller has imported, as its forks have that. A child Python imports it anew."""
        self._modules.look()
        if new := audit.modules - self._modules.stamps.keys():
            audit.modules.difference_update(new)
            self._modules.add({path: _stamp(path) for path in new & self._callers_modules})
            self._modules.look()
        return [path for path, stamp in self._modules.stamps.items() if not _fits(path, stamp)]

    def _is_no_log(self, path: str) -> bool:
        """It is older than the call, or it was so and has come to rest while evaluations keep reading it."""
        state = state_of(path)
        is_at_rest = [each.get(path) for each in self._recent] == [state] * TRIES
        return not self._is_new((is_at_rest and self._programs.found.get(path)) or state)

    def _is_new(self, state: State | None) -> bool:
        return bool(state and state[2] >= self._call_ns)

    def _note(self, use: Use, path: str) -> None:
        """A file that is newer than the evaluation is its own work."""
        if self._began_ns and use in (Use.READ, Use.UPDATE):
            self._opened.add(path)
        if self._began_ns and use in _WRITES:
            self._written.add(path)
        elif self._began_ns and use in _READS and self._is_data(path, audit.is_chosen):
            self._read.update([path] * ((state_of(path) or (0, 0, 0))[2] < self._began_ns))

    def _is_data(self, path: str, is_chosen: Callable[[str], bool] = lambda path: True) -> bool:
        """Code has hashes of its own, and what a library finds among settings and caches is no data."""
        if audit.is_installed(path) or path.endswith((".py", ".ipynb")) or not (name := self._names.name_of(path)):
            return False
        return not (self._names.is_machines(path, is_chosen) or self._names.is_hidden(name)) or is_chosen(path)

    def _notice_copies(self) -> None:
        """No read from a copy of `os.environ` can be seen."""
        kind, plain = type(os.environ), type(os.environ).__iter__

        def names(environment: "os._Environ[str]") -> Iterator[str]:
            frame = sys._getframe(1)
            while frame.f_back and frame.f_code.co_filename.startswith("<frozen "):
                frame = frame.f_back
            self._has_copied |= not audit.is_installed(frame.f_code.co_filename)
            return plain(environment)

        kind.__iter__ = names  # type: ignore[method-assign]


class Stamper:
    """The log of one call, as the launcher or a fork has read it."""

    def __init__(self, scratch: Path, name: str = _STATES) -> None:
        self._log, self._tail = scratch / name, logs.Tail(scratch / name)
        self.stamps: Stamps = {}
        self.latest: Stamps = {}

    def add(self, stamps: Stamps) -> None:
        logs.add_texts(self._log, (f"{stamp} {name}" for name, stamp in stamps.items()))

    def look(self) -> bool:
        """Whether there is news."""
        texts = self._tail.texts()
        for stamp, name in (each.split(" ", 1) for each in texts):
            self.latest[name] = stamp.removesuffix(_RESTLESS)
            first = self.stamps.setdefault(name, _stamp(name) if name == ENVIRONMENT else stamp)
            if stamp != first and (_is_restless(first) or stamp.endswith(_RESTLESS)):
                self.stamps[name] = self.latest[name] + _RESTLESS
        return bool(texts)


def as_left(stamps: Stamps, alive_ns: int) -> Stamps:
    """An evaluation that was cut short at about that time may have written a restless file once more, or made one."""
    states = {name: state_of(on_disk(name)) for name, stamp in stamps.items() if _is_restless(stamp)}
    left = (name for name, state in states.items() if state and state[2] <= alive_ns + LAST_WRITE_NS)
    return stamps | {name: _stamp(name) + _RESTLESS for name in left}


def renewed(stamps: Stamps) -> Stamps:
    """Once any doubt about them has been settled."""
    marks = {name: _RESTLESS * each.endswith(_RESTLESS) for name, each in stamps.items() if not _fits(name, each)}
    return stamps | {name: _stamp(name) + mark for name, mark in marks.items()}


def doubts_about(stamps: Stamps, home: str, outputs: Iterable[str]) -> Iterator[str]:
    """A file that has not moved with the project is looked for from the project's earlier `home`."""
    declared = tuple(os.path.abspath(each) + "/" for each in outputs)
    for name, stamp in stamps.items():
        place = name if name == ENVIRONMENT or not stamp or state_of(on_disk(name)) else os.path.join(home, name)
        if not (f"{os.path.abspath(name)}/".startswith(declared) or _fits(place, stamp)):
            what = "the environment, which the function copies," if name == ENVIRONMENT else f"the file {name}"
            yield f"{what} is not as it was"


def _is_restless(stamp: str) -> bool:
    """A missing file may yet be made by the function."""
    return not stamp or stamp.endswith(_RESTLESS)


def _fits(name: str, stamp: str) -> bool:
    now = _stamp(name, plain := stamp.removesuffix(_RESTLESS))
    return _are_same(plain, now) if now else _is_restless(stamp)


def _are_same(one: str, other: str) -> bool:
    """By the file's state, or else by its contents."""
    return any(map(str.__eq__, one.split(":"), other.split(":")))


def _stamp(name: str, known: str = "") -> str:
    """A large file counts by its size and the time of its last write. One whose state is `known` is not read."""
    if name == ENVIRONMENT:
        names = sorted(each for each in os.environ.keys() - VOLATILE if not each.startswith("EVORING_"))
        return variable_digest(name, ascii([(each, os.environ[each]) for each in names]))
    with suppress(OSError):
        if state := state_of(on_disk(name)):
            if known.startswith(_brief(state)):
                return known
            contents = file_digest(on_disk(name))[:16] if state[0] < CACHED_FROM_BYTES else _brief(state[:2])
            return f"{_brief(state)}:{contents}"
    return _brief(state_of(on_disk(name)))


def _brief(state: tuple[int, ...] | None) -> str:
    return digest(state, 8).hex() if state else ""
