"""Which of the evaluations in the fitness log were kept.

A restart report says how many evaluations of each earlier process its state holds. Those are the first so many in
that process's log; the rest were rolled back. The claim is not taken on trust: `restarts` looks for the results
in the islands.
"""

from collections import defaultdict
from collections.abc import Iterator
from math import inf

from evoring.evaluate.protocol import BATCH_S
from evoring.proving.check.conditions import CANNOT_SAVE, Conditions
from evoring.proving.check.machines import Machines, Process
from evoring.proving.history import Evaluation, Event, Setup

# Of a process that no later one has reported on, or adopted, the work of its last seconds is taken to be lost.
UNCONFIRMED_S = 3.0
SAVE_S = 2.0  # from the end of an evaluation until a working disk has it


def held(report: Event, earlier: Process) -> int | None:
    """How many of an earlier process's evaluations the reported state holds; None if the report does not say."""
    lives = report.fields["lives"]
    count = lives.get(str(earlier.life), lives.get(earlier.life))
    return None if count is None else min(int(count), len(earlier.evaluations))


def surely_held(report: Event, earlier: Process, setup: Setup, conditions: Conditions) -> list[Evaluation]:
    """A peer hears its evaluators in any order within one batch, so the last few of a partial count may be others.

    Each evaluator has its own spool, so the same holds for all that a bad disk left there until a power cut.
    """
    first = earlier.evaluations[: held(report, earlier) or 0]
    if setup.slots_of(earlier.peer) == 1 or len(first) == len(earlier.evaluations):
        return first
    sure = [each for each in first if each.end < first[-1].end - 2 * BATCH_S]
    is_cut = earlier.exit and earlier.exit.how == "power_loss"
    if is_cut and conditions.suffers(earlier.peer, earlier.end - SAVE_S, earlier.end, *CANNOT_SAVE):
        return [each for each in sure if not conditions.suffers(each.peer, each.end, each.end + SAVE_S, *CANNOT_SAVE)]
    return sure


def kept_counts(machines: Machines) -> dict[Process, int]:
    adoptions: dict[int | None, list[Event]] = defaultdict(list)
    for event in (event for process in machines.processes for event in process.events.get("adopted", ())):
        adoptions[event.fields["peer"]] += [event] * ("lives" in event.fields)
    return {
        process: _kept(process, machines.lives_of(process), adoptions[process.id]) for process in machines.processes
    }


def _kept(process: Process, of_peer: list[Process], adoptions: list[Event]) -> int:
    if process.end == inf or "left" in process.events:
        return len(process.evaluations)
    reports = [report for other in of_peer if other is not process for report in other.events.get("restart", ())]
    reports.sort(key=lambda report: report.time, reverse=True)
    for report in reports:
        if (count := held(report, process)) is not None:
            return count
    if reports and reports[0].time > process.begin:
        return 0
    if process.handed_over == inf and (counts := [n for each in adoptions if (n := held(each, process)) is not None]):
        return max(counts)
    # A leaver may be killed between its hand-over and hearing that it has left.
    safe_until = max(process.end - UNCONFIRMED_S, process.handed_over if process.handed_over < inf else -inf)
    return sum(evaluation.end < safe_until for evaluation in process.evaluations)


def kept_evaluations(counts: dict[Process, int]) -> Iterator[Evaluation]:
    for process, count in counts.items():
        yield from process.evaluations[:count]
