"""Progress: once the faults have stopped, the ring mends itself. Keeping promises by doing nothing is not enough."""

from collections.abc import Iterator
from itertools import islice, pairwise
from math import inf

from evoring.peer.membership import peerset
from evoring.peer.membership.config import Phase
from evoring.proving.check.epochs import version_in
from evoring.proving.check.facts import QUIET_S, SETTLE_S, Facts
from evoring.proving.check.overload import lasting_overload
from evoring.proving.check.quorum import can_read, can_vote, has_earned, is_sure
from evoring.proving.check.sound_peers import idle_beside_poor_links
from evoring.proving.check.targets import missed_targets
from evoring.proving.check.token import REPLACE_S
from evoring.proving.check.verdict import Breach, Verdict, verdict
from evoring.proving.history import OK, Call, Launch, Listing, Mark

# In a calm ring that can vote, a peer has its vote this long after its boot.
CATCH_UP_S = 3.0


def check_progress(facts: Facts) -> Verdict:
    audit = facts.mark("audit")
    breaches = [*failed_processes(facts), *_needless_replacement(facts), *_needless_rebuilds(facts)]
    breaches += [*_needless_refusals(facts), *_ousted_by_a_full_disk(facts), *lasting_overload(facts)]
    breaches += [*_slow_checks(facts), *missed_targets(facts), *idle_beside_poor_links(facts)]
    if audit < inf:
        breaches += [*_one_token(facts, audit), *_left_behind(facts, audit)]
        if can_vote(facts, audit):
            breaches += [*service(facts, audit), *_retirements(facts, audit)]
    return verdict(
        "progress",
        "after the faults: one token, and all answer",
        breaches,
        exercised=audit < inf,
        summary=f"{len(facts.machines.up_at(audit)):,} peers audited",
    )


def failed_processes(facts: Facts) -> Iterator[Breach]:
    """A peer may give up only when a twin outranks it, all of its evaluations fail, or it cannot save for SIGTERM."""
    for process in facts.machines.processes:
        if not (exit := process.exit) or not exit.error:
            continue
        hopeless = process.evaluations and all(each.fitness is None for each in process.evaluations)
        was_unwell = exit.asked_at is not None and not facts.conditions.well(process.peer, exit.asked_at, exit.time)
        unsaved = was_unwell and "could not save" in exit.error
        if not hopeless and not unsaved and not facts.machines.has_twin(process):
            yield facts.breach(process.end, process.peer, f"failed by itself: {exit.error}")


def _ousted_by_a_full_disk(facts: Facts) -> Iterator[Breach]:
    """A twin that can save nothing cannot take over. Only a first twin is judged: a second's rival is one too."""
    for full in (each for each in facts.conditions.all if each.fault.kind == "full_twin_disk"):
        for peer in full.peers:
            pairs = pairwise(facts.machines.of_peer[peer])
            for first, twin in islice(((one, other) for one, other in pairs if other.begin < one.end), 1):
                gave_way = first.exit and first.exit.how == "exited" and first.exit.error and first.end < twin.end
                could_save = not facts.conditions.suffers(peer, twin.begin, first.end, "full_disk", "unreadable_disk")
                if gave_way and could_save and full.begin <= twin.begin and first.end < full.end:
                    yield facts.breach(first.end, peer, "gave way to a twin whose disk was full")


def _slow_checks(facts: Facts) -> Iterator[Breach]:
    """The last stop waits for an applicant's check of its fitness, so the audit cannot see one that is slow.

    It may need a result from a join address, so those must be up and in reach.
    """
    for process in (each for each in facts.machines.processes if "applying" in each.events):
        if (began := process.first("fitness_checking")) == inf:
            continue
        due = facts.checked_by(process.peer, began) + QUIET_S
        has_ended = min(process.first("fitness_verified", "fitness_differs"), process.end, facts.ended) <= due
        if not has_ended and all(facts.reachable(process.peer, each, began, due) for each in process.launch.join):
            yield facts.breach(
                due, process.peer, f"was still checking its fitness, as it had since {facts.when(began)}"
            )


def _needless_rebuilds(facts: Facts) -> Iterator[Breach]:
    """A rebuild excuses what a disk loses, so it must answer damage that the scenario did."""
    damaged = [launch for launch in facts.history.all(Launch) if launch.disk == "damaged"]
    for event in facts.events("disk_rebuilt"):
        if not any(launch.peer == event.peer and launch.time <= event.time for launch in damaged):
            yield facts.breach(event.time, event.peer, "rebuilt a database that nothing had damaged")


def _needless_replacement(facts: Facts) -> Iterator[Breach]:
    """The operator acts on the ring's own count of voters, so the remedy would also cure a ring that wrongly abstains.

    Only the first is judged, as it changes who is up for the rest.
    """
    time = min((mark.time for mark in facts.history.all(Mark) if mark.name == "replacement"), default=inf)
    if time == inf:
        return
    before = time - facts.skew_s - 0.001
    up = [process for process in facts.machines.processes if process.begin <= before < process.end]
    # A process boots again once its database is rebuilt, which may have had to wait for room.
    rebooted = any(before - CATCH_UP_S < event.time <= before for event in facts.events("boot"))
    had_time = not rebooted and all(process.first("boot") <= before for process in up)
    if had_time and can_vote(facts, before - CATCH_UP_S) and can_vote(facts, before):
        voters = tuple(sorted(process.peer for process in up))
        yield Breach(time, voters, f"a peer had to be replaced, although peers {list(voters)} could have voted")


def _needless_refusals(facts: Facts) -> Iterator[Breach]:
    """A majority that is sure of the best must tell it, whoever else is absent or cut off."""
    for call in facts.calls("best", "top"):
        since = call.begin - QUIET_S
        asked = facts.serving(call.peer, since, call.end)
        if call.status in (OK, 404) or not asked or max(asked.first("started"), asked.first("voting")) > since:
            continue
        if not facts.is_steady(since, call.end):
            continue
        during = list(facts.conditions.during(since, call.end))
        side = [peer for peer in range(facts.peers) if facts.conditions.clear(call.peer, peer, since, call.end)]
        is_whole = not any(each.cuts(one, other) for each in during for one in side for other in side)
        if is_whole and is_sure(facts, since, side) and not _needs_previous_voters(facts, side, since):
            message = f"answered {call.operation} with {call.status} {call.message}, though a majority was sure"
            yield facts.breach(call.end, call.peer, message)


def _needs_previous_voters(facts: Facts, side: list[int], time: float) -> bool:
    """It was cut off from most of them in the middle of a change, whose end only the other side has seen."""
    config = facts.epochs.at(time)
    previous = peerset.unpack(config.previous_voters)
    ends = [each for each in facts.events("epoch") if not each.fields["joint"] and version_in(each) == config.version]
    is_hidden = any(any(facts.conditions.during(each.time, each.time + SETTLE_S)) for each in ends[:1])
    has_seen = any(each.peer in side and each.time <= time for each in ends)
    running = filter(None, (facts.machines.running(peer, time, time) for peer in side))
    voting = [
        each.peer for each in running if each.first("sure") <= time and each.id is not None and each.id in previous
    ]
    return bool(previous) and is_hidden and not has_seen and not facts.is_majority(voting, time, [previous])


def _one_token(facts: Facts, audit: float) -> Iterator[Breach]:
    """One token counts its hops upward, and with nothing failing it needs no replacement."""
    exits = (process.end for process in facts.machines.processes if process.end < audit)
    quiet = max([facts.mark("calm"), *exits, *facts.epochs.moves, *facts.continuations.values()]) + REPLACE_S
    pulses = [event for event in facts.events("token_pulse") if quiet < event.time < facts.finished_at]
    for earlier, later in pairwise(pulses):
        one, other = earlier.fields, later.fields
        backwards = other["hops"] < one["hops"] and later.time - earlier.time > facts.skew_s
        if backwards or one["generation"] != other["generation"]:
            message = f"held token {other} though peer {earlier.peer} held {one} at {facts.when(earlier.time)}"
            yield facts.breach(later.time, later.peer, message)
            return


def _left_behind(facts: Facts, audit: float) -> Iterator[Breach]:
    is_readable = can_read(facts, audit)
    # A ring that has lost every disk rightly waits for the rest of its roster.
    is_wiped = facts.epochs.decided and not facts.epochs.at(audit).is_started and not is_readable
    expected = ["restart"] if facts.events("started") and not is_wiped else []
    expected += ["sure"] if expected and is_readable else []
    is_forgotten = facts.epochs.at(audit).phase != Phase.FINISHED and not is_readable
    expected += ["finished"] if facts.finished_at < audit and not is_forgotten else []
    for peer in range(facts.peers):
        process = facts.machines.running(peer, audit - SETTLE_S, audit)
        if process is None or not (is_readable or facts.serving(peer, audit, audit)):
            continue
        lapsed = [] if has_earned(facts, process, "sure", audit) else ["sure"]
        if missing := [name for name in expected if name not in process.events or name in lapsed]:
            yield facts.breach(audit, peer, f"has been up since {facts.when(process.begin)} and never logged {missing}")


def _retirements(facts: Facts, audit: float) -> Iterator[Breach]:
    """Most members can retire one that is gone. `recover` would get round a ring that wrongly refuses."""
    last = {id: each for each in facts.calls("retire") for id in each.ids}
    for call, id in ((each, id) for each in facts.calls("retire") for id in each.ids):
        since, peer = call.begin - SETTLE_S, facts.ids.place_of(id, call.begin)
        if call.begin < facts.mark("calm") or facts.machines.ran_within(peer, since, audit):
            continue
        is_clear = facts.is_steady(since, call.end) and not any(facts.conditions.during(since, call.end))
        is_refused = call.status == 503 and is_clear and facts.serving(call.peer, since, call.end)
        if is_refused or (call is last[id] and peer in facts.members(audit)):
            up = [each for each in range(facts.peers) if facts.serving(each, since, call.end)]
            everyone = [facts.epochs.at(call.begin).everyone]
            if can_vote(facts, call.begin) and facts.is_majority(up, call.begin, everyone):
                yield facts.breach(call.end, peer, f"is gone, but `retire` got {call.status} {call.message}")
                return


def service(facts: Facts, audit: float) -> Iterator[Breach]:
    listings, is_readable = facts.history.all(Listing), can_read(facts, audit)
    if not listings:
        yield Breach(audit, (), "the archive could not be listed")
    listed = {id: fitness * facts.sign for listing in listings for id, fitness in listing.candidates}
    top = max(listed.values(), default=-inf)
    for call in facts.history.all(Call):
        if call.begin < audit or not facts.serving(call.peer, audit - SETTLE_S, call.end):
            continue
        if call.operation == "best" and call.candidates and call.candidates[0][1] * facts.sign < top:
            message = f"gave {call.candidates[0]} as the best; the archive lists {top * facts.sign}"
            yield facts.breach(call.end, call.peer, message)
        nothing_to_give = call.status == 404 and not (call.argument in listed if call.argument else listed)
        may_refuse = call.operation in ("best", "top", "front", "niches") and not is_readable
        # A command that is still being retried may name peers of a ring that has been started anew since.
        may_refuse |= call.operation in ("retire", "drain") and call.status == 400 and bool(facts.started_anew)
        if call.status != OK and not nothing_to_give and not may_refuse:
            message = f"answered {call.operation} {call.argument} in the audit with {call.status} {call.message}"
            yield facts.breach(call.end, call.peer, message)
