"""Follows the reports of one evaluation, whose steps may begin again for each fold of a cross-validation."""

import math


class Folds:
    def __init__(self) -> None:
        self.scores: list[float] = []  # the latest of each fold that has begun
        self.steps = -math.inf  # of the latest report, counted on through the folds
        self._first = self._last = self._offset = 0.0

    def note(self, step: float, score: float) -> bool:
        """Says whether this report begins a further fold, which it does by going back to the first step."""
        begins_again = bool(self.scores) and step <= self._first < self._last
        if not self.scores:
            self._first = step
        if begins_again:
            self._offset = self.steps + 1 - step
            self.scores.append(score)
        self.scores[-1:] = [score]
        self._last, self.steps = step, self._offset + step
        return begins_again
