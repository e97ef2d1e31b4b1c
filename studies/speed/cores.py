"""Who has this machine's cores, by the scheduler's own count for every thread."""

import os
import threading
import time
from collections import Counter, defaultdict
from collections.abc import Collection
from pathlib import Path

EVERY_S = 5.0  # a thread that ends takes at most this much uncounted time with it
_TICK_S = 1 / os.sysconf("SC_CLK_TCK")
_STATES = {"(idle)": (4, 5), "(interrupts)": (6, 7), "(stolen)": (8,)}  # columns of /proc/stat


def watch(begin: float, end: float) -> dict[str, float]:
    """CPU seconds between two Unix times, by role. The roles in brackets are states of the cores."""
    time.sleep(max(0.0, begin - time.time()))
    used: dict[str, float] = defaultdict(float)
    before = _counters()
    while (left_s := end - time.time()) > 0:
        time.sleep(min(EVERY_S, left_s))
        after = _counters()
        for thread, (role, seconds) in after.items():
            used[role] += seconds - before.get(thread, (role, 0.0))[1]
        before = after
    return dict(Counter(used).most_common())


def _counters() -> dict[str, tuple[str, float]]:
    found = {state: (state, _state_s(state, os.sched_getaffinity(0))) for state in _STATES}
    for pid in filter(str.isdigit, os.listdir("/proc")):
        role = _role(pid)
        for task in Path(f"/proc/{pid}").glob("task/*"):
            if counts := _read(f"{task}/schedstat").split():
                own = role if role != "peer" else "peer: loop" if task.name == pid else "peer: other threads"
                found[task.name] = own, int(counts[0]) / 1e9
    return found


def _state_s(state: str, cores: Collection[int]) -> float:
    rows = {row[0]: row for row in map(str.split, _read("/proc/stat").splitlines())}
    return _TICK_S * sum(int(rows[f"cpu{core}"][column]) for core in cores for column in _STATES[state])


def _role(pid: str) -> str:
    command = _read(f"/proc/{pid}/cmdline").replace("\0", " ")
    if "evoring.evaluate" in command:
        return "evaluator"
    if "evoring peer " in command or "faulty_peer" in command:
        return "peer"
    if "evoring drill " in command or "studies.speed" in command:
        return "drill"
    return _read(f"/proc/{pid}/comm").strip().partition("/")[0] if command else "kernel threads"


def _read(path: str) -> str:
    try:
        return Path(path).read_text(errors="replace")
    except OSError:  # it has ended
        return ""


class Steal(threading.Thread):
    """Notes how much of these cores the host takes. That changes by the minute, and by more than a ring wastes."""

    def __init__(self, cores: Collection[int]) -> None:
        super().__init__(daemon=True)
        self._cores = cores
        self._readings: list[tuple[float, float]] = []

    def run(self) -> None:
        while True:
            self._readings.append((time.time(), _state_s("(stolen)", self._cores)))
            time.sleep(0.2)

    def share(self, begin: float, end: float) -> float:
        (first, before_s), *_, (last, after_s) = (each for each in self._readings if begin <= each[0] <= end)
        return (after_s - before_s) / (last - first) / len(self._cores)
