"""Ray's goodput, from the fitness function's own log and by the ring's rules."""

from collections import Counter
from collections.abc import Iterable, Set
from operator import attrgetter

from evoring.proving.check.goodput import Window
from evoring.proving.history import Evaluation


def shares(
    log: Iterable[Evaluation], saved: Set[tuple[str, int]], lives: Iterable[Window], window: Window
) -> dict[str, float]:
    """`saved` has the id and process of each result in a checkpoint. A life runs from a launch to a crash."""
    available_s = sum(window.overlap_s(*life) for life in lives)
    found: dict[str, float] = dict.fromkeys(("kept", "repeated", "rolled back"), 0.0)
    times_saved: Counter[str] = Counter()
    for each in sorted(log, key=attrgetter("end")):
        is_saved = (each.id, each.pid) in saved
        times_saved[each.id] += is_saved
        fate = "rolled back" if not is_saved else "repeated" if times_saved[each.id] > 1 else "kept"
        found[fate] += each.work_s * window.overlap_s(each.begin, each.end) / (each.end - each.begin) / available_s
    return found
