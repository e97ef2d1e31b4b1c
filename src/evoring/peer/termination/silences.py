"""How long this peer's jobs have been silent, and what says how long they may be. `model/vitals.py` judges by it.

A job that was blocked and then went on must not pass for a usual one. So once a peer has seen some children, a longer
job counts only if it is not the first spell of such jobs. *Rare* jobs are remembered for days, and across restarts.
"""

import bisect
import math

from msgspec.structs import replace

from evoring.model.vitals import MANY_CHILDREN, Vitals
from evoring.peer.timesheet import Reading

FEW_CHILDREN = 25
LATE_S = 3.0  # at most, from the end of a job to the reading that has it
HALF_LIFE_S, HALF_LIFE_JOBS = 3600.0, 100  # of the memory of a long job
RARE_HALF_LIFE_S = 3 * 24 * 3600.0


class _Spells:
    """The longest job, and the longest length that two spells have had. Both fade."""

    def __init__(self, half_life_s: float) -> None:
        self.longest_s = self.repeated_s = 0.0
        self._half_life_s, self._read_at, self._longest_at = half_life_s, math.inf, -math.inf

    def note(self, time: float, latest_s: float) -> None:
        fading = 0.5 ** (max(0.0, time - self._read_at) / max(self._half_life_s, HALF_LIFE_JOBS * self.longest_s))
        self.repeated_s, self.longest_s, self._read_at = fading * self.repeated_s, fading * self.longest_s, time
        if time - latest_s > self._longest_at - LATE_S:
            self.repeated_s = max(self.repeated_s, min(latest_s, self.longest_s))
        if latest_s > self.longest_s:
            self.longest_s, self._longest_at = latest_s, time


class Silences:
    def __init__(self) -> None:
        self._children = [(-math.inf, 0)]  # how many had been evaluated by each time
        self._recent, self._rare = _Spells(HALF_LIFE_S), _Spells(RARE_HALF_LIFE_S)
        self._all_silent_s = self._one_silent_s = 0.0
        self._read_at = self._output_at = -math.inf
        self._has_taken_on = False

    def note(self, time: float, reading: Reading, children: int) -> None:
        if self._children[-1][1] < min(children, 2 * MANY_CHILDREN):
            self._children.append((time, min(children, 2 * MANY_CHILDREN)))
        self._read_at = time
        self._recent.note(time, reading.longest_s)
        self._rare.note(time, reading.longest_kept_s)
        if latest_s := reading.longest_s:
            if self._children_by(time - latest_s - LATE_S) < FEW_CHILDREN:
                self._recent.repeated_s = max(self._recent.repeated_s, latest_s)
            self._output_at = time
        self._all_silent_s = min(time - self._output_at, min(reading.silent_s, default=0.0))
        self._one_silent_s = max(reading.silent_s, default=0.0)

    def take_on(self, earlier: Vitals) -> None:
        """From the row of an earlier process. Only once, or that would never fade."""
        if earlier.once_s and not self._has_taken_on:
            rare, self._has_taken_on = self._rare, True
            rare.longest_s, rare.repeated_s = max(rare.longest_s, earlier.once_s), max(rare.repeated_s, earlier.twice_s)

    def added_to(self, vitals: Vitals) -> Vitals:
        return replace(
            vitals,
            children=self._children_by(self._read_at - self._one_silent_s),
            longest_ms=math.ceil(1000 * self._recent.repeated_s),
            all_silent_s=int(self._all_silent_s),
            one_silent_s=int(self._one_silent_s),
            once_s=round(self._rare.longest_s),
            twice_s=round(self._rare.repeated_s),
        )

    def _children_by(self, time: float) -> int:
        return self._children[bisect.bisect(self._children, (time, math.inf)) - 1][1]
