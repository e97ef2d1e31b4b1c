"""`minimize` and `maximize`."""

import hashlib
import os
import re
import sys
import tempfile
from collections.abc import Callable, Mapping, Sequence
from pathlib import Path
from typing import TYPE_CHECKING, Annotated, Any, Literal, TypedDict, Unpack

import msgspec

from evoring.evaluate.workers.devices import environment_of, within_gpus
from evoring.host.resources import allowed_cores
from evoring.launch.hosting import MOST_PORT, Listening
from evoring.model.candidate import Result, Structure
from evoring.model.causes import almost_all_failed
from evoring.model.checks import convert
from evoring.model.errors import EvoringError, InvalidInput
from evoring.model.files import FUNCTION_ISLANDS, function_islands
from evoring.model.search import Count, Direction, IslandSettings, ProblemSettings, Search, Seconds, StopRules
from evoring.optimize.methods.choice import IN_WORDS, Method, method_for
from evoring.optimize.progress import ProgressBar
from evoring.optimize.reports import Progress, Request, Shipment, aims_of
from evoring.optimize.resuming import logs, natives
from evoring.optimize.resuming.identities import Identities, namesakes_of
from evoring.optimize.running import Running
from evoring.optimize.shipping import forking, packing
from evoring.optimize.space import Space
from evoring.optimize.spaces.encoding import Encoding
from evoring.optimize.task import Task

if TYPE_CHECKING:
    from evoring.optimize.outcome import SearchResult

Function = Callable[[Structure], float | Sequence[float] | Result]
Port = Annotated[int, msgspec.Meta(ge=0, le=MOST_PORT)]

FACTORY = "evoring.optimize.calling:CallersProblem"
ISLANDS = msgspec.structs.replace(IslandSettings(**FUNCTION_ISLANDS), lookahead=1)


class Options(TypedDict, total=False):
    evaluations: Count | None
    duration_s: Seconds | None
    target_fitness: float | None
    evaluations_without_improvement: Count | None
    method: Literal["auto", "es", "islands"]
    batch: Annotated[int, msgspec.Meta(ge=0)]
    objectives: list[str] | dict[str, Direction] | None
    steps: dict[str, float]
    niches: list[int] | int | None
    dir: Any
    workers: Count | None
    threads: Count
    peers: Count
    timeout_s: Seconds
    gpus: float
    prune: bool
    prune_after: float
    checkpoint_mb: float
    noisy: bool
    tolerance: float
    measured: list[str] | None
    reevaluations: Annotated[int, msgspec.Meta(ge=0)] | None
    version: str | None
    inputs: list[str]
    outputs: list[str]
    progress: bool
    seed: int | None
    start_from: Any
    points: Any
    defaults: Any
    listen: str | None
    invitation: str | None
    ignore: list[str]
    environment: list[str]
    port: Port
    http_port: Port


def minimize(function: Function, space: Space, **options: Unpack[Options]) -> "SearchResult":
    """Search `space` for the least value of `function` on this machine's cores. Called again, it resumes.

    The function gets values in the shape of the space, and returns a number, or a `Result` with metrics.

    Parameters
    ----------
    evaluations, duration_s, target_fitness, evaluations_without_improvement
        When to stop: at the first that is met, counted over all calls. Give at least one.
    method
        "es" is an evolution strategy with one distribution for all workers, and "islands" breeds from populations.
        By default the space and `noisy` decide, and the call says how.
    batch
        The function gets up to so many points, stacked if the space is one `Array`, and returns as many results.
    objectives
        Names for the 2 to 4 numbers that the function returns, or a dict of each name's "minimize" or "maximize".
        The result then has a `front`; `best`, `top` and the stop rules go by the first.
    steps
        By name, the difference in a later objective that the front resolves. Default: a share of its value.
    niches
        The sides of a grid. Each `Result` names its `niche`, and the result's `niches` has the best of each.
    dir
        The search's folder. By default, one under runs/ that is named after the function and the space.
    workers, threads, peers
        How many evaluations run at once, each in its own process; by default, as many as fill the cores.
        The threads of BLAS and OpenMP in each (1), and how many peers share them in a new folder (1).
    timeout_s
        An evaluation that takes longer, since its start or its last report, fails. Default: 600.
    gpus
        For each worker, of those that are visible; 0.5 lets two share one. Default: none is assigned.
    prune, prune_after
        Whether `evoring.trial().report` may end evaluations that lag behind, and from which step on (3).
    checkpoint_mb
        The most that one evaluation may keep in `evoring.trial().dir`. Default: 20,000.
    noisy, tolerance
        A function that scores one structure differently, by more than that share (1e-4), is refused unless `noisy`.
    measured
        The objectives that vary with the machine, as times do, or `["fitness"]`. A shift in any other ends the call.
    reevaluations
        If `noisy`, `best` comes from repeats of the leaders, 4% beside `evaluations`, or up to 10% if those are few.
        With a number here, so many more are made after the search, and they decide `best`.
    version
        Stands for the function when a folder is resumed, instead of hashes of its code, data and files.
        If a call cannot tell whether the function is the same, it names a version by which you vouch for that.
    inputs
        Files and folders that the function depends on, however it reads them. A change to one is another function.
        A noisy function that starts a program must have this, even if it is empty.
    outputs
        Files and folders that it writes through other programs, so that a change to one is no change of its data.
    progress
        False hides the bar. Failures are still shown.
    seed
        Fixes the random structures that the search starts from. Each seed is another search.
    points
        Values of the space to evaluate first.
    start_from, defaults
        The folder of an earlier search, perhaps of another space. `defaults` has the values that it implied for the
        parameters that it lacked.
    listen, invitation
        The HOST:PORT at which other machines reach this one, and where to keep the file with which they `evoring join`
        the search. They are sent the function and the working folder.
    ignore, environment
        Names or patterns of what they are not sent, and variables that must have this machine's values there.
        A resumed call compares those variables too, however the function reads them.
    port, http_port
        For peers, without `listen`; and for clients, the dashboard and machines that join. Default: free ports.
    """
    return _optimize(function, space, "minimize", options)


def maximize(function: Function, space: Space, **options: Unpack[Options]) -> "SearchResult":
    """As `minimize`, for the greatest value."""
    return _optimize(function, space, "maximize", options)


def _optimize(
    function: Function, space: Space, direction: Literal["minimize", "maximize"], options: Options
) -> "SearchResult":
    packing.refuse_while_unpacking()
    if not callable(function):
        raise InvalidInput(f"{direction} takes a function and then a space, not a {type(function).__name__} first")
    points, defaults = options.pop("points", None), options.pop("defaults", None)  # they may hold any object
    options, encoding = _checked(options, direction), Encoding(space)
    variables = options.pop("environment", [])
    search, listening = _search(direction, options), _listening(options)
    function, method = _prepared(function, space, search.problem), method_for(encoding, search.problem)
    identities = Identities(function, encoding, search.problem.noisy, options.get("version"), options.get("seed"))
    dir, identity = identities.choose(
        lambda each: options.get("dir") or _default_folder(function, each, direction, *aims_of(search.problem))
    )
    starts = _starts(points, options.get("start_from"), defaults, encoding, identities, search)
    folders = [Path(each) for each in (dir, *namesakes_of(dir), options.get("start_from")) if each]
    labels, fingerprint = identities.labels_for(folders), identities.fingerprint()
    bar = _bar_for(search, method, dir, options.get("progress", True))
    with tempfile.TemporaryDirectory(prefix="evoring-", dir="/dev/shm", ignore_cleanup_errors=True) as scratch:
        if fingerprint and search.problem.noisy:
            fingerprint.hash(encoding.outline())  # for the paths among its choices
            logs.add_texts(Path(scratch, natives.NAMED), sorted(fingerprint.paths))
        task = Task(function, space, identity, search.problem.noisy, Path(scratch))
        task.must_declare, task.variables = task.noisy and "inputs" not in options, variables
        task.is_batched, task.is_timed = bool(search.problem.batch), not search.stop.counts_evaluations
        request = Request(
            dir=dir,
            is_named=bool(options.get("dir")),
            scratch=scratch,
            search=search,
            identity=identity,
            prints=fingerprint.prints if fingerprint else None,
            labels=labels,
            voucher=identities.voucher,
            outline=encoding.outline(),
            peers=options.get("peers"),
            workers=options.get("workers") or _default_workers(search),
            reevaluations=options.get("reevaluations", None if search.problem.noisy else 0),
            listening=listening,
            shipment=packing.shipment(task, variables, bar.note) if listening.is_open else Shipment(),
            **starts,
        )
        environment_of(max(request.workers, request.peers or 1) - 1, search.problem.gpus)  # refuses too few GPUs
        running = Running(task, request, bar, lambda: identities.noting_own_changes(dir))
        try:
            running.run()
        except KeyboardInterrupt:
            if opened := running.opened:
                bar.note(
                    f"stopped and saved. The same call resumes; evoring.load({opened.dir!r}) gives the results so far"
                )
            raise

    from evoring.optimize.outcome import result_in

    assert running.opened
    result = result_in(running.opened.dir, encoding)
    running.check_moved(result.best, result.dir)
    if reason := almost_all_failed(result.evaluations, result.failures):
        raise EvoringError(
            f"{reason}. `evoring failures --dir {result.dir}` says why, and evoring.load({str(result.dir)!r}) gives "
            "the rest. For a point that is not meant to have a score, raise evoring.Infeasible"
        )
    if result.evaluations == running.opened.evaluations:
        failed = f", in which {result.failures:,} evaluations failed" if result.failures else ""
        bar.note(f"nothing new was searched: this is the result of the finished search in {result.dir}{failed}")
    else:
        bar.show(Progress(result.evaluations, result.failures, result.best.fitness, None, result.standard_error), True)
    return result


def _prepared(function: Function, space: Space, settings: ProblemSettings) -> Function:
    commands: Any = sys.modules.get("evoring.optimize.commands.command")  # slow to import
    return function.program(space, settings) if commands and isinstance(function, commands.Command) else function


def _bar_for(search: Search, method: Method, dir: str, is_visible: bool) -> ProgressBar:
    bar = ProgressBar(search.stop.evaluations, is_visible)
    if is_visible and search.problem.method == "auto" and not namesakes_of(dir):
        bar.note(f"searching with {IN_WORDS[method]}")
    return bar


def _listening(options: Options) -> Listening:
    ports = options.get("port", 0), options.get("http_port", 0)
    return Listening.of(options.get("listen"), options.get("invitation"), *ports)


def _starts(
    points: Any, dir: str | None, defaults: Any, encoding: Encoding, identities: Identities, search: Search
) -> dict[str, Any]:
    if defaults is not None and not (dir and isinstance(defaults, Mapping)):
        raise InvalidInput("defaults is a dict of values for the parameters that the search in start_from lacked")
    if points is None and not dir:
        return {}
    with forking.NO_FORK:
        from evoring.optimize.resuming import starts  # slow to import

    return {
        "points": starts.points_in(encoding, () if points is None else points, search.stop.evaluations),
        "earlier": starts.earlier_search(dir, encoding, identities, search, defaults) if dir else None,
    }


def _search(direction: Literal["minimize", "maximize"], options: Options) -> Search:
    rules = convert({name: options.get(name) for name in StopRules.__struct_fields__}, StopRules, direction)
    if rules == StopRules():
        raise InvalidInput(f"{direction} needs evaluations, duration_s or target_fitness, to know when to stop")
    given = {name: value for name, value in options.items() if name in ProblemSettings.__struct_fields__}
    names, niches = options.get("objectives") or {}, options.get("niches")
    if len(set(names)) < len(names):
        raise InvalidInput(f"{direction}: each of the objectives needs a name of its own")
    given["objectives"] = names if isinstance(names, dict) else dict.fromkeys(names, direction)
    given["niches"] = [niches] if isinstance(niches, int) else niches or []
    problem = convert({"factory": FACTORY, "direction": direction, **given}, ProblemSettings, direction)
    return Search(
        problem=problem,
        islands=msgspec.structs.replace(IslandSettings(**function_islands(problem)), lookahead=ISLANDS.lookahead),
        stop=rules,
    )


def _default_folder(function: Function, identity: dict[str, str], direction: str, *aims: str) -> str:
    """The constants keep the names that folders have had so far."""
    digest = hashlib.sha256(msgspec.json.encode([identity, direction, 600.0, 1, 1, *aims], order="sorted")).hexdigest()
    name = re.sub(r"\W", "", getattr(function, "__name__", "function"))
    return str(Path("runs", f"{name}-{digest[:8]}"))


def _default_workers(search: Search) -> int:
    cores = min(allowed_cores() // search.problem.threads, search.stop.evaluations or sys.maxsize)
    return within_gpus(max(1, cores), search.problem.gpus)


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
