"""P5, the run ends only after every peer is done, and P7, a smaller side evolves but cannot finish.

That the results of a smaller side merge after the heal is part of P8.
"""

from bisect import bisect_left
from collections.abc import Iterator
from itertools import pairwise
from math import inf

from evoring.proving.check.conditions import HARMLESS
from evoring.proving.check.facts import SETTLE_S, Facts
from evoring.proving.check.machines import Process
from evoring.proving.check.quorum import can_vote, is_sure
from evoring.proving.check.verdict import Breach, Verdict, verdict
from evoring.proving.history import Evaluation, Event

# The longest time from the first answer to the last poll until the finish is declared.
POLL_S = 5.0
# A peer that is cut off may wait this long for answers, on top of two evaluations, before it goes on alone.
CARRY_ON_S = 10.0
# From when a stopped run can finish until it has, on top of two evaluations.
FINISH_S = 30.0
MOST_FULL_DISKS = 3


def must_finish(facts: Facts) -> bool:
    """Whether the audit may demand a finished run. A peer that is gone and not retired rightly holds it up."""
    audit = facts.mark("audit")
    if not facts.setup.must_finish or audit == inf or not can_vote(facts, audit):
        return False
    return all(peer in facts.retired or facts.machines.running(peer, audit, audit) for peer in range(facts.peers))


def check_ending(facts: Facts) -> Verdict:
    end = facts.finished_at
    breaches = [
        *_unasked_retirements(facts),
        *_held_up(facts, end),
        *(b for p in facts.machines.processes for b in _work_after_done(facts, p)),
    ]
    done = {event.peer for event in facts.events("done") if event.time <= end + facts.skew_s}
    retired = {peer for peer, time in facts.retired.items() if time <= end + facts.skew_s}
    owing = sorted(set(range(facts.peers)) - done - retired)
    if end < inf and owing:
        breaches.append(
            Breach(end, tuple(owing), f"the run finished though peers {owing} were neither done nor retired")
        )
    if end == inf and must_finish(facts):
        breaches.append(Breach(facts.mark("audit"), tuple(owing), f"the run never finished; not done: {owing}"))
    return verdict(
        "P5",
        "the run ends, and only after every peer is done",
        breaches,
        exercised=end < inf,
        summary=f"{len(done):,} done, {len(retired):,} retired; "
        + (f"finished at {facts.when(end)}" if end < inf else "not finished"),
    )


def _held_up(facts: Facts, finished: float) -> Iterator[Breach]:
    """A stopped run must finish soon if all are up. Neither clients nor a few full disks may prevent that."""
    limit_s = FINISH_S + 2 * facts.longest_evaluation_s
    for stop in facts.answered("stop")[:1]:
        changes = [*(p.begin for p in facts.machines.processes), *(each.end for each in facts.conditions.all)]
        changes += facts.retired.values()
        for begin in sorted({stop.end, *(time + SETTLE_S for time in changes if time > stop.end - SETTLE_S)}):
            end = begin + limit_s
            if end < min(finished, facts.ended) and _can_finish(facts, stop.begin, begin, end):
                message = f"the run was stopped at {facts.when(stop.end)} and could finish from {facts.when(begin)}"
                yield Breach(end, (), f"{message}, but had not {limit_s:.0f} s later")
                return


def _can_finish(facts: Facts, stopped: float, begin: float, end: float) -> bool:
    members = [peer for peer in range(facts.peers) if facts.retired.get(peer, inf) > begin]
    during = list(facts.conditions.during(begin, end))
    full = {peer for each in during if each.fault.kind.startswith("full") for peer in each.peers}
    with_room = set(members) - full
    return (
        all(facts.machines.running(peer, begin, end) for peer in members)
        and all(each.fault.kind in ("full_disk", "full_twin_disk", *HARMLESS) for each in during)
        and len(full) <= MOST_FULL_DISKS
        and len(with_room) >= facts.copies_due(begin)
        and is_sure(facts, begin, with_room)
        and len(facts.disks_lost(stopped, end)) < facts.majority
    )


def _unasked_retirements(facts: Facts) -> Iterator[Breach]:
    for peer, time in facts.retired.items():
        if not any(call.argument == str(peer) and call.begin <= time + facts.skew_s for call in facts.calls("retire")):
            yield facts.breach(time, peer, "was retired though no operator had asked for it")


def _work_after_done(facts: Facts, process: Process) -> Iterator[Breach]:
    """Done is final for as long as the disk that holds it lasts."""
    if not process.evaluations:
        return
    last = process.evaluations[-1]
    for earlier in facts.machines.of_peer[process.peer]:
        done = earlier.first("done")
        remembered = earlier is process or facts.machines.disk_keeps(process.peer, earlier.begin, done, last.end)
        if done < last.begin and remembered:
            yield facts.breach(last.begin, process.peer, f"evaluated {last.id} after it was done at {facts.when(done)}")
            return


def check_partitions(facts: Facts) -> Verdict:
    declarations = [event for event in facts.events("finished") if event.fields["declared"]]
    breaches = [breach for event in declarations if (breach := _declared_by_few(facts, event))]
    smaller = list(_smaller_sides(facts))
    longest_s = facts.longest_evaluation_s
    made: list[Evaluation] = []
    for begin, end, side in smaller:
        for process in (process for peer in side for process in facts.machines.of_peer[peer]):
            first, last = (bisect_left(process.evaluations, time, key=lambda e: e.end) for time in (begin, end))
            made += process.evaluations[first:last]
            breaches += _idle(facts, process, begin, end, process.evaluations[first:last], CARRY_ON_S + 2 * longest_s)
    return verdict(
        "P7",
        "a smaller side evolves but cannot finish",
        breaches,
        exercised=bool(smaller),
        summary=f"{len(smaller):,} smaller sides made {len(made):,} evaluations; {len(declarations):,} declarations",
    )


def _smaller_sides(facts: Facts) -> Iterator[tuple[float, float, frozenset[int]]]:
    changes = facts.conditions.partition_changes(-inf, facts.ended)
    for begin, end in pairwise([*changes, facts.ended]):
        yield from ((begin, end, side) for side in facts.conditions.sides(begin) if len(side) < facts.majority)


def _declared_by_few(facts: Facts, event: Event) -> Breach | None:
    conditions, end = facts.conditions, event.time
    begin = end - POLL_S - 2 * facts.skew_s
    while (earlier := end - POLL_S - 2 * facts.skew_s - conditions.stalled_s(event.peer, begin, end)) < begin - 0.01:
        begin = earlier
    moments = [begin, *conditions.partition_changes(begin, end)]
    near = {peer for time in moments for side in conditions.sides(time) if event.peer in side for peer in side}
    heard = sorted(peer for peer in near if facts.machines.ran_within(peer, begin, end))
    if len(heard) >= facts.majority:
        return None
    message = f"declared the run finished when it could reach only {len(heard)} of {facts.peers} peers: {heard}"
    return facts.breach(end, event.peer, message)


def _idle(
    facts: Facts, process: Process, begin: float, end: float, made: list[Evaluation], limit_s: float
) -> Iterator[Breach]:
    begin = max(begin, process.first("restart"), process.first("started"))
    end = min(end, process.end, process.first("stopping", "done", "finished"))
    for before, after in pairwise([begin, *(each.end for each in made if begin < each.end < end), end]):
        if after - before > limit_s and facts.conditions.well(process.peer, before - limit_s, after):
            message = f"finished no evaluation on the smaller side from {facts.when(before)} to {facts.when(after)}"
            yield facts.breach(before + limit_s, process.peer, message)
            return
