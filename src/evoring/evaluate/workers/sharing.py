"""Decides whether workers can be forks of one process that has loaded the problem.

Only those of the built-in problem are. Nothing shows what a user's constructor has meant for one process alone, be it
a random generator or the name of a scratch file. So each worker loads such a problem afresh, as a plain program would.
"""

import mmap
import os
from contextlib import suppress
from pathlib import Path

from evoring.evaluate.workers.server import fork
from evoring.model.search import ProblemSettings

_FORK_SAFE_THREAD = "jemalloc_bg_thd\n"  # pyarrow's, and so pandas's
_COMMON_BYTES = 65_536

_common: mmap.mmap | None = None


def make_common_memory() -> None:
    """In a server, before its first worker."""
    global _common
    _common = mmap.mmap(-1, _COMMON_BYTES)


def common_memory(size: int) -> mmap.mmap:
    """For one constructor of ours: at least that many bytes, first zeroed, which the workers of a server share."""
    return _common if _common is not None and size <= _COMMON_BYTES else mmap.mmap(-1, size)


def can_be_shared(settings: ProblemSettings) -> bool:
    """Once the problem is loaded."""
    return settings.is_pitch and not _has_threads()


def _has_threads() -> bool:
    """OpenBLAS ends its threads before a fork and starts them again when it needs them, so those do not count."""
    if len(os.listdir("/proc/self/task")) == 1:
        return False
    if (pid := fork()) == 0:
        os._exit(0)
    with suppress(OSError):
        os.waitpid(pid, 0)
        return sum(each.read_text() != _FORK_SAFE_THREAD for each in Path("/proc/self/task").glob("*/comm")) > 1
    return True
