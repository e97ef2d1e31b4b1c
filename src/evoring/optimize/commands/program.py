"""Runs a command once for each evaluation."""

import os
import select
import signal
import subprocess
import textwrap
import time
from collections.abc import Iterator
from contextlib import ExitStack, suppress
from pathlib import Path
from typing import Annotated

import msgspec

from evoring.evaluate.problem import ProgramFailed
from evoring.evaluate.project.contents import file_clock_ns
from evoring.evaluate.trial import trial, was_signalled
from evoring.evaluate.watch import audit
from evoring.evaluate.workers.server import ending_new_orphans
from evoring.model.candidate import Result
from evoring.model.errors import InvalidInput
from evoring.model.search import ProblemSettings
from evoring.optimize.commands import folders
from evoring.optimize.commands.figures import STDOUT, Figure, Figures
from evoring.optimize.commands.numbers import Unreadable
from evoring.optimize.commands.placeholders import SEED, Placeholders, Values
from evoring.optimize.commands.template import Template
from evoring.optimize.space import Space
from evoring.optimize.spaces.encoding import Encoding
from evoring.system.taps import LAST_OUTPUT, PIPE_BYTES, TAIL_BYTES

LOOK_S = 0.1  # at a program that has ended, while others that it started hold its pipes
QUIET_S, LINGER_S = 0.5, 5.0  # for which those others are waited for: if they are idle, and at most
CHECKED_POINTS = 64
LINE_CHARACTERS = 300
_NOT_FOUND, _NOT_PERMITTED = 127, 126
_HINTS = {
    _NOT_FOUND: ", as when a program is neither in the template nor on PATH",
    _NOT_PERMITTED: ", as when a program is not executable, or TMPDIR is mounted with noexec",
}
_Filled = msgspec.Meta(min_length=1)


class Options(msgspec.Struct, frozen=True):
    command: Annotated[str, _Filled] | Annotated[list[str], _Filled]
    template: str | None
    result: Annotated[str, _Filled] | dict[str, Figure]
    fill: list[str] | None


class Program:
    def __init__(self, options: Options, parameters: Values, settings: ProblemSettings) -> None:
        self._command, self._marks = options.command, Placeholders(parameters)
        self._figures = Figures(options.result, settings.objective_names)
        results = set(self._figures.files)
        line = self._command if isinstance(self._command, str) else " ".join(self._command)
        self._template = Template(options.template, line, self._marks, options.fill, results, settings)
        written = (*self._marks.found_in(line), *(each for each, _ in self._template.placeholders()))
        self._used = sorted(set(map(self._marks.name_in, written)))
        self.__name__ = "command"  # for the search's folder
        folders.sweep()

    def check(self, space: Space) -> None:
        """Raises InvalidInput if a parameter would have no effect, or cannot be filled in."""
        if unused := [name for name in space if name not in self._used]:
            raise InvalidInput(f"neither the command nor a text file of the template has {{{unused[0]}}}")
        encoding, placeholders = Encoding(space), dict.fromkeys(self._template.placeholders())
        for step in range(0 if encoding.large else CHECKED_POINTS * 100 // (100 + len(encoding.axes)) + 2):
            place = step * 0.618 % 1
            values = {SEED: 0, **encoding.value(encoding.decode([place] * len(encoding.axes)))}
            self._marks.command(self._command, values)
            for placeholder, where in placeholders:
                self._marks.fill(placeholder, values, *where)

    def held_files(self) -> list[str]:
        return self._template.held_files()

    def __call__(self, parameters: Values) -> Result:
        values = {SEED: trial().seed, **parameters} if SEED in self._used else parameters
        with folders.fresh() as folder:
            self._template.copy(work := folder / folders.WORK, values)
            began_ns = file_clock_ns()
            try:
                if not _run(*self._marks.command(self._command, values), folder) and STDOUT in self._figures.files:
                    raise Unreadable(
                        f"a program that the command has started still printed {LINGER_S:g} s after its end; "
                        "`wait` for that program, or send its output to a file"
                    )
                return self._figures.read(work, folder / "stdout")
            except Unreadable as error:
                reason, *lines = error.args
                shown = _quoted("The lines:", "\n".join(each[:LINE_CHARACTERS] for each in lines))
                log = "".join((*_last_words(folder, began_ns), shown, *self._template.doubts()))
                kept = "" if was_signalled() else folders.keep(folder)  # Slurm's notice ends the program too
                raise ProgramFailed(reason, log + kept) from None


def _run(arguments: list[str], variables: dict[str, str], folder: Path) -> bool:
    """Whether stdout is whole. The program stays in the worker's process group, so whatever ends the worker ends it."""
    work, pipe = folder / folders.WORK, subprocess.PIPE
    environment = {**os.environ, **variables, "PWD": str(work), "TMPDIR": str(folder)}
    with ExitStack() as stack:
        files = [stack.enter_context((folder / name).open("wb")) for name in ("stdout", "stderr")]
        stack.enter_context(ending_new_orphans())
        try:
            process = subprocess.Popen(
                arguments, cwd=work, env=environment, stdin=subprocess.DEVNULL, stdout=pipe, stderr=pipe
            )
        except (FileNotFoundError, PermissionError) as error:
            hint = _HINTS[_NOT_PERMITTED] * isinstance(error, PermissionError)
            raise Unreadable(f"cannot start {arguments[0]} in the template's copy: {error.strerror}{hint}") from None
        stack.enter_context(process)
        stack.callback(process.kill)
        is_whole = True
        for stream, chunk, is_late in _output(process):
            is_whole &= not (is_late and stream == 0)
            files[stream].write(chunk)
            with suppress(OSError):  # for `evoring logs`, and for the last output at a timeout
                os.write(1 + stream, chunk)
        status = process.wait()
    if status < 0:
        raise Unreadable(f"the command was killed by signal {-status} ({signal.strsignal(-status)})")
    if status:
        raise Unreadable(f"the command exited with status {status}{_HINTS.get(status, '')}")
    return is_whole


def _output(process: "subprocess.Popen[bytes]") -> Iterator[tuple[int, bytes, bool]]:
    """Each chunk comes with 0 for stdout or 1 for stderr, and with whether its writer has not stopped in time.

    A `tee` still has the last lines when the program ends, while a daemon holds the pipes for ever.
    """
    assert process.stdout and process.stderr
    streams, poll = {process.stdout.fileno(): 0, process.stderr.fileno(): 1}, select.poll()
    for descriptor in streams:
        poll.register(descriptor, select.POLLIN)

    def read(wait_s: float, is_late: bool = False) -> Iterator[tuple[int, bytes, bool]]:
        for descriptor, _ in poll.poll(1000 * wait_s) if streams else ():
            if chunk := os.read(descriptor, 16 * PIPE_BYTES):  # all that a pipe can hold
                yield streams[descriptor], chunk, is_late
            else:
                poll.unregister(descriptor)
                del streams[descriptor]

    while streams and process.poll() is None:
        yield from read(LOOK_S)
    ended = heard = time.monotonic()
    while streams:
        is_last = (now := time.monotonic()) >= ended + LINGER_S
        is_idle = now > heard + QUIET_S and not _has_a_busy_writer(list(streams))
        yield from (chunks := list(read(LOOK_S)))
        if is_last:
            yield from read(QUIET_S, is_late=True)
        if is_last or (is_idle and not chunks):
            return
        heard = time.monotonic() if chunks else heard


def _has_a_busy_writer(descriptors: list[int]) -> bool:
    """Whether a process that holds one of these pipes is running, or waits for a core or a disk."""
    pipes = {f"pipe:[{os.fstat(each).st_ino}]" for each in descriptors}
    with audit.paused():
        for pid in {each for each in os.listdir("/proc") if each.isdigit()} - {str(os.getpid())}:
            with suppress(OSError):
                if Path("/proc", pid, "stat").read_bytes().rpartition(b") ")[2][:1] in (b"R", b"D") and any(
                    os.readlink(each) in pipes for each in Path("/proc", pid, "fd").iterdir()
                ):
                    return True
    return False


def _last_words(folder: Path, began_ns: int) -> Iterator[str]:
    """Many solvers say what went wrong only in a file."""
    work = folder / folders.WORK
    with suppress(OSError):
        yield _quoted(LAST_OUTPUT, _tails(folder / "stdout", folder / "stderr"))
        times = {path: path.stat().st_mtime_ns for path in work.rglob("*[Ll][Oo][Gg]*") if path.is_file()}
        if (last := max(times, key=times.__getitem__, default=None)) and times[last] >= began_ns:
            yield _quoted(f"The end of {last.relative_to(work)}:", _tails(last))


def _tails(*paths: Path) -> str:
    tails = b""
    for path in paths:
        with path.open("rb") as file:
            file.seek(max(0, path.stat().st_size - TAIL_BYTES))
            tails += file.read().rstrip() + b"\n"
    return tails.decode(errors="replace").strip()


def _quoted(heading: str, text: str) -> str:
    return f"{heading}\n{textwrap.indent(text, '> ')}\n" if text else ""
