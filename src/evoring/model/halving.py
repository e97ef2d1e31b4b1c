"""Successive halving: which of several noisy candidates has the highest mean, for a fixed number of samples.

Each round has an equal share of the budget and drops the worse half, so most samples go to the closest contest.
A candidate that fails more often than not is worse than any other, whatever the mean of its few scores.
"""

import math
import statistics
from collections.abc import Callable
from dataclasses import dataclass, field


@dataclass
class Arm:
    index: int
    scores: list[float] = field(default_factory=list)
    failures: int = 0

    @property
    def mean(self) -> float:
        return statistics.mean(self.scores) if self.scores else -math.inf

    @property
    def standard_error(self) -> float | None:
        """Scaled first, since the deviation itself may be too large for a float."""
        count = len(self.scores)
        return statistics.stdev([score / 2 for score in self.scores]) * (2 / math.sqrt(count)) if count > 1 else None


def measure(arm: Arm, sampled: list[float | None]) -> Arm:
    """The arm with these scores alone. Those that made it the winner flatter it, as they were chosen for being high."""
    scores = [score for score in sampled if score is not None]
    return Arm(arm.index, scores or arm.scores, arm.failures + len(sampled) - len(scores))


def field_for(budget: int) -> int:
    """The most candidates of which each gets a sample in the first round."""
    return max(min(budget // rounds, 1 << rounds) for rounds in range(1, budget.bit_length() + 2))


def successive_halving(count: int, budget: int, sample: Callable[[list[int]], list[float | None]]) -> list[Arm]:
    """Best first: by the round reached, then by mean. `sample` gives a score for each index, or None for a failure."""
    alive = [Arm(index) for index in range(count)]
    dropped: list[Arm] = []
    for rounds_left in range(max(1, math.ceil(math.log2(count))), 0, -1):
        turns = alive * max(1, budget // rounds_left // len(alive))
        for arm, score in zip(turns, sample([arm.index for arm in turns]), strict=True):
            if score is None:
                arm.failures += 1
            else:
                arm.scores.append(score)
        budget -= len(turns)
        alive.sort(key=lambda arm: (arm.failures > len(arm.scores), -arm.mean))
        half = math.ceil(len(alive) / 2)
        alive, dropped = alive[:half], alive[half:] + dropped
    return alive + dropped
