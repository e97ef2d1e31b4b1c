"""Which kind of island has bred the results that beat the ring's best, as far as this peer knew that.

A gain weighs a power of the run's age when it came. So the weights of all peers add up, need no fading, and half of
their sum is from the last eighth of the time in which the search has improved.
"""

from collections import Counter
from collections.abc import Iterable, Mapping, Sequence

from evoring.model.record import Record
from evoring.model.views import GainSource
from evoring.peer.search.child import Child
from evoring.peer.search.islands import OPEN, WIDE
from evoring.peer.search.state import State

POWER = 5
NEGLIGIBLE = 1e-3  # of this peer's largest weight


class Gains:
    def __init__(self, state: State, sign: float) -> None:
        self.weights: dict[GainSource, float] = {}
        self.children = 0  # with parents, that this process has evaluated
        self._state, self._sign = state, sign
        self._best = -float("inf")

    def note(self, children: Sequence[Child], kept: Mapping[int, Record], without_parents: int) -> None:
        """Before the islands take them in."""
        state, wide = self._state, self._state.islands.wide
        self.children += len(children) - without_parents
        self._best = max(self._best, wide.best_merit) if wide else self._best
        for place, record in kept.items():
            if (score := record.fitness * self._sign) > self._best and state.outbox.is_above_the_best(record):
                source, self._best = self._source_of(children[place]), score
                self.take_on({source: self.weights.get(source, 0.0) + (1.0 + state.clock()[1]) ** POWER})

    def take_on(self, weights: Mapping[GainSource, float]) -> None:
        """Also those of an earlier process."""
        merged = self.weights | {key: max(each, self.weights.get(key, 0.0)) for key, each in weights.items()}
        self.weights = {key: each for key, each in merged.items() if each > NEGLIGIBLE * max(merged.values())}

    def _source_of(self, child: Child) -> GainSource:
        if child.tag or not child.parents:
            return "distribution" if child.tag else "random"
        if child.island in (WIDE, OPEN):
            return "wide" if child.island == WIDE else "open"
        return "local" if child.island == self._state.islands.local else "sheltered"


def added(parts: Iterable[Mapping[GainSource, float]]) -> dict[GainSource, float]:
    return dict(sum(map(Counter, parts), Counter[GainSource]()).most_common())
