"""The copy in which one worker calls the problem.

A worker that replaces another goes on in a copy that is free, as a restarted script would. A fresh one each time would
cost each failure a copy, and fill the disk with the scratch files that must be kept.
"""

import fcntl
import fnmatch
import itertools
import os
import stat
from contextlib import closing, suppress
from pathlib import Path

import msgspec

from evoring.evaluate.isolation import copying, leftovers
from evoring.evaluate.isolation.lacking import LackingFiles
from evoring.evaluate.isolation.stale import StaleOutputs
from evoring.evaluate.isolation.tidying import Tidier
from evoring.evaluate.project.plan import Plan
from evoring.evaluate.project.privacy import lack_in_words
from evoring.evaluate.watch import audit
from evoring.evaluate.watch.audit import Unwatched, Use
from evoring.evaluate.watch.ledger import Ledger
from evoring.evaluate.watch.names import HIDDEN
from evoring.evaluate.watch.working_folder import HELD, STALE, Kind, Verdict, WorkingFolder
from evoring.model.errors import InvalidInput
from evoring.model.search import TIDIED, ProblemSettings

_LEFT_OUT = (
    "the problem reads {}, which the snapshot leaves out, and so its isolated copy lacks. List it in `inputs` under "
    "[problem], or set `isolated = false` there"
)
_REWRITTEN = (
    "each load of the problem writes {} anew, while other evaluators may read it. Write it in the working folder, or "
    "only if it is missing, or write a draft and rename it"
)
_ABOVE = (
    "the problem uses {}, but its isolated copy does not lie beside the project. Give that path in full, or list it in "
    "`inputs` or `outputs` under [problem]"
)
_BYPASSED = (
    "the problem uses {}, which is in the project and not in its isolated copy. Give a relative path, or one from "
    "`__file__`"
)


class OwnCopy(WorkingFolder):
    def __init__(self, settings: ProblemSettings, plan: Plan) -> None:
        super().__init__()
        assert plan.copies
        self._plan, self._homes = plan, tuple(map(os.fsdecode, plan.copies.homes))
        try:
            self.root = _take(settings, plan, Path(os.fsdecode(plan.ledger)))
            self._tidier = Tidier(settings, plan, self.root) if settings.isolated == TIDIED else None
        except OSError as error:
            raise InvalidInput(f"cannot make an evaluator's copy of the project: {error}") from None
        self.path = self._tidier.path if self._tidier else str(self.root)
        self._inside, self._pid = f"{self.path}/", os.getpid()
        self._above = (f"{os.path.dirname(self.path)}/",) * plan.copies.lies_apart
        self._stale = StaleOutputs(self.path, plan, ledger := Ledger(os.fsdecode(plan.ledger)))
        self._kind: Kind | None = None  # of the call under way
        self._held_for = ""
        self._before_load: dict[str, os.stat_result] = {}  # files outside that the load may write
        self._rewritten: set[str] = set()
        self._lacking = LackingFiles(self.path, plan, ledger)
        audit.listen_to_stat(self._note_look)

    def begin(self, kind: Kind, subject: bytes) -> None:
        self._kind = kind
        self._stale.begin_call()

    def real(self, path: str) -> str:
        return self._tidier.real(path) if self._tidier else path

    def note(self, use: Use, path: str) -> None:
        self.runs_programs |= use is Use.RUN
        if path.startswith(self._inside):
            name = path.removeprefix(self._inside)
            if self._kind and os.getpid() == self._pid and not (self._tidier and path in self._tidier.sources):
                self._stale.note(use, name)
                self._lacking.note(use, name)
        elif path.startswith(self._above) and not HIDDEN.search(name := os.path.relpath(path, self.path)):
            if name != "." and (use is not Use.PASS or self._is_above_the_project(name)):
                self._held_for = _ABOVE.format(_printable(name))
        elif path in self._rewritten and use in (Use.READ, Use.PASS, Use.MENTION):
            self._held_for = _REWRITTEN.format(_printable(path))
        elif use not in (Use.QUOTE, Use.MAKE) and not self._tidier:
            for home in self._homes:
                if path == home or (path.startswith(f"{home}/") and path[len(home) + 1 :] in self._plan.files):
                    self._held_for = _BYPASSED.format(_printable(path))

    def _is_above_the_project(self, word: str) -> bool:
        """A command may also mean it from a subfolder, as in `cd build; ../solver`."""
        with suppress(OSError):
            names = os.listdir(Unwatched(os.path.dirname(os.fsdecode(self._plan.project))))
            return bool(fnmatch.filter(names, word.removeprefix("../").partition("/")[0]))
        return False

    def _note_look(self, path: str) -> None:
        if self._kind and path.startswith(self._inside):
            self._lacking.note(Use.READ, path.removeprefix(self._inside))

    def note_preparation(self, use: Use, path: str) -> None:
        """A load takes no turn, so it must not rewrite a file that evaluations share."""
        if use in (Use.WRITE, Use.PASS, Use.MENTION) and not path.startswith(self._inside):
            with suppress(OSError, ValueError):
                self._before_load.setdefault(path, os.stat(path))

    def look(self) -> None:
        """Nobody edits a copy."""

    def end(self, has_failed: bool) -> Verdict | None:
        if self._kind is None or os.getpid() != self._pid:
            return None
        kind, self._kind, lacking = self._kind, None, self._lacking.end_call(has_failed)
        stale = self._stale.end_call(kind is Kind.EVALUATION)
        if self._tidier:
            with audit.paused():
                self._tidier.keep_as_loaded() if kind is Kind.LOAD else self._tidier.tidy()
        if kind is Kind.LOAD:
            self._rewritten = {path for path, before in self._before_load.items() if _is_rewritten(path, before)}
        if self._held_for:
            return Verdict(True, HELD + self._held_for)
        if self._tidier and lacking in self._plan.private:
            return Verdict(True, HELD + lack_in_words([_printable(lacking)]))
        if lacking:
            return Verdict(True, HELD + _LEFT_OUT.format(_printable(lacking)))
        return Verdict(True, STALE.format(_printable(stale)), is_a_failure=True) if stale else None

    def pinned_name(self, path: str) -> None:
        return None


def _is_rewritten(path: str, before: os.stat_result) -> bool:
    """In place. A log grows, and a draft that is renamed is another file."""
    with suppress(OSError):
        now = os.stat(path)
        is_alike = stat.S_ISREG(now.st_mode) and now.st_ino == before.st_ino and now.st_size == before.st_size > 0
        return is_alike and now.st_mtime_ns != before.st_mtime_ns
    return False


def _printable(name: str) -> str:
    return name if name.isprintable() else ascii(name)


def _take(settings: ProblemSettings, plan: Plan, records: Path) -> Path:
    """The first copy that is free, or a new one. The locks last as long as this process and its forks."""
    records.mkdir(0o700, exist_ok=True)
    fcntl.flock(os.open(records / leftovers.LOCK, os.O_RDWR | os.O_CREAT, 0o600), fcntl.LOCK_SH)
    for number in itertools.count():
        copy, record = leftovers.copy_of(records, number), records / f"{number}.placed"
        lock = os.open(records / f"{number}.lock", os.O_RDWR | os.O_CREAT, 0o600)
        with suppress(BlockingIOError):
            fcntl.flock(lock, fcntl.LOCK_EX | fcntl.LOCK_NB)
            if not os.path.lexists(copy):
                _make(settings, plan, draft := leftovers.copy_of(records, f"{number}.draft"), record)
                return draft.rename(copy)
            if record.exists() and leftovers.is_own_folder(copy):
                for pipe in filter(leftovers.is_a_pipe, leftovers.files_in(copy)):
                    pipe.unlink()  # or a problem that makes one for its solver could never start again
                return copy
        os.close(lock)
    raise AssertionError


def _make(settings: ProblemSettings, plan: Plan, draft: Path, record: Path) -> None:
    assert plan.copies
    links, inputs = plan.copies.links, plan.copies.inputs
    leftovers.remove_draft(draft)
    draft.mkdir(0o700)
    try:
        if settings.isolated == TIDIED:
            with closing(Tidier(settings, plan, draft)) as tidier:
                files = {os.path.relpath(f"{tidier.path}/{name}", draft): each for name, each in plan.files.items()}
        else:
            files = {name: each for name, each in plan.files.items() if not (links and copying.is_under(name, links))}
            copying.copy_files(Path(os.fsdecode(plan.store)), files, draft)
            copying.copy_inputs(settings, inputs, draft)
            copying.make_links(links, draft)
            copying.require_inputs(settings, inputs, plan.inputs, draft)
        names = {path: path.relative_to(draft) for path in leftovers.files_in(draft)}
        placed = {bytes(n): (leftovers.identity_of(path), files.get(str(n), "")) for path, n in names.items()}
        record.write_bytes(msgspec.msgpack.encode(placed))
    except BaseException:
        leftovers.remove_draft(draft)
        raise
