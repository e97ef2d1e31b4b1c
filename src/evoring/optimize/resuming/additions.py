"""Notices data that is added beside a noisy function's outputs.

It looks like one of them, and no noisy score shows the difference. So the forks share a log of the files that they
write, and of those that a folder had when it was first listed. A fork that has read any other file among its data gives
no score, and the caller raises. The names in those folders are kept for the next call.
"""

import os
import sys
from collections.abc import Iterable
from contextlib import suppress
from fnmatch import fnmatchcase
from pathlib import Path
from types import FrameType

from evoring.evaluate.project.contents import digest, file_clock_ns, some_of
from evoring.evaluate.protocol import TRIALS
from evoring.evaluate.watch import audit
from evoring.evaluate.watch.audit import Unwatched, Use
from evoring.model.errors import InvalidInput
from evoring.optimize.resuming import logs
from evoring.optimize.resuming.reads import CHANGED

Listings = dict[str, list[str]]  # the names of files by their *kind*, which is a folder and a suffix, as in data/*.txt
_KNOWN, _KINDS, _ADDED = "known-files", "kinds-of-data", "added-files"  # in the call's scratch folder
_PATTERNS = "patterns"  # likewise
_GLOBS = ("glob", "_glob1"), ("pathlib", "glob")  # functions that keep only the names which match their `pattern`


class Additions:
    """A fork's watch."""

    def __init__(self, scratch: Path, call_ns: int, declared: Iterable[str]) -> None:
        self._scratch, self._call_ns, self._began_ns = scratch, call_ns, 0
        self._declared = tuple(os.path.abspath(each) + "/" for each in (*declared, os.environ.get(TRIALS) or scratch))
        self._kinds: set[str] = set()  # in which it has read a file that is older than the call
        self._listed: dict[str, set[str]] = {}  # the names in each folder, when this evaluation first listed it
        self._new: list[str] = []  # files that this evaluation has read, and cannot have made
        self._known: set[str] = set()  # those of them that the log was found to have
        self._patterns: set[str] = set()  # by which it has listed folders
        self._named: set[str] = set()  # by this evaluation's commands
        self._made: set[str] = set()  # kinds in which programs make files that no command names
        self._settled: set[str] = set()  # kinds that an earlier evaluation with programs has read
        self._runs_programs = False
        audit.listen(self._note)

    def begin(self) -> None:
        self._began_ns, self._runs_programs, self._listed, self._new = file_clock_ns(), False, {}, []
        self._named.clear()

    def end(self) -> None:
        """Never returns if the evaluation has read added data, so that its score cannot count."""
        self._settled |= self._kinds if self._runs_programs else set()
        if new := {path for path in self._new if _kind_of(path) in self._kinds} - self._known:
            known = logs.read(self._scratch / _KNOWN)
            if added := [path for path in new if digest(path, 8) not in known]:
                logs.hold(self._scratch / _ADDED, added)
            self._known |= new

    def _note(self, use: Use, path: str) -> None:
        if use is Use.RUN:
            self._runs_programs = True
        elif f"{path}/".startswith(self._declared) or audit.is_installed(path):
            return
        elif use is Use.PASS:
            self._named.add(path)
        elif use is Use.LIST:
            if (pattern := os.path.join(path, _pattern_of_the_listing())) not in self._patterns:
                self._patterns.add(pattern)
                logs.add_texts(self._scratch / _PATTERNS, [pattern])
            if path not in self._listed:
                self._listed[path] = set(os.listdir(Unwatched(path)))
        elif use in (Use.WRITE, Use.APPEND, Use.REPLACE):
            logs.add(self._scratch / _KNOWN, [digest(path, 8)])
        elif use is Use.READ and os.path.dirname(path) in self._listed and os.path.isfile(path):
            self._note_a_read(path, os.lstat(path).st_ctime_ns)

    def _note_a_read(self, path: str, changed_ns: int) -> None:
        """A new file is a program's own if a command names it, or if it has made such from the start."""
        (folder, name), kind = os.path.split(path), _kind_of(path)
        is_new = self._runs_programs and changed_ns >= self._began_ns
        if is_new and path not in self._named and kind not in self._settled:
            self._made.add(kind)
        if name not in self._listed[folder] or (is_new and (path in self._named or kind in self._made)):
            logs.add(self._scratch / _KNOWN, [digest(path, 8)])
        elif changed_ns > self._call_ns:
            self._new.append(path)
        elif kind not in self._kinds:
            self._kinds.add(kind)
            if kind not in logs.texts_in(self._scratch / _KINDS):  # a file that is only touched later is no addition
                logs.add(
                    self._scratch / _KNOWN, [digest(os.path.join(folder, each), 8) for each in self._listed[folder]]
                )
                logs.add_texts(self._scratch / _KINDS, [kind])


def refuse_any(scratch: Path) -> None:
    """In the caller."""
    added, changed = (sorted(set(map(os.path.relpath, logs.texts_in(scratch / log)))) for log in (_ADDED, CHANGED))
    if added:
        what, remedy = f"{_kind_of(added[0])} changed during the search, as {some_of(added)} came", "take it away"
    elif changed:
        what, remedy = f"{some_of(changed)} changed during the search", "restore the data"
    else:
        return
    raise InvalidInput(
        f"{what}. No score from after that was kept: {remedy}, and the same call resumes. If the function writes it, "
        "list it in `outputs`"
    )


def listings(scratch: Path, earlier: Listings) -> Listings:
    """At the end of a call, without what was refused."""
    added = set(map(os.path.relpath, logs.texts_in(scratch / _ADDED)))
    kinds = {*earlier, *map(os.path.relpath, logs.texts_in(scratch / _KINDS))}
    return {kind: sorted(map(os.path.basename, _files_of(kind) - added)) for kind in sorted(kinds)}


def new_kinds(scratch: Path) -> logs.Tail:
    return logs.Tail(scratch / _KINDS)


def after_a_kill(scratch: str, earlier: Listings) -> Listings:
    """Adds the files that a killed call knew, if its scratch folder is still there. Otherwise they raise a doubt."""
    if not (scratch and os.access(scratch, os.R_OK)):
        return earlier
    known = logs.read(Path(scratch, _KNOWN))

    def names(kind: str) -> list[str]:
        own = (path for path in _files_of(kind) if digest(os.path.abspath(path), 8) in known)
        return sorted({*earlier.get(kind, ()), *map(os.path.basename, own)})

    return {kind: names(kind) for kind in {*earlier, *map(os.path.relpath, logs.texts_in(Path(scratch, _KINDS)))}}


def patterns(scratch: Path, kinds: Listings, earlier_kinds: Listings, earlier: Listings) -> Listings:
    """For each kind, all patterns by which its folder has been listed. Where that is unknown, any name may count."""
    used = [os.path.split(os.path.relpath(each)) for each in logs.texts_in(scratch / _PATTERNS)]

    def of(kind: str) -> list[str]:
        before = earlier.get(kind, ["*"]) if kind in earlier_kinds else []
        return sorted({*before, *(pattern for folder, pattern in used if folder == os.path.dirname(kind))}) or ["*"]

    return {kind: of(kind) for kind in kinds}


def _pattern_of_the_listing() -> str:
    frame: FrameType | None = sys._getframe()
    while frame and audit.is_installed(frame.f_code.co_filename):
        if (frame.f_globals.get("__name__"), frame.f_code.co_name) in _GLOBS:
            pattern = frame.f_locals.get("pattern")
            return pattern if isinstance(pattern, str) and "/" not in pattern else "*"
        frame = frame.f_back
    return "*"


def since(earlier: Listings, listed_by: Listings, outputs: Iterable[str]) -> list[str]:
    """The files that have come between two calls, and that the function's patterns would have found."""

    def is_new(kind: str, name: str) -> bool:
        return name not in known[kind] and any(fnmatchcase(name, each) for each in listed_by.get(kind, ["*"]))

    declared = tuple(os.path.abspath(each) + "/" for each in outputs)
    known = {kind: set(names) for kind, names in earlier.items()}
    added = (path for kind in known for path in _files_of(kind) if is_new(kind, os.path.basename(path)))
    return sorted(path for path in added if not f"{os.path.abspath(path)}/".startswith(declared))


def _kind_of(path: str) -> str:
    return os.path.join(os.path.dirname(path), "*" + os.path.splitext(path)[1])


def _files_of(kind: str) -> set[str]:
    with suppress(FileNotFoundError, NotADirectoryError):
        paths = (os.path.join(os.path.dirname(kind), name) for name in os.listdir(os.path.dirname(kind) or "."))
        return {path for path in paths if _kind_of(path) == kind and os.path.isfile(path)}
    return set()
