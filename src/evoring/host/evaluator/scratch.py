"""Evaluations that share a scratch file take turns, and no outcome of one that another has disturbed counts.

A *scratch file* passes data within one evaluation. The evaluation writes it in place and then has it read, or starts a
program and then reads what that wrote. A log, a file that is read and then updated, and one that is renamed into place
are none. Nor is any of an evaluation that takes a file lock of its own.

An evaluation *claims* each file that may prove to be one, by listening on an abstract socket named after it. Another
that wants the claim connects instead, which tells both. So nothing waits until a clash has been seen.
"""

import errno
import hashlib
import os
import select
import socket
import sys
import time
from collections.abc import Callable
from contextlib import suppress
from typing import Any, TypeVar

from evoring.host.evaluator.inputs import FILE_EVENTS, file_use, is_checkpoint

T = TypeVar("T")

MOST_FILES = 64  # that one evaluation claims
MOST_TRIES = 20
WAIT_S = 0.005
_TICK_NS = 10_000_000  # by which a file's time may lag the clock
_COMMANDS = {"subprocess.Popen": 1, "os.system": 0, "os.posix_spawn": 1}  # the argument
_LOCKS = ("fcntl.flock", "fcntl.lockf")
_EVENTS = frozenset((*FILE_EVENTS, *_COMMANDS, *_LOCKS))
_SYSTEM = ("/proc/", "/sys/", "/dev/null", "/dev/std", "/dev/tty", "/dev/fd/")


class _Claim:
    def __init__(self, path: str) -> None:
        self._name = f"\0evoring-{os.getuid()}-{hashlib.sha256(os.fsencode(os.path.realpath(path))).hexdigest()}"
        self.socket = socket.socket(socket.AF_UNIX, socket.SOCK_STREAM | socket.SOCK_NONBLOCK)
        self._is_held = False

    def take(self) -> bool:
        try:
            self.socket.bind(self._name)
        except OSError as error:
            if error.errno != errno.EADDRINUSE:
                raise
            return False
        self.socket.listen()
        self._is_held = True
        return True

    def tell_holder(self) -> None:
        with socket.socket(socket.AF_UNIX, socket.SOCK_STREAM | socket.SOCK_NONBLOCK) as caller:
            caller.connect_ex(self._name)

    def yield_if_wanted(self) -> None:
        if self._is_held:
            callers = select.poll()
            callers.register(self.socket, select.POLLIN)
            if callers.poll(0):
                self._is_held = False
                self.socket.close()

    def end(self) -> bool:
        """Whether another evaluation wanted it too."""
        if not self._is_held:
            self.tell_holder()  # which may be another by now
        self.yield_if_wanted()
        self.socket.close()
        return not self._is_held


class _Use:
    """What one evaluation has done with files."""

    def __init__(self) -> None:
        self.claims: dict[str, _Claim] = {}
        self.turn: _Claim | None = None
        self.read: set[str] = set()
        self.kept: set[str] = set()  # written in any other way than a scratch file is
        self.written: dict[str, int | None] = {}  # with the time of the last read before
        self.offered: set[str] = set()  # written, and closed when a program began
        self.passed: set[str] = set()  # written, and then read or named to a program
        self.made: set[str] = set()  # by a program, and then read
        self.program_ns = 0  # when the first began
        self.has_locks = False

    def scratch(self) -> set[str]:
        opened = {path for path in self.offered if (at := _read_at(path)) is None or at != self.written[path]}
        return set() if self.has_locks else self.passed | opened | (self.made - self.kept)


class Scratch:
    def __init__(self, show_life: Callable[[], None]) -> None:
        self._show_life, self._folder = show_life, os.getcwd()
        self._use: _Use | None = None
        self._shared: set[str] = set()  # have clashed, and were scratch files in every evaluation since
        self._made: set[str] = set()  # by the programs of the last evaluation
        self._has_told = False
        sys.addaudithook(self._audit)
        os.register_at_fork(after_in_child=self._disown)

    def undisturbed(self, evaluate: Callable[[], T], begin_anew: Callable[[], None]) -> T:
        for tries in range(MOST_TRIES):
            self._use = _Use()
            try:
                result = evaluate()
            except BaseException as error:
                if not (clashed := self._end(tries)) or not isinstance(error, Exception):
                    raise
            else:
                if not (clashed := self._end(tries)):
                    return result
            begin_anew()
        raise RuntimeError(f"other evaluations keep writing {min(clashed)}; give each its own, in a temporary folder")

    def _end(self, tries: int) -> set[str]:
        """Gives the scratch files that another evaluation has used meanwhile."""
        use, self._use = self._use, None
        if use is None or not (use.claims or use.turn):
            return set()
        scratch = use.scratch()
        clashed = {path for path, claim in use.claims.items() if claim.end()} & scratch
        if use.turn:
            use.turn.socket.close()
        self._made = use.made & scratch
        # A cache that programs fill at the same moment is no scratch file at the second try.
        self._shared = self._shared - (use.claims.keys() - scratch) | (clashed if tries else clashed - use.made)
        if use.turn and not self._has_told and (shared := self._shared & scratch):
            self._has_told = True
            with suppress(OSError):
                print(f"evaluations take turns, as they all write {min(shared)!r}; give each its own", file=sys.stderr)
        return clashed

    def _disown(self) -> None:
        use, self._use = self._use, None
        for claim in filter(None, [*use.claims.values(), use.turn] if use else ()):
            claim.socket.close()

    def _audit(self, event: str, arguments: tuple[Any, ...]) -> None:
        if event not in _EVENTS or (use := self._use) is None:
            return
        with suppress(OSError):
            if event in _LOCKS:
                use.has_locks = True
            elif event in _COMMANDS:
                self._note_program(use, str(arguments[_COMMANDS[event]]))
            elif (file := file_use(event, arguments)) and not (file[0].startswith(_SYSTEM) or is_checkpoint(file[0])):
                if not file[1]:
                    self._note_read(use, file[0])
                elif event == "open" and arguments[2] & os.O_TRUNC and file[0] not in use.read:
                    use.written.setdefault(file[0], _read_at(file[0]))
                    self._claim(use, file[0])
                else:
                    use.kept.add(file[0])

    def _note_read(self, use: _Use, path: str) -> None:
        if path in use.written:
            use.passed.add(path)
        elif path not in use.read:
            use.read.add(path)
            if use.program_ns and (path in self._made or os.path.exists(path)) and _is_made(path, use.program_ns):
                use.made.add(path)
                self._claim(use, path)

    def _note_program(self, use: _Use, command: str) -> None:
        for path in sorted(self._made):
            self._claim(use, path)
        use.program_ns = use.program_ns or time.time_ns()
        for path in (use.claims.keys() & use.written.keys()) - use.offered:
            if os.path.realpath(path) not in _open_files():  # as the program's log is
                use.offered.add(path)
                use.written[path] = use.written[path] or _read_at(path)
                if os.path.basename(path) in command:
                    use.passed.add(path)

    def _claim(self, use: _Use, path: str) -> None:
        if path in self._shared and use.turn is None:
            use.turn = _Claim(self._folder)
            time.sleep(2 * WAIT_S)  # so that one which has waited comes first
            self._wait_for(use.turn, use)
        if path not in use.claims and (len(use.claims) < MOST_FILES or path in self._shared):
            use.claims[path] = claim = _Claim(path)
            if not claim.take():
                claim.tell_holder()
                if path in self._shared:  # the holder has yet to learn that
                    self._wait_for(claim, use)

    def _wait_for(self, claim: _Claim, use: _Use) -> None:
        while not claim.take():
            for held in list(use.claims.values()):  # or two might wait for each other
                held.yield_if_wanted()
            self._show_life()
            time.sleep(WAIT_S)


def _is_made(path: str, since_ns: int) -> bool:
    """If it has gone, another evaluation has removed it."""
    with suppress(FileNotFoundError):
        return since_ns - _TICK_NS < os.stat(path).st_mtime_ns <= time.time_ns()
    return True


def _read_at(path: str) -> int | None:
    """Linux notes the first read after each write."""
    with suppress(OSError):
        return os.stat(path).st_atime_ns
    return None


def _open_files() -> set[str]:
    return {os.path.realpath(f"/proc/self/fd/{each}") for each in os.listdir("/proc/self/fd")}
