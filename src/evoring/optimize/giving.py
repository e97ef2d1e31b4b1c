"""Decides what a search is given to begin with, and which earlier scores still hold. It runs in the launcher."""

import random
from collections.abc import Callable
from pathlib import Path

from msgspec.structs import replace

from evoring.launch.folder import RingFolder
from evoring.model.candidate import WEIGHTS_NOT_KEPT, structure_id
from evoring.model.search import Run
from evoring.optimize import outcome, sameness
from evoring.optimize.reports import Earlier, Request, aims_of
from evoring.results import gathered
from evoring.results.fork import given
from evoring.results.fork.given import Batch, Batches, Given
from evoring.system.bundles.unread import copies_of

SHARE_OF_THE_BUDGET = 4  # at most one in so many evaluations goes to earlier leaders
WEIGHTS_BYTES = 64_000_000  # of kept results without bundles, the best first; every peer holds them in memory


def give(folder: RingFolder, run: Run, request: Request, note: Callable[[str], None]) -> None:
    """Adds to the folder what it has not been given yet."""
    before = given.read(folder.path)
    batches = dict(before)
    if earlier := _new_earlier(batches, run, request):
        batches[earlier.run_id] = _from_earlier(folder, earlier, run, request, note)
    if points := _new_points(batches, request):
        batches[f"points-{len(batches)}"] = Batch(points)
    if batches != before:
        given.write(folder.path, batches)


def has_news(folder: RingFolder, run: Run, request: Request) -> bool:
    if not (request.earlier or request.points):
        return False
    batches = given.read(folder.path)
    return bool(_new_earlier(batches, run, request) or _new_points(batches, request))


def _new_earlier(batches: Batches, run: Run, request: Request) -> Earlier | None:
    return earlier if (earlier := request.earlier) and earlier.run_id not in (run.run_id, *batches) else None


def _new_points(batches: Batches, request: Request) -> list[Given]:
    had = {structure_id(each.structure) for batch in batches.values() for each in batch.given}
    return list({id: Given(point) for point in request.points if (id := structure_id(point)) not in had}.values())


def _kept(earlier: Earlier, count: int, sign: float) -> list[Given]:
    """Results far down the earlier ranking have lost their weights. Those that now lead are evaluated again."""
    folder, size = RingFolder(Path(earlier.dir)), 0
    kept = [Given(*each, traits=traits) for each, traits in zip(earlier.results[:count], earlier.traits, strict=False)]
    if (traits := earlier.traits[0]) and traits.violation:  # none is feasible, so no archive has their weights
        return kept
    if not (copies_of(best := outcome.stored(folder).best) or best.weights or WEIGHTS_NOT_KEPT in best.metrics):
        return kept
    leading = given.worth_evaluating(kept, sign)
    places = list(dict.fromkeys([*leading, *range(len(kept))]))
    wanted = ((earlier.ids[at], earlier.results[at][1]) for at in places)
    for at, found in zip(places, gathered.candidates_in(folder, wanted), strict=True):
        if found and (copies := copies_of(found)):
            kept[at] = replace(kept[at], bundle=copies.bundle)
        elif found and (found.weights or found.origin) and size <= WEIGHTS_BYTES:  # a kept result has no origin
            kept[at], size = replace(kept[at], weights=found.weights), size + len(found.weights)
        else:
            kept[at] = Given(kept[at].structure) if at in leading else kept[at].without_weights()
    return kept


def _inherit_files(folder: RingFolder, earlier: RingFolder) -> None:
    """Kept scores depend on them, though this search may never read them."""
    ours, theirs = outcome.saved_function(folder), outcome.saved_function(earlier)
    outcome.save_function(folder, replace(ours, read=theirs.read | ours.read))


def _from_earlier(
    folder: RingFolder, earlier: Earlier, run: Run, request: Request, note: Callable[[str], None]
) -> Batch:
    if (reason := _why_not_kept(earlier, run, request)) is None:
        count = run.archive.size + earlier.elites
        kept, rest = _kept(earlier, count, run.problem.sign), earlier.results[count:]
        _inherit_files(folder, old := RingFolder(Path(earlier.dir).absolute()))
        note(f"keeping {len(earlier.results):,} results of {earlier.dir}")
        sources = [str(each) for each in (gathered.backup_to_read(old), *old.all_data()) if each]
        return Batch(kept, [structure_id(structure) for structure, _, _ in rest], sources)
    budget = request.search.stop.evaluations
    leaders = earlier.leaders[: max(1, budget // SHARE_OF_THE_BUDGET) if budget else None]
    note(f"the scores in {earlier.dir} do not hold, as {reason}. Evaluating its best {len(leaders)} again")
    return Batch([Given(structure) for structure in leaders])


def _why_not_kept(earlier: Earlier, run: Run, request: Request) -> str | None:
    if not earlier.results:
        return "none of its structures is in this space (for a new parameter, `defaults` gives its earlier value)"
    if mixture := outcome.mixture(folder := RingFolder(Path(earlier.dir))):
        return mixture
    if aims_of(folder.load_run().problem) != aims_of(run.problem):
        return "it had other objectives or niches"
    if changed := sameness.in_words(earlier.changed) or sameness.changed_inputs(folder, request, earlier.excused):
        return changed
    places = random.sample(range(len(earlier.results)), min(sameness.SAMPLES, len(earlier.results)))
    if not run.problem.noisy:  # a noisy best is a lucky draw
        places = [0, *places[1:]]
    samples, traits = [earlier.results[at][:2] for at in places], [earlier.traits[at] for at in places]
    return sameness.other_scores(run, request, samples, traits)
