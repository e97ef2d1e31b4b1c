"""The results of a local search, read from its folder."""

import os
import sqlite3
import warnings
from collections.abc import Iterator
from contextlib import suppress
from dataclasses import dataclass, field
from pathlib import Path
from typing import TYPE_CHECKING

from evoring.host.folder import DATABASE, id_in
from evoring.launch.folder import RingFolder
from evoring.model.candidate import Candidate, Structure
from evoring.model.errors import Conflict, EvoringError, NotFound
from evoring.peer.storage import meta
from evoring.peer.termination import progress
from evoring.results.collect import from_disks, untouched

if TYPE_CHECKING:
    import pandas


@dataclass(frozen=True)
class SearchResult:
    best: Candidate
    evaluations: int
    failures: int  # among the evaluations
    dir: Path
    top: list[Candidate] = field(repr=False)  # the best first; only that one has its weights

    def dataframe(self) -> "pandas.DataFrame":
        """A row for each of `top`, with a column for each parameter and metric, such as `params.layers.0`."""
        try:
            import pandas
        except ModuleNotFoundError:
            raise EvoringError("a DataFrame needs `pip install pandas`; `top` has the same as a list") from None
        return pandas.DataFrame(
            {"id": each.id, "fitness": each.fitness}
            | dict(_columns("params", each.structure))
            | dict(_columns("metrics", each.metrics))
            for each in self.top
        )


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
    return SearchResult(ranked[0], *_counts(disks), folder.path, ranked[: run.archive.size])


def _counts(disks: list[Path]) -> tuple[int, int]:
    """Of evaluations and failures, from each peer's own row."""
    rows: list[progress.Row] = []
    for data in disks:
        with suppress(OSError, sqlite3.Error), untouched(data / DATABASE) as connection:
            if sheet := meta.get(connection, progress.KEY, progress.ProgressSnapshot):
                rows += [row for row in sheet.rows if row.peer == id_in(data)]
    return sum(row.evaluations for row in rows), sum(row.failures for row in rows)


def _columns(name: str, value: Structure) -> Iterator[tuple[str, object]]:
    if isinstance(value, dict | list):
        for key, part in value.items() if isinstance(value, dict) else enumerate(value):
            yield from _columns(f"{name}.{key}", part)
    else:
        yield name, value
