"""Tells a worker that user code has made it grow."""

import os

LEAK_SLACK_BYTES = 64 * 1024 * 1024
LEAK_CHECK_EVALUATIONS = 16
LEAK_CHECK_S = 1.0


def resident_bytes(statm: bytes) -> int:
    """Without mapped files, such as data sets."""
    _, resident, mapped_files, *_ = statm.split()
    return (int(resident) - int(mapped_files)) * os.sysconf("SC_PAGE_SIZE")


class LeakWatch:
    """A worker leaks if it has grown to twice what it took after its first evaluation, and by a fair margin."""

    def __init__(self) -> None:
        self._statm = os.open("/proc/self/statm", os.O_RDONLY)
        self._limit_bytes = 0
        self._share_of_interval = 1.0

    def leaks(self, evaluation_s: float) -> bool:
        self._share_of_interval += 1 / LEAK_CHECK_EVALUATIONS + evaluation_s / LEAK_CHECK_S
        if self._share_of_interval < 1:
            return False
        self._share_of_interval = 0.0
        held_bytes = resident_bytes(os.pread(self._statm, 128, 0))
        self._limit_bytes = self._limit_bytes or 2 * held_bytes + LEAK_SLACK_BYTES
        return held_bytes > self._limit_bytes
