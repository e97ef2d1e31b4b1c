"""How long the run has been running, which `stop.duration_s` limits.

Each peer counts only the time that it was awake for, and takes on the highest count that it hears of. So time during
which the whole ring was down or suspended is left out.

The config that finishes the run fixes the count, and a continued run counts on from there. Counts are compared only if
they go on from the same finish. So a peer that missed one adds no time, and a fork's losing side takes none away.
"""

from evoring.peer.membership.config import Config, Phase
from evoring.peer.waiting import now

TICK_S = 1.0
ASLEEP_S = 2.5  # between two readings


class RunClock:
    def __init__(self) -> None:
        self.counts_from_s = 0.0  # the latest finish
        self.is_current = False  # until it has heard from the ring, it lacks the time that this peer was away
        self._awake_s = self._elapsed_s = 0.0
        self._read_at: float | None = None
        self._is_finished = False

    @property
    def elapsed_s(self) -> float:
        self.tick()
        return self._elapsed_s

    @property
    def awake_s(self) -> float:
        """Of this process, running or not."""
        self.tick()
        return self._awake_s

    def tick(self) -> None:
        """Call every `TICK_S`, once it has been started."""
        if self._read_at is None:
            return
        passed_s, self._read_at = now() - self._read_at, now()
        if passed_s > ASLEEP_S:
            passed_s, self.is_current = TICK_S, False
        self._awake_s += passed_s
        self._elapsed_s += 0.0 if self._is_finished else passed_s

    def start(self) -> None:
        self._read_at = now()

    def follow(self, config: Config) -> None:
        """A stored finish may have fixed no count."""
        self.tick()
        self._is_finished, fixed_s = config.phase == Phase.FINISHED, config.finished_after_s
        if is_other := fixed_s != self.counts_from_s:
            self.counts_from_s, self.is_current = fixed_s, self._is_finished
        if fixed_s and (is_other or self._is_finished):
            self._elapsed_s = fixed_s

    def merge(self, counts_from_s: float, elapsed_s: float) -> None:
        if counts_from_s == self.counts_from_s:
            self.is_current = True
            if not (self._is_finished and counts_from_s):
                self._elapsed_s = max(self.elapsed_s, elapsed_s)
