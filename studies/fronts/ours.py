"""`minimize`'s own islands and operators, without a ring. Results arrive late, as they do from several evaluators."""

from collections import deque
from collections.abc import Callable
from random import Random
from typing import Any

from evoring import Candidate, FunctionProblem
from evoring.evaluate import problem as user_code
from evoring.model.candidate import Origin
from evoring.model.files import function_islands
from evoring.model.record import Record
from evoring.model.search import IslandSettings, ProblemSettings
from evoring.optimize.space import Space
from evoring.peer.search.pooled import islands_for

UNDER_WAY = 8


def search(
    function: Callable[[Any], Any],
    space: Space,
    evaluations: int,
    seed: int,
    objectives: int = 0,
    niches: tuple[int, ...] = (),
) -> list[Candidate]:
    """Every result, in order."""
    names = dict.fromkeys("abcd"[:objectives], "minimize")
    settings = ProblemSettings(direction="minimize", objectives=names, niches=niches)  # type: ignore[arg-type]
    problem, rng = FunctionProblem(function, space), Random(seed)
    problem.use_settings(settings)
    islands = islands_for(IslandSettings(**function_islands(settings)), settings, rng)
    queue: deque[tuple[int, Record, tuple[Record, ...]]] = deque()
    seen: dict[bytes, user_code.Parent] = {}
    while len(seen) < evaluations:
        if len(queue) == UNDER_WAY:
            islands.add_result(*queue.popleft())
        (island,) = islands.next_islands(1)
        records = () if islands.lacks_founders(island) else islands.parents(island, 1)[0]
        id, structure = user_code.breed(problem, rng, parents := [seen[each.id] for each in records])
        if id not in seen:
            record = user_code.evaluate(problem, id, structure, parents[:2], Origin(0, 0, ""), settings)
            seen[id] = user_code.Parent(record)
            queue.append((island, record, records[:2]))
    return [each.candidate() for each in seen.values()]
