"""When this process was launched."""

import os
import time
from pathlib import Path


def launched() -> float:
    """By the monotonic clock."""
    ticks = int(Path("/proc/self/stat").read_bytes().rpartition(b")")[2].split()[19])
    return time.monotonic() - time.clock_gettime(time.CLOCK_BOOTTIME) + ticks / os.sysconf("SC_CLK_TCK")
