"""How flight logs are read: the flags that say it, and what the reader assumes."""

import os
import signal
import subprocess
import sys
from contextlib import suppress
from pathlib import Path
from tempfile import TemporaryFile
from typing import Annotated

import msgspec
from cyclopts import Parameter
from msgspec.structs import replace

from evoring.evaluate.workers.child import cannot_load
from evoring.model.errors import EvoringError
from evoring.model.export import read_manifest
from evoring.model.search import PITCH_READER, ProblemSettings, Run
from evoring.system.terminal import warn

Time = Annotated[str | None, Parameter(help='The column of times; "" takes the rows as evenly spaced.')]
TimeUnit = Annotated[str | None, Parameter(help="What a numeric clock counts: ns, us, ms, s, min, h or days.")]
StepS = Annotated[float | None, Parameter(help="The seconds between rows, for a log without a clock.")]
Where = Annotated[tuple[str, ...] | None, Parameter(help="COLUMN=VALUE: read only the rows of this sensor.")]
Encoding = Annotated[str | None, Parameter(help="Such as cp1252. Default: UTF-8.")]


def with_record_of_split(problem: ProblemSettings, old: Run | None) -> ProblemSettings:
    """The settings of a new run, which knows what the run that it is a fork of, and its seeds, have learnt from."""
    earlier = [(old.problem, old.identity)] if old else []
    if problem.seed_from:
        with suppress(EvoringError):  # loading the problem will say it
            seeds = read_manifest(Path(problem.directory, problem.seed_from))
            earlier.append((seeds.problem, seeds.identity))
    earlier = [each for each in earlier if _has_used_logs(*each)]
    if not (earlier or (problem.is_pitch and problem.options.get("data"))):
        return problem
    if problem.is_pitch and problem.options.get("data"):
        problem = replace(problem, options={"reader": PITCH_READER} | problem.options)
        if channels := [name for _, each in earlier for name in each.get("channels", "").split(", ") if name]:
            problem = replace(problem, options=problem.options | {"earlier_channels": sorted(set(channels))})
    if (record := _work_out(problem, earlier)) is None:
        return problem
    if earlier and problem.options.get("data"):
        warn("flights that the earlier run has used keep their split, so `data check` may show another")
    return replace(problem, options=problem.options | {"split": record})


def _work_out(problem: ProblemSettings, earlier: list[tuple[ProblemSettings, dict[str, str]]]) -> dict[str, str] | None:
    """A subclass may start helpers as it is loaded. They would hold pipes open, and must not stay."""
    command = [sys.executable, "-P", "-m", "evoring.pitch.handing_on"]  # numpy stays out of a launcher
    with TemporaryFile() as answer, TemporaryFile() as said:
        process = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=answer, stderr=said, start_new_session=True)
        try:
            process.communicate(msgspec.msgpack.encode([problem, earlier]))
        finally:
            with suppress(ProcessLookupError):
                os.killpg(process.pid, signal.SIGKILL)
            process.wait()
        answer.seek(0)
        said.seek(0)
        if process.returncode:
            raise cannot_load(problem, said.read().decode(errors="replace").strip()[-2000:])
        record: dict[str, str] | None = msgspec.json.decode(answer.read())
        return record


def _has_used_logs(problem: ProblemSettings, identity: dict[str, str]) -> bool:
    """A subclass of the pitch problem may name its logs in its code."""
    if problem.is_pitch:
        return bool({"data", "split"} & problem.options.keys())
    return "pitch problem" in identity and (
        "split" in problem.options or any(key.startswith("log ") for key in identity)
    )


def repeat_assumptions(problem: ProblemSettings) -> None:
    """Loading the pitch problem prints them, and what the peers print goes to files."""
    if problem.factory == ProblemSettings().factory and problem.options.get("data"):
        from evoring.evaluate.workers.probe import problem_identity

        with suppress(EvoringError):  # the peers will say it
            problem_identity(problem)
