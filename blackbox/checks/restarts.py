"""P2. A state is dated by the fitness function's log: by its count of evaluations, by its time, and by its islands."""

from collections.abc import Iterator
from itertools import pairwise
from typing import Any

from blackbox.checks.timeline import BAD_DISKS, Timeline
from blackbox.checks.verdict import Verdict
from blackbox.record import NEVER, Launch, Record

FRESH_S = 15
SLOW_S = 1
HANDOVER_S = 0.1  # from the fitness function's return to its result being safe from a kill
Report = dict[str, Any]


def restarts(record: Record, timeline: Timeline) -> Iterator[tuple[Launch, Launch]]:
    """Each launch that reported, with the last one in its slot that did."""
    for slot in {launch.slot for launch in record.launches}:
        reported = [launch for launch in timeline.launches(slot) if launch.logged("restart")]
        for before, after in pairwise(reported):
            if before.evaluations and before.peer not in timeline.removals("retire") | timeline.leavers():
                yield before, after


def missing(before: Launch, report: Report) -> int:
    """How many evaluations the reported state lacks, at least."""
    return int(before.logged("restart")[0]["evaluations"] + len(before.evaluations) - report["evaluations"])


def work_lost_s(record: Record, before: Launch, report: Report) -> float:
    """From the first result of the search that the state lacks to the last. A submit is no part of the islands."""
    kept = len(before.evaluations) - missing(before, report)
    if report["state_time"] is None or kept < -record.in_flight:
        return NEVER
    lost = [
        each.end
        for index, each in enumerate(before.evaluations)
        if (index >= kept or each.end > report["state_time"]) and not each.name.startswith("submit")
    ]
    return lost[-1] - lost[0] if lost else 0


def copy_in_reach(timeline: Timeline, before: Launch, start: float, end: float) -> bool:
    """Whether one of its successors had its disk, was in touch before the crash, and was in reach all that time."""
    record, crash = timeline.record, min(before.end, before.signalled)
    answers = [call for call in record.answers("peer") if call.slot == before.slot and before.start < call.end < crash]
    recent = [call for call in answers if call.end > crash - 5] or answers[-1:]
    holders = set.intersection(*(set(call.body["successors"][:3]) for call in recent)) if recent else set()
    return any(
        timeline.is_up(holder.slot, crash - 10, crash - 0.1)
        and timeline.is_up(holder.slot, start, end)
        and not timeline.are_cut(holder.slot, before.slot, crash - FRESH_S, end)
        and not timeline.faults(crash - FRESH_S, end, *BAD_DISKS, slot=holder.slot)
        and not any(peer == holder.peer and crash - FRESH_S < back and lost < end for peer, lost, back in losses)
        for losses in [timeline.disk_losses()]
        for holder in record.launches
        if holder.peer in holders
    )


def reports_come_first(record: Record, timeline: Timeline, verdict: Verdict) -> None:
    for launch in record.launches:
        if launch.evaluations:
            first = min((report["time"] for report in launch.logged("restart")), default=NEVER)
            evidence = f"slot {launch.slot} evaluated at {record.at(launch.evaluations[0].start)} before any report"
            verdict.demand(first <= launch.evaluations[0].start + 0.001, evidence)


def states_are_fresh(record: Record, timeline: Timeline, verdict: Verdict) -> None:
    for before, after in restarts(record, timeline):
        reports = after.logged("restart")
        until = min(after.signalled, record.end)
        later = [after.start + step for step in range(0, int(until - after.start - 10), 2)]
        reached_later = any(copy_in_reach(timeline, before, time, time + 10) for time in later)
        for report in reports:
            in_reach = copy_in_reach(timeline, before, after.start - 2, report["time"])
            is_owed = after.disk == "own" or in_reach or (report is reports[-1] and reached_later)
            lost_s, outcome = work_lost_s(record, before, report), report["outcome"]
            said = f"slot {after.slot}, on its {after.disk} disk, said {outcome} at {record.at(report['time'])}"
            said += f" ({report['message']}) and lacks {missing(before, report)} evaluations"
            verdict.demand(outcome != "new", said)
            if is_owed:
                verdict.demand(lost_s <= FRESH_S, f"{said}, over {FRESH_S} s of work, with a fresh state in reach")
            nothing_saves = timeline.faults(before.end - 1, before.end, *BAD_DISKS, slot=before.slot)
            if outcome == "resumed" and is_owed and not nothing_saves:
                verdict.demand(missing(before, report) <= record.in_flight, f"{said}, although `resumed` loses nothing")
        if before.signal == "SIGTERM" and before.exit_status == 0 and after.disk == "own":
            lacks = missing(before, reports[-1])
            verdict.demand(
                lacks <= record.in_flight, f"slot {after.slot} exited 0 at {record.at(before.end)}, {lacks} unsaved"
            )


def finished_results_are_kept(record: Record, timeline: Timeline, verdict: Verdict) -> None:
    """With slow evaluations hardly any has only just returned, so the allowance of one for each evaluator can go."""
    for before, after in restarts(record, timeline):
        is_troubled = bool(timeline.faults(before.start, after.start))
        if record.setup.cost_s < SLOW_S or after.disk != "own" or is_troubled:
            continue
        killed = before.signalled if before.signal == "SIGKILL" else NEVER
        in_flight = sum(each.end > killed - HANDOVER_S for each in before.evaluations)
        lacks = missing(before, after.logged("restart")[-1])
        evidence = (
            f"slot {after.slot} lacks {lacks} finished results after {before.signal} at {record.at(before.signalled)}"
        )
        verdict.demand(lacks <= in_flight, f"{evidence}, with {in_flight} in flight")


def islands_hold_recent_work(record: Record, timeline: Timeline, verdict: Verdict) -> None:
    for before, after in restarts(record, timeline):
        report = after.logged("restart")[0]
        reads = [call for call in record.answers("islands") if call.slot == after.slot and call.start > after.start]
        recent = {each.fitness for each in before.evaluations if each.end > before.evaluations[-1].end - FRESH_S}
        is_prompt = reads and reads[0].end < min(after.end, report["time"] + 3)
        if is_prompt and record.setup.rise_per_s > 0 and len(recent) >= 20 and work_lost_s(record, before, report) < 3:
            members = {member["fitness"] for island in reads[0].body["islands"] for member in island}
            evidence = f"slot {after.slot} said {report['outcome']} at {record.at(report['time'])}"
            verdict.demand(members & recent, f"{evidence}, but its islands hold nothing of its last {FRESH_S} s")


def unsaved_peers_pause(record: Record, timeline: Timeline, verdict: Verdict) -> None:
    for launch, event in record.logged("evaluation_paused"):
        resumed = [each["time"] for each in launch.logged("evaluation_resumed") if each["time"] > event["time"]]
        since, until = event["time"] + 3, min(resumed, default=NEVER)  # it may finish what it has queued
        begun = [each.name for each in launch.evaluations if since < each.start < until - 0.1]
        evidence = f"slot {launch.slot} said that it had paused at {record.at(event['time'])}, but began {begun}"
        verdict.demand(not begun, evidence)
