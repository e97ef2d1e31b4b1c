"""P2, a restart resumes from state at most 15 s older than the crash, or says that state was lost.

The age of a state is taken from the fitness log and not from the peer's clock: it is older than the first result
that it lacks. A state that is too old is a breach if the peer kept quiet about it, or if a fresh one was in reach.
"""

from collections.abc import Iterator
from itertools import accumulate, pairwise
from math import inf
from typing import NamedTuple

from evoring.peer.island_replication.manifest import SESSIONS_KEPT
from evoring.peer.island_replication.replicator import LONGEST_WAIT_S
from evoring.proving.check.conditions import CANNOT_SAVE
from evoring.proving.check.facts import Facts
from evoring.proving.check.island_holders import STATE_COPIES, island_holders
from evoring.proving.check.machines import Process
from evoring.proving.check.quorum import lost_at_once, low_points
from evoring.proving.check.verdict import Breach, Verdict, verdict
from evoring.proving.check.work import SAVE_S, held, surely_held
from evoring.proving.history import Call, Evaluation, Event, GivenUp, Outdone, Unspooled

FRESH_S = 15.0
# A successor that was in place this long has a complete copy, no older than the beginning of that time.
COPY_S = 10.0
# In this time a holder that has started reads its copies, and so finds what is damaged.
SCRUB_S = 10.0


class Rollback(NamedTuple):
    """A restart's state lacks the evaluations of `process` from number `kept` up to `had`."""

    process: Process
    kept: int
    had: int

    @property
    def since(self) -> float:
        return self.process.evaluations[self.kept].end


def restarts(facts: Facts) -> Iterator[tuple[Process, Event, list[Rollback]]]:
    """Every restart report, with the work that the state before it had and its own state lacks."""
    for processes in facts.machines.of_peer:
        had: dict[Process, int] = {}
        for process in processes:
            had = {earlier: count for earlier, count in had.items() if earlier.id == process.id}
            holds: dict[Process, int] | None = None
            for report in process.events.get("restart", ()):
                counts = {earlier: held(report, earlier) for earlier in had}
                # A report with no room for more lives leaves out the oldest, whose work is in the state all the same.
                named = (earlier.begin for earlier, n in counts.items() if n is not None)
                horizon = next(named, facts.began) if len(report.fields["lives"]) >= SESSIONS_KEPT else facts.began
                holds = {e: had[e] if n is None and e.begin < horizon else n or 0 for e, n in counts.items()}
                yield process, report, [Rollback(e, holds[e], had[e]) for e in had if holds[e] < had[e]]
            had = (had if holds is None else holds) | {process: len(process.evaluations)}


def check_restarts(facts: Facts) -> Verdict:
    kinds = (_unannounced, _started_over, _needlessly_torn)
    breaches = [breach for process in facts.machines.processes for kind in kinds for breach in kind(facts, process)]
    outcomes: dict[str, int] = {}
    excused = 0
    for process, report, rollbacks in restarts(facts):
        outcome = report.fields["outcome"]
        first_report = report is process.events["restart"][0]
        if first_report and any(p.evaluations for p in facts.machines.lives_of(process) if p.begin < process.begin):
            outcomes[outcome] = outcomes.get(outcome, 0) + 1
        stale = [r for r in rollbacks if outcome in ("new", "lost") or _age_s(facts, r, process) > FRESH_S]
        faults = [(each, fault) for each in stale if (fault := _fault(facts, process, report, each))]
        faults += _stale_over_several_lives(facts, process, report, rollbacks)
        excused += bool(stale and not faults and first_report)
        faults += [(each, fault) for each in rollbacks if (fault := _never_saved(facts, process, report, each))]
        faults += [(each, fault) for each in rollbacks if (fault := _needlessly_lost(facts, process, report, each))]
        for rollback, fault in faults[:1]:
            message = (
                f"reported `{outcome}` on its {process.launch.disk} disk without the {rollback.had - rollback.kept} "
                f"results from {facts.when(rollback.since)}: {fault}"
            )
            breaches.append(facts.breach(report.time, process.peer, message))
    for call in facts.answered("islands"):
        asked = [p for p in facts.machines.of_peer[call.peer] if p.begin <= call.end and call.begin < p.end]
        if len(asked) == 1:  # either of two twins may have answered
            breaches += _overstated(facts, asked[0], call)
    told = ", ".join(f"{count:,} {outcome}" for outcome, count in sorted(outcomes.items())) or "no restarts"
    return verdict(
        "P2",
        "a restart resumes or says what it lost",
        breaches,
        exercised=bool(outcomes),
        summary=f"{told}; {excused:,} had no fresh state in reach",
    )


def _unannounced(facts: Facts, process: Process) -> Iterator[Breach]:
    if process.evaluations and process.evaluations[0].end < process.first("restart"):
        yield facts.breach(process.evaluations[0].end, process.peer, "evaluated before it reported how it had started")


def _started_over(facts: Facts, process: Process) -> Iterator[Breach]:
    """After the start, `new` is true only of a newcomer, and in a ring that has lost every disk and not got it back."""
    if _is_newcomer(facts, process):
        return
    starts = [event.time for event in facts.events("started")[:1]] + [call.end for call in facts.answered("start")]
    since = max((time for time in starts if time + facts.skew_s < process.begin), default=None)
    for report in process.events.get("restart", ()):
        if since is None or report.fields["outcome"] != "new":
            continue
        first = facts.voters(since)
        lost = max(
            lost_at_once(facts, first, since, since, time)
            for time in low_points(facts, since, report.time)
            if 2 * len({each.peer for each in facts.events("started") if time < each.time < process.begin})
            <= len(first)
        )
        if lost < len(first):
            message = f"started over as `new`, though only {lost} of {len(first)} disks had lost the run"
            yield facts.breach(report.time, process.peer, message)
        elif (other := _has_the_run(facts, process, report)) is not None:
            message = f"started over as `new`, though the disk of peer {other} had the run and could be reached"
            yield facts.breach(report.time, process.peer, message)


def _is_newcomer(facts: Facts, process: Process) -> bool:
    """Its id was given to it after its launch, or to an earlier process that never began to search."""
    earlier = (each for each in facts.machines.lives_of(process) if each.begin < process.begin)
    config = facts.epochs.known(process, process.first("restart"))
    if process.id not in config.by_id or not (nonce := config.by_id[process.id].nonce):
        return False
    own = (each for each in facts.machines.of_peer[process.peer] if each.launch.pid == process.launch.pid)
    boots = (event for each in own for name in ("applying", "boot") for event in each.events.get(name, ()))
    is_its_own = any(event.fields["life"] == nonce for event in boots)
    return is_its_own or not any("started" in each.events for each in earlier)


def _has_the_run(facts: Facts, process: Process, report: Event) -> int | None:
    """A peer whose disk has had the run since before this start. It may have got it back from a backup."""
    for started in facts.events("started"):
        peer, saved = started.peer, (started.time, started.time + COPY_S)
        could_save = saved[1] < process.begin and facts.reachable(peer, peer, saved[1], saved[1])
        if could_save and _can_tell(facts, peer, *saved, process, report):
            return peer
    return None


def _age_s(facts: Facts, rollback: Rollback, successor: Process) -> float:
    """For how long the crashed process had had a result that the new state lacks, and could have saved it."""
    crash = min(rollback.process.end, successor.begin)
    return crash - rollback.since - facts.conditions.stalled_s(successor.peer, rollback.since, crash)


def _fault(facts: Facts, process: Process, report: Event, rollback: Rollback) -> str | None:
    """Why a state that is too old, or none at all, is not acceptable here; None if it is."""
    if facts.epochs.removed_at(process) <= report.time:
        return None  # others have adopted its islands, and it resumes none
    peer, outcome, since = process.peer, report.fields["outcome"], rollback.since
    crash = min(rollback.process.end, process.begin)
    saved = since, since + FRESH_S + facts.conditions.stalled_s(peer, since, crash)
    could_save = saved[1] <= crash and not facts.conditions.suffers(peer, since, crash, *CANNOT_SAVE)
    if could_save and facts.machines.disk_keeps(peer, *saved, report.time):
        return "its own disk must have had them"
    for holder in _fresh_holders(facts, process, report, rollback.process, since):
        return f"peer {holder} must have had a fresh copy, and could be reached"
    if outcome == "resumed" and (witness := _witness(facts, process, report, rollback)) is not None:
        return f"it did not say so, though peer {witness} knew of newer work and could be reached"
    claimed = report.fields["state_time"]
    true_clock = not facts.conditions.suffers(peer, facts.began, report.time, "clock_jump")
    if outcome == "recovered" and true_clock and saved[1] < (claimed or 0.0) <= crash:
        return f"it understated the loss, dating its state {facts.when(claimed)}"
    return None


def _stale_over_several_lives(
    facts: Facts, process: Process, report: Event, rollbacks: list[Rollback]
) -> Iterator[tuple[Rollback, str]]:
    """The 15 s count all the time in which the peer ran, or each restart would allow another 15 s."""
    peer, latest_first = process.peer, sorted(rollbacks, key=lambda each: -each.since)
    ages = accumulate(_age_s(facts, each, process) for each in latest_first)
    oldest = next((each for each, age_s in zip(latest_first, ages, strict=True) if age_s > FRESH_S), None)
    if oldest is None or oldest is latest_first[0] or process.id not in facts.epochs.at(report.time).by_id:
        return
    begin, end = oldest.since, min(latest_first[0].process.end, process.begin)
    ran = f"it ran for over {FRESH_S:g} s since, in several lives"
    if facts.conditions.well(peer, begin, end) and facts.machines.disk_keeps(peer, begin, end, report.time):
        yield oldest, f"{ran}, and its own disk must have had them"
    for holder in island_holders(facts, oldest.process, begin, end):
        if _can_tell(facts, holder, begin, end, process, report):
            yield oldest, f"{ran}, and its holder, peer {holder}, was in reach throughout"


def _never_saved(facts: Facts, process: Process, report: Event, rollback: Rollback) -> str | None:
    """No bad disk excuses these: a peer that cannot save stops evaluating, and does not exit as if it had saved.

    That work was saved nowhere shows in `resumed`, or in a last report after the heal, if no disk has been lost.
    """
    crashed = rollback.process
    lost = [each for each in crashed.evaluations[rollback.kept : rollback.had] if each.kind != "submitted"]
    is_final = report is process.events["restart"][-1] and process.end > facts.mark("audit")
    if not lost or not (is_final or report.fields["outcome"] == "resumed"):
        return None
    begin, exit = lost[0].end, crashed.exit
    end = min(lost[-1].begin, lost[-1].end - lost[-1].work_s * facts.setup.slowdown)
    if end - begin - facts.conditions.paused_s(process.peer, begin, end) > FRESH_S:
        fault = f"it went on evaluating until {facts.when(end)} with nothing saved"
    elif exit and exit.how == "term" and not exit.error and begin < (exit.asked_at or -inf):
        fault = "it had exited with 0 after SIGTERM"
    else:
        return None
    could_save = not facts.conditions.suffers(process.peer, begin, crashed.end, "slow_disk", *CANNOT_SAVE)
    gone = facts.disks_lost(begin, facts.ended if is_final else report.time)
    return None if process.peer in gone or (gone and not could_save) else fault


def _needlessly_lost(facts: Facts, process: Process, report: Event, rollback: Rollback) -> str | None:
    """A process that ends on a working disk loses only the evaluations in flight: the spool has all that finished.

    It lacks only the failure of a job whose evaluator was killed, which is logged without a cost.
    """
    crashed, peer = rollback.process, process.peer
    since = min(rollback.since, crashed.end) - SAVE_S
    lives = [each for each in facts.machines.of_peer[peer] if since <= each.end and each.begin <= process.begin]
    if (
        any(each.exit is None or each.exit.how not in ("kill", "term") for each in lives if each is not process)
        or any(each.launch.disk != "intact" for each in lives[1:])
        or any(map(facts.machines.has_twin, lives))
        or facts.conditions.suffers(peer, since, report.time, "slow_disk", *CANNOT_SAVE)
        or facts.epochs.removed_at(process) <= report.time
    ):
        return None
    since -= facts.conditions.paused_s(peer, since, crashed.end)
    uncounted = sum(each.end > since and each.fitness is None and not each.work_s for each in crashed.evaluations)
    in_flight = uncounted + _still_returning(facts, crashed)
    return "they had finished, on a disk that worked" if rollback.had - rollback.kept > in_flight else None


def _still_returning(facts: Facts, crashed: Process) -> int:
    """A real function writes its line before it returns, so its log also says when the spool has the result."""
    if not crashed.exit or crashed.exit.how != "kill":
        return 0
    unspooled = {(each.peer, each.pid, each.id[: facts.id_digits]) for each in facts.history.all(Unspooled)}
    return len(unspooled & {(each.peer, each.pid, each.id[: facts.id_digits]) for each in crashed.evaluations})


def _fresh_holders(facts: Facts, process: Process, report: Event, crashed: Process, since: float) -> Iterator[int]:
    """The peers in reach that must have a copy of the crashed process's state, made after `since`."""
    end = min(crashed.end, process.begin)
    begin = end - COPY_S
    if begin >= since and process.id in facts.epochs.at(report.time).by_id:
        holders = island_holders(facts, crashed, begin, end)
        yield from (holder for holder in holders if _can_tell(facts, holder, begin, end, process, report))


def _whole_holder(facts: Facts, process: Process, report: Event, crashed: Process, made: float) -> int | None:
    """A holder whose disk was damaged since the candidate was made may lack it, until its copy has been mended."""
    for holder in _fresh_holders(facts, process, report, crashed, crashed.first("restart")):
        since = max(made, _mended_until(facts, holder, crashed, min(crashed.end, process.begin)))
        launches = (each.launch for each in facts.machines.of_peer[holder] if since < each.begin < report.time)
        if all(launch.disk != "damaged" for launch in launches):
            return holder
    return None


def _mended_until(facts: Facts, holder: int, owner: Process, end: float) -> float:
    """Damage from before this time is mended by `end`. What a holder lacks comes with the owner's next change."""
    changed = max((each.end for each in owner.evaluations if each.end <= end - COPY_S), default=None)
    if changed is None:
        return -inf
    begin = changed - SCRUB_S
    holders = island_holders(facts, owner, begin, end)
    return begin if owner.first("restart") < begin and holder in holders else -inf


def _witness(facts: Facts, process: Process, report: Event, rollback: Rollback) -> int | None:
    """A peer that heard of the lost work, even if only through the ledger, and has stayed up since."""
    end = min(rollback.process.end, process.begin)
    for begin in (rollback.since, end - FRESH_S):
        for other in range(facts.peers):
            heard = facts.reachable(process.peer, other, begin, begin + FRESH_S)
            stayed = heard and facts.machines.running(other, begin, report.time)
            if stayed and _can_tell(facts, other, begin, end, process, report):
                return other
    return None


def _can_tell(facts: Facts, other: int, first: float, last: float, process: Process, report: Event) -> bool:
    return (
        other != process.peer
        and facts.machines.disk_keeps(other, first, last, report.time)
        and facts.reachable(process.peer, other, process.begin, report.time)
    )


def is_in_state(facts: Facts, evaluation: Evaluation, holder: Process, since: float) -> bool:
    """Whether the process has had the result from this time on."""
    lives = [each for each in facts.machines.of_peer[evaluation.peer] if each.launch.pid == evaluation.pid]
    maker = next((each for each in lives[:-1] if evaluation in each.evaluations), lives[-1])
    if maker is holder:
        return True
    reports = [report for report in holder.events.get("restart", ()) if report.time <= since]
    is_held = bool(reports) and evaluation in surely_held(reports[-1], maker, facts.setup, facts.conditions)
    return is_held and not may_be_torn(facts, holder.peer, evaluation.end)


def may_be_torn(facts: Facts, peer: int, made: float) -> bool:
    """Whether the peer has said that it found no intact copy of some candidates, and one made then may be among them.

    That is taken back by a later report, unless the peer then crashed before it had to have saved what it found.
    With a fresh holder in reach, it covers only what was too new to have been copied.
    """
    processes = facts.machines.of_peer[peer]
    for crashed, process in pairwise(processes):
        reports = process.events.get("restart", [])
        if reports and (reports[-1].fields.get("unreadable") or process.end - reports[-1].time <= FRESH_S):
            for report in reports:
                if report.fields.get("unreadable") and made <= report.time:
                    is_new = made >= min(crashed.end, process.begin) - COPY_S
                    if is_new or _whole_holder(facts, process, report, crashed, made) is None:
                        return True
    return False


def _needlessly_torn(facts: Facts, process: Process) -> Iterator[Breach]:
    """A copy must be taken whole. A damaged disk may name candidates that no copy has yet, but must get the others."""
    earlier = [other for other in facts.machines.lives_of(process) if other.begin < process.begin]
    reports = process.events.get("restart")
    if not earlier or not reports or not reports[-1].fields.get("unreadable"):
        return
    crashed, report = earlier[-1], reports[-1]
    copied = _in_state_by(facts, crashed, min(crashed.end, process.begin) - COPY_S)
    owed = [id for id in report.fields.get("given_up", ()) if id[: facts.id_digits] in copied]
    are_named = len(report.fields.get("given_up", ())) == report.fields["unreadable"]
    may_lack_some = are_named and _may_be_newest_on_a_damaged_disk(facts, process, report, crashed)
    if owed or (report.fields["source"] == "copy" and not may_lack_some):
        made = {id: min((each.end for each in facts.results_of(id)), default=-inf) for id in owed}
        owed.sort(key=made.__getitem__, reverse=True)
        holder = _whole_holder(facts, process, report, crashed, max(made.values(), default=-inf))
        if holder is not None:
            what = owed[0] if owed else f"{report.fields['unreadable']} candidates"
            yield facts.breach(report.time, process.peer, f"gave up {what} though peer {holder} must have had a copy")


def _may_be_newest_on_a_damaged_disk(facts: Facts, process: Process, report: Event, crashed: Process) -> bool:
    """That copy may lack a candidate that is too new for any other. Any peer may stand in for a holder that is away,
    and one that a newcomer has displaced goes on for a while."""
    others = (each for each in facts.machines.processes if each.peer != process.peer and each.launch.disk == "damaged")
    return any(crashed.end - COPY_S < each.begin < report.time for each in others) and (
        len(list(_fresh_holders(facts, process, report, crashed, crashed.first("restart")))) < STATE_COPIES
        or any(crashed.end - COPY_S - LONGEST_WAIT_S < time < crashed.end for time in facts.epochs.moves)
    )


def _in_state_by(facts: Facts, process: Process, time: float) -> set[str]:
    """What the process had bred, or was seen to hold, by then. When a migrant arrived is otherwise unknown."""
    looks = (call for call in facts.answered("islands") if call.peer == process.peer and process.begin < call.begin)
    seen = {id[: facts.id_digits] for call in looks if call.end < time for island in call.islands for id, _ in island}
    return seen | {each.id for each in process.evaluations if each.end < time and each.kind != "submitted"}


def _overstated(facts: Facts, process: Process, call: Call) -> Iterator[Breach]:
    """Hold a report against the islands. An island only ever drops its worst member, so a result that the report
    counts is either there or outdone by a whole population. With a front or niches the fitness does not say which,
    so the simulator records each. A drill has no such record, and is judged while the island has a free place."""
    reports = [report for report in process.events.get("restart", ()) if report.time < call.begin]
    if not reports or reports[-1] is not process.events["restart"][-1]:
        return
    members = {id[: facts.id_digits] for island in call.islands for id, _ in island}
    given_up = [each for each in facts.history.all(GivenUp) if each.peer == call.peer and each.time < call.end]
    outdone = [each for each in facts.history.all(Outdone) if each.peer == call.peer and each.time < call.end]
    kept = {int(life): int(count) for life, count in reports[-1].fields["lives"].items()}
    dropped = {each.id[: facts.id_digits] for each in given_up}  # `storage` judges these
    dropped |= {each.id[: facts.id_digits] for each in outdone if each.made <= kept.get(each.life, inf)}
    scores = sorted((_best_score(facts, call, *member) for island in call.islands for member in island), reverse=True)
    # A candidate that was given up as unreadable may have been one of those that outdid a result.
    told = (report for each in facts.machines.of_peer[process.peer] for report in each.events.get("restart", [])[-1:])
    rivals = int(min(facts.values_of("islands.population", facts.setup.population))) - sum(
        report.fields.get("unreadable", 0) for report in told
    )
    rivals -= len(given_up)
    floor = inf if rivals < 1 else scores[rivals - 1] if len(scores) >= rivals else -inf
    if facts.setup.signs or facts.setup.has_niches:
        floor = -inf if outdone or len(scores) < rivals else inf
    for earlier in facts.machines.lives_of(process):
        for each in () if earlier is process else surely_held(reports[-1], earlier, facts.setup, facts.conditions):
            entered = each.kind in ("new", "fill") and facts.score(each) > floor
            is_due = entered and each.id not in dropped
            missing = is_due and each.id not in members and _worst_score(facts, each.id) > floor
            if missing and not (may_be_torn(facts, each.peer, each.end) or _lost_to_migrants(facts, each, rivals)):
                message = f"reported that it had kept {each.id}, from {facts.when(each.end)}, but its islands lack it"
                yield facts.breach(call.end, process.peer, message)
                return


def _lost_to_migrants(facts: Facts, result: Evaluation, population: int) -> bool:
    """Its weights were dropped for better members, which a bad disk then did not save. No spool has migrants."""
    earlier = (each for each in facts.history.all(Evaluation) if each.end < result.begin)
    better = {each.id: each.peer for each in earlier if facts.score(each) > facts.score(result)}
    is_outdone = len(better) >= population and set(better.values()) != {result.peer}
    crash = facts.machines.that_logged(result.peer, result.pid, result.end).end
    spans = (result.begin, result.end), (crash - SAVE_S, crash)
    return is_outdone and all(facts.conditions.suffers(result.peer, *span, *CANNOT_SAVE) for span in spans)


def _best_score(facts: Facts, call: Call, id: str, fitness: float) -> float:
    """Two versions of a state may each have a result of one id. A merge keeps one, and either may have outdone more."""
    own = [each for each in facts.results_of(id) if each.peer == call.peer and each.end < call.end]
    best = max([score := fitness * facts.sign, *map(facts.score, own)])
    return best if best > score and any(_was_left_behind(facts, each, call.end) for each in own) else score


def _was_left_behind(facts: Facts, result: Evaluation, until: float) -> bool:
    """A later life may have begun without it, and so made a second version of the state."""
    later = (each for each in facts.machines.of_peer[result.peer] if result.end < each.begin)
    begun = ((each, each.first("restart")) for each in later)
    return any(time < until and not is_in_state(facts, result, each, time) for each, time in begun)


def _worst_score(facts: Facts, id: str) -> float:
    """An id is on the islands once, with whichever of its results came first."""
    results = (each.fitness for each in facts.results_of(id))
    return min(fitness * facts.sign for fitness in results if fitness is not None)
