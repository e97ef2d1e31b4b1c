"""Who is in the ring is agreed, and changes only on request."""

from collections import defaultdict
from itertools import pairwise

from blackbox.checks.timeline import Timeline
from blackbox.checks.verdict import Verdict
from blackbox.record import NEVER, Call, Record


def statuses(timeline: Timeline) -> list[Call]:
    """Those of a started ring that is not split in two."""
    return [
        call
        for call in timeline.record.answers("status")
        if call.body.get("members") and call.body["state"] != "waiting"
        if not timeline.faults(call.start, call.end, "split")
    ]


def epochs_agree(record: Record, timeline: Timeline, verdict: Verdict) -> None:
    first: dict[int, Call] = {}
    for call in statuses(timeline):
        status, where = call.body, f"slot {call.slot} at {record.at(call.end)}"
        other = first.setdefault(status["epoch"], call)
        for field in ("members", "stop", "settings"):
            evidence = f"epoch {status['epoch']} has the {field} {status[field]} at {where}, and {other.body[field]}"
            verdict.demand(status[field] == other.body[field], f"{evidence} at slot {other.slot}")
        former = {*status["down"], *status["not_done"]} - set(status["members"])
        verdict.demand(not former, f"{where} waits for {former}, who are no members")
    slots_of = defaultdict(set)
    for launch in record.launches:
        if launch.peer is not None and not launch.may_exit:
            slots_of[launch.peer].add(launch.slot)
    for peer, slots in slots_of.items():
        verdict.demand(len(slots) == 1, f"the id {peer} was given to the slots {slots}")


def only_the_operator_removes(record: Record, timeline: Timeline, verdict: Verdict) -> None:
    asked = timeline.leavers() | timeline.removals("retire")
    first = {call.body["epoch"]: call for call in reversed(statuses(timeline))}
    removed: set[int] = set()
    for before, after in pairwise(first[epoch] for epoch in sorted(first)):
        members, epoch = set(after.body["members"]), after.body["epoch"]
        verdict.demand(not members & removed, f"{members & removed} are members again in epoch {epoch}")
        gone = set(before.body["members"]) - members
        sides = [side for split in timeline.faults(before.end, after.end, "split") for side in split.sides]
        has_lost = any(gone <= timeline.ids(side) for side in sides)
        removed |= gone
        for peer in gone:
            is_asked = has_lost or asked.get(peer, NEVER) < after.end
            verdict.demand(is_asked, f"peer {peer} was removed unasked by epoch {epoch}")
