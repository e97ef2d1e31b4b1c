"""P1's report of a loss: `lost_entries` is the number of acknowledged entries that no member holds."""

from blackbox.checks.archive import Acknowledgement, acknowledgements, entries
from blackbox.checks.timeline import CUTS, Timeline
from blackbox.checks.verdict import Verdict
from blackbox.record import Call, Record

COUNTED_S = 15  # the guarantee says about 12 s
SAVED_S = 5  # after an acknowledgement, every peer has saved the news


def counts(record: Record) -> list[tuple[Call, int]]:
    """Only an earlier release may give none."""
    calls = record.answers("status", "overview")
    return [(c, c.body["lost_entries"]) for c in calls if "lost_entries" in c.body or not record.setup.upgrade]


def only_losses_are_counted(record: Record, timeline: Timeline, verdict: Verdict) -> None:
    """At any time, at most the entries whose holders have lost their disks together, or are in another ring."""
    acknowledged = acknowledgements(record).values()
    for call, count in counts(record):
        splits = timeline.faults(call.start - COUNTED_S, call.end, "split")
        sides = [timeline.ids(side) for split in splits for side in split.sides]
        most = count and sum(
            timeline.may_have_lost(each.holders, each.time, call.end) or any(each.holders <= side for side in sides)
            for each in acknowledged
            if each.time < call.end
        )
        said = f"at {record.at(call.end)} slot {call.slot} counted {count} lost entries"
        verdict.demand(count <= most, f"{said}, but only {most} can have lost every copy")


def nothing_is_unfound_in_a_whole_ring(record: Record, timeline: Timeline, verdict: Verdict) -> None:
    """`unfound_entries` are those that only a member out of reach can have."""
    for call in record.answers("status", "overview"):
        count = call.body.get("unfound_entries", 0)
        said = f"at {record.at(call.end)} slot {call.slot} counted {count} unfound entries"
        is_excused = not (count and timeline.is_calm(call.start - COUNTED_S, call.end))
        verdict.demand(is_excused, f"{said}, though every member had been in reach for {COUNTED_S} s")


def every_loss_is_counted_once(record: Record, timeline: Timeline, verdict: Verdict) -> None:
    """What the final listing lacks has been lost since the last disk was. Others may be back by the audit."""
    if not (pages := record.answers("page")) or any(page.body["unreachable"] for page in pages):
        return
    listed = {entry["id"] for page in pages for entry in entries(page)}
    missing = [each for candidate, each in acknowledgements(record).items() if candidate not in listed]
    last_loss = max((back for _, _, back in timeline.disk_losses()), default=record.start)
    last_loss = max([last_loss, *(split.end for split in timeline.faults(record.start, record.end, "split"))])
    least = sum(each.time < last_loss and is_remembered(timeline, each) for each in missing)
    for call, count in counts(record):
        if last_loss < call.start - COUNTED_S and timeline.is_calm(call.start - COUNTED_S, call.end):
            said = f"at {record.at(call.end)} slot {call.slot} counted {count} lost entries"
            verdict.demand(count >= least, f"{said}, but members know of {least} that the final listing lacks")
            if call.audit:
                verdict.demand(count <= len(missing), f"{said}, but the final listing lacks only {len(missing)}")


def is_remembered(timeline: Timeline, acknowledgement: Acknowledgement) -> bool:
    """Its holders had the time to tell a member that has kept its disk ever since."""
    record, span = timeline.record, (acknowledgement.time, acknowledgement.time + SAVED_S)
    told = {
        launch.peer
        for launch in record.launches
        if launch.start + SAVED_S < span[0] < launch.end
        if timeline.is_up(launch.slot, *span) and not timeline.faults(*span, slot=launch.slot)
    }
    gone = {peer for peer, _, back in timeline.disk_losses() if back > span[0]} | set(timeline.leavers())
    return bool(acknowledgement.holders <= told and told - gone - {None} and not timeline.faults(*span, *CUTS))
