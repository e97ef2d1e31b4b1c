"""P8. The truth is the fitness function's log, less what a restart has said that it lost."""

import math
from collections import Counter
from dataclasses import dataclass

from blackbox.checks.restarts import FRESH_S, missing
from blackbox.checks.timeline import CUTS, Timeline
from blackbox.checks.verdict import Verdict
from blackbox.record import Call, Launch, Record

LAG_S = 5
REPEAT = 3  # evaluations, for which a record may be missing beyond that
SETTLED_S = 10
OR_SO = 0.75  # `init` says that "the best N or so" will fit


@dataclass
class Kept:
    score: float
    time: float
    slot: int | None  # None once it is acknowledged
    repeat_s: float = 0.0  # if it is a record


def surely_kept(timeline: Timeline, launch: Launch) -> int:
    """How many of a launch's evaluations no later start, and no retirement, has given up."""
    count = len(launch.evaluations)
    later = [each for each in timeline.launches(launch.slot) if each.start > launch.start and each.logged("restart")]
    if launch.may_exit:
        return 0
    if (launch.peer in timeline.removals("retire")) and launch.evaluations:
        cuts = timeline.faults(launch.start, timeline.removals("retire")[launch.peer or 0], slot=launch.slot)
        last_heard = min([launch.evaluations[-1].end, *(cut.start for cut in cuts)])
        return sum(each.end < last_heard - FRESH_S for each in launch.evaluations)
    if launch.end < timeline.record.end:
        count -= timeline.record.in_flight
    for each in later:
        report = each.logged("restart")[-1]
        if each is later[0] and launch.logged("restart"):
            count = min(count, len(launch.evaluations) - missing(launch, report) - timeline.record.in_flight)
        if report["outcome"] != "resumed":
            count = min(count, sum(result.end < (report["state_time"] or 0) - 1 for result in launch.evaluations))
    return max(count, 0)


def bests_shown(record: Record) -> list[tuple[float, float]]:
    """Each with its time. A result is a record if it beats all that were shown 5 s before it."""
    named = [(call.end, call.body) for call in record.answers("best")]
    named += [(call.end, each) for call in record.answers("top") for each in call.body["candidates"][:1]]
    return [(time, record.setup.sign * each["fitness"]) for time, each in named]


def kept_results(record: Record, timeline: Timeline) -> list[Kept]:
    """Best first. A repeat may be a check whose result is thrown away, so only first evaluations count."""
    first: dict[str, Kept | None] = {}
    shown, best = sorted(bests_shown(record), reverse=True), -math.inf
    results = [
        (each, launch.slot, index < count)
        for launch in record.launches
        for count in [surely_kept(timeline, launch)]
        for index, each in enumerate(launch.evaluations)
        if not each.name.startswith("submit")
    ]
    for each, slot, is_kept in sorted(results, key=lambda result: result[0].end):
        while shown and shown[-1][0] < each.end - LAG_S:
            best = max(best, shown.pop()[1])
        score = record.setup.sign * each.fitness
        repeat_s = REPEAT * (each.end - each.start) if score > best and not record.setup.noisy else 0.0
        first.setdefault(each.name, Kept(score, each.end, slot, repeat_s) if is_kept else None)
    for call in record.answers("submit"):
        first.setdefault(
            call.request["structure"]["name"], Kept(record.setup.sign * call.body["fitness"], call.end, None)
        )
    return sorted((kept for kept in first.values() if kept), key=lambda kept: -kept.score)


def exact_ranks(call: Call) -> int:
    """0.2.0 did not say, and so claimed them all."""
    return int(min(call.body.get("exact_to", call.request["k"]), call.request["k"]))


def last_exact(scores: list[float], exact_to: int) -> float:
    return math.inf if exact_to == 0 else scores[exact_to - 1] if exact_to <= len(scores) else -math.inf


def best_owed(results: list[Kept], call: Call, in_reach: set[int], last: float) -> list[Kept]:
    """All above `last`, and at least as many as were asked for. A long run has too many to list for every read."""
    due, owed = call.start - LAG_S, list[Kept]()
    for kept in results:
        if call.audit or (kept.time + kept.repeat_s < due and (kept.slot is None or kept.slot in in_reach)):
            if kept.score <= last and len(owed) >= call.request["k"]:
                break
            owed.append(kept)
    return owed


def omitted(scores: list[float], exact_to: int, owed: list[Kept]) -> list[Kept]:
    last = last_exact(scores, exact_to)
    shown, absent = Counter(scores), []
    for kept in owed:
        if kept.score > last:
            shown[kept.score] -= 1
            absent += [kept] * (shown[kept.score] < 0)
    return absent


def tops_are_true(record: Record, timeline: Timeline, verdict: Verdict) -> None:
    results = kept_results(record, timeline)
    slots = {launch.slot for launch in record.launches}
    fit = record.setup.size if record.leaders_that_fit is None else OR_SO * record.leaders_that_fit
    for call in record.answers("top"):
        since = call.start - SETTLED_S
        is_apart = timeline.faults(since, call.end, *CUTS) or timeline.faults(call.start, call.end, "split")
        if is_apart and not call.audit:
            continue
        in_reach = {slot for slot in slots if timeline.is_up(slot, since, call.end)}
        in_reach |= slots - timeline.absent(since, call.end)
        scores = [record.setup.sign * entry["fitness"] for entry in call.body["candidates"]]
        owed = best_owed(results, call, in_reach, last_exact(scores, exact_ranks(call)))
        absent = omitted(scores, exact_ranks(call), owed)
        where = f"{'the final ' * call.audit}top at slot {call.slot} at {record.at(call.start)}"
        examples = [f"{kept.score} from slot {kept.slot} at {record.at(kept.time)}" for kept in absent[:3]]
        verdict.demand(not absent, f"{where} calls {exact_ranks(call)} exact but omits {len(absent)}: {examples}")
        may_be_short = timeline.disks_lost_together(0, call.end) or record.commanded("configure")
        is_calm = timeline.is_calm(since, call.end) and not timeline.faults(call.start - LAG_S, call.end, "repeat")
        if (call.audit or is_calm) and not may_be_short:
            due = min(call.request["k"], len(owed), fit)
            verdict.demand(exact_ranks(call) >= due, f"{where} calls only {exact_ranks(call)} exact in a calm ring")


def finish_is_exact(record: Record, timeline: Timeline, verdict: Verdict) -> None:
    audit = [call for call in record.calls if call.audit]
    read = {call.request["id"] for call in audit if call.kind == "weights" and call.status == 200}
    tops = {call.slot: call for call in audit if call.kind == "top"}
    for slot, call in tops.items():
        verdict.demand(call.status == 200, f"after the finish, top at slot {slot} gave {call.status} {call.body}")
        if call.status == 200:
            leaders = call.body["candidates"][: exact_ranks(call)]
            unread = [each["id"] for each in leaders if each["id"] not in read]
            verdict.demand(not unread, f"after the finish, {len(unread)} leaders have no weights: {unread[:3]}")
            loose = [each["id"] for each in leaders if not each.get("archived", True)]
            verdict.demand(not loose, f"after the finish, slot {slot} shows {len(loose)} leaders as not archived")
            exported = [fitness for _, fitness in record.exported[: len(leaders)]]
            is_same = exported == [each["fitness"] for each in leaders]
            verdict.demand(is_same or not record.exported, f"the export differs from the final top at slot {slot}")
