"""When to start a peer again, and when to stop hoping."""

import math

FIRST_PAUSE_S = 0.25
LONGEST_PAUSE_S = 60.0
STEADY_AFTER_S = 30.0
REFUSALS_IN_A_ROW = 3


class Backoff:
    """Pauses that double while processes die young. One that had settled is replaced at once."""

    def __init__(self) -> None:
        self._next_s = 0.0

    def after(self, lived_s: float) -> float:
        pause_s = 0.0 if lived_s >= STEADY_AFTER_S else self._next_s
        self._next_s = min(LONGEST_PAUSE_S, max(FIRST_PAUSE_S, 2 * pause_s))
        return pause_s


class Refusals:
    """A peer cannot tell a wrong path from a file server that is away, so every refusal is tried again.

    Only a peer that has done nothing but refuse since its launcher began points to a mistake in the command.
    """

    def __init__(self, patience_s: float) -> None:
        self.message = ""  # of the last process, if it refused
        self._patience_s = patience_s
        self._count = 0
        self._first = self._last = 0.0

    def add(self, message: str, now: float) -> None:
        self._first = self._first if self._count else now
        self.message, self._count, self._last = message, self._count + 1, now

    def clear(self) -> None:
        """A process has run without refusing."""
        self.message, self._patience_s = "", math.inf

    def is_hopeless(self) -> bool:
        return self._count >= REFUSALS_IN_A_ROW and self._last - self._first >= self._patience_s
