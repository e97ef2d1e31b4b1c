"""Times the user's function alone, for the goodput. What a job takes beyond that is evoring's own work."""

import time


class Stopwatch:
    """Of nested blocks only the inner counts, so a problem that wraps a function can leave its own work out."""

    __slots__ = ("_began", "seconds")

    def __init__(self) -> None:
        self.seconds = self._began = 0.0

    def __enter__(self) -> None:
        self._began = time.monotonic()

    def __exit__(self, *_: object) -> None:
        if self._began:
            self.seconds += time.monotonic() - self._began
            self._began = 0.0


stopwatch = Stopwatch()
