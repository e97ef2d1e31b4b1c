"""The ring's clock, which tells how old news is. No peer's own clocks can: it may have been paused or suspended.

It is a Lamport clock that also ticks. Every message carries the sender's reading, and a receiver that is behind moves
up to it. So after a round trip to a quorum it has counted all the time that any of those peers has, and a stamp that
was made by a clock that lagged only seems older. It starts from 0, and means nothing on a disk.

So it loses count when most peers restart together. They then begin a new *era*, which every message carries too, and a
stamp of an earlier era is of unknown age.
"""

from collections.abc import Callable

ERAS_A_RESTART = 16


class RingClock:
    def __init__(self, monotonic: Callable[[], float]) -> None:
        """A `monotonic` that is read late, as a real event loop's is, would gain that much from every message."""
        self.era = 0
        self._monotonic = monotonic
        self._offset_s = -monotonic()

    def read(self) -> float:
        return self._monotonic() + self._offset_s

    def hear(self, era: int, time: float) -> None:
        self.era = max(self.era, era)
        self._offset_s = max(self._offset_s, time - self._monotonic())

    def begin_era(self, epoch: int, restarts: int) -> None:
        """A sleeper's era may not have been heard, so this goes by counts that the disks keep and that only grow.

        Each peer may add one, so the next majority's restarts must count for more than that.
        """
        self.era = max(self.era + 1, (epoch << 32) + ERAS_A_RESTART * restarts)
