"""What `evoring report` shows, gathered from a ring or from its disks."""

import time
from collections.abc import Callable, Iterable
from contextlib import suppress
from random import Random

import msgspec

from evoring.client import Client
from evoring.model.candidate import Candidate
from evoring.model.elites import Kind
from evoring.model.errors import NotFound, Unsure
from evoring.model.history import History, Store, catalogue
from evoring.model.sampling import Point, Sample
from evoring.model.search import Run
from evoring.model.views import Elite, Elites, Entry, Winner
from evoring.results.collect import from_seal, with_winner_of_seal
from evoring.results.elites import doubts_about, elites_of
from evoring.results.history import history_of
from evoring.results.seal.seal import Sealed
from evoring.web.dashboard import Subject, subject_of

FILES = 64
COUNTED_ROWS = 500_000  # a longer history is not read through to find its gaps
DESCRIBED_BYTES = 8_000_000  # for the structures and metrics of one list; its other members have only their figures


class Report(msgspec.Struct):
    run_id: str
    problem: str
    subject: Subject
    evaluations: int
    failures: int
    sample: Sample
    best: list[Point]  # one or none
    notes: list[str]
    front: list[Point] = []
    niches: list[Point] = []
    winner: Winner | None = None  # if it comes from repeats
    winning: list[Point] = []  # its entry, unless that is out of reach
    is_noisy: bool = False
    is_finished: bool = False
    time: float = msgspec.field(default_factory=time.time)


def report_of_seal(run: Run, source: Sealed) -> Report:
    totals, collected = source.seal.progress.totals, from_seal(run, source, 1)
    figures = totals.evaluations, totals.failures, sample_of(source.history()), points_of(collected.candidates[:1])
    report = Report(run.run_id, run.problem.factory, subject_of(run), *figures, collected.notes)
    report.winner, report.is_noisy = source.seal.winner.view() if source.seal.winner else None, run.problem.noisy
    report.winning = points_of(filter(None, [with_winner_of_seal(collected, run, source).winner]))
    report.is_finished = source.seal.finish is not None
    report.notes += _gaps(history_of(run, source), report)
    return _with_elites(report, lambda kind: elites_of(run, source, kind))


def report_of_ring(client: Client, partial: bool) -> Report:
    status, history = client.status(member=True), client.history()
    run = client.answering_run()
    sample = sample_of(history.stores)
    top = client.top(1, partial=partial)
    notes = ["incomplete: the best that could be read may not be the true best"] * (top.exact_to < len(top.candidates))
    try:
        best = points_of(client.get(each.id) for each in top.candidates)
    except NotFound:
        best, notes = [], ["incomplete: the best could not be read"]
    figures = status.evaluations, status.failures, sample, best
    report = Report(run.run_id, run.problem.factory, subject_of(run), *figures, notes)
    report.winner = status.winner if status.winner and status.winner.repeats else None
    with suppress(NotFound, Unsure):
        report.winning = points_of([client.get(report.winner.id)] if report.winner else [])
    report.is_noisy, report.is_finished = run.problem.noisy, status.state == "finished"
    report.notes += _gaps(history, report)
    return _with_elites(report, lambda kind: (client.front if kind == "front" else client.niches)(partial=partial))


def _gaps(history: History, report: Report) -> list[str]:
    if (listed := report.sample.listed) > COUNTED_ROWS:
        missing = report.evaluations - listed
        return [f"the history lacks at least {missing:,} rows; `evoring history` says why"] * (missing > 0)
    for _ in history.batches():
        pass
    return [f"the history: {note}" for note in history.notes]


def sample_of(stores: Iterable[Store]) -> Sample:
    files, rng = catalogue(stores), Random(0)
    sample = Sample(unread=len(files.silent))
    for name, wanted in sample.plan(files.sizes, FILES, rng).items():
        list(sample.take(name, files.read(name), wanted, rng))
    return sample


def points_of(members: Iterable[Candidate | Elite | Entry]) -> list[Point]:
    points, room_bytes = [], DESCRIBED_BYTES
    for each in members:
        figures = each.id, each.fitness, each.objectives, each.niche
        if room_bytes > 0 and each.metrics is not msgspec.UNSET:
            structure = msgspec.Raw(msgspec.json.encode(each.structure))
            cost, notes = (0.0, {}) if isinstance(each, Elite) else (each.cost, each.notes)
            room_bytes -= len(structure) + len(msgspec.json.encode((each.metrics, notes)))
            points.append(Point(*figures, structure, dict(each.metrics), cost=cost, notes=notes))
        else:
            points.append(Point(*figures))
    return points


def _with_elites(report: Report, read: Callable[[Kind], Elites]) -> Report:
    kinds: dict[Kind, object] = {"front": report.subject.objectives[1:], "niches": report.subject.niches}
    for kind in filter(kinds.get, kinds):
        found = read(kind)
        setattr(report, kind, points_of(found.candidates))
        report.notes += [f"the {kind}: {doubt}" for doubt in doubts_about(found)]
    return report
