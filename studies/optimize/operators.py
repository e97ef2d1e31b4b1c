"""The built-in operators on one peer's islands, without a ring: `python -m studies.optimize.operators`.

Results arrive late, as they do from several evaluators. Prints the mean log10 of the best loss, floored at -6.
"""

import math
import statistics
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor
from random import Random
from typing import Any

import msgspec

from evoring import Candidate, Float, FunctionProblem
from evoring.model.candidate import Origin, structure_id
from evoring.model.generations import Advance, Distribution, Draw, Generation, Sample, Score, Terms
from evoring.model.record import Record, seal
from evoring.optimize.api import ISLANDS
from evoring.peer.search.islands import OPEN, Islands
from studies.optimize.functions import TUNING

SEEDS = 5
EVALUATIONS = 900
VARIANTS: dict[str, dict[str, Any]] = {
    "as minimize runs": {},
    "two parents": {"parents": 2},
    "4 queued for each": {"under_way": 64},
    "16 queued for each": {"under_way": 256},
    "no growth": {"founders": 96},
    "one island": {"count": 1},
    "population 200": {"population": 200},
}


class Owner:
    """Does for a problem's distribution what a peer does, with no delay."""

    def __init__(self, distribution: Distribution, cores: int, rng: Random) -> None:
        self.generation: Candidate | None = None
        self.scores: list[Score] = []
        self._distribution, self._cores, self._rng = distribution, cores, rng
        self._held: Generation | None = None
        self._terms, self._turn = Terms("", 0), 0
        self._salt = 0

    def sample(self) -> Sample | None:
        if not self.generation or self._rng.random() >= self._terms.share:
            return None
        self._turn += 1
        return self._distribution.sample(self.generation, Draw(self._turn - 1, self._salt))

    def advance(self, members: Callable[[], list[Candidate]], evaluations: int) -> None:
        if len(self.scores) >= self._terms.scores or evaluations >= (self._terms.due or math.inf):
            asked = Advance(bool(self.generation), self.scores, self._cores, evaluations, self._rng.getrandbits(63))
            step = self._distribution.advance(self.generation, members(), asked)
            self.scores, self._terms = [self.scores[at] for at in step.unused], step.terms
            if step.state:
                self._held = Generation.after(self._held, 0, step, 1.0)
                self.generation, self._turn, self._salt = self._held.record.candidate(), 0, self._rng.getrandbits(61)


def search(
    problem: FunctionProblem, evaluations: int, seed: int, sign: float = -1, under_way: int = 16, **settings: int
) -> Candidate:
    rng = Random(seed)
    islands = Islands(msgspec.structs.replace(ISLANDS, **settings), sign, rng)
    queue: dict[bytes, tuple[int, bytes, tuple[Record, ...]]] = {}
    seen: dict[bytes, Candidate] = {}
    owner, tags = problem.distribution and Owner(problem.distribution, under_way, rng), dict[bytes, bytes]()
    while len(seen) < evaluations:
        if len(queue) == min(under_way, evaluations - len(seen)):
            island, structure, parents = queue.pop(id := next(iter(queue)))
            origin = Origin(0, 0, "", parents[0].lineage if parents else id.hex())
            record = seal(id, structure, (), problem.evaluate(msgspec.json.decode(structure), ()), origin)
            seen[id] = record.candidate()
            islands.add_result(island, record, parents)
            if owner:
                owner.scores += [Score(0, tags.pop(id), sign * record.fitness, 0.0)] if id in tags else []
                owner.advance(lambda: [seen[each.id] for each in islands.members(OPEN)], len(seen))
            continue
        if sample := owner and owner.sample():
            if (id := structure_id(sample.structure)) not in seen and id not in queue:
                queue[id], tags[id] = (OPEN, msgspec.json.encode(sample.structure), ()), sample.tag
            continue
        (island,) = islands.next_islands(1)
        parents = () if islands.lacks_founders(island) else islands.parents(island, 1)[0]
        bred = problem.breed([seen[each.id] for each in parents], rng) if parents else problem.random(rng)
        if (id := structure_id(bred)) not in seen:
            queue.setdefault(id, (island, msgspec.json.encode(bred), parents))
    return max(seen.values(), key=lambda each: sign * each.fitness)


def _score(name: str, variant: str, seed: int) -> float:
    function = TUNING[name]
    problem = FunctionProblem(function.instance(seed), [Float(function.low, function.high)] * function.dimensions)
    return math.log10(max(search(problem, EVALUATIONS, seed, **VARIANTS[variant]).fitness, 1e-6))


if __name__ == "__main__":
    print("| |", " | ".join(TUNING), "| mean |")
    with ProcessPoolExecutor(4) as pool:
        for variant in VARIANTS:
            runs = [[pool.submit(_score, name, variant, seed) for seed in range(SEEDS)] for name in TUNING]
            means = [statistics.mean(run.result() for run in row) for row in runs]
            print(f"| {variant} |", " | ".join(f"{mean:.1f}" for mean in (*means, statistics.mean(means))), "|")
