"""What Linux tells about processes. A process may end at any moment, and then counts for nothing."""

import os
from collections import defaultdict
from pathlib import Path

_TICK_S = 1 / os.sysconf("SC_CLK_TCK")


class Family:
    """Who is whose child, from one pass over all processes. Asking for each peer would take a pass for each."""

    def __init__(self) -> None:
        self._children: dict[int, list[int]] = defaultdict(list)
        for name in os.listdir("/proc"):
            if name.isdigit() and (fields := _stat(int(name))):
                self._children[int(fields[1])].append(int(name))

    def of(self, pid: int) -> list[int]:
        """The process and all its descendants."""
        return [pid, *(member for child in self._children.get(pid, ()) for member in self.of(child))]


def cpu_s(pids: list[int]) -> float:
    """User and system time, with that of children that have ended."""
    return round(sum(int(ticks) for pid in pids for ticks in _stat(pid)[11:15]) * _TICK_S, 2)


def memory_bytes(pids: list[int]) -> tuple[int, int]:
    """PSS, which divides shared pages among their users, and RSS, which counts them for each."""
    totals = {b"Pss:": 0, b"Rss:": 0}
    for pid in pids:
        for line in _read(pid, "smaps_rollup").splitlines():
            name, kilobytes, *_ = line.split()
            if name in totals:
                totals[name] += 1024 * int(kilobytes)
    return totals[b"Pss:"], totals[b"Rss:"]


def _stat(pid: int) -> list[bytes]:
    """The fields after the process's name, which may hold spaces and brackets."""
    return _read(pid, "stat").rpartition(b")")[2].split()


def _read(pid: int, name: str) -> bytes:
    try:
        return Path(f"/proc/{pid}/{name}").read_bytes()
    except OSError:
        return b""
