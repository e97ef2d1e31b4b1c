"""Checks a folder against the present function, before any of its results is used.

Hashes see a change anywhere in the space, but only in what Python shows. Evaluating some results again sees a change
of any cause, but only at those structures. So both are done.

What the hashes leave in doubt never counts as unchanged. Then every result is evaluated again, or the user must vouch.
"""

import itertools
import json
import math
import operator
import os
import random
from collections.abc import Callable, Container, Iterable, Sequence
from contextlib import suppress

from msgspec.structs import replace

from evoring.evaluate.checks.admission import AFFORDABLE_S
from evoring.evaluate.checks.figures import VIOLATION, beside_repeats, measured, steady_change, without_violation
from evoring.evaluate.checks.hashing import comparable
from evoring.evaluate.checks.memory import baseline_of
from evoring.evaluate.checks.state import VARYING_ADVICE
from evoring.evaluate.problem import is_close
from evoring.evaluate.project.contents import differing, some_of
from evoring.evaluate.project.snapshot import with_snapshot
from evoring.host.folder import FUNCTION, TRIALS
from evoring.launch.folder import RingFolder
from evoring.launch.hosting import has_joiners
from evoring.model import limits
from evoring.model.candidate import Candidate, Structure, structure_id
from evoring.model.errors import EvaluationFailed, EvoringError, InvalidInput, NotFound
from evoring.model.files import write_private
from evoring.model.record import Record, Traits
from evoring.model.rows import Evaluation
from evoring.model.search import SLOW_REFERENCE_S, ProblemSettings, Run
from evoring.optimize import outcome
from evoring.optimize.refuted import corrected
from evoring.optimize.reports import Request
from evoring.optimize.resuming import additions, inputs, reads
from evoring.optimize.resuming.identities import run_in, voucher_for
from evoring.optimize.resuming.prints import Comparison
from evoring.optimize.spaces.encoding import types_in
from evoring.peer.orders import Evaluated, Failed, Output
from evoring.results import gathered
from evoring.results.reevaluate import Evaluator, evaluators, has_a_subject, subject_of

SAMPLES = 4
NOISY_REPEATS = (3, 12)  # the second only for a sample that the first leaves in doubt
SLOWDOWN = 20  # a figure that varies may be a measured time, which a busier machine changes by up to this factor
ROWS_READ = 20_000
CUT_SHORT = "checks-cut-short"  # has a byte for each in a row, until the search has finished
MOST_CUT_SHORT = 2
ALL_AGAIN_S = 120.0  # the longest that it may take to evaluate every result again
OTHER_TRAITS = "it now gives a structure other objectives, another niche or another violation"
Sample = tuple[Structure, float]


class Undecided(Exception):
    """Nothing shows whether the function is the same. The argument says why."""


def difference(folder: RingFolder, run: Run, request: Request, note: Callable[[str], None]) -> str | None:
    """In words. `run` has the request's settings. Raises Undecided."""
    changed, doubts = compare(folder, request)
    if (outline := outcome.saved_function(folder).outline) and request.outline:
        changed = differing(dict(types_in(outline)), dict(types_in(request.outline))) + changed
    if changed:
        return in_words(changed)
    if doubts:
        return _difference_in_any(folder, run, request, some_of(doubts), note)
    if request.own_dir == str(folder.path) and request.are_forks:
        return None
    return _difference_in_some(folder, run, request, note)


def _difference_in_some(folder: RingFolder, run: Run, request: Request, note: Callable[[str], None]) -> str | None:
    """A program that never lives long enough for that would never search again. Its peers' checks can resume."""
    rounds, tries = math.ceil(SAMPLES * (NOISY_REPEATS[0] if run.problem.noisy else 1) / request.workers), 0
    with suppress(OSError):
        tries = (folder.path / CUT_SHORT).stat().st_size
    if rounds * run.reference.seconds > AFFORDABLE_S or tries >= MOST_CUT_SHORT:
        read, saved_ns = outcome.saved_function(folder).read, inputs.time_of(folder.path / FUNCTION)
        if not inputs.is_any_unsure_touched(read, saved_ns):
            note("the code and the files that it is seen to use are the same. Evaluating old results takes too long")
            return None
    if run.reference.seconds:
        note("evaluating some old results again, to see that the function is the same")
    with suppress(OSError):
        write_private(folder.path / CUT_SHORT, bytes(tries + 1), overwrite=True)
    try:
        found = _difference_in_samples(folder, run, request)
    except EvoringError:
        (folder.path / CUT_SHORT).unlink(missing_ok=True)
        raise
    (folder.path / CUT_SHORT).unlink(missing_ok=True)
    return found


def _difference_in_samples(folder: RingFolder, run: Run, request: Request) -> str | None:
    rows = repeatable(run, _rows(folder, run))
    flagged = baseline_of(run, folder.all_data()).flagged  # their scores are not the function's
    samples, traits = _samples(folder, run, [row for row in rows if not any(each.has(row) for each in flagged)])
    if not samples:
        return _mended(run, rows[:1], 1) if rows and not flagged and _has_ended(folder, request) else None
    found = other_scores(run, request, samples, () if request.voucher == voucher_for(run) else traits)
    return _with_remedy(found, run)


def _with_remedy(found: str | None, run: Run) -> str | None:
    version = f"{run.identity['version']} {voucher_for(run)}" if "version" in run.identity else voucher_for(run)
    remedy = f'if that is only a measurement, as of memory, version="{version}" goes on with it'
    if found and found != OTHER_TRAITS and run.problem.noisy:
        name, declared = run.problem.objective_names[0], run.problem.measured or ()
        remedy = f"if it varies with the machine, as a time does, pass measured={json.dumps([*declared, name])}"
        return found if name in declared else f"{found} ({remedy})"
    if found and " where it gave " in found and "PYTHONHASHSEED" not in os.environ:
        return f"{found} (if it depends on the order of a set of strings, sort that, or set PYTHONHASHSEED)"
    return f"{found} ({remedy})" if found == OTHER_TRAITS else found


def _difference_in_any(
    folder: RingFolder, run: Run, request: Request, doubt: str, note: Callable[[str], None]
) -> str | None:
    rows, results = _rows(folder, run), dict[str, Candidate | Evaluation]()
    with suppress(InvalidInput, NotFound):  # no peer has run, or nothing has succeeded
        stored = outcome.stored(folder)
        results |= {each.id: each for each in (*stored.top, *stored.front, *stored.niches.values())}
    results = {row.id: row for row in rows if row.fitness is not None} | results
    costs = [row.cost_s for row in rows if row.fitness is not None] or [run.problem.timeout_s]
    is_a_share = len(rows) == ROWS_READ or (has_joiners(folder) and not gathered.is_whole(folder))
    is_a_share |= limits.LARGE_ARRAYS in run.identity  # most results have kept no arrays
    if is_a_share or (results and not can_repeat(run, request, len(results) * sum(costs) / len(costs))):
        may_sample = run.problem.noisy and not outcome.saved_function(folder).listings  # or its outputs raise doubts
        if may_sample and (found := _difference_in_some(folder, run, request, note)):
            return f"{doubt}, and {found}"
        raise Undecided(doubt)
    if not results:
        return _mended(run, rows[:1], 1) if rows and _has_ended(folder, request) else None
    note(f"{doubt}, so the {len(results):,} results in {folder.path} are evaluated again")
    samples = [(each.structure, each.fitness or 0.0) for each in results.values()]
    traits = [Traits(each.objectives, each.niche, each.violation) for each in results.values()]
    infeasible = [row for row in rows if row.outcome == "infeasible"]
    found = other_scores(run, request, samples, traits)
    if not found and infeasible and can_repeat(run, request, sum(row.cost_s for row in infeasible)):
        found = _mended(run, infeasible, request.workers)
    return found and f"{doubt}, and {_with_remedy(found, run)}"


def can_repeat(run: Run, request: Request, cost_s: float) -> bool:
    """Whether evaluations that take so long in all can settle a doubt."""
    return not run.problem.noisy and cost_s <= ALL_AGAIN_S * request.workers


def last_relative(folder: RingFolder, request: Request) -> str | None:
    """How this call differs from the latest default folder of its name that has its space or its function."""
    others = folder.path.parent.glob(f"{folder.path.name.rpartition('-')[0]}-*")
    for path in sorted(others, key=inputs.time_of, reverse=True):
        if (run := run_in(path)) and run.problem.direction == request.search.problem.direction:
            names = request.identity | run.identity
            changed = [name for name in names if request.identity.get(name) != run.identity.get(name)]
            if "seed" not in changed and len({name.startswith("space") for name in changed}) == 1:
                return f"{path} holds another search: {in_words(changed)}"
    return None


def uses_trial(folder: RingFolder, run: Run) -> bool:
    return (folder.path / TRIALS / run.run_id).exists()


def training_s(folder: RingFolder, run: Run) -> float:
    """The longest evaluation of a function that uses `trial`, if that is slow; or 0."""
    rows = _rows(folder, run) if uses_trial(folder, run) else []
    longest_s = max((row.cost_s for row in rows), default=0.0)
    return longest_s if longest_s >= SLOW_REFERENCE_S else 0.0


def compare(folder: RingFolder, request: Request, excused: Container[str] = ()) -> Comparison:
    """By the hashes of code, values, files and variables. A version stands for all but declared inputs."""
    run = folder.load_run()
    before, now = run.project.inputs, with_snapshot(replace(run, problem=request.search.problem)).project.inputs
    declared = [f"the input {name}" for name in differing(before, now)] if run.problem.inputs else []
    if request.prints is None:
        return Comparison(declared, [])
    known, labels = outcome.saved_function(folder), request.labels
    if request.own_dir == str(folder.path):  # even an object that cannot be read is the same
        changed, doubts = list[str](), list[str]()
    elif known.prints:
        changed, doubts = request.prints.since(known.prints, excused)
    else:
        changed = [name for name, each in known.imported.items() if each not in labels.get(name, [each])]
        doubts = [
            f"{name} cannot be compared" for name in (*sorted(known.imported - labels.keys()), *request.prints.unread)
        ]
        doubts += [] if known.outline else ["the folder has no record of the function"]
    listings = additions.after_a_kill(known.scratch, known.listings)
    added = additions.since(listings, known.patterns, request.search.problem.outputs)
    added += inputs.in_new_subfolders(known.read, request.search.problem.outputs) if run.problem.noisy else ()
    doubts += [f"{path} has come among its data" for path in added]
    left = outcome.last_stamps(folder, known)
    stamps = {name: left[name] for name in sorted(left.keys() - comparable(known.read))}
    doubts += reads.doubts_about(stamps, known.home, request.search.problem.outputs)
    if request.voucher == voucher_for(run):
        changed, doubts = changed if known.prints else [], []
    return Comparison(changed + declared + inputs.changed(known.read, known.home), doubts)


def other_scores(
    run: Run, request: Request, samples: list[Sample], traits: Sequence[Traits | None] = (), scale: float = 0.0
) -> str | None:
    """`traits` are those of the samples, if they are known. `scale` is as for `is_close`."""
    with evaluators(run, min(request.workers, len(samples) * (NOISY_REPEATS[0] if run.problem.noisy else 1))) as used:

        def again(structures: Sequence[tuple[bytes, Structure]]) -> list[Output]:
            """A last try has a new process, as a library may refuse a structure for what an earlier one has set up."""
            if not _is_failure((outputs := used(structures))[0]) or len(structures) > 1:
                return outputs
            with evaluators(run, 1) as new:
                return new(structures)

        if not run.problem.noisy:
            return _exact_difference(again, samples, traits, run.problem, scale)
        return _noisy_difference(again, samples, traits, run.problem)


def could_draw(fitness: float, draws: Sequence[float], tolerance: float) -> bool:
    """Whether it lies within the draws' range, widened by as much again on each side."""
    low, high = min(draws), max(draws)
    return 2 * low - high <= fitness <= 2 * high - low or is_close(fitness, low, tolerance)


def in_words(changed: list[str]) -> str | None:
    return f"{some_of(changed)} changed" if changed else None


def _rows(folder: RingFolder, run: Run) -> list[Evaluation]:
    with suppress(InvalidInput):  # no peer has run
        return list(corrected(list(itertools.islice(gathered.history_in(run, folder), ROWS_READ)), run.problem))
    return []


def repeatable(run: Run, rows: list[Evaluation]) -> list[Evaluation]:
    """The history has no large arrays."""
    return list(filter(has_a_subject, rows)) if limits.LARGE_ARRAYS in run.identity else rows


def _samples(folder: RingFolder, run: Run, rows: list[Evaluation]) -> tuple[list[Sample], list[Traits]]:
    """The best and random others. A noisy best is a lucky draw, which would not be repeated.

    With large arrays, a noisy search may have no other rows that can be repeated than the draws of its baseline.
    """
    scored: list[tuple[Candidate | Evaluation, float]] = [(row, row.fitness) for row in rows if row.fitness is not None]
    searched = [each for each in scored if getattr(each[0], "purpose", "") != "check"]  # one may have found an edit
    scored = searched or sorted(scored, key=lambda each: getattr(each[0], "time", 0.0))[:SAMPLES]
    scored = random.sample(scored, min(SAMPLES, len(scored)))
    if not run.problem.noisy:
        with suppress(InvalidInput, NotFound):  # no peer has run, or nothing has succeeded
            best = outcome.stored(folder).best
            scored[:1] = [(best, best.fitness)]
    traits = [Traits(each.objectives, each.niche, each.violation) for each, _ in scored]
    return [(subject_of(each), fitness) for each, fitness in scored], traits


def _has_ended(folder: RingFolder, request: Request) -> bool:
    """With no success, `FinishedRing` cannot tell."""
    return outcome.counts(folder)[0] >= (request.search.stop.evaluations or 0)


def _mended(run: Run, failed: list[Evaluation], workers: int) -> str | None:
    """That a structure had no fitness is an old answer too."""
    with evaluators(run, min(workers, len(failed))) as again:
        outputs = again([(bytes.fromhex(each.id), each.structure) for each in failed])
    return "it now gives a fitness where it gave none" if any(isinstance(each, Evaluated) for each in outputs) else None


def _exact_difference(
    again: Evaluator,
    samples: list[Sample],
    traits: Sequence[Traits | None],
    problem: ProblemSettings,
    scale: float = 0.0,
) -> str | None:
    found, tolerance = _results(again, samples, 1), problem.tolerance
    for (structure, fitness), results in zip(samples, found, strict=True):
        if not results:
            return f"it now finds a structure infeasible that scored {fitness:.6g}"
        if not is_close(fitness, now := results[0].fitness, tolerance, scale):
            if not all(is_close(now, each, tolerance, scale) for each in _draws(again, [(structure, fitness)], 2)[0]):
                raise InvalidInput(f"the function scores one structure differently each time. {VARYING_ADVICE}")
            return f"it now gives {now:.6g} where it gave {fitness:.6g}"
    for sample, old, (new,) in zip(samples, traits, found, strict=False):
        repeats = _results(again, [sample], 2)[0] if _has_changed(old, [new], problem) else []
        if repeats and _has_changed(old, [new, *repeats], problem):
            return OTHER_TRAITS
    return _moved_figure(again, samples, traits, found, problem)


def _noisy_difference(
    again: Evaluator, samples: list[Sample], traits: Sequence[Traits | None], problem: ProblemSettings
) -> str | None:
    """One outlier is no evidence; it takes half of the samples."""
    doubted: dict[int, list[Record]] = {at: [] for at in range(len(samples))}
    found = list(doubted.values())  # these lists grow
    could_give = _could_measure if problem.may_be_measured(problem.objective_names[0]) else could_draw

    def finding(at: int) -> str | None:
        fitness, draws = samples[at][1], [each.fitness for each in doubted[at]]
        if draws and could_give(fitness, draws, problem.tolerance):
            return OTHER_TRAITS if traits and _has_changed(traits[at], doubted[at], problem) else None
        now = f"{min(draws):.6g} to {max(draws):.6g}" if draws else "no fitness"
        return f"it now gives {now} where it gave {fitness:.6g}"

    for repeats in NOISY_REPEATS:
        for at, further in zip(doubted, _results(again, [samples[at] for at in doubted], repeats), strict=True):
            doubted[at] += further
        doubted = {at: results for at, results in doubted.items() if finding(at)}
        if 2 * len(doubted) < len(samples):
            return _moved_figure(again, samples, traits, found, problem)
    return finding(min(doubted))


def _has_changed(old: Traits | None, repeats: list[Record], problem: ProblemSettings) -> bool:
    """A violation that has gone is no evidence, as the old one was measured only once, perhaps on a busier machine."""
    old = old if repeats[0].violation else without_violation(old)
    return bool(steady_change(old, repeats, problem.tolerance, measured(problem)))


def _moved_figure(
    again: Evaluator,
    samples: list[Sample],
    traits: Sequence[Traits | None],
    found: list[list[Record]],
    problem: ProblemSettings,
) -> str | None:
    """A figure that varies has changed if, in every sample, neither its noise nor the machine's speed explains it."""

    def moved(old: Traits | None, results: list[Record]) -> set[str]:
        figures = beside_repeats(old, results)
        figures.pop(VIOLATION, None)  # a time's excess over a limit can change by any factor
        return {name for name, each in figures.items() if not _could_measure(*each, problem.tolerance)} - measured(
            problem
        )

    if not (traits and set.intersection(*map(moved, traits, found))):
        return None
    further = _results(again, samples, NOISY_REPEATS[1])
    return OTHER_TRAITS if set.intersection(*map(moved, traits, map(operator.add, found, further))) else None


def _could_measure(before: float, draws: list[float], tolerance: float) -> bool:
    """Like `could_draw`, on a machine of another speed."""
    low, high = 2 * min(draws) - max(draws), 2 * max(draws) - min(draws)
    least, most = sorted((before / SLOWDOWN, before * SLOWDOWN))
    return (least <= high and low <= most) or is_close(before, draws[0], tolerance)


def _draws(again: Evaluator, samples: Iterable[Sample], repeats: int) -> list[list[float]]:
    return [[each.fitness for each in results] for results in _results(again, samples, repeats)]


def _results(again: Evaluator, samples: Iterable[Sample], repeats: int) -> list[list[Record]]:
    """Of each sample; none if it is infeasible. A failure is tried once more, and then nothing can be told."""
    named = [(structure_id(each.structure if isinstance(each, Candidate) else each), each) for each, _ in samples]
    structures = [each for each in named for _ in range(repeats)]
    outputs = again(structures)
    for at, output in enumerate(outputs):
        if _is_failure(output):
            outputs[at] = again([structures[at]])[0]
    groups = [outputs[at : at + repeats] for at in range(0, len(outputs), repeats)]
    for group in groups:
        if isinstance(last := group[-1], Failed) and all(map(_is_failure, group)):
            raise EvaluationFailed(f"the function now fails on a structure that the folder has scored: {last.error}")
    return [[each.record for each in group if isinstance(each, Evaluated)] for group in groups]


def _is_failure(output: object) -> bool:
    return isinstance(output, Failed) and not output.infeasible
