"""P5, P6 and P7: the token and the finish."""

from itertools import pairwise

from blackbox.checks.timeline import CUTS, Timeline
from blackbox.checks.verdict import Verdict
from blackbox.record import NEVER, Fault, Record

TOKEN_S = 20 + 2  # a token may live for 2 s after its last sign
IDLE_S = 10


def phases(record: Record) -> list[tuple[float, float]]:
    """When the run was started or continued, and the first sign of the finish after that."""
    signs = [event["time"] for _, event in record.logged("finished")]
    signs += [call.end for call in record.answers("status", "overview") if call.body["state"] == "finished"]
    found = [(record.start, min(signs, default=NEVER))]
    declared = [event["time"] for _, event in record.logged("finished") if event["declared"]]
    for command in record.commanded("continue"):
        if command.exit_status == 0 and command.start > found[-1][1]:
            found.append((command.start, min((time for time in declared if time > command.start), default=NEVER)))
    return found


def finish_follows_every_done(record: Record, timeline: Timeline, verdict: Verdict) -> None:
    gone = timeline.removals("retire") | timeline.leavers()
    for start, finish in phases(record):
        if finish == NEVER:
            continue
        worked = {each.peer for each in record.launches if each.evaluations and each.evaluations[0].start < finish}
        merged = max((split.end for split in timeline.faults(0, finish, "split")), default=0)  # one side got new ids
        listed = [call.body.get("members", []) for call in record.answers("status") if merged < call.end < finish]
        done = {launch.peer for launch, event in record.logged("done") if start <= event["time"] <= finish}
        for peer in worked.union(*listed) - {None}:
            evidence = f"the run finished at {record.at(finish)} before peer {peer} was done"
            verdict.demand(peer in done or gone.get(peer or 0, NEVER) < finish, evidence)
        resumed = min(
            (command.start for command in record.commanded("continue") if command.end > finish), default=NEVER
        )
        for launch in record.launches:
            late = [each for each in launch.evaluations if finish < each.start < resumed]
            evidence = f"slot {launch.slot} began {len(late)} evaluations after the finish at {record.at(finish)}"
            verdict.demand(not late or launch.disk != "own" or launch.peer in gone, evidence)


def done_peers_begin_nothing(record: Record, timeline: Timeline, verdict: Verdict) -> None:
    """Unless the run may have been given more to do. A retired peer that joins anew is another member."""
    if not record.commanded("continue", "stop-rules", "recover"):
        for launch, event in record.logged("done"):
            until = min(
                (each["time"] for each in launch.logged("joined") if each["time"] > event["time"]), default=NEVER
            )
            late = [each.name for each in launch.evaluations if event["time"] < each.end < until]
            verdict.demand(not late, f"slot {launch.slot} was done at {record.at(event['time'])}, and then made {late}")


def finish_has_a_reason(record: Record, timeline: Timeline, verdict: Verdict) -> None:
    """Scenarios that set stop rules check those themselves."""
    has_rules = record.setup.stop or record.commanded("stop-rules")
    for start, finish in phases(record):
        if finish != NEVER and not has_rules:
            is_asked = any(start < command.start < finish for command in record.commanded("stop"))
            verdict.demand(is_asked, f"the run finished at {record.at(finish)}, which nobody had asked for")


def finished_counts_are_final(record: Record, timeline: Timeline, verdict: Verdict) -> None:
    """Every status that says `finished` has one count. If no process has ended, that is the fitness function's."""
    for _, finish in phases(record):
        resumed = min((each.start for each in record.commanded("continue") if each.end > finish), default=NEVER)
        restarted = min(
            (each.start for each in record.launches if finish < each.start and each.disk != "own"), default=NEVER
        )
        said = [
            call
            for call in record.answers("status", "overview")
            if call.body["state"] == "finished" and finish <= call.end < min(resumed, restarted)
        ]
        made = sum(each.end < finish for launch in record.launches for each in launch.evaluations)
        is_whole = not any(each.evaluations and each.end < min(resumed, record.end) for each in record.launches)
        for call in said:
            final = made if is_whole else said[-1].body["evaluations"]
            evidence = f"at {record.at(call.end)} slot {call.slot} said finished with {call.body['evaluations']}"
            verdict.demand(call.body["evaluations"] == final, f"{evidence} evaluations, not {final}")


def token_is_replaced(record: Record, timeline: Timeline, verdict: Verdict) -> None:
    everyone = sorted({launch.slot for launch in record.launches})
    spans = [(everyone, record.start, NEVER)]
    spans += [(side, cut.start, cut.end) for cut in timeline.faults(0, NEVER, "partition") for side in cut.sides]
    signs = [(launch.slot, event["time"]) for launch, event in record.logged("token_pulse", "token_replaced")]
    for slots, since, until in spans:
        for start, finish in phases(record):
            first, last = max(since, start, timeline.started), min(until, finish, record.end)
            times = [time for slot, time in signs if slot in slots and first < time < last]
            for one, other in pairwise([first, *times, last] if first < last else []):
                is_watched = other - one > TOKEN_S and any(
                    timeline.is_up(slot, one + step, one + step + TOKEN_S)
                    for slot in slots
                    for step in range(int(other - one - TOKEN_S) + 1)
                )
                verdict.demand(not is_watched, f"no token in {slots} from {record.at(one)} to {record.at(other)}")


def smaller_sides(timeline: Timeline, cut: Fault) -> list[int]:
    """Peers that were first launched during the cut do not count towards a side."""
    sides = [
        [slot for slot in side if any(each.start < cut.start for each in timeline.launches(slot))] for side in cut.sides
    ]
    members = sum(map(len, sides))
    return [slot for side, whole in zip(sides, cut.sides, strict=True) if 2 * len(side) <= members for slot in whole]


def smaller_sides_evolve_but_cannot_finish(record: Record, timeline: Timeline, verdict: Verdict) -> None:
    for cut in timeline.faults(0, NEVER, *CUTS):
        smaller = smaller_sides(timeline, cut)
        for launch in (each for each in record.launches if each.slot in smaller):
            declared = [event["time"] for event in launch.logged("finished") if event["declared"]]
            verdict.demand(
                not any(cut.start + 1 < time < cut.end - 0.1 for time in declared),
                f"slot {launch.slot} declared the finish on a smaller side of the cut at {record.at(cut.start)}",
            )
            stopped = min((event["time"] for event in launch.logged("stopping", "done")), default=NEVER)
            first, last = max(cut.start, launch.start), min(cut.end, launch.end, stopped)
            is_newcomer = timeline.launches(launch.slot)[0].start > cut.start
            if first >= last or is_newcomer or timeline.leavers().get(launch.peer or 0, NEVER) < last:
                continue
            if launch.start > cut.start and any(command.start < launch.start for command in record.commanded("stop")):
                continue
            times = [first, *(each.end for each in launch.evaluations if first < each.end < last), last]
            idle_s, since = max((other - one, one) for one, other in pairwise(times))
            evidence = f"slot {launch.slot} was idle on a smaller side for {idle_s:.1f} s from {record.at(since)}"
            verdict.demand(idle_s <= IDLE_S + 2 * record.setup.cost_s, evidence)
