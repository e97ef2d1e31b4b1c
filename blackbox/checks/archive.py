"""P1, P3, the entries' part of P9, and that what is read is what the fitness function gave."""

import hashlib
from collections import Counter, defaultdict
from dataclasses import dataclass
from typing import Any

from blackbox.checks.timeline import BAD_DISKS, CUTS, Timeline
from blackbox.checks.verdict import Verdict
from blackbox.fitness import weights_of
from blackbox.record import Call, Record

CACHE_S = 4  # docs/reference.md
SETTLED_S = 10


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


def copies_owed(timeline: Timeline, slot: int, start: float, end: float) -> int:
    """Fewer only if the harness has shrunk the ring, and only as few as an epoch in force then had members."""
    record = timeline.record
    if not (shrunk := timeline.faults(start, end, "shrunk")):
        return record.setup.copies
    epochs = [(launch.slot, event) for launch, event in record.logged("epoch") if event["time"] <= end]
    followed = max((event["epoch"] for where, event in epochs if where == slot and event["time"] <= start), default=0)
    members = min(event["members"] for _, event in epochs if event["epoch"] >= followed)
    return int(min(record.setup.copies, max(members, len(shrunk[0].slots))))


def acknowledgements_are_true(record: Record, timeline: Timeline, verdict: Verdict) -> None:
    said = [(launch.slot, event["time"], event["time"], event) for launch, event in record.logged("archived")]
    said += [(call.slot, call.start, call.end, call.body) for call in record.answers("submit")]
    for slot, start, end, each in said:
        copies = copies_owed(timeline, slot, start, end)
        evidence = f"at {record.at(end)} slot {slot} acknowledged {each['id']} on {each['holders']}, not on {copies}"
        verdict.demand(len(set(each["holders"])) >= copies, evidence)
    for call in record.calls:
        if call.kind == "local" and "acknowledged" in call.request and call.status in (200, 404):
            moved = not timeline.is_calm(call.request["acknowledged"] - 10, call.end)
            evidence = f"at {record.at(call.end)} slot {call.slot} lacks {call.request['id']}, just acknowledged on it"
            verdict.demand(call.status == 200 or moved, evidence)


def holders_could_sync(record: Record, timeline: Timeline, verdict: Verdict) -> None:
    """A new structure's holders were in reach during its submit, on several machines, and no wrong newcomers."""
    first = {
        call.request["structure"]["name"]: call
        for call in sorted(record.calls, key=lambda call: -call.start)
        if call.kind == "submit" and "due" not in call.request
    }
    for call in (call for call in first.values() if call.status == 200):
        cuts = [cut for cut in timeline.faults(call.start, call.start, "partition") if cut.end > call.end]
        able = {
            peer: launch.slot
            for launch in record.launches
            if launch.start < call.end and launch.end > call.start
            if not launch.is_wrong or launch is not timeline.launches(launch.slot)[0]
            if not any(call.slot in side and launch.slot not in side for cut in cuts for side in cut.sides)
            for peer in launch.ids
        }
        holders = set(call.body["holders"])
        said = f"at {record.at(call.end)} slot {call.slot} acknowledged {call.body['id']} on {holders}"
        verdict.demand(holders <= set(able), f"{said}, with only {set(able)} in reach")
        if record.setup.machines and timeline.is_calm(call.start - SETTLED_S, call.end):
            machines = {record.setup.machine(able[peer]) for peer in holders & set(able)}
            verdict.demand(len(machines) > 1, f"{said}, which share a machine")


def holders_span_zones(record: Record, timeline: Timeline, verdict: Verdict) -> None:
    """Unless the network was cut, or the peers of only one zone were up and well."""
    slots = {launch.slot for launch in record.launches}
    for candidate, each in acknowledgements(record).items() if record.setup.zones else ():
        span = each.time - SETTLED_S, each.time
        well = (slot for slot in slots if timeline.is_up(slot, *span) and not timeline.faults(*span, slot=slot))
        if each.holders and len(set(map(record.setup.zone, well))) > 1 and not timeline.faults(*span, *CUTS):
            evidence = f"at {record.at(each.time)} {candidate} was acknowledged on {each.holders}, all in one zone"
            verdict.demand(not timeline.are_one_zone(each.holders), evidence)


def acknowledged_entries_survive(record: Record, timeline: Timeline, verdict: Verdict) -> None:
    acknowledged = acknowledgements(record)

    def may_be_lost(candidate: str, time: float) -> bool:
        return timeline.may_have_lost(acknowledged[candidate].holders, acknowledged[candidate].time, time)

    def is_in_the_other_ring(candidate: str, call: Call) -> bool:
        sides = [side for split in timeline.faults(call.start, call.end, "split") for side in split.sides]
        return any(call.slot in side and not acknowledged[candidate].holders & timeline.ids(side) for side in sides)

    for call in record.calls:
        candidate = call.request.get("id")
        if call.kind not in ("get", "weights") or candidate not in acknowledged:
            continue
        if acknowledged[candidate].time < call.start and (call.status in (200, 404) or call.audit):
            troubled = timeline.absent(call.start - 10, call.end)
            troubled |= {
                slot for fault in timeline.faults(call.start - 5, call.end, *BAD_DISKS) for slot in fault.slots
            }
            is_cut = timeline.faults(call.start - 5, call.end, *CUTS, "loss", "overload")
            is_out_of_reach = len(troubled) >= record.setup.copies or is_cut
            says_so = call.status == 404 and call.body.get("unreachable")
            verdict.demand(
                call.status == 200
                or (says_so and is_out_of_reach)
                or may_be_lost(candidate, call.end)
                or is_in_the_other_ring(candidate, call),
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


def digest_of(name: str, record: Record) -> str:
    return hashlib.sha256(weights_of(name, record.setup.weight_bytes)).hexdigest()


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
        true = digest_of(call.request["name"], record)
        verdict.demand(call.body == true, f"wrong weights for {call.request['id']} at {record.at(call.end)}")


def entries_are_fresh(record: Record, timeline: Timeline, verdict: Verdict) -> None:
    """`get` may answer from memory, but with nothing older than `CACHE_S`."""
    acknowledged = acknowledgements(record)
    for call in record.answers("get"):
        if "archived" not in call.body:  # 0.2.0
            continue
        since, said = call.start - CACHE_S, f"at {record.at(call.start)} slot {call.slot} said of {call.body['id']}"
        ran = {peer for each in record.launches if each.start < call.end and each.end > since for peer in each.ids}
        dead = set(call.body["holders"]) - ran
        verdict.demand(not dead, f"{said} that {dead} hold it, over {CACHE_S} s after their end")
        known = acknowledged.get(call.body["id"])
        if known and known.time < since and timeline.is_calm(min(known.time, since - SETTLED_S), call.end):
            verdict.demand(call.body["archived"], f"{said} that it is not archived, as at {record.at(known.time)}")


def copies_are_restored(record: Record, timeline: Timeline, verdict: Verdict) -> None:
    holders = defaultdict(set)
    for call in record.answers("local"):
        if call.audit:
            holders[call.request["id"]].add(call.slot)
    for candidate, slots in holders.items():
        verdict.demand(len(slots) >= record.setup.copies, f"after the finish {candidate} is only in the slots {slots}")
