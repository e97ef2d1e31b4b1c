"""Scores some of a search's results in the caller too, if its forks lack threads or connections that it has.

A function that catches the errors which this causes shows no failure. It gives a penalty, in perhaps only a part of the
space. So the sample begins with the worst score and the most common one. Noise takes many calls to tell apart,
so of a noisy search only a score that has come out more than once is tried, as a fixed penalty does.
"""

import random
import statistics
import time
from collections import Counter
from collections.abc import Callable, Iterator, Sequence
from itertools import islice

from msgspec.structs import replace

from evoring.evaluate.checks.admission import AFFORDABLE_S
from evoring.evaluate.checks.reproduction import LARGEST_SCALE
from evoring.evaluate.problem import is_close
from evoring.evaluate.project.contents import file_clock_ns
from evoring.launch.folder import RingFolder
from evoring.model.candidate import Structure
from evoring.model.errors import InvalidInput
from evoring.model.files import write_private
from evoring.model.rows import Evaluation
from evoring.model.search import ProblemSettings
from evoring.optimize import outcome
from evoring.optimize.refuted import corrected
from evoring.optimize.resuming.reads import as_left
from evoring.optimize.resuming.sameness import ROWS_READ, could_draw, repeatable
from evoring.results import gathered

COMPARED = "compared"  # holds the number of evaluations at which the sample last passed
ALWAYS, AT_RANDOM = 2, 6  # results
COMPARE_S = 2.0  # after those that are always compared
NOISY_CALLS = 4


def compare(
    folder: RingFolder,
    here: Callable[[Structure, bool], float | None],
    in_a_fork: Callable[[Structure], Sequence[float]],
    note: Callable[[str], None],
) -> None:
    """Raises InvalidInput.

    `here` gives None for a failure, and is told whether to copy the space's objects, which the function may change.
    `in_a_fork` gives the scores of several tries.
    """
    run, mark, evaluations = folder.load_run(), folder.path / COMPARED, outcome.counts(folder)[0]
    if mark.exists() and mark.read_text() == str(evaluations):
        return None
    rows = list(islice(gathered.history_in(run, folder), ROWS_READ))
    rows = [row for row in corrected(rows, run.problem) if row.purpose != "check"]
    if rows and statistics.fmean(row.cost_s for row in rows) > AFFORDABLE_S:
        return note("evaluations take too long to check their scores in this program, which has other threads")
    began = time.monotonic()
    for count, row in enumerate(_sample(repeatable(run, rows), run.problem)):
        if count >= ALWAYS and time.monotonic() - began > COMPARE_S:
            break
        if found := _difference(row, run.problem, here, in_a_fork):
            write_private(folder.path / outcome.DOUBT, found.encode(), overwrite=True)
            raise InvalidInput(
                f"{found}. If it catches an error, let it raise that. If it reads a value that another thread "
                "changes, give it a copy. If it only rounds differently, raise `tolerance`"
            )
    known = outcome.saved_function(folder)  # the function's own writes are no change of its data
    outcome.save_function(folder, replace(known, stamps=known.stamps | as_left(known.stamps, file_clock_ns())))
    return write_private(mark, b"%d" % evaluations, overwrite=True)


def _sample(rows: list[Evaluation], problem: ProblemSettings) -> Iterator[Evaluation]:
    scored = sorted((row for row in rows if row.fitness is not None), key=lambda row: (row.fitness or 0) * problem.sign)
    counts = Counter(row.fitness for row in scored)
    most_common = sorted(scored, key=lambda row: counts[row.fitness])[-1:]  # the best, if no two are alike
    infeasible = [row for row in rows if row.outcome == "infeasible"][:1]
    if problem.noisy:
        tied = [row for row in scored if counts[row.fitness] > 1]
        return iter({row.id: row for row in (*tied[:1], *(most_common if tied else ()), *infeasible)}.values())
    others = random.Random(len(rows)).sample(scored, min(AT_RANDOM, len(scored)))
    return iter({row.id: row for row in (*scored[:1], *most_common, *infeasible, *scored[-1:], *others)}.values())


def _difference(
    row: Evaluation,
    problem: ProblemSettings,
    here: Callable[[Structure, bool], float | None],
    in_a_fork: Callable[[Structure], Sequence[float]],
) -> str | None:
    """A new fork must differ too, since the old score may be a lucky draw, or that of a training which was resumed."""

    def agree(one: float, others: Sequence[float]) -> bool:
        is_near = (is_close(one, each, problem.tolerance, LARGEST_SCALE) for each in others)
        return bool(others) and (any(is_near) or could_draw(one, others, problem.tolerance))

    calls = (here(row.structure, True) for _ in range(NOISY_CALLS if problem.noisy else 1))
    plain = [each for each in calls if each is not None]
    if not plain or (row.fitness is not None and agree(row.fitness, plain)):
        return None
    forked = in_a_fork(row.structure)
    if any(agree(each, forked) for each in plain) or (not forked and row.fitness is not None):
        return None
    if (uncopied := here(row.structure, False)) is None or agree(uncopied, forked):  # it knows objects by identity
        return None
    there = f"{forked[0]:.6g}" if forked else "no score"
    return f"the function gives {plain[0]:.6g} here, but {there} in a fork, which lacks this program's other threads"
