"""The members change only as they were asked to, by a majority, in one line of configs; and every change completes."""

from collections import Counter
from collections.abc import Iterator
from math import inf

from evoring.peer.membership import peerset
from evoring.peer.membership.config import Config, Leaving
from evoring.proving.check.departures import by_standing_order
from evoring.proving.check.epochs import Epoch
from evoring.proving.check.extent import HAND_OVER_S
from evoring.proving.check.facts import QUIET_S, SETTLE_S, Facts
from evoring.proving.check.finish import in_reach_of
from evoring.proving.check.lineage import ancestors, is_forced, unexcused_breaks
from evoring.proving.check.machines import Process
from evoring.proving.check.quorum import can_read, first_loss, may_have_lost_all_copies
from evoring.proving.check.verdict import Breach, Verdict, verdict
from evoring.proving.history import OK, Event, Notice

FEWEST_MEMBERS = 3


def check_members(facts: Facts) -> Verdict:
    breaches = [
        *unexcused_breaks(facts),
        *_unasked_retirements(facts),
        *_given_up_by_few(facts),
        *_former_members_in_status(facts),
    ]
    for epoch in facts.epochs.decided.values():
        breaches += [*_decided_by_few(facts, epoch), *_unasked_leaving(facts, epoch), *_ids_given(facts, epoch)]
    audit = facts.mark("audit")
    if audit < inf and can_read(facts, audit - SETTLE_S) and can_read(facts, audit):
        breaches += [*_unfinished_changes(facts, audit), *_stale_status(facts, audit), *_lost_by_leaving(facts, audit)]
    counts = (f"{len(facts.events(name)):,} {name}" for name in ("joined", "left", "removed"))
    return verdict(
        "members",
        "the members change by agreement, and lose nothing by it",
        breaches,
        exercised=bool(facts.epochs.moves),
        summary=f"{len(facts.epochs.decided):,} epochs; {', '.join(counts)}; {len(facts.retired):,} retired",
    )


def _decided_by_few(facts: Facts, epoch: Epoch) -> Iterator[Breach]:
    """Only voters count, so newcomers cannot make a smaller side the majority."""
    time, config, decider = epoch
    is_start = config.is_started and not facts.epochs.before(config).is_started
    if is_start and not any(call.begin <= time + facts.skew_s for call in facts.calls("start")):
        yield facts.breach(time, decider, "started the run though nobody had asked for that")
    before = facts.epochs.before(config)
    if config.generation != before.generation and not _is_recovering(facts, time):
        yield facts.breach(
            time, decider, f"began a generation in epoch {config.epoch} though nobody had asked for a `recover`"
        )
    if config.epoch != before.epoch + 1 and not any(
        other.generation != config.generation and other.epoch == config.epoch - 1 and at <= time + facts.skew_s
        for at, other, _ in facts.epochs.decided.values()
    ):
        yield facts.breach(time, decider, f"skipped to epoch {config.epoch}, which overtakes no other generation")
    if config.epoch == 1 or is_forced(facts, epoch):
        return
    voters, heard = facts.epochs.before(config).voters, in_reach_of(facts, decider, time)
    if not facts.is_majority(heard, time, [voters]):
        message = f"decided epoch {config.epoch} with only peers {heard} in reach; the voters were {list(voters)}"
        yield facts.breach(time, decider, message)


def _is_recovering(facts: Facts, time: float) -> bool:
    """A `recover` that was cut short may be completed at any later time."""
    asked = (call for call in facts.calls("recover") if call.argument == "True" and call.begin <= time + facts.skew_s)
    return any(call.status != OK or time <= call.end + facts.skew_s for call in asked)


def _given_up_by_few(facts: Facts) -> Iterator[Breach]:
    """To retire or to finish takes most members, newcomers included. Any peer may complete that after a new split."""
    declared = (event for event in facts.events("finished") if event.fields["declared"])
    for event in (*facts.events("retired"), *declared):
        time = event.time
        if facts.conditions.partition_changes(time - QUIET_S, time) or not facts.conditions.partitions:
            continue
        heard, configs = in_reach_of(facts, event.peer, time), facts.epochs.during(time - QUIET_S, time)
        # One that is retired counts until it is removed, since only then are all sides sure to know of it.
        counted = [each.everyone - _uncounted(facts, each) for each in configs]
        if event.event == "retired":  # which needs none that had notice and gave up its vote
            needed = (peerset.of(m.id for m in c.members if m.voter or m.leaving != Leaving.ON_EXIT) for c in configs)
            counted += [each - _uncounted(facts, config) for each, config in zip(needed, configs, strict=True)]
        if event.event == "finished":
            heard = max(heard, _in_reach_of_the_proposal(facts, event), key=len)
        if not any(facts.is_majority(heard, time, [each]) for each in counted):
            yield facts.breach(time, event.peer, f"logged {event.event} on the smaller side, with peers {heard}")


def _in_reach_of_the_proposal(facts: Facts, finished: Event) -> list[int]:
    """A `recover` first completes what its peer had accepted. So who was in reach once all were done, in that epoch?"""
    decided = (each for each in facts.epochs.decided.values() if each.time <= finished.time)
    epoch = max((each for each in decided if each.decider == finished.peer), key=lambda each: each.time, default=None)
    if not (epoch and is_forced(facts, epoch)):
        return []
    before = facts.epochs.before(epoch.config)
    done = {event.peer: event.time for event in reversed(facts.events("done")) if event.time <= finished.time}
    if not done or before.everyone != epoch.config.everyone:
        return []
    since = max(*done.values(), *(each.time for each in facts.epochs.decided.values() if each.config == before), -inf)
    moments = [since, *facts.conditions.partition_changes(since, finished.time)]
    return max((in_reach_of(facts, finished.peer, time) for time in moments), key=len)


def _votes(config: Config) -> Counter[str | int]:
    """By machine. Empty if there are fewer than three."""
    votes = Counter[str | int](m.place.host or m.id for m in config.members if m.voter and not m.leaving)
    return votes if len(votes) >= 3 else Counter()


def _observers(config: Config) -> peerset.PeerSet:
    """Whose vote would give their machine half."""
    votes, waiting = _votes(config), (m for m in config.members if not (m.voter or m.leaving))
    return peerset.of(m.id for m in waiting if votes and 2 * (votes[m.place.host] + 1) >= votes.total() + 1)


def _uncounted(facts: Facts, config: Config) -> peerset.PeerSet:
    """Observers, and the latest newcomers of a machine that would have half of the members, until they vote."""
    line = [config]
    while len(line) <= len(facts.epochs.decided) and line[-1].ancestors and line[-1].everyone - line[-1].voters:
        line.append(facts.epochs.before(line[-1]))
    found: set[int] = set()
    for each in reversed(line):
        found = {*found, *_observers(each)}.intersection(each.everyone - each.voters)
        machines = Counter[str | int](m.place.host or m.id for m in each.members if m.id not in found)
        for member in sorted(each.members, key=lambda m: -m.id) if len(machines) >= 3 else ():
            if not (member.voter or member.id in found) and 2 * machines[member.place.host] >= machines.total():
                machines[member.place.host] -= 1
                found.add(member.id)
    return peerset.of(found)


def _unasked_retirements(facts: Facts) -> Iterator[Breach]:
    for id, time in facts.retired.items():
        asked = any(id in call.ids and call.begin <= time + facts.skew_s for call in facts.calls("retire"))
        asked |= any(id in each.config.retired and is_forced(facts, each) for each in facts.epochs.decided.values())
        if not asked and all(event.fields["peer"] != id for event in by_standing_order(facts)):
            yield facts.breach(time, facts.ids.place_of(id, time), "was retired though no operator had asked for it")


def _unasked_leaving(facts: Facts, epoch: Epoch) -> Iterator[Breach]:
    time, config, _ = epoch
    before = facts.epochs.before(config)
    for member in before.members if config.epoch > 1 else ():
        peer, now = facts.ids.place_of(member.id, time), config.by_id.get(member.id)
        if now is None and not member.leaving and member.id not in facts.retired:
            yield facts.breach(time, peer, f"was removed in epoch {config.epoch}, neither retired nor leaving")
        if now is None or now.leaving <= member.leaving:
            continue
        if now.leaving == Leaving.DRAINED:
            asks = [call.begin for call in facts.calls("drain") if member.id in call.ids]
        else:
            asks = [each.exit.asked_at or inf for each in facts.machines.of_peer[peer] if each.exit]
            asks += [each.time for each in facts.history.all(Notice) if each.peer == peer]
        if min(asks, default=inf) > time + facts.skew_s:
            yield facts.breach(time, peer, f"began to leave in epoch {config.epoch} though nobody had asked for that")
        if len(config.staying) < (FEWEST_MEMBERS if now.leaving == Leaving.DRAINED else 1):
            yield facts.breach(time, peer, f"began to leave, though only {len(config.staying)} would stay")


def _ids_given(facts: Facts, epoch: Epoch) -> Iterator[Breach]:
    """No id is given twice, and no place gets a second while its first is a member that its disk knows nothing of."""
    time, config, _ = epoch
    before = facts.epochs.before(config)
    places = facts.places(config.everyone, time)
    for id in config.everyone - before.everyone if config.epoch > 1 else ():
        peer, nonce = facts.ids.place_of(id, time), config.by_id[id].nonce
        if any(id in each.by_id for each in ancestors(facts, before)):
            yield facts.breach(time, peer, f"was given the id {id}, which had been used before")
        earlier = (each.id for old in ancestors(facts, before) for each in old.members if each.nonce == nonce)
        if (former := next(earlier, None)) is not None and not _has_applied_again(facts, former, time):
            yield facts.breach(time, peer, f"was given the id {id} for an application that had been granted before")
        if places.count(peer) > 1 and not any(map(facts.machines.has_twin, facts.machines.of_peer[peer])):
            yield facts.breach(time, peer, f"was given the id {id}, though it was a member already")


def _has_applied_again(facts: Facts, id: int, time: float) -> bool:
    """A process keeps its nonce, but applies only once it knows that the id which it had is gone."""
    nonces = {each.config.by_id[id].nonce for each in facts.epochs.decided.values() if id in each.config.by_id}
    starts = (event for name in ("applying", "boot") for event in facts.events(name) if event.fields["life"] in nonces)
    processes = (facts.machines.that_logged(event.peer, event.pid, event.time) for event in starts)
    known = (each for process in processes if process.first("left") > time for each in facts.epochs.followed(process))
    return any(at <= time + facts.skew_s and config.is_former(id) for at, config in known)


def _former_members_in_status(facts: Facts) -> Iterator[Breach]:
    for call in (call for call in facts.answered("status") if call.down):
        configs = [each.config for each in facts.epochs.decided.values() if each.config.epoch == call.epoch]
        if former := [id for id in call.down if configs and all(id not in each.by_id for each in configs)]:
            yield facts.breach(call.end, call.peer, f"counted {former} as down, who are no members of its epoch")


def _unfinished_changes(facts: Facts, audit: float) -> Iterator[Breach]:
    config = facts.epochs.at(audit)
    settled = config.voters | _observers(config)
    for peer in range(facts.peers) if config.is_started else ():
        process = facts.machines.running(peer, audit - QUIET_S, audit)
        member = config.by_id.get(process.id) if process and process.id is not None else None
        is_new = process is not None and audit - QUIET_S < process.first("joined") < inf
        if process and not is_new and (member is None or member.id not in settled or member.leaving):
            state = "no member" if member is None else "still leaving" if member.leaving else "no voter"
            yield facts.breach(audit, peer, f"has been up since {facts.when(process.begin)}, and is {state}")
    for call in facts.answered("retire", "drain"):
        if not facts.may_have_forgotten(call.begin, audit) and call.end < audit - QUIET_S:
            # Most voters may be on disks from before an id of the roster had joined, and then there is nothing to do.
            known = facts.known_at(call.peer, call.end) if first_loss(facts) < call.begin else config
            members = config.everyone & known.everyone & facts.epochs.at(call.begin).everyone
            for id in [id for id in call.ids if id in members][:1]:
                yield facts.breach(audit, call.peer, f"agreed to {call.operation} {id}, who is still a member")


def _stale_status(facts: Facts, audit: float) -> Iterator[Breach]:
    if not facts.is_steady(audit - SETTLE_S, facts.ended):
        return
    config = facts.epochs.at(audit)
    down = [id for id in config.by_id if not facts.machines.running(facts.ids.place_of(id, audit), audit, audit)]
    for call in facts.answered("status", "top", "page"):
        if call.begin < audit or not facts.serving(call.peer, audit - QUIET_S, call.end):
            continue
        is_current = call.epoch in (each.epoch for each in facts.epochs.during(audit, call.end))
        if call.operation == "status" and not (is_current and sorted(call.down) == sorted(down)):
            message = f"shows epoch {call.epoch} with {list(call.down)} down; it is {config.epoch} with {down} down"
            yield facts.breach(call.end, call.peer, message)
        if call.unreachable > len(down):
            yield facts.breach(call.end, call.peer, f"counts {call.unreachable} as unreachable; {len(down)} are down")


def _abandoned(facts: Facts, leaver: Process) -> int:
    """Evaluations that were in flight when it had handed over, if notice left it no time. Others make them again."""
    noticed = (each.time for each in facts.history.all(Notice) if each.peer == leaver.peer)
    if not (leaver.exit and leaver.exit.asked_at) and not any(leaver.begin <= time <= leaver.end for time in noticed):
        return 0
    return sum(each.begin < leaver.handed_over < each.end + HAND_OVER_S for each in leaver.evaluations)


def _lost_by_leaving(facts: Facts, audit: float) -> Iterator[Breach]:
    """The entries of a peer that leaves are judged under P1 and P8. Here are its islands and its count."""
    leavers = [process for process in facts.machines.processes if process.first("left") < audit - QUIET_S]
    if not leavers or may_have_lost_all_copies(facts, audit):
        return
    adopted = {event.fields["peer"] for event in facts.events("adopted")}
    for process in leavers:
        if process.id not in adopted and process.evaluations:
            yield facts.breach(process.first("left"), process.peer, "left, and nobody has adopted its islands")
    if facts.finished_at < audit:
        staying = (facts.serving(peer, audit, audit) for peer in range(facts.peers))
        counted = [*leavers, *filter(None, staying)]
        made = sum(map(facts.kept.__getitem__, {life for each in counted for life in facts.machines.lives_of(each)}))
        made -= sum(_abandoned(facts, process) for process in leavers)
        for call in [call for call in facts.answered("status") if call.begin >= audit and call.evaluations < made][:1]:
            yield facts.breach(call.end, call.peer, f"counts {call.evaluations} evaluations; at least {made} were kept")
