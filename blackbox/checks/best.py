"""P4. No scenario loses a majority of the disks at once, so only a split by `recover` excuses a fall."""

import math
from bisect import bisect_left
from itertools import accumulate

from blackbox.checks.timeline import Timeline
from blackbox.checks.verdict import Verdict
from blackbox.record import NEVER, Call, Record

Read = tuple[float, Call]


def score_read(call: Call, sign: int) -> float | None:
    """None if the call named no best and did not say that there is none."""
    match call.kind, call.status, call.body:
        case ("best", 404, _) | ("top", 200, {"candidates": []}):
            return -math.inf
        case (
            ("best", 200, {"fitness": fitness})
            | ("top" | "lineages", 200, {"candidates": [{"fitness": fitness}, *_]})
            | ("status" | "overview", 200, {"best": {"fitness": fitness}})
        ):
            return sign * float(fitness)
    return None


def best_never_falls(record: Record, timeline: Timeline, verdict: Verdict) -> None:
    """In a split, each side owes what was shown before it, and what it has shown itself while the sides are apart."""
    reads = [(score, call) for call in record.calls if (score := score_read(call, record.setup.sign)) is not None]
    reads.sort(key=lambda read: read[1].end)
    compare(
        record, reads, [read for read in reads if not timeline.faults(read[1].start, read[1].end, "split")], verdict
    )
    for split in timeline.faults(0, NEVER, "split"):
        during = [read for read in reads if read[1].end >= split.start and read[1].start <= split.end]
        compare(record, [read for read in reads if read[1].end < split.start], during, verdict)
        met = max(fault.end for fault in timeline.faults(split.start, split.end, "pause", "partition"))
        for side in split.sides:
            own = [read for read in during if read[1].slot in side and read[1].end < met]
            compare(record, own, own, verdict)


def compare(record: Record, reads: list[Read], later: list[Read], verdict: Verdict) -> None:
    ends = [call.end for _, call in reads]
    highest = list(accumulate(((score, index) for index, (score, _) in enumerate(reads)), max))
    for score, call in later:
        if earlier := bisect_left(ends, call.start):
            high, first = reads[highest[earlier - 1][1]]
            verdict.demand(
                score >= high,
                f"{call.kind} at slot {call.slot} showed {score} at {record.at(call.start)}, "
                f"after {first.kind} at slot {first.slot} had shown {high} at {record.at(first.end)}",
            )
