"""How long this peer's jobs have been silent, and what says how long they may be. `model/vitals.py` judges by it.

A job that was blocked and then went on must not pass for a usual one. So once a peer has seen some children, a longer
job counts only if it is not the first spell of such jobs.
"""

import bisect
import math

from msgspec.structs import replace

from evoring.model.vitals import MANY_CHILDREN, Vitals
from evoring.peer.timesheet import Reading

FEW_CHILDREN = 25
LATE_S = 3.0  # at most, from the end of a job to the reading that has it
HALF_LIFE_S, HALF_LIFE_JOBS = 3600.0, 100  # of the memory of a long job


class Silences:
    def __init__(self) -> None:
        self._children = [(-math.inf, 0)]  # how many had been evaluated by each time
        self._usual_s = self._longest_s = self._all_silent_s = self._one_silent_s = 0.0
        self._read_at = self._output_at = self._longest_at = -math.inf

    def note(self, time: float, reading: Reading, children: int) -> None:
        if self._children[-1][1] < min(children, 2 * MANY_CHILDREN):
            self._children.append((time, min(children, 2 * MANY_CHILDREN)))
        fading = 0.5 ** ((time - self._read_at) / max(HALF_LIFE_S, HALF_LIFE_JOBS * self._longest_s))
        self._usual_s, self._longest_s, self._read_at = fading * self._usual_s, fading * self._longest_s, time
        if latest_s := reading.longest_s:
            if self._children_by(time - latest_s - LATE_S) < FEW_CHILDREN:
                self._usual_s = max(self._usual_s, latest_s)
            elif time - latest_s > self._longest_at - LATE_S:
                self._usual_s = max(self._usual_s, min(latest_s, self._longest_s))
            if latest_s > self._longest_s:
                self._longest_s, self._longest_at = latest_s, time
            self._output_at = time
        self._all_silent_s = min(time - self._output_at, min(reading.silent_s, default=0.0))
        self._one_silent_s = max(reading.silent_s, default=0.0)

    def added_to(self, vitals: Vitals) -> Vitals:
        return replace(
            vitals,
            children=self._children_by(self._read_at - self._one_silent_s),
            longest_ms=math.ceil(1000 * self._usual_s),
            all_silent_s=int(self._all_silent_s),
            one_silent_s=int(self._one_silent_s),
        )

    def _children_by(self, time: float) -> int:
        return self._children[bisect.bisect(self._children, (time, math.inf)) - 1][1]
