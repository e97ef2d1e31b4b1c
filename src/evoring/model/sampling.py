"""A sample of the history whose cost does not grow with it.

It is drawn in three stages: files, frames within those, and rows within those. Files and frames are chosen by strata,
in proportion to their rows, so each row is as likely as any other and every part of the run has its share.
"""

import bisect
import itertools
from collections import Counter
from collections.abc import Iterator, Mapping, Sequence
from random import Random
from typing import Any

import msgspec

from evoring.migrate import history_lines
from evoring.model import segments
from evoring.model.candidate import Metrics
from evoring.model.history import SEGMENT, WITH_ROWS, order_of
from evoring.model.rows import Evaluation

ROWS = 2000
ROW_BYTES = 2000  # on average; of larger rows, fewer are taken
FRAMES_A_FILE = 8
LINE_BYTES = 300  # the size of a file of lines is in bytes, so its rows are an estimate until it has been read


class Point(msgspec.Struct, frozen=True, omit_defaults=True, gc=False):
    """A result, as the pages draw it."""

    id: str
    fitness: float
    objectives: tuple[float, ...] = ()
    niche: tuple[int, ...] = ()
    structure: msgspec.Raw | msgspec.UnsetType = msgspec.UNSET
    metrics: Metrics = {}
    time: float | None = None
    cost: float = 0.0
    notes: dict[str, Any] = {}


class Sample(msgspec.Struct):
    points: list[Point] = []
    listed: int = 0  # rows that it was drawn from
    drawn: int = 0  # with those that are no feasible results
    files: int = 0
    unread: int = 0  # files and peers
    unasked: int = 0  # peers
    time: float | None = None  # when a peer began to draw it for its dashboard

    def plan(self, sizes: Mapping[str, int], most_files: int, rng: Random) -> dict[str, int]:
        """How many rows to take from which files."""
        names = sorted((name for name in sizes if name.endswith(WITH_ROWS)), key=order_of)
        rows = [sizes[name] if name.endswith(SEGMENT) else sizes[name] // LINE_BYTES for name in names]
        self.listed = sum(rows)
        return {names[at]: share for at, share in _shares(rows, ROWS, most_files, rng).items()}

    def take(self, name: str, content: bytes | None, wanted: int, rng: Random) -> Iterator[None]:
        """Yields after each frame, so that a peer can do other work."""
        self.files += content is not None
        self.unread += content is None
        if name.endswith(SEGMENT):
            parts = _frames(content or b"", wanted, rng)
        else:
            lines = history_lines.lines_in(content or b"") or b""
            parts = iter([(whole := list(history_lines.rows_in(lines, Evaluation)), wanted)])
            self.listed += len(whole) - len(lines) // LINE_BYTES
        for rows, share in parts:
            room_bytes = share * ROW_BYTES
            for row in rng.sample(rows, min(share, len(rows))):
                self.drawn += 1
                if row.fitness is not None and row.outcome == "ok" and row.purpose != "check" and not row.violation:
                    paid: dict[str, Any] = {"cost": row.cost, "notes": row.notes} if row.cost or row.notes else {}
                    fields = row.objectives, row.niche, row.structure_json.copy(), row.metrics, row.time
                    self.points.append(Point(row.id, row.fitness, *fields, **paid))
                    if (room_bytes := room_bytes - len(msgspec.json.encode((fields, paid)))) < 0:
                        break
            yield


def _frames(content: bytes, wanted: int, rng: Random) -> Iterator[tuple[list[Evaluation], int]]:
    frames = segments.in_order(segments.frames_in(content))
    # A file that still grows has many small frames, which cost no more than a few packed ones.
    most = max(FRAMES_A_FILE, FRAMES_A_FILE * segments.LOOSE_BYTES * len(frames) // max(1, len(content)))
    for at, share in _shares([each.end - each.first for each in frames], wanted, most, rng).items():
        yield list(segments.rows_in([frames[at]])), share


def _shares(sizes: Sequence[int], wanted: int, most_parts: int, rng: Random) -> Counter[int]:
    """Stratified sampling with probability proportional to size. Even steps could meet the same peer every time."""
    ends, shares = list(itertools.accumulate(sizes)), Counter[int]()
    wanted = min(wanted, sum(sizes))
    draws = wanted if len(sizes) <= most_parts else min(wanted, most_parts)
    for draw in range(draws):
        part = bisect.bisect_right(ends, (draw + rng.random()) * ends[-1] / draws, hi=len(ends) - 1)
        shares[part] += (draw + 1) * wanted // draws - draw * wanted // draws
    return shares
