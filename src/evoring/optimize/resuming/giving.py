"""Decides what a search is given to begin with, and which earlier scores still hold. It runs in the launcher."""

import itertools
import random
import secrets
from collections.abc import Callable
from pathlib import Path

import msgspec
from msgspec.structs import replace

from evoring.evaluate.checks.memory import baseline_of
from evoring.evaluate.checks.shifts import finding
from evoring.evaluate.project.contents import some_of
from evoring.launch.folder import RingFolder
from evoring.model.baseline import Baseline
from evoring.model.candidate import WEIGHTS_NOT_KEPT, structure_id
from evoring.model.search import Run
from evoring.optimize import outcome
from evoring.optimize.reports import Earlier, Request, aims_of
from evoring.optimize.resuming import reads, sameness
from evoring.optimize.resuming.identities import voucher_for
from evoring.results import gathered
from evoring.results.baseline import AT_ONCE, shift_in
from evoring.results.fork import given
from evoring.results.fork.given import Batch, Batches, Given
from evoring.results.reevaluate import evaluators
from evoring.system.bundles.unread import copies_of

SHARE_OF_THE_BUDGET = 4  # at most one in so many evaluations goes to earlier leaders
WEIGHTS_BYTES = 64_000_000  # of kept results without bundles, the best first; every peer holds them in memory


def give(folder: RingFolder, run: Run, request: Request, note: Callable[[str], None], is_spent: bool) -> None:
    """Adds to the folder what it has not been given yet. A peer remembers a batch's name, so none is used twice."""
    before = given.read(folder.path)
    batches = dict(before)
    if earlier := _new_earlier(batches, run, request):
        batches[f"{earlier.run_id}-{secrets.token_hex(4)}"] = _from_earlier(folder, earlier, run, request, note)
    elif (earlier := _gains(batches, request)) and is_spent:
        note(f"{earlier.dir} has gained {len(earlier.results):,} results. To take them in, raise this search's budget")
    elif earlier:
        batches[f"{earlier.run_id}-{secrets.token_hex(4)}"] = _from_earlier(folder, earlier, run, request, note)
    if points := _new_points(batches, request):
        batches[f"points-{secrets.token_hex(4)}"] = Batch(points)
    if new := batches.keys() - before.keys():
        takers = [int(each) for each in folder.remaining(run)] or [0]
        given.write(folder.path, batches | {name: replace(batches[name], takers=takers) for name in new})


def news(folder: RingFolder, run: Run, request: Request) -> int:
    """How many of the request's points and earlier searches the folder has not been given."""
    if not (request.earlier or request.points):
        return 0
    batches = given.read(folder.path)
    return bool(_new_earlier(batches, run, request)) + len(_new_points(batches, request))


def _new_earlier(batches: Batches, run: Run, request: Request) -> Earlier | None:
    earlier = request.earlier
    return earlier if earlier and not any(each.startswith(earlier.run_id) for each in (run.run_id, *batches)) else None


def _gains(batches: Batches, request: Request) -> Earlier | None:
    """What the earlier search has found since it was last looked at."""
    if not (earlier := request.earlier):
        return None
    taken = [batch for name, batch in batches.items() if name.startswith(earlier.run_id)]
    had = {structure_id(each.structure) for batch in taken for each in batch.given}.union(
        *(b.known + b.seen for b in taken)
    )
    places = [at for at, each in enumerate(earlier.results) if structure_id(each[0]) not in had]
    if not (
        places
        and any(batch.known or batch.seen or any(each.fitness is not None for each in batch.given) for batch in taken)
    ):
        return None
    results, ids, traits = ([each[at] for at in places] for each in (earlier.results, earlier.ids, earlier.traits))
    leaders, retyped = ([s for s in each if structure_id(s) not in had] for each in (earlier.leaders, earlier.retyped))
    return replace(earlier, results=results, ids=ids, traits=traits, leaders=leaders, retyped=retyped, left_out=0)


def _new_points(batches: Batches, request: Request) -> list[Given]:
    had = {structure_id(each.structure) for batch in batches.values() for each in batch.given}
    return list({id: Given(point) for point in request.points if (id := structure_id(point)) not in had}.values())


def _kept(earlier: Earlier, count: int, sign: float) -> list[Given]:
    """Results far down the earlier ranking have lost their weights. Those that now lead are evaluated again."""
    folder, size = RingFolder(Path(earlier.dir)), 0
    kept = [Given(*each, traits=traits) for each, traits in zip(earlier.results[:count], earlier.traits, strict=False)]
    if (traits := earlier.traits[0]) and traits.violation:  # none is feasible, so no archive has their weights
        return kept
    leading = given.worth_evaluating(kept, sign)
    places = list(dict.fromkeys([*leading, *range(len(kept))]))
    wanted = [(earlier.ids[at], earlier.results[at][1]) for at in places]
    held = itertools.chain([outcome.stored(folder).best], filter(None, gathered.candidates_in(folder, wanted)))
    if not any(copies_of(each) or each.weights or WEIGHTS_NOT_KEPT in each.metrics for each in held):
        return kept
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
    stamps = reads.renewed(outcome.last_stamps(earlier, theirs))
    outcome.save_function(folder, replace(ours, read=theirs.read | ours.read, stamps=stamps | ours.stamps))


def _from_earlier(
    folder: RingFolder, earlier: Earlier, run: Run, request: Request, note: Callable[[str], None]
) -> Batch:
    budget = request.search.stop.evaluations
    most = max(1, budget // SHARE_OF_THE_BUDGET) if budget else None
    if earlier.has_idle_defaults:
        note(f"`defaults` has no effect, as the results of {earlier.dir} have those parameters already")
    if (reason := _why_not_kept(earlier, run, request)) is None:
        count = run.archive.size + earlier.elites
        kept, rest = _kept(earlier, count, run.problem.sign), earlier.results[count:]
        _inherit_files(folder, old := RingFolder(Path(earlier.dir).absolute()))
        note(f"keeping {len(earlier.results):,} results of {earlier.dir}")
        if earlier.left_out:
            note(f"its other {earlier.left_out:,} results are not in this space, or have values of other types in it")
        kept += [Given(structure) for structure in earlier.retyped[:most]]
        sources = [str(each) for each in (gathered.backup_to_read(old), *old.all_data()) if each]
        return Batch(kept, [structure_id(structure) for structure, _, _ in rest], sources)
    leaders = earlier.leaders[:most]
    note(f"the scores in {earlier.dir} do not hold, as {reason}. Evaluating its best {len(leaders)} again")
    return Batch([Given(structure) for structure in leaders], seen=[structure_id(each[0]) for each in earlier.results])


def _why_not_kept(earlier: Earlier, run: Run, request: Request) -> str | None:
    if not earlier.results:
        return "none of its structures is in this space (for a new parameter, `defaults` gives its earlier value)"
    if mixture := outcome.mixture(folder := RingFolder(Path(earlier.dir))):
        return mixture
    if (folder.path / outcome.DOUBT).exists() and not run.problem.noisy:
        return "one of them did not come out again"
    if aims_of(folder.load_run().problem) != aims_of(run.problem):
        return "it had other objectives or niches"
    if run.problem.still_flagged(baseline := baseline_of(folder.load_run(), folder.all_data())):
        return "the function shifted during that search"
    changed, doubts = sameness.compare(folder, request, earlier.excused)
    if earlier.changed or changed:
        return sameness.in_words(earlier.changed or changed)
    count = len(earlier.results)
    can_repeat = count < sameness.ROWS_READ and sameness.can_repeat(run, request, count * earlier.cost_s)
    voucher = voucher_for(folder.load_run())
    if earlier.excused and not can_repeat and request.voucher != voucher and any(sameness.compare(folder, request)):
        doubts = [*doubts, "the edit for the new parameter cannot be checked on all results"]
    if doubts and not can_repeat:
        return f'{some_of(doubts)} (if that changes no score, version="{voucher}" keeps them in a new dir)'
    places = random.sample(range(count), min(sameness.SAMPLES, count))
    if can_repeat and (doubts or earlier.excused):
        places = list(range(count))
    elif not run.problem.noisy:  # a noisy best is a lucky draw
        places = [0, *places[1:]]
    samples, traits = [earlier.results[at][:2] for at in places], [earlier.traits[at] for at in places]
    return sameness.other_scores(run, request, samples, traits) or _shift(earlier, run, request, baseline)


def _shift(earlier: Earlier, run: Run, request: Request, baseline: Baseline) -> str | None:
    """In another space, the baseline's structure may stand for other values."""
    if not (baseline.draws and msgspec.json.decode(baseline.structure) in (each[0] for each in earlier.results)):
        return None
    with evaluators(run, workers := min(request.workers, AT_ONCE)) as evaluate:
        return finding(shift) if (shift := shift_in(evaluate, workers, run.problem, baseline)) else None
