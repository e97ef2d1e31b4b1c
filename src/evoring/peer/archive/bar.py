"""The score that a result must beat to enter the archive.

The bar is the score of the entry that ranks `size` in the whole archive. Ids are hashes, so those under a threshold
are a fair sample, and the best 64 of a sample of 64/size estimate that rank to about an eighth. That short list
merges by union, and rides the token. Once the fullest peer has used half of its budget the rank shrinks with the
room that is left, until only a new record is admitted.
"""

import bisect
import heapq
from collections.abc import Iterable

from evoring.model.search import Run
from evoring.peer.archive.shelf import Rank

SAMPLE = 64


class Bar:
    def __init__(self, run: Run) -> None:
        self.sample: list[Rank] = []  # worst first
        self.fill = 0.0  # the fullest peer's share of its budget
        self._length = min(SAMPLE, run.archive.size)
        self._threshold = 2**32 * self._length // run.archive.size
        self._own_best: list[float] = []
        self._own_length = 2 * run.archive.size // run.peers + 2

    @property
    def score(self) -> float | None:
        """None while the archive is smaller than its size and has room."""
        rank = int(self._length * min(1.0, 2 * (1 - self.fill)))
        if rank < 1:
            return float("inf")
        return self.sample[-rank][0] if len(self.sample) >= rank else None

    def observe(self, entry: Rank) -> None:
        score, id = entry
        if int.from_bytes(id[-4:]) < self._threshold:
            self.merge([(score, id[:4])])

    def merge(self, sample: Iterable[Rank]) -> None:
        for entry in sample:
            place = bisect.bisect_left(self.sample, entry)
            if self.sample[place : place + 1] != [entry]:
                self.sample.insert(place, entry)
        del self.sample[: -self._length]

    def admits(self, score: float, best_score: float | None) -> bool:
        bar = self.score
        if best_score is not None and score > best_score:
            return True
        if bar is not None:
            return score > bar
        # Before the token has brought a bar, a peer sends only its share; 600 would flood the archive in one lap.
        if len(self._own_best) < self._own_length:
            heapq.heappush(self._own_best, score)
            return True
        return heapq.heappushpop(self._own_best, score) < score
