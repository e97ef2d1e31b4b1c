"""The ranks of a local search that its archive had no room for, since results have large weights."""

import heapq
from collections.abc import Iterable, Iterator

from evoring.launch.folder import RingFolder
from evoring.model.candidate import Candidate, structure_id
from evoring.model.record import shown
from evoring.model.rows import Evaluation
from evoring.model.search import Run
from evoring.optimize.refuted import corrected
from evoring.results import gathered
from evoring.results.collect import Collected
from evoring.results.fork import given


def completed(collected: Collected, run: Run, folder: RingFolder) -> Collected:
    """Below the last exact rank, the history has every result, though without its weights."""
    size, exact_to = run.archive.size, collected.exact_to
    if not 0 < exact_to < size:
        return collected

    def rank(each: Candidate) -> tuple[float, str]:
        return each.fitness * run.problem.sign, each.id

    listed = {each.id: each for each in collected.candidates}
    last_exact = rank(collected.candidates[:exact_to][-1])
    history, others = gathered.history_in(run, folder), dict[str, Candidate]()
    for each in _results(corrected(history, run.problem), folder):
        if each.id not in listed and rank(each) < last_exact:
            others.setdefault(each.id, each)
            if len(others) > 2 * size:
                others = {kept.id: kept for kept in heapq.nlargest(size, others.values(), key=rank)}
    ranked = sorted((listed | others).values(), key=rank, reverse=True)
    return collected._replace(candidates=ranked, notes=[*collected.notes, *history.notes])


def _results(history: Iterable[Evaluation], folder: RingFolder) -> Iterator[Candidate]:
    for batch in given.read(folder.path).values():
        for each in batch.given:
            objectives, niche, violation = shown(each.traits)
            if each.fitness is not None and not violation:
                yield Candidate(
                    structure_id(each.structure).hex(),
                    each.structure,
                    each.fitness,
                    b"",
                    each.metrics,
                    objectives=objectives,
                    niche=niche,
                )
    for row in history:
        if row.fitness is not None and row.purpose != "check" and not row.violation:
            yield Candidate(
                row.id,
                row.structure,
                row.fitness,
                b"",
                row.metrics,
                row.parents,
                objectives=row.objectives,
                niche=row.niche,
            )
