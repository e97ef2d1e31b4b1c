"""How long the run has been running, which `stop.duration_s` limits.

Each peer counts only the time that it was awake for, and takes on the highest count that it hears of. So time during
which the whole ring was down or suspended is left out. The peer that declares the finish *fixes* the count, and that
overrules one that went on counting because it had not heard.
"""

from evoring.peer.waiting import now

TICK_S = 1.0
ASLEEP_S = 2.5  # between two readings


class RunClock:
    def __init__(self) -> None:
        self.fixes = 0  # the finishes that this count has allowed for
        self.is_current = False  # until it has heard from the ring, it lacks the time that this peer was away
        self._awake_s = self._elapsed_s = 0.0
        self._read_at: float | None = None
        self._is_running = False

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
        """Call every `TICK_S`, once it has been set."""
        if self._read_at is None:
            return
        passed_s, self._read_at = now() - self._read_at, now()
        if passed_s > ASLEEP_S:
            passed_s, self.is_current = TICK_S, False
        self._awake_s += passed_s
        self._elapsed_s += passed_s * self._is_running

    def set_running(self, is_running: bool) -> None:
        self.tick()
        self._is_running, self._read_at = is_running, now()

    def merge(self, fixes: int, elapsed_s: float) -> None:
        self.fixes, self._elapsed_s = max((self.fixes, self.elapsed_s), (fixes, elapsed_s))
        self.is_current = True
