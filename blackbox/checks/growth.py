"""Memory and disk level off: the last quarter of a long run is compared with the one before."""

from collections.abc import Callable
from statistics import median

from blackbox.checks.timeline import Timeline
from blackbox.checks.verdict import Verdict
from blackbox.record import Gauge, Record

MEMORY_GROWTH, DISK_GROWTH = 1.05, 1.10


def medians(record: Record, gauges: list[Gauge], size: Callable[[Gauge], int], parts: int) -> list[float]:
    """In MB, for each of so many equal parts of the run."""
    span_s = (record.end - record.start) / parts
    sizes = [[size(each) for each in gauges if (each.time - record.start) // span_s == part] for part in range(parts)]
    return [median(each or [0]) / 1e6 for each in sizes]


def series(record: Record, parts: int) -> list[tuple[str, list[float], float]]:
    """Each with its name and the growth that it is allowed. Memory is that of the processes that ran throughout."""
    if not record.gauges:
        return []
    found = [("the median disk", medians(record, record.gauges, lambda each: each.disk_bytes, parts), DISK_GROWTH)]
    for launch in record.launches:
        if launch.start <= record.gauges[0].time and launch.end >= record.end:
            own = [each for each in record.gauges if each.slot == launch.slot]
            sizes = medians(record, own, lambda each: each.resident_bytes, parts)
            found.append((f"the memory of slot {launch.slot}", sizes, MEMORY_GROWTH))
    return found


def sizes_level_off(record: Record, timeline: Timeline, verdict: Verdict) -> None:
    for name, (*_, before, last), growth in series(record, 4):
        verdict.demand(last <= growth * before, f"{name} still grows: {before:.1f} MB, and then {last:.1f}")
