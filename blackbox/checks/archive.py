"""P1, P3, and that what is read is what the fitness function gave."""

import hashlib
from collections import Counter, defaultdict
from dataclasses import dataclass
from typing import Any

from blackbox.checks.timeline import BAD_DISKS, CUTS, Timeline
from blackbox.checks.verdict import Verdict
from blackbox.fitness import weights_of
from blackbox.record import Call, Record


@dataclass
class Acknowledgement:
    time: float
    holders: set[int]  # empty if the answer named none


def entries(call: Call) -> list[dict[str, Any]]:
    return list(call.body["candidates"]) if call.kind in ("top", "page") else [call.body]


def acknowledgements(record: Record) -> dict[str, Acknowledgement]:
    found = [(event["time"], event["id"], event["holders"]) for _, event in record.logged("archived")]
    found += [(call.end, call.body["id"], call.body["holders"]) for call in record.answers("submit")]
    for call in record.answers("top", "page", "get"):
        found += [(call.end, entry["id"], []) for entry in entries(call) if entry.get("archived")]
    first: dict[str, Acknowledgement] = {}
    for time, candidate, holders in sorted(found):
        known = first.setdefault(candidate, Acknowledgement(time, set()))
        known.holders = known.holders or set(holders)
    return first


def acknowledgements_are_true(record: Record, timeline: Timeline, verdict: Verdict) -> None:
    said = [event for _, event in record.logged("archived")] + [call.body for call in record.answers("submit")]
    for each in said:
        verdict.demand(len(set(each["holders"])) >= 3, f"{each['id']} was acknowledged on {each['holders']}")
    for call in record.calls:
        if call.kind == "local" and "acknowledged" in call.request and call.status in (200, 404):
            moved = not timeline.is_calm(call.request["acknowledged"] - 10, call.end)
            evidence = f"at {record.at(call.end)} slot {call.slot} lacks {call.request['id']}, just acknowledged on it"
            verdict.demand(call.status == 200 or moved, evidence)


def acknowledged_entries_survive(record: Record, timeline: Timeline, verdict: Verdict) -> None:
    acknowledged = acknowledgements(record)

    def may_be_lost(candidate: str, time: float) -> bool:
        groups = timeline.disks_lost_together(acknowledged[candidate].time, time)
        return any(len(acknowledged[candidate].holders - group) == 0 for group in groups)

    for call in record.calls:
        candidate = call.request.get("id")
        if call.kind not in ("get", "weights") or candidate not in acknowledged:
            continue
        if acknowledged[candidate].time < call.start and (call.status in (200, 404) or call.audit):
            troubled = timeline.absent(call.start - 10, call.end)
            troubled |= {
                slot for fault in timeline.faults(call.start - 5, call.end, *BAD_DISKS) for slot in fault.slots
            }
            is_out_of_reach = len(troubled) >= 3 or timeline.faults(call.start - 5, call.end, *CUTS, "loss", "overload")
            says_so = call.status == 404 and call.body.get("unreachable")
            verdict.demand(
                call.status == 200 or (says_so and is_out_of_reach) or may_be_lost(candidate, call.end),
                f"at {record.at(call.start)} slot {call.slot} gave {call.status} {call.body} for {candidate}, "
                f"acknowledged at {record.at(acknowledged[candidate].time)} on {acknowledged[candidate].holders}",
            )
    if pages := record.answers("page"):
        listed = {entry["id"] for page in pages for entry in entries(page)}
        for candidate, each in acknowledged.items():
            verdict.demand(
                candidate in listed or each.time > pages[0].start or may_be_lost(candidate, record.end),
                f"the final listing lacks {candidate}, acknowledged at {record.at(each.time)} on {each.holders}",
            )


def nothing_is_listed_twice(record: Record, timeline: Timeline, verdict: Verdict) -> None:
    listing = [entry for page in record.answers("page") for entry in entries(page)]
    lists = [
        (f"top at {record.at(call.end)}", [each["id"] for each in entries(call)]) for call in record.answers("top")
    ]
    lists += [
        ("the listing", [entry["id"] for entry in listing]),
        ("the listing's structures", [entry["structure"]["name"] for entry in listing]),
        ("the export", [candidate for candidate, _ in record.exported]),
    ]
    for where, keys in lists:
        twice = [key for key, count in Counter(keys).items() if count > 1]
        verdict.demand(not twice, f"{where} has {twice[:3]} twice")
    ids = defaultdict(set)
    for call in record.answers("submit"):
        ids[call.request["structure"]["name"]].add(call.body["id"])
    for name, given in ids.items():
        verdict.demand(len(given) == 1, f"retries of {name} got the ids {given}")


def answers_are_true(record: Record, timeline: Timeline, verdict: Verdict) -> None:
    evaluated = {each.fitness for launch in record.launches for each in launch.evaluations}
    fitness_of: dict[str, float] = {}
    for call in record.answers("best", "top", "page", "get", "local", "submit"):
        wrong = [
            entry
            for entry in entries(call)
            if entry["fitness"] not in evaluated
            or entry["fitness"] != fitness_of.setdefault(entry["id"], entry["fitness"])
            or entry["fitness"] != entry.get("structure", call.request.get("structure", {})).get("f", entry["fitness"])
            or entry["id"] != call.request.get("id", entry["id"])
        ]
        verdict.demand(not wrong, f"{call.kind} at {record.at(call.end)} has what was never evaluated: {wrong[:1]}")
    for call in record.answers("top"):
        scores = [record.setup.sign * entry["fitness"] for entry in entries(call)]
        verdict.demand(scores == sorted(scores, reverse=True), f"top at {record.at(call.end)} is out of order")
    for call in record.answers("weights"):
        true = hashlib.sha256(weights_of(call.request["name"], record.setup.weight_bytes)).hexdigest()
        verdict.demand(call.body == true, f"wrong weights for {call.request['id']} at {record.at(call.end)}")


def copies_are_restored(record: Record, timeline: Timeline, verdict: Verdict) -> None:
    holders = defaultdict(set)
    for call in record.answers("local"):
        if call.audit:
            holders[call.request["id"]].add(call.slot)
    for candidate, slots in holders.items():
        verdict.demand(len(slots) >= 3, f"after the finish {candidate} is only in the slots {slots}")
