"""`minimize` and `maximize`."""

import hashlib
import os
import re
import subprocess
import sys
import tempfile
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import TYPE_CHECKING, Annotated, Any, BinaryIO, Literal, TypedDict, Unpack

import msgspec

from evoring.host.resources import allowed_cores
from evoring.model import errors
from evoring.model.candidate import Result, Structure
from evoring.model.checks import convert
from evoring.model.errors import EvoringError, InvalidInput
from evoring.model.files import FUNCTION_ISLANDS
from evoring.model.search import Count, IslandSettings, ProblemSettings, Search, Seconds, StopRules
from evoring.optimize import shipping
from evoring.optimize.encoding import Encoding
from evoring.optimize.fingerprint import fingerprint
from evoring.optimize.progress import ProgressBar
from evoring.optimize.reports import Note, Progress, Refusal, Report, Request
from evoring.optimize.space import Space

if TYPE_CHECKING:
    from evoring.optimize.outcome import SearchResult

Function = Callable[[Structure], float | Result]

FACTORY = "evoring.optimize.problem:shipped"
ISLANDS = IslandSettings(**FUNCTION_ISLANDS | {"lookahead": 1})


class Options(TypedDict, total=False):
    evaluations: Count | None
    duration_s: Seconds | None
    target_fitness: float | None
    evaluations_without_improvement: Count | None
    dir: Any
    workers: Count | None
    threads: Count
    peers: Count
    timeout_s: Seconds
    noisy: bool
    tolerance: float
    reevaluations: Annotated[int, msgspec.Meta(ge=0)] | None
    version: str | None
    progress: bool


def minimize(function: Function, space: Space, **options: Unpack[Options]) -> "SearchResult":
    """Search `space` for the least value of `function` on this machine's cores. Called again, it resumes.

    The function gets plain values in the shape of the space, and returns a number, or a `Result` with metrics.

    Parameters
    ----------
    evaluations, duration_s, target_fitness, evaluations_without_improvement
        When to stop: at the first that is met, counted over all calls. Give at least one.
    dir
        The search's folder. By default, one under runs/ that is named after the function and the space.
    workers
        How many evaluations run at once, each in its own process. By default, as many as fill the cores.
    threads
        Of BLAS and OpenMP, in each worker. Default: 1.
    peers
        How many peers share the workers. Default: 1.
    timeout_s
        An evaluation that takes longer fails. Default: 600.
    noisy, tolerance
        A function that scores one structure differently, by more than that share (1e-4), is refused unless `noisy`.
    reevaluations
        Further evaluations of the leaders, which give `reevaluated`. Default: a tenth of the search's if `noisy`.
    version
        Stands for the function when a folder is resumed, instead of a hash of its code and data.
    progress
        False hides the bar. Failures are still shown.
    """
    return _optimize(function, space, "minimize", options)


def maximize(function: Function, space: Space, **options: Unpack[Options]) -> "SearchResult":
    """As `minimize`, for the greatest value."""
    return _optimize(function, space, "maximize", options)


def _optimize(
    function: Function, space: Space, direction: Literal["minimize", "maximize"], options: Options
) -> "SearchResult":
    shipping.refuse_while_unpacking()
    request = _request(function, space, direction, options)
    bar = ProgressBar(request.search.stop.evaluations, options.get("progress", True))
    try:
        with tempfile.TemporaryFile() as file, _launcher(file) as launcher:
            shipping.pack(function, space, request.identity, file)
            assert launcher.stdin
            launcher.stdin.write(msgspec.json.encode(request) + b"\n")
            launcher.stdin.flush()

            from evoring.optimize.outcome import load  # only now, while the ring starts

            _follow(launcher, bar)
    except KeyboardInterrupt:
        bar.note(f"stopped and saved. The same call resumes; evoring.load({request.dir!r}) gives the results so far")
        raise
    result = load(request.dir)
    bar.show(Progress(result.evaluations, result.failures, result.best.fitness, None), is_last=True)
    return result


def _request(function: Function, space: Space, direction: Literal["minimize", "maximize"], options: Options) -> Request:
    if not callable(function):
        raise InvalidInput(f"{direction} takes a function and then a space, not a {type(function).__name__} first")
    options = _checked(options, direction)
    rules = convert({name: options.get(name) for name in StopRules.__struct_fields__}, StopRules, direction)
    if rules == StopRules():
        raise InvalidInput(f"{direction} needs evaluations, duration_s or target_fitness, to know when to stop")
    version, peers = options.get("version"), options.get("peers", 1)
    identity = Encoding(space).description | (fingerprint(function) if version is None else {"version": version})
    given = {name: value for name, value in options.items() if name in ProblemSettings.__struct_fields__}
    problem = convert({"factory": FACTORY, "direction": direction, **given}, ProblemSettings, direction)
    fixed = [identity, direction, problem.timeout_s, problem.threads, peers]
    digest = hashlib.sha256(msgspec.json.encode(fixed, order="sorted")).hexdigest()
    name = re.sub(r"\W", "", getattr(function, "__name__", "function"))
    folder = Path(options.get("dir") or Path("runs", f"{name}-{digest[:8]}"))
    workers = options.get("workers") or min(allowed_cores() // problem.threads, rules.evaluations or sys.maxsize)
    search = Search(problem=problem, islands=ISLANDS, stop=rules)
    reevaluations = options.get("reevaluations", None if problem.noisy else 0)
    return Request(str(folder), search, identity, peers, max(1, workers // peers), reevaluations)


def _checked(options: Options, caller: str) -> Options:
    if unknown := sorted(options.keys() - Options.__annotations__.keys()):
        raise InvalidInput(f"{caller} has no option {unknown[0]}; it has {', '.join(Options.__annotations__)}")
    try:
        return msgspec.convert(msgspec.to_builtins(options, enc_hook=_plain), Options, strict=False)
    except (msgspec.ValidationError, TypeError) as error:
        raise InvalidInput(f"{caller}: {str(error).replace('`$.', '`')}") from None


def _plain(value: Any) -> object:
    """A path, or one of numpy's numbers."""
    return value.item() if hasattr(value, "item") else os.fspath(value)


@contextmanager
def _launcher(function_file: BinaryIO) -> Iterator["subprocess.Popen[bytes]"]:
    """It has a session of its own, so Ctrl-C reaches it only through us. Leaving waits until the peers have saved."""
    process = subprocess.Popen(
        [sys.executable, "-P", "-m", "evoring.optimize.launcher", str(function_file.fileno())],
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        pass_fds=[function_file.fileno()],
        start_new_session=True,
    )
    try:
        yield process
    finally:
        while process.returncode is None:
            with suppress(KeyboardInterrupt):
                process.communicate()


def _follow(launcher: "subprocess.Popen[bytes]", bar: ProgressBar) -> None:
    assert launcher.stdout
    for line in launcher.stdout:
        match msgspec.json.decode(line, type=Report):
            case Progress() as progress:
                bar.show(progress)
            case Note(text):
                bar.note(text)
            case Refusal(kind, message):
                raise getattr(errors, kind, EvoringError)(message)
    if launcher.wait():
        raise EvoringError(f"the ring's launcher ended with status {launcher.returncode}; the same call resumes")
