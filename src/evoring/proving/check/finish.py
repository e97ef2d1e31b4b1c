"""P5, the run ends only after every peer is done, and P7, a smaller side evolves but cannot finish.

That the results of a smaller side merge after the heal is part of P8.
"""

from bisect import bisect_left
from collections.abc import Iterator
from itertools import pairwise
from math import inf

from evoring.peer.membership import peerset
from evoring.peer.membership.config import Config
from evoring.proving.check.conditions import CANNOT_SAVE, HARMLESS
from evoring.proving.check.extent import early_exhaustion, overshot_budgets
from evoring.proving.check.facts import SETTLE_S, Facts
from evoring.proving.check.machines import Process
from evoring.proving.check.quorum import can_read, is_sure
from evoring.proving.check.rules import has_spent
from evoring.proving.check.verdict import Breach, Verdict, verdict
from evoring.proving.history import Evaluation, Event, Inherited

# The longest time from the first answer to the last poll until the finish is declared.
POLL_S = 5.0
# A peer that is cut off may wait this long for answers, on top of two evaluations, before it goes on alone.
CARRY_ON_S = 10.0
# From when a stopped run can finish until it has, on top of two evaluations.
FINISH_S = 30.0
MOST_FULL_DISKS = 3
PROBES = 3  # of each old folder, by which a fork finds that it may keep the scores


def must_finish(facts: Facts) -> bool:
    """Whether the audit may demand a finished run. A peer that is gone and not retired rightly holds it up."""
    audit = facts.mark("audit")
    if not facts.setup.must_finish or audit == inf or not can_read(facts, audit):
        return False
    return all(facts.machines.running(peer, audit, audit) for peer in facts.members(audit))


def check_ending(facts: Facts) -> Verdict:
    end = facts.finished_at
    breaches = [*_held_up(facts), *(b for p in facts.machines.processes for b in _work_after_done(facts, p))]
    breaches += [*overshot_budgets(facts), *early_exhaustion(facts)]
    for time, _ in facts.finishes:
        if owing := _owing(facts, time):
            breaches.append(
                Breach(time, owing, f"the run finished though peers {list(owing)} were neither done nor retired")
            )
    if end == inf and must_finish(facts):
        owing = _owing(facts, audit := facts.mark("audit"))
        breaches.append(Breach(audit, owing, f"the run never finished; not done: {list(owing)}"))
    done = {event.peer for event in facts.events("done")}
    return verdict(
        "P5",
        "the run ends, and only after every peer is done",
        breaches,
        exercised=end < inf,
        summary=f"{len(done):,} done, {len(facts.retired):,} retired; "
        + (f"finished at {facts.when(end)}" if end < inf else "not finished"),
    )


def _owing(facts: Facts, time: float) -> tuple[int, ...]:
    """The members that had not reported done since the run last went on. One that joins a finished run owes nothing."""
    since = max((each for each in facts.continuations.values() if each < time), default=-inf) - facts.skew_s
    until = time + facts.skew_s
    reports = (event for event in facts.events("done") if since <= event.time <= until)
    done = {facts.machines.that_logged(event.peer, event.pid, event.time).id for event in reports}
    awaited = list(facts.unretired(facts.epochs.at(time - facts.skew_s).everyone, until))
    return tuple(sorted(facts.ids.place_of(id, time) for id in awaited if id not in done))


def _held_up(facts: Facts) -> Iterator[Breach]:
    """A stopped run must finish soon if all are up. Neither clients nor a few full disks may prevent that."""
    since, longest_s = max(facts.continuations.values(), default=-inf), facts.longest_evaluation_s
    for stop in [call for call in facts.answered("stop") if call.begin > since][:1]:
        # A record waits until it has been evaluated again, and the reference too.
        is_held = any(each.found is not None and each.end > stop.end for each in facts.history.all(Evaluation))
        is_held |= any(each.time > stop.end for each in facts.events("record_repeated"))
        limit_s = FINISH_S + longest_s * (3 if is_held else 2)
        changes = [*(p.begin for p in facts.machines.processes), *(each.end for each in facts.conditions.all)]
        changes += [*facts.retired.values(), *facts.epochs.moves]
        for begin in sorted({stop.end, *(time + SETTLE_S for time in changes if time > stop.end - SETTLE_S)}):
            end = begin + limit_s
            if end < min(facts.finished_at, facts.ended) and _can_finish(facts, stop.begin, begin, end):
                message = f"the run was stopped at {facts.when(stop.end)} and could finish from {facts.when(begin)}"
                yield Breach(end, (), f"{message}, but had not {limit_s:.0f} s later")
                return


def _can_finish(facts: Facts, stopped: float, begin: float, end: float) -> bool:
    members = {*facts.members(begin), *facts.members(end)}
    during = list(facts.conditions.during(begin, end))
    full = {peer for each in during if each.fault.kind.startswith("full") for peer in each.peers}
    with_room = members - full
    return (
        all(facts.serving(peer, begin, end) for peer in members)
        and all(each.fault.kind in ("full_disk", "full_twin_disk", *HARMLESS) for each in during)
        and len(full) <= MOST_FULL_DISKS
        and (len(with_room) >= facts.copies_due(begin) or 2 * len(with_room) > len(members))
        and is_sure(facts, begin, with_room)
        and not facts.may_have_forgotten(stopped, end)
    )


def _work_after_done(facts: Facts, process: Process) -> Iterator[Breach]:
    """Done is final for as long as the disk that holds it lasts, unless the agreed config wakes the peer.

    It does so when the run is continued, when the stop rules have changed without the report having been known, and
    when a `recover` has left only members that were retired.
    """
    for earlier in facts.machines.lives_of(process) if process.evaluations else ():
        for report in earlier.events.get("done", ()):
            done, rules_version = report.time, facts.epochs.known_when_logged(earlier, report).rules_version
            woken = (
                t
                for t, c in facts.epochs.followed(process)
                if (c.rules_version > rules_version and not _is_done_in(c, process))
                or (t > done and process.id in c.by_id and _has_only_retired(facts, c, done))
            )
            until = next(woken, inf)
            for late in [each for each in process.evaluations if done < each.begin < until][-1:]:
                is_kept = facts.machines.disk_keeps(process.peer, earlier.begin, done, late.end)
                if earlier is process or (is_kept and not _may_be_on_no_disk(facts, process.peer, done, late.end)):
                    message = f"evaluated {late.id} after it was done at {facts.when(done)}"
                    yield facts.breach(late.begin, process.peer, message)
                    return


def _has_only_retired(facts: Facts, config: Config, time: float) -> bool:
    return all(facts.retired.get(id, inf) <= time for id in config.by_id)


def _may_be_on_no_disk(facts: Facts, peer: int, done: float, time: float) -> bool:
    """Its own refused the report, and most others did too, have been lost since, or were out of reach."""
    failing = [each for each in range(facts.peers) if facts.conditions.suffers(each, done, done, *CANNOT_SAVE)]
    process = facts.machines.running(peer, time, time)
    since = process.begin if process else time
    near = [each for each in range(facts.peers) if facts.conditions.clear(peer, each, since, time)]
    is_cut_off = any(facts.conditions.on_links(since, time)) and not facts.is_majority(near, time)
    return peer in failing and (is_cut_off or facts.is_majority(failing, done) or facts.may_have_forgotten(done, time))


def _is_done_in(config: Config, process: Process) -> bool:
    return process.id is not None and process.id in peerset.unpack(config.done)


def check_partitions(facts: Facts) -> Verdict:
    declarations = [event for event in facts.events("finished") if event.fields["declared"]]
    breaches = [breach for event in declarations if (breach := _declared_by_few(facts, event))]
    smaller = list(_smaller_sides(facts))
    longest_s = max(facts.longest_evaluation_s, facts.setup.cost_s)  # the log lacks one that never ended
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
    founded = min((each.time for each in facts.epochs.decided.values()), default=inf)  # no side is larger before
    changes = {max(time, founded) for time in facts.conditions.partition_changes(-inf, facts.ended)} - {inf}
    for begin, end in pairwise([*sorted(changes), facts.ended]):
        yield from ((begin, end, side) for side in facts.conditions.sides(begin) if not facts.is_majority(side, begin))


def in_reach_of(facts: Facts, peer: int, end: float) -> list[int]:
    """The places whose answers this peer may have had for a decision that it made at that time."""
    conditions = facts.conditions
    begin = end - POLL_S - 2 * facts.skew_s
    while (earlier := end - POLL_S - 2 * facts.skew_s - conditions.stalled_s(peer, begin, end)) < begin - 0.01:
        begin = earlier
    moments = [begin, *conditions.partition_changes(begin, end)]
    near = {other for time in moments for side in conditions.sides(time) if peer in side for other in side}
    return sorted(other for other in near if facts.machines.ran_within(other, begin, end))


def _declared_by_few(facts: Facts, event: Event) -> Breach | None:
    heard, voters = in_reach_of(facts, event.peer, event.time), facts.epochs.at(event.time).voters
    # A `recover` first completes what was proposed before it, since that may have been decided.
    recovering = (call for call in facts.calls("recover") if call.peer == event.peer)
    if facts.is_majority(heard, event.time, [voters]) or any(
        each.begin <= event.time <= each.end for each in recovering
    ):
        return None
    message = f"declared the run finished when it could reach only {len(heard)} of {len(voters)} peers: {heard}"
    return facts.breach(event.time, event.peer, message)


def _idle(
    facts: Facts, process: Process, begin: float, end: float, made: list[Evaluation], limit_s: float
) -> Iterator[Breach]:
    """Until it says why it stops, which `rules` judges, or has notice or is leaving. New rules may end a stop."""
    begin = max(begin, process.first("restart"), process.first("started"))
    leaving = (time for time, config in facts.epochs.followed(process) if (process.id or 0) not in config.staying)
    since = max((event.time for event in process.events.get("continued", ()) if event.time <= begin), default=-inf)
    end = min(end, process.end, process.first("stopping", "done", "finished", since=since), next(leaving, inf))
    end = min([end, *(wish.time for wish in process.events.get("wish", ()) if wish.fields["to"] == "leave")])
    for before, after in pairwise([begin, *(each.end for each in made if begin < each.end < end), end]):
        if after - before > limit_s and facts.conditions.well(process.peer, before - limit_s, after):
            if _has_run_out(facts, process, before + limit_s):
                return
            message = f"finished no evaluation on the smaller side from {facts.when(before)} to {facts.when(after)}"
            yield facts.breach(before + limit_s, process.peer, message)
            return


def _has_run_out(facts: Facts, process: Process, time: float) -> bool:
    """Every structure of a finite space had been begun, or the whole budget. A smaller side may not know that yet.

    The search leaves enough of the budget for a fork to score every old result again, or else to probe each folder.
    """
    begun = [each for each in facts.history.all(Evaluation) if each.begin <= time]
    rules = facts.epochs.known(process, time).stop or facts.setup.stop
    budget = rules.evaluations or inf
    read = {event.fields["folder"] for event in facts.events("import_read") if event.time <= time}
    if len(read) < facts.setup.old_folders:
        old = {each.id for each in facts.history.all(Inherited)} - {each.id for each in begun}
        probes = PROBES * facts.setup.old_folders + facts.peers  # each peer rounds its share up
        budget -= min(len(old), probes) if _knows_that_scores_are_kept(facts, process, time) else len(old)
    inherited = {each.id for each in facts.history.all(Inherited) if each.is_bred}  # scored again, as submits
    of_the_space = {each.id for each in begun if each.kind != "submitted" or each.id in inherited}
    return len(begun) >= budget or has_spent(facts, rules, time) or 0 < facts.setup.space <= len(of_the_space)


def _knows_that_scores_are_kept(facts: Facts, process: Process, time: float) -> bool:
    imports = [event for event in facts.events("importing") if event.time <= time]
    is_unchanged = all(each.is_unchanged for each in facts.history.all(Inherited))
    if not is_unchanged or any(event.fields["rescoring"] for event in imports):
        return False
    timely = (event for event in imports if process.begin < event.time < time - 2 * SETTLE_S)
    spans = ((event.peer, event.time, event.time + SETTLE_S) for event in timely)
    return any(facts.serving(*span) and facts.conditions.clear(process.peer, *span) for span in spans)
