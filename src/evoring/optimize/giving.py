"""Decides what a search is given to begin with, and which earlier scores still hold. It runs in the launcher."""

import random
from collections.abc import Callable
from pathlib import Path

from evoring.fork import given
from evoring.fork.given import Batch, Given
from evoring.launch.folder import RingFolder
from evoring.model.candidate import structure_id
from evoring.model.search import Run
from evoring.optimize import sameness
from evoring.optimize.reports import Earlier, Request

SHARE_OF_THE_BUDGET = 4  # at most one in so many evaluations goes to earlier leaders


def give(folder: RingFolder, run: Run, request: Request, note: Callable[[str], None]) -> None:
    """Adds to the folder what it has not been given yet."""
    before = given.read(folder.path)
    batches = dict(before)
    if (earlier := request.earlier) and earlier.run_id not in (run.run_id, *batches):
        batches[earlier.run_id] = _from_earlier(earlier, run, request, note)
    had = {structure_id(each.structure) for batch in batches.values() for each in batch.given}
    if points := {id: Given(point) for point in request.points if (id := structure_id(point)) not in had}:
        batches[f"points-{len(batches)}"] = Batch(list(points.values()))
    if batches != before:
        given.write(folder.path, batches)


def _from_earlier(earlier: Earlier, run: Run, request: Request, note: Callable[[str], None]) -> Batch:
    if (reason := _why_not_kept(earlier, run, request)) is None:
        kept, rest = earlier.results[: run.archive.size], earlier.results[run.archive.size :]
        note(f"keeping {len(earlier.results):,} results of {earlier.dir}")
        return Batch([Given(*each) for each in kept], [structure_id(structure) for structure, _, _ in rest])
    budget = request.search.stop.evaluations
    leaders = earlier.leaders[: max(1, budget // SHARE_OF_THE_BUDGET) if budget else None]
    note(f"the scores in {earlier.dir} do not hold, as {reason}. Evaluating its best {len(leaders)} again")
    return Batch([Given(structure) for structure in leaders])


def _why_not_kept(earlier: Earlier, run: Run, request: Request) -> str | None:
    if not earlier.results:
        return "none of its structures is in this space (for a new parameter, `defaults` gives its earlier value)"
    if not (earlier.is_same_code or earlier.has_defaults):
        return "the function has changed"
    if changed := sameness.changed_inputs(RingFolder(Path(earlier.dir)), request, code_too=not earlier.has_defaults):
        return changed
    samples = random.sample(earlier.results, min(sameness.SAMPLES, len(earlier.results)))
    if not run.problem.noisy:  # a noisy best is a lucky draw
        samples = [earlier.results[0], *samples[1:]]
    return sameness.other_scores(run, request, [(structure, fitness) for structure, fitness, _ in samples])
