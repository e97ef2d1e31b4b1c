"""How far a record stands out from the results that a peer has seen. A score is a fitness times the run's sign."""

import math
from collections.abc import Iterable, Sequence

from evoring.model.record import Traits

WIDE_MARGIN = 3.0  # times the usual distance of a result from the best
WILD_MARGIN = 30.0  # the same
WILD_SHARE = 0.99  # and of the best itself
USUAL_AFTER = 8  # results
MEMORY = 16  # results, over which the usual distance is taken
ANY_RECORD_AFTER = 4000  # results without one


class Margins:
    def __init__(self) -> None:
        self.best = -math.inf
        self.results = self._since_record = 0
        self._usual_gap = 0.0

    @property
    def limit(self) -> float:
        """A higher score is wild."""
        return max(self._beyond(WILD_MARGIN), self.best + WILD_SHARE * abs(self.best))

    def note_best(self, scores: Iterable[float]) -> None:
        for score in scores:
            if score > self.best:
                self.best, self._since_record = score, 0

    def note(self, scores: Sequence[float]) -> bool:
        """Whether one is a record by a wide margin, but not wild."""
        if self.results < MEMORY or max(scores) > self.best:
            return any(list(map(self._note, scores)))
        self.results += (count := len(scores))
        self._since_record += count
        gap = self.best - sum(scores) / count
        self._usual_gap += (gap - self._usual_gap) * (1 - (1 - 1 / MEMORY) ** count)
        return False

    def _note(self, score: float) -> bool:
        is_wide = self._beyond(WIDE_MARGIN if self._since_record < ANY_RECORD_AFTER else 0.0) < score <= self.limit
        self.results += 1
        self._since_record += 1
        gap = abs(score - self.best) if self.best > -math.inf else 0.0
        self.note_best((score,))
        self._usual_gap += (gap - self._usual_gap) / min(self.results, MEMORY)
        return is_wide

    def _beyond(self, margin: float) -> float:
        return math.inf if self.results < USUAL_AFTER else self.best + margin * self._usual_gap


class LaterMargins:
    """The same for each later objective, since the front never falls either."""

    def __init__(self, signs: Sequence[float]) -> None:
        self._each = [(at, sign, Margins()) for at, sign in enumerate(signs) if at]

    def note(self, traits: Traits | None) -> None:
        for score, margins in self._scores(traits):
            margins.note((score,))

    def is_wild(self, traits: Traits | None) -> bool:
        return any(score > margins.limit for score, margins in self._scores(traits))

    def may_be_wild(self, traits: Traits | None) -> bool:
        """For a worker, which sees only some of its peer's results."""
        scores = self._scores(traits)
        return any(not each.results or score > each.best + WILD_SHARE * abs(each.best) for score, each in scores)

    def _scores(self, traits: Traits | None) -> list[tuple[float, Margins]]:
        if not (traits and traits.objectives) or traits.violation:
            return []
        return [(traits.objectives[at] * sign, margins) for at, sign, margins in self._each]
