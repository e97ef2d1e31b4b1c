"""The history keeps the first row of a fluke. Its repeats, which are rows too, say what the function gives."""

from collections.abc import Iterable, Iterator, Sequence

from msgspec.structs import replace

from evoring.evaluate.problem import is_close
from evoring.model.rows import Evaluation
from evoring.model.search import ProblemSettings


def corrected(rows: Iterable[Evaluation], problem: ProblemSettings) -> Iterator[Evaluation]:
    """The rows, each refuted one with the outcome of its repeats. It reads them twice."""
    repeats = {} if problem.noisy else _repeats(rows, problem.tolerance)
    for row in rows:
        is_repeated = row.id in repeats and row.fitness is not None and row.purpose != "check"
        yield _after(row, repeats[row.id], problem.tolerance) if is_repeated else row


def _repeats(rows: Iterable[Evaluation], tolerance: float) -> dict[str, list[Evaluation]]:
    """By id. Not those of a peer whose last check of another structure had changed, since its data may have."""
    repeats, earliest = dict[str, list[Evaluation]](), dict[str, Evaluation]()
    changed: dict[int, str] = {}  # by peer: that structure
    for row in rows:
        if row.purpose == "check" and row.outcome in ("ok", "infeasible"):
            if not _agree(before := earliest.setdefault(row.id, row), row, tolerance):
                changed[row.peer] = row.id
            elif before is not row and row.id in repeats:
                changed.pop(row.peer, None)
            if changed.get(row.peer, row.id) == row.id:
                repeats.setdefault(row.id, []).append(row)
    return repeats


def _agree(one: Evaluation, other: Evaluation, tolerance: float) -> bool:
    if one.fitness is None or other.fitness is None:
        return one.outcome == other.outcome
    return is_close(one.fitness, other.fitness, tolerance)


def _after(first: Evaluation, repeats: Sequence[Evaluation], tolerance: float) -> Evaluation:
    """It stands unless no repeat gives its score, and two agree on another outcome."""
    if any(_agree(first, each, tolerance) for each in repeats):
        return first
    for at, again in enumerate(repeats):
        if any(_agree(again, each, tolerance) for each in repeats[:at]):
            names = "fitness", "metrics", "outcome", "objectives", "niche", "violation"
            error = f"its first score, {first.fitness!r}, did not repeat"
            return replace(first, error=error, **{name: getattr(again, name) for name in names})
    return first
