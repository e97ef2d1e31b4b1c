"""A run's answer. In a noisy run that is the leader which did best in repeats, since the best is only a lucky draw."""

from collections.abc import Iterable

import msgspec

from evoring.model import views
from evoring.model.search import ProblemSettings

TARGET_ERRORS = 2  # standard errors by which a mean must pass a target, as one of many means would pass it by luck
ONE_DRAW = (
    "That is one draw, and may be luck: the run is too short or too slow to repeat it, or its function uses parents or "
    "caches its scores"
)


Stamp = tuple[float, int]  # a result's score and checksum. Of a structure's results, its id names the highest


class Measured(msgspec.Struct, frozen=True):
    """A winner, and the repeats that were made after it had been chosen. The register and backups store it."""

    id: bytes
    structure: bytes
    mean: float
    standard_error: float
    repeats: int  # in the mean
    failures: int
    result: Stamp | None = None  # whose weights were scored; None if the repeats were of the structure

    def is_displaced_by(self, score: float, checksum: int = 0) -> bool:
        """Whether its id names other weights than the measured ones, once it has such a result."""
        return self.result is not None and (score, checksum) > self.result

    def view(self) -> views.Winner:
        figures = self.mean, self.standard_error, self.repeats, self.failures
        return views.Winner(self.id.hex(), msgspec.json.decode(self.structure), *figures)


def winner_of(measured: Measured | None, best: views.Best, problem: ProblemSettings) -> views.Winner:
    if measured and problem.noisy:
        return measured.view()
    return views.Winner(best.id, best.structure, best.fitness, None if problem.noisy else 0.0, 0)


def reaches(winner: Measured | views.Winner, target: float, sign: float) -> bool:
    """One draw reaches none."""
    error = winner.standard_error
    return error is not None and winner.mean * sign - TARGET_ERRORS * error >= target * sign


def estimate(winner: views.Winner) -> str:
    return with_error(winner.mean, winner.standard_error)


def with_error(mean: float, standard_error: float | None) -> str:
    if standard_error is None:
        return f"{mean:.6g} (one draw)"
    return f"{mean:.6g}" + f" +/- {standard_error:.2g}" * bool(standard_error)


def inherits(structure: bytes, parents: Iterable[str]) -> bool:
    """Whether it names a parent, whose weights its evaluation then starts from."""
    return any(parent.encode() in structure for parent in parents)
