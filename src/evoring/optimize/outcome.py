"""The results of a local search, read from its folder."""

import os
import sqlite3
import warnings
from collections.abc import Iterable, Iterator
from contextlib import suppress
from dataclasses import dataclass, field
from pathlib import Path
from typing import TYPE_CHECKING

import msgspec

from evoring.host.folder import DATABASE, id_in
from evoring.launch.folder import RingFolder
from evoring.model.candidate import Candidate, Structure
from evoring.model.errors import Conflict, EvoringError, NotFound
from evoring.model.export import Reevaluated
from evoring.model.files import write_private
from evoring.model.history import Evaluation
from evoring.peer.storage import meta
from evoring.peer.termination import progress
from evoring.results.collect import from_disks, untouched
from evoring.results.history import COLUMNS, history_of_disks

if TYPE_CHECKING:
    import pandas

RANKING = "reevaluated.json"
PLAIN_COLUMNS = [name for name in COLUMNS if name not in ("structure", "metrics")]


@dataclass(frozen=True)
class SearchResult:
    best: Candidate
    evaluations: int
    failures: int  # among the evaluations
    dir: Path
    top: list[Candidate] = field(repr=False)  # the best first; only that one has its weights
    reevaluated: list[Reevaluated] = field(default_factory=list, repr=False)  # if `noisy`: the leaders by their means

    def dataframe(self) -> "pandas.DataFrame":
        """A row for each of `top`, with a column for each parameter and metric, such as `params.layers.0`."""
        return _frame((({"id": each.id, "fitness": each.fitness}, each) for each in self.top), "`top` is a list")

    def history(self) -> "pandas.DataFrame":
        """A row for every evaluation, in the order in which they began. It warns of rows that are missing."""
        folder = RingFolder(self.dir)
        history = history_of_disks(folder.load_run(), folder.all_data())
        rows = (({name: getattr(row, name) for name in PLAIN_COLUMNS}, row) for row in history)
        frame = _frame(rows, "`evoring history` writes a CSV file")
        for note in history.notes:
            warnings.warn(note, stacklevel=2)
        return frame.sort_values("time", kind="stable", ignore_index=True) if history.rows else frame


class Ranking(msgspec.Struct):
    evaluations: int  # of the search, when its leaders were evaluated again
    budget: int
    leaders: list[Reevaluated]


def saved_ranking(folder: RingFolder, evaluations: int) -> Ranking | None:
    """None if the search has gone on since."""
    with suppress(FileNotFoundError, msgspec.DecodeError):
        saved = msgspec.json.decode((folder.path / RANKING).read_bytes(), type=Ranking)
        return saved if saved.evaluations == evaluations else None
    return None


def save_ranking(folder: RingFolder, ranking: Ranking) -> None:
    write_private(folder.path / RANKING, msgspec.json.encode(ranking), overwrite=True)


def load(dir: str | os.PathLike[str]) -> SearchResult:
    """The results so far of the finished or interrupted search in a folder."""
    folder = RingFolder(Path(dir))
    run = folder.load_run()
    if folder.any_running():
        raise Conflict(f"the search in {dir} is running; `evoring top --dir {dir}` asks its peers")
    disks = folder.all_data()
    ranked, notes, *_ = from_disks(run, disks, top=1)
    for note in notes:
        warnings.warn(note, stacklevel=2)
    if not ranked:
        raise NotFound(f"no evaluation has succeeded in {dir}")
    evaluations, failures = _counts(disks)
    reevaluated = saved.leaders if (saved := saved_ranking(folder, evaluations)) else []
    return SearchResult(ranked[0], evaluations, failures, folder.path, ranked[: run.archive.size], reevaluated)


def _counts(disks: list[Path]) -> tuple[int, int]:
    """Of evaluations and failures, from each peer's own row."""
    rows: list[progress.Row] = []
    for data in disks:
        with suppress(OSError, sqlite3.Error), untouched(data / DATABASE) as connection:
            if sheet := meta.get(connection, progress.KEY, progress.ProgressSnapshot):
                rows += [row for row in sheet.rows if row.peer == id_in(data)]
    return sum(row.evaluations for row in rows), sum(row.failures for row in rows)


def _frame(rows: Iterable[tuple[dict[str, object], Candidate | Evaluation]], otherwise: str) -> "pandas.DataFrame":
    try:
        import pandas
    except ModuleNotFoundError:
        raise EvoringError(f"a DataFrame needs `pip install pandas`; {otherwise}") from None
    return pandas.DataFrame(
        cells | dict(_columns("params", each.structure)) | dict(_columns("metrics", each.metrics))
        for cells, each in rows
    )


def _columns(name: str, value: Structure) -> Iterator[tuple[str, object]]:
    if isinstance(value, dict | list):
        for key, part in value.items() if isinstance(value, dict) else enumerate(value):
            yield from _columns(f"{name}.{key}", part)
    else:
        yield name, value
