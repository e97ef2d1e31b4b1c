"""Keeps track of the files that a function reads and that its peers cannot hold to a digest.

A program or native code may have read such a file, or it may keep changing, or be missing. The forks log the state in
which they left each. The search's folder keeps those as *stamps*, and one that no longer fits raises a doubt.
"""

import os
import sys
from collections.abc import Callable, Iterable, Iterator
from contextlib import suppress
from pathlib import Path

from evoring.evaluate import audit
from evoring.evaluate.audit import Use
from evoring.evaluate.contents import (
    CACHED_FROM_BYTES,
    State,
    digest,
    file_clock_ns,
    file_digest,
    on_disk,
    state_of,
    variable_digest,
)
from evoring.evaluate.fingerprints import VOLATILE
from evoring.evaluate.names import Names
from evoring.evaluate.plan import Plan
from evoring.evaluate.programs import Programs
from evoring.model.search import ProblemSettings
from evoring.optimize import logs

Stamps = dict[str, str]  # by a file's name. That of a missing file is empty
ENVIRONMENT = "$"  # stands for all variables, in place of a name
SURE_AFTER = 2  # further evaluations in a row that read a file. After fewer, the reader may have been the user
_MAY_GO = "?"  # follows the stamp of a file that has changed during a call, and so may be the function's own
_STATES, CHANGED = "states-of-files", "changed-files"  # logs
_READS, _WRITES = (Use.READ, Use.UPDATE, Use.CONNECT), (Use.WRITE, Use.APPEND, Use.REPLACE, Use.REMOVE)


class Reads:
    """A fork's watch."""

    def __init__(self, scratch: Path, call_ns: int, settings: ProblemSettings) -> None:
        self._scratch, self._call_ns, self._is_noisy = scratch, call_ns, settings.noisy
        self._names, self._programs = Names(settings, Plan()), Programs.of(settings)
        self._began_ns = 0  # while an evaluation runs
        self._read: set[str] = set()  # by this evaluation, through Python
        self._written: set[str] = set()  # likewise
        self._logged: dict[str, State | None] = {}
        self._streaks: dict[str, int] = {}  # in how many evaluations in a row programs have read each, unchanged
        self._has_copied = False
        audit.listen(self._note)
        self._notice_copies()

    def begin(self) -> None:
        self._began_ns, self._read, self._written, self._has_copied = file_clock_ns(), set(), set(), False
        self._programs.begin()

    def end(self) -> None:
        """Never returns if a noisy evaluation has read changed data, so that its score cannot count."""
        self._began_ns, done = 0, self._programs.done()
        if self._has_copied and not done and ENVIRONMENT not in self._logged:  # otherwise the copy was for a program
            self._log(ENVIRONMENT, None)
        by_programs = (
            {*filter(self._is_old_data, done.read_first), *done.passed & self._logged.keys()} if done else set()
        )
        streaks = {path: self._streaks.get(path, 0) + 1 for path in by_programs - self._read - self._written}
        for path in (self._read | by_programs) - self._written | self._written & self._logged.keys():
            if self._logged.get(path, ()) != (state := state_of(path)):
                was_old = (before := self._logged.get(path)) and before[2] < self._call_ns
                if streaks.pop(path, 0) > SURE_AFTER and was_old and self._is_noisy:
                    logs.hold(self._scratch / CHANGED, [path])
                self._log(path, state)
        self._streaks = streaks

    def _is_old_data(self, path: str) -> bool:
        """A file that has changed during the call may be a log that the user reads."""
        return path in self._logged or bool(
            (state := state_of(path)) and state[2] < self._call_ns and self._is_data(path)
        )

    def _note(self, use: Use, path: str) -> None:
        """A file that is newer than the evaluation is its own work."""
        if self._began_ns and use in _WRITES:
            self._written.add(path)
        elif self._began_ns and use in _READS and self._is_data(path, audit.is_chosen):
            self._read.update([path] * ((state_of(path) or (0, 0, 0))[2] < self._began_ns))

    def _is_data(self, path: str, is_chosen: Callable[[str], bool] = lambda path: True) -> bool:
        """Code has hashes of its own, and what a library finds among settings and caches is no data."""
        if audit.is_installed(path) or path.endswith((".py", ".ipynb")) or not (name := self._names.name_of(path)):
            return False
        return not (self._names.is_machines(path, is_chosen) or self._names.is_hidden(name)) or is_chosen(path)

    def _log(self, path: str, state: State | None) -> None:
        self._logged[path] = state
        name = path if path == ENVIRONMENT else self._names.name_of(path)
        logs.add_texts(self._scratch / _STATES, [f"{_brief(state)} {state[2] if state else 0} {name}"])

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
    """The launcher's record of one call."""

    def __init__(self, scratch: Path, began_ns: int) -> None:
        self._log, self._began_ns = logs.Tail(scratch / _STATES), began_ns
        self.stamps: Stamps = {}
        self._restless: set[str] = set()

    def look(self) -> bool:
        """Whether there is news."""
        texts = self._log.texts()
        for brief, changed_ns, name in (each.split(" ", 2) for each in texts):
            self.stamps[name] = (
                _stamp(name) if name == ENVIRONMENT or brief == _brief(state_of(on_disk(name))) else brief
            )
            if int(changed_ns) >= self._began_ns or not brief:
                self._restless.add(name)
        return bool(texts)

    def end(self) -> None:
        """An evaluation that was cut short may have written the function's own files once more, or made one."""
        self.look()
        self.stamps |= {name: _stamp(name) + _MAY_GO for name in self._restless if state_of(on_disk(name))}


def renewed(stamps: Stamps) -> Stamps:
    """Once any doubt about them has been settled."""
    return {name: each if _fits(name, each) else _stamp(name) for name, each in stamps.items()}


def doubts_about(stamps: Stamps, home: str, outputs: Iterable[str]) -> Iterator[str]:
    """A file that has not moved with the project is looked for from the project's earlier `home`."""
    declared = tuple(os.path.abspath(each) + "/" for each in outputs)
    for name, stamp in stamps.items():
        place = name if name == ENVIRONMENT or not stamp or state_of(on_disk(name)) else os.path.join(home, name)
        if not (f"{os.path.abspath(name)}/".startswith(declared) or _fits(place, stamp)):
            what = "the environment, which the function copies," if name == ENVIRONMENT else f"the file {name}"
            yield f"{what} is not as it was"


def _fits(name: str, stamp: str) -> bool:
    if name == ENVIRONMENT:
        return stamp == _stamp(name)
    if not (state := state_of(on_disk(name))):
        return not stamp or stamp.endswith(_MAY_GO)
    brief, _, contents = stamp.removesuffix(_MAY_GO).partition(":")
    return brief == _brief(state) or bool(contents and _stamp(name).endswith(f":{contents}"))


def _stamp(name: str) -> str:
    """A large file counts by its size and the time of its last write."""
    if name == ENVIRONMENT:
        names = sorted(each for each in os.environ.keys() - VOLATILE if not each.startswith("EVORING_"))
        return variable_digest(name, ascii([(each, os.environ[each]) for each in names]))
    with suppress(OSError):
        if state := state_of(on_disk(name)):
            contents = file_digest(on_disk(name))[:16] if state[0] < CACHED_FROM_BYTES else _brief(state[:2])
            return f"{_brief(state)}:{contents}"
    return _brief(state_of(on_disk(name)))


def _brief(state: tuple[int, ...] | None) -> str:
    return digest(state, 8).hex() if state else ""
