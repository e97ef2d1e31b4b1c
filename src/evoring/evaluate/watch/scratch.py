"""Reports evaluations that pass data through a file that another worker also uses; see `clashes`.

Data may pass through a file that an evaluation writes and then has read, and through one that is written during the
evaluation and that it reads or names to a program. A log to which it appends is no such file.

The first worker on a machine to use a file *claims* it, by listening on an abstract socket named after it. Any other
connects instead, which tells both.
"""

import errno
import os
import select
import socket
import stat
import time
from contextlib import nullcontext, suppress

from evoring.evaluate.checks.clashes import REMEDY
from evoring.evaluate.project.contents import digest, file_clock_ns, own_cache
from evoring.evaluate.project.plan import given_plan
from evoring.evaluate.watch import audit
from evoring.evaluate.watch.audit import Use
from evoring.evaluate.watch.names import is_checkpoint, portable_name
from evoring.evaluate.watch.programs import Programs
from evoring.evaluate.watch.turns import Turns
from evoring.model.search import ProblemSettings

MOST_FILES = 256  # of each kind, in one evaluation
MOST_CLAIMS = 32


class _Evaluation:
    """What one evaluation has done with files."""

    def __init__(self, began_ns: int) -> None:
        self._began_ns = began_ns
        self._written: set[str] = set()
        self._in_place: set[str] = set()  # those of them that were not renamed to their name
        self._logs: set[str] = set()
        self._named: set[str] = set()
        self._passed: set[str] = set()

    def note(self, use: Use, path: str) -> None:
        if use is Use.READ and (path in self._written or self._is_new(path)):
            _add(self._passed, path)
        elif use is Use.APPEND:
            _add(self._logs, path)
        elif use in (Use.WRITE, Use.UPDATE, Use.REPLACE):
            _add(self._written, path)
            if use is not Use.REPLACE:
                _add(self._in_place, path)
        elif use is Use.RUN:
            self._passed |= self._written
        elif use is Use.PASS and os.path.isfile(path):
            _add(self._named, path)

    def passages(self) -> list[str]:
        """At the end. Linux notes the first read after each write, which shows those of native code."""
        if not (self._written or self._passed or self._named):
            return []
        read = {path for path in set(self._in_place) if self._is_new(path, "st_atime_ns")}
        paths = (self._passed | read | set(filter(self._is_new, set(self._named)))) - (self._logs - self._written)
        # A folder that is gone is mostly a temporary one, but may have a fixed name.
        return sorted(paths, key=lambda path: (not os.path.isdir(os.path.dirname(path)), path))[:MOST_CLAIMS]

    def _is_new(self, path: str, clock: str = "st_mtime_ns") -> bool:
        with suppress(OSError, ValueError):
            status = os.stat(path)
            return stat.S_ISREG(status.st_mode) and self._began_ns <= getattr(status, clock) <= time.time_ns()
        return False


class Scratch:
    def __init__(self) -> None:
        self._began_ns = 0  # while an evaluation runs
        self._use: _Evaluation | None = None  # once it has used a file
        self._claims: dict[str, socket.socket | None] = {}  # the latest last; None: another worker has it
        self._home = os.getcwd()
        audit.listen(self._note)

    def begin(self) -> None:
        self._began_ns, self._use = file_clock_ns(), None

    def shared(self) -> tuple[str, ...]:
        """Ends an evaluation. The names are quoted."""
        use, self._use, self._began_ns = self._use, None, 0
        if not (paths := use and use.passages()):
            return ()
        return tuple(ascii(portable_name(path, self._home)) for path in paths if self._is_shared(path))

    def _is_shared(self, path: str) -> bool:
        try:
            self._claims[path] = claim = self._claims.pop(path) if path in self._claims else _claim(path)
        except (OSError, ValueError):  # as when descriptors have run out
            return False
        if len(self._claims) > MOST_CLAIMS and (oldest := self._claims.pop(next(iter(self._claims)))):
            oldest.close()
        return claim is None or _has_callers(claim)

    def _note(self, use: Use, path: str) -> None:
        if self._began_ns:
            self._use = self._use or _Evaluation(self._began_ns)
            self._use.note(use, path)


class NoisyScratch(Scratch):
    """No repeat of a noisy function shows a clash. So its evaluations take turns for as long as they share a file."""

    def __init__(self, settings: ProblemSettings, has_a_snapshot: bool) -> None:
        """With a snapshot, the working folder has its own lock and its own judge. Then this covers only the rest."""
        super().__init__()
        self._outputs = tuple(f"{settings.path_of(name)}/" for name in settings.outputs)
        self._outputs += (f"{self._home}/",) * has_a_snapshot
        self._turns = Turns(_lock_for(settings) if has_a_snapshot else self._home)
        self._needs_a_turn = self._has_told = False
        self._programs = None if has_a_snapshot else Programs.of(settings)
        self._passed_alone: set[str] = set()  # the files through which programs have passed data in a turn
        self._has_own_names = False  # they have been seen to rewrite a file whose name is new each time

    def begin(self) -> None:
        self._turns.enter(self._needs_a_turn, nullcontext)
        if self._programs:
            self._programs.begin()
        super().begin()

    def end(self) -> bool:
        """Whether the evaluation counts."""
        if not self._began_ns:
            return True
        names = self.shared() or self._shared_by_programs()
        had_a_turn, self._needs_a_turn = self._needs_a_turn, bool(names)
        self._turns.leave()
        if names and had_a_turn and not self._has_told:
            self._has_told = True
            with suppress(OSError):
                os.write(2, f"evoring: evaluations take turns, as they share {names[0]}. {REMEDY}.\n".encode())
        return had_a_turn or not names

    def _shared_by_programs(self) -> tuple[str, ...]:
        """A clash takes two writes and a read. Only in a turn is it certain whose they were."""
        if not (done := self._programs and self._programs.done()):
            return ()
        passed = {path for path in done.passed if not is_checkpoint(path)}
        paths = {path for path in passed if done.writes[path] > 1}
        if self._needs_a_turn:
            self._has_own_names |= bool(self._passed_alone and paths - self._passed_alone)
            paths = passed & (self._passed_alone or passed)
            self._passed_alone |= passed if len(self._passed_alone) < MOST_FILES else set()
        elif self._has_own_names:
            paths &= self._passed_alone
        return tuple(ascii(portable_name(path, self._home)) for path in sorted(paths))

    def _is_shared(self, path: str) -> bool:
        return not f"{path}/".startswith(self._outputs) and super()._is_shared(path)

    def _note(self, use: Use, path: str) -> None:
        """A file is claimed before it is written, so that even the first evaluation to end knows of the others."""
        super()._note(use, path)
        if self._began_ns and use in (Use.WRITE, Use.UPDATE, Use.REPLACE) and not is_checkpoint(path):
            self._is_shared(path)


def _lock_for(settings: ProblemSettings) -> str:
    """A folder that all evaluators of a project find on this machine. Without a cache, only those of its run do."""
    folder = os.path.join(own_cache(), "turns", digest(os.path.realpath(settings.path_of(".")), 8).hex())
    with suppress(OSError):
        os.makedirs(folder, 0o700, exist_ok=True)
        return folder
    return os.fsdecode(given_plan().store)


def _add(paths: set[str], path: str) -> None:
    if len(paths) < MOST_FILES and not is_checkpoint(path):
        paths.add(path)


def _claim(path: str) -> socket.socket | None:
    name = f"\0evoring-{os.getuid()}-{digest(os.path.realpath(path), 16).hex()}"
    claim = socket.socket(socket.AF_UNIX, socket.SOCK_STREAM | socket.SOCK_NONBLOCK)
    try:
        claim.bind(name)
    except OSError as error:
        with claim:
            if error.errno != errno.EADDRINUSE:
                raise
            claim.connect_ex(name)
        return None
    claim.listen()
    return claim


def _has_callers(claim: socket.socket) -> bool:
    callers = select.poll()
    callers.register(claim, select.POLLIN)
    return bool(callers.poll(0))
