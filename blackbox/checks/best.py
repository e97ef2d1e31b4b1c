"""P4. No scenario loses a majority of the disks at once, so nothing excuses a fall."""

import math
from bisect import bisect_left
from itertools import accumulate

from blackbox.checks.timeline import Timeline
from blackbox.checks.verdict import Verdict
from blackbox.record import Call, Record


def score_read(call: Call, sign: int) -> float | None:
    """None if the call named no best and did not say that there is none."""
    match call.kind, call.status, call.body:
        case ("best", 404, _) | ("top", 200, {"candidates": []}):
            return -math.inf
        case (
            ("best", 200, {"fitness": fitness})
            | ("top", 200, {"candidates": [{"fitness": fitness}, *_]})
            | ("status", 200, {"best": {"fitness": fitness}})
        ):
            return sign * float(fitness)
    return None


def best_never_falls(record: Record, timeline: Timeline, verdict: Verdict) -> None:
    reads = [(score, call) for call in record.calls if (score := score_read(call, record.setup.sign)) is not None]
    reads.sort(key=lambda read: read[1].end)
    ends = [call.end for _, call in reads]
    highest = list(accumulate(((score, index) for index, (score, _) in enumerate(reads)), max))
    for score, call in reads:
        if earlier := bisect_left(ends, call.start):
            high, first = reads[highest[earlier - 1][1]]
            verdict.demand(
                score >= high,
                f"{call.kind} at slot {call.slot} showed {score} at {record.at(call.start)}, "
                f"after {first.kind} at slot {first.slot} had shown {high} at {record.at(first.end)}",
            )
