"""Whether a model is worth its time, in a search that counts seconds and not evaluations.

It always is if evaluations take about as long as it does. Otherwise time is cut into slices, of which most go to
whichever has lately improved the best faster: breeding with the model, or without. All workers of a machine see the
same clock and the same members, so they choose alike. See journal/budgets-of-time.md.
"""

import math
import time
from collections.abc import Callable

from evoring.optimize.methods.surrogate import Array

DEAR_S = 0.5e-3  # an evaluation for which a model always pays
SLICE_S = 0.25
FIRST_SLICES = 4  # for the model, which gains most at the start
OTHER_EVERY = 16  # slices, of which one goes to the loser
KEPT = 0.5  # of the gain of a kind's earlier slices


class Thrift:
    def __init__(self, tries_the_model: bool, clock: Callable[[], float] = time.monotonic) -> None:
        """A model that breeds a whole batch takes longer than a slice, and so cannot be tried."""
        self._tries_the_model, self._clock = tries_the_model, clock
        self._evaluation_s = DEAR_S  # until it is known
        self._slice, self._first = 0, math.inf
        self._is_models = tries_the_model
        self._gain, self._gains = 0.0, {False: 0.0, True: 0.0}  # in this slice; and in each kind's
        self._best = math.inf

    def note_evaluations(self, count: int, seconds: float) -> None:
        self._evaluation_s += (seconds / count - self._evaluation_s) * (1 - 0.9**count)

    def note_losses(self, losses: Array) -> None:
        """Of an island, the least first. A gain counts by their spread, so that early and late ones weigh alike."""
        if losses[0] < self._best < math.inf:
            self._gain += float((self._best - losses[0]) / (max(losses[len(losses) // 2], self._best) - losses[0]))
        self._best = min(self._best, float(losses[0]))

    @property
    def wants_the_model(self) -> bool:
        if self._evaluation_s >= DEAR_S:
            return True
        if self._tries_the_model and (now := int(self._clock() / SLICE_S)) != self._slice:
            self._slice, self._first = now, min(self._first, now)
            self._gains[self._is_models] = KEPT * self._gains[self._is_models] + (1 - KEPT) * self._gain
            is_winner = self._gains[True] > self._gains[False] + 1e-3
            self._gain, self._is_models = 0.0, now < self._first + FIRST_SLICES or is_winner != (not now % OTHER_EVERY)
        return self._is_models
