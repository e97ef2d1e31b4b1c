"""Progress: refusing everything would keep most promises."""

from blackbox.checks.ending import phases
from blackbox.checks.timeline import Timeline
from blackbox.checks.verdict import Verdict
from blackbox.record import FAILING, NEVER, Record

RECOVERY_S = 30
SETTLED_S = 10


def peers_stay_up(record: Record, timeline: Timeline, verdict: Verdict) -> None:
    gone = timeline.removals("retire") | timeline.leavers()
    for launch in record.launches:
        exit_ = f"slot {launch.slot} exited with {launch.exit_status} at {record.at(launch.end)}"
        if not launch.signal and not launch.may_exit:
            verdict.demand(gone.get(launch.peer or 0, NEVER) < launch.end and launch.exit_status == 0, exit_)
        if launch.signal == "SIGTERM" and not timeline.faults(launch.signalled, launch.end, "full", "stall"):
            stays = launch.leaves_on_exit and launch.logged("not_left") and not launch.logged("left", "finished")
            verdict.demand(launch.exit_status == (3 if stays else 0), f"{exit_}, on SIGTERM")
        bugs = launch.logged("internal_error", *(() if launch.is_wrong else ("evaluation_failed", "fitness_differs")))
        bugs = [each for each in bugs if each["event"] != "evaluation_failed" or FAILING not in each["error"]]
        verdict.demand(not bugs, f"slot {launch.slot} logged {bugs[:1]}")


def calm_rings_are_normal(record: Record, timeline: Timeline, verdict: Verdict) -> None:
    is_crowded = record.setup.cores or timeline.faults(0, NEVER, "loss")
    settled_s = RECOVERY_S if is_crowded else SETTLED_S
    # A process that may give way leaves the ring calm. It is starting until it has given a `best`, or should have.
    starting = [
        (each.slot, each.start, min([each.start + settled_s, *answered]))
        for each in record.launches
        if each.may_exit
        for answered in [[c.end for c in record.answers("best") if c.slot == each.slot and c.start > each.start]]
    ]
    reads = [
        call
        for call in record.calls
        if call.kind in ("best", "top", "get") and "due" not in call.request
        if timeline.is_calm(call.start - settled_s, call.end)
        if not any(call.slot == slot and start <= call.end and call.start < end for slot, start, end in starting)
    ]
    if refused := [call for call in reads if call.status not in (200, 404)]:
        first = f"{refused[0].kind} at slot {refused[0].slot} at {record.at(refused[0].start)}: {refused[0].body}"
        verdict.demand(len(refused) <= len(reads) / 100, f"a calm ring refused {len(refused)} of {len(reads)}; {first}")
    verdict.checked += bool(reads and not refused)
    for launch, event in record.logged("token_replaced", "peer_down"):
        is_calm = event["time"] < record.end and timeline.is_calm(event["time"] - RECOVERY_S, event["time"])
        verdict.demand(
            not is_calm, f"slot {launch.slot} logged {event['event']} at {record.at(event['time'])}, in calm"
        )
    stops = [command.start for command in record.commanded("stop")]
    for start, _ in phases(record):
        stop = min((time for time in stops if time > start), default=None)
        if stop is None or not timeline.is_calm(stop - settled_s, stop) or start > stop - settled_s:
            continue
        for launch in (each for each in record.launches if each.start < stop < each.end):
            is_working = any(stop - 5 < each.end < stop for each in launch.evaluations)
            verdict.demand(is_working, f"slot {launch.slot} was idle in a calm ring before {record.at(stop)}")
