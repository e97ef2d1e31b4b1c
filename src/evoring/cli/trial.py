"""`evoring try`."""

import statistics
import textwrap
from pathlib import Path
from typing import Annotated

from cyclopts import Parameter, validators
from msgspec.structs import replace

from evoring.cli.target import Json
from evoring.evaluate.project.old_problems import tidied_like_its_kin
from evoring.evaluate.project.snapshot import with_snapshot
from evoring.evaluate.project.workspace import may_isolate
from evoring.host.footprint import describe, with_fitted
from evoring.launch.creation import create_run
from evoring.launch.share import local_peers
from evoring.model.errors import EvaluationFailed
from evoring.model.files import load_search, settings_in
from evoring.model.search import Run, Search
from evoring.results.trial import Attempt, Trial, run_trial
from evoring.system.terminal import print_json, say


def trial(
    search_file: Path | None = None,
    /,
    *,
    count: Annotated[int, Parameter(name=("--count", "-n"), validator=validators.Number(gte=1, lte=10_000))] = 8,
    seed: int = 0,
    peers: int | None = None,
    json: Json = False,
) -> None:
    """
    Parameters
    ----------
    search_file
        The search. Default: the built-in pitch problem.
    count
        How many evaluations: half of random structures, half of bred ones.
    seed
        Another seed tries other structures.
    peers
        The size of the ring for which to estimate a peer's disk and memory. Default: that of `evoring run` here.
    """
    search = load_search(search_file) if search_file else Search()
    run = with_snapshot(create_run(search, local_peers(search) if peers is None else peers, {}))
    run = tidied_like_its_kin(run)
    found = run_trial(run, count, seed, (lambda _: None) if json else _show, may_isolate(run))
    print_json(found) if json else say(_summary(found, run, settings_in(search_file)))
    if failed := [attempt for attempt in found.attempts if attempt.error]:
        raise EvaluationFailed(f"{len(failed)} of {count} failed; the first: {failed[0].error}")


def _show(attempt: Attempt) -> None:
    no_fitness = "infeasible" if attempt.infeasible else f"failed: {attempt.error}"
    outcome = no_fitness if attempt.fitness is None else f"fitness {attempt.fitness:.6g}"
    say(f"{attempt.origin:<6} {attempt.seconds:>9.3f} s {attempt.size_bytes:>10,} bytes  {outcome}")


def _summary(found: Trial, run: Run, chosen: set[str]) -> str:
    good = [attempt for attempt in found.attempts if attempt.fitness is not None]
    failed = [attempt for attempt in found.attempts if attempt.error]
    lines = ["", f"Loading    {found.load_s:.2f} s, at every start of a peer"]
    if good:
        seconds = [attempt.seconds for attempt in good]
        size = statistics.fmean(attempt.size_bytes for attempt in good)
        reference, told = replace(run.reference, seconds=statistics.fmean(seconds)), list[str]()
        run = replace(run, candidate_bytes=round(size), evaluator_bytes=found.memory_bytes, reference=reference)
        run = with_fitted(run, chosen, told.append)
        needs = "\n".join([*told, describe(run, evaluators=1)])
        differences = dict.fromkeys(text for attempt in good for text in attempt.differences or ())
        repeated = sum(attempt.differences is not None for attempt in good)
        repeats = f"no: {'; '.join(differences)}" if differences else f"yes, {repeated} of them in another process"
        lines += [
            f"Cost       {statistics.fmean(seconds):.3g} s an evaluation, at most {max(seconds):.3g} s "
            f"(the timeout is {run.problem.timeout_s:g} s)",
            f"Size       {size:,.0f} bytes a candidate",
            f"Memory     {found.memory_bytes / 1e6:,.0f} MB an evaluator",
            f"Needs      In a ring of {run.peers}:",
            textwrap.indent(needs, " " * 11),
            f"Distinct   {len({attempt.id for attempt in good})} of {len(good)} structures",
            f"Repeats    {repeats}",
        ]
    lines += (f"{'' if index else 'Inputs':<11}{text}" for index, text in enumerate(found.inputs))
    lines.append(f"Errors     {len(failed) or 'none'}")
    traceback = failed[0].traceback if failed else ""
    return "\n".join(lines + (["", traceback.rstrip()] if traceback else []))
