"""Scores some of a finished search's results again, as the caller's own function does, before they are returned.

The peers' checks may not have ended, and no list holds every setting that a program can make in a library.
"""

import itertools
import random
import statistics
from collections.abc import Callable
from contextlib import suppress

from evoring.evaluate.checks.admission import AFFORDABLE_S
from evoring.evaluate.checks.reproduction import LARGEST_SCALE
from evoring.evaluate.checks.state import VARYING_ADVICE
from evoring.host.folder import ids_in
from evoring.launch.folder import RingFolder
from evoring.model.errors import EvaluationFailed, InvalidInput, NotFound
from evoring.model.files import write_private
from evoring.model.rows import Evaluation
from evoring.model.search import Run
from evoring.optimize import outcome
from evoring.optimize.refuted import corrected
from evoring.optimize.reports import Request
from evoring.optimize.resuming import sameness
from evoring.results import gathered
from evoring.results.reevaluate import subject_of

AUDITED = "audited"  # holds the number of evaluations at which other machines' results last passed
AUDIT_S = 20.0
MOST_RESULTS = 100
_ADVICE = (
    "They do not get what your program has set in a library, such as a filter of warnings, so set that inside the "
    "function, and give this folder as start_from. If they only round differently, raise `tolerance`"
)


def audit(folder: RingFolder, run: Run, request: Request, before: int, note: Callable[[str], None]) -> None:
    """`before` counts the evaluations of earlier calls. Raises InvalidInput."""
    evaluations, mark = outcome.counts(folder)[0], folder.path / AUDITED
    try:
        with suppress(NotFound):  # nothing has succeeded
            is_due = folder.shipped.exists() and not (mark.exists() and mark.read_text() == str(evaluations))
            if is_due and (theirs := _scored(folder, run, {id for data in folder.all_data() for id in ids_in(data)})):
                _audit_joiners(folder, run, request, theirs, note)
                write_private(mark, b"%d" % evaluations, overwrite=True)
            elif evaluations != before and not run.problem.noisy:
                _audit_the_best(folder, run, request)
    except EvaluationFailed as error:
        note(f"the results could not be checked, as {error}")
    (folder.path / sameness.CUT_SHORT).unlink(missing_ok=True)


def _audit_the_best(folder: RingFolder, run: Run, request: Request) -> None:
    """A training that was resumed from its checkpoints may end otherwise than one that was not."""
    rows = _scored(folder, run, set())
    if not rows or _cost_s(rows) > AFFORDABLE_S:
        return
    best = outcome.stored(folder).best
    difference = sameness.other_scores(run, request, [(subject_of(best), best.fitness)], scale=_scale(rows))
    if difference and not sameness.uses_trial(folder, run):
        _refuse(folder, f"the best score did not come out again ({difference})", VARYING_ADVICE)


def _audit_joiners(
    folder: RingFolder, run: Run, request: Request, rows: list[Evaluation], note: Callable[[str], None]
) -> None:
    if _cost_s(rows) > AFFORDABLE_S:
        return note("evaluations take too long to check the other machines' scores against this program's")
    count, scale = min(MOST_RESULTS, int(AUDIT_S * request.workers / _cost_s(rows))) // 2, _scale(rows)
    rows = sameness.repeatable(run, rows)
    others = random.sample(rows, min(len(rows), sameness.SAMPLES if run.problem.noisy else count))
    leaders = [] if run.problem.noisy else outcome.stored(folder).top[: max(1, count)]  # noisy ones are lucky draws
    samples = [(subject_of(each), each.fitness) for each in leaders] + [
        (row.structure, row.fitness or 0) for row in others
    ]
    if difference := samples and sameness.other_scores(run, request, samples, scale=scale):
        reason = f"the machines that joined have scored otherwise than the calling program ({difference})"
        _refuse(folder, reason, _ADVICE)
    return None


def _refuse(folder: RingFolder, reason: str, advice: str) -> None:
    write_private(folder.path / outcome.DOUBT, reason.encode(), overwrite=True)
    raise InvalidInput(f"in {folder.path}, {reason}. {advice}")


def _scored(folder: RingFolder, run: Run, but: set[int]) -> list[Evaluation]:
    rows = (row for row in gathered.history_in(run, folder) if row.peer not in but)
    first = corrected(list(itertools.islice(rows, sameness.ROWS_READ)), run.problem)
    return [row for row in first if row.fitness is not None and row.purpose != "check"]


def _cost_s(rows: list[Evaluation]) -> float:
    return max(statistics.fmean(row.cost_s for row in rows), 1e-6)


def _scale(rows: list[Evaluation]) -> float:
    """A loss that has converged to 0 has the rounding errors of a larger one."""
    return statistics.fmean(min(abs(row.fitness or 0), LARGEST_SCALE) for row in rows[:MOST_RESULTS])
