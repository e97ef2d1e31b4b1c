"""Runs a command once for each evaluation."""

import os
import select
import signal
import subprocess
import textwrap
from collections.abc import Iterator
from contextlib import ExitStack, suppress
from pathlib import Path
from typing import Annotated

import msgspec

from evoring.evaluate.problem import ProgramFailed
from evoring.evaluate.project.contents import file_clock_ns
from evoring.evaluate.trial import trial, was_signalled
from evoring.evaluate.workers.server import ending_new_orphans
from evoring.model.candidate import Result
from evoring.model.errors import InvalidInput
from evoring.model.search import ProblemSettings
from evoring.optimize.commands import folders
from evoring.optimize.commands.figures import Figure, Figures, Unreadable
from evoring.optimize.commands.placeholders import SEED, Placeholders, Values
from evoring.optimize.commands.template import Template
from evoring.optimize.space import Space
from evoring.optimize.spaces.encoding import Encoding
from evoring.system.taps import LAST_OUTPUT, PIPE_BYTES, TAIL_BYTES

LOOK_S = 0.1  # at a program that has ended, while others that it started hold its pipes
CHECKED_POINTS = 64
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
        self._template = Template(options.template, self._marks, options.fill, results, settings)
        line = self._command if isinstance(self._command, str) else " ".join(self._command)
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
            for placeholder, code in placeholders:
                self._marks.fill(placeholder, values, code)

    def held_files(self) -> list[str]:
        return self._template.held_files()

    def __call__(self, parameters: Values) -> Result:
        values = {SEED: trial().seed, **parameters} if SEED in self._used else parameters
        with folders.fresh() as folder:
            self._template.copy(work := folder / folders.WORK, values)
            began_ns = file_clock_ns()
            try:
                _run(*self._marks.command(self._command, values), folder)
                return self._figures.read(work, folder / "stdout")
            except Unreadable as reason:
                log = "".join((*_last_words(folder, began_ns), *self._template.doubts()))
                kept = "" if was_signalled() else folders.keep(folder)  # Slurm's notice ends the program too
                raise ProgramFailed(str(reason), log + kept) from None


def _run(arguments: list[str], variables: dict[str, str], folder: Path) -> None:
    """The program stays in the worker's process group, so whatever ends the worker ends it."""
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
        for stream, chunk in _output(process):
            files[stream].write(chunk)
            with suppress(OSError):  # for `evoring logs`, and for the last output at a timeout
                os.write(1 + stream, chunk)
        status = process.wait()
    if status < 0:
        raise Unreadable(f"the command was killed by signal {-status} ({signal.strsignal(-status)})")
    if status:
        raise Unreadable(f"the command exited with status {status}{_HINTS.get(status, '')}")


def _output(process: "subprocess.Popen[bytes]") -> Iterator[tuple[int, bytes]]:
    """Until it has ended. Each chunk comes with 0 for stdout, or 1 for stderr."""
    assert process.stdout and process.stderr
    streams, poll = {process.stdout.fileno(): 0, process.stderr.fileno(): 1}, select.poll()
    for descriptor in streams:
        poll.register(descriptor, select.POLLIN)
    has_ended = False
    while streams and not has_ended:
        has_ended = process.poll() is not None
        for descriptor, _ in poll.poll(0 if has_ended else LOOK_S * 1000):
            if chunk := os.read(descriptor, 16 * PIPE_BYTES):  # all that a pipe can hold
                yield streams[descriptor], chunk
            else:
                poll.unregister(descriptor)
                del streams[descriptor]


def _last_words(folder: Path, began_ns: int) -> Iterator[str]:
    """Many solvers say what went wrong only in a file."""
    work = folder / folders.WORK
    with suppress(OSError):
        yield _quoted(LAST_OUTPUT, folder / "stdout", folder / "stderr")
        times = {path: path.stat().st_mtime_ns for path in work.rglob("*[Ll][Oo][Gg]*") if path.is_file()}
        if (last := max(times, key=times.__getitem__, default=None)) and times[last] >= began_ns:
            yield _quoted(f"The end of {last.relative_to(work)}:", last)


def _quoted(heading: str, *paths: Path) -> str:
    tails = b""
    for path in paths:
        with path.open("rb") as file:
            file.seek(max(0, path.stat().st_size - TAIL_BYTES))
            tails += file.read().rstrip() + b"\n"
    text = tails.decode(errors="replace").strip()
    return f"{heading}\n{textwrap.indent(text, '> ')}\n" if text else ""
