"""The members change only as they were asked to, by a majority, in one line of configs; and every change completes."""

from collections.abc import Iterator
from math import inf

from evoring.peer.membership import peerset
from evoring.peer.membership.config import Config, Leaving
from evoring.proving.check.epochs import Epoch, version_in
from evoring.proving.check.facts import QUIET_S, SETTLE_S, Facts
from evoring.proving.check.finish import in_reach_of
from evoring.proving.check.quorum import can_read, is_lost
from evoring.proving.check.verdict import Breach, Verdict, verdict

FEWEST_MEMBERS = 3
WIDE_MARGIN = 3 / 4


def check_members(facts: Facts) -> Verdict:
    breaches = [
        *_forks(facts),
        *(breach for breach, _ in _revivals(facts)),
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


def is_one_ring(facts: Facts) -> bool:
    rings = {each.config.ring for each in facts.epochs.decided.values()}
    return len(rings) < 2 and not any(could_not_know for _, could_not_know in _revivals(facts))


def check_separation(facts: Facts) -> Verdict:
    """The promises say nothing of two rings, but one that was started apart must never mix with the other."""
    breaches = [breach for breach, could_not_know in _revivals(facts) if not could_not_know]
    for process in facts.machines.processes:
        if len({config.ring for _, config in facts.epochs.followed(process)}) > 1:
            breaches.append(facts.breach(process.begin, process.peer, "was a member of two rings"))
    foundings = [each for each in facts.epochs.decided.values() if each.config.epoch == 1]
    for time, _, founder in foundings[1:]:
        seeds = facts.machines.running(founder, time, time)
        for other in (each for each in facts.machines.processes if seeds and each.peer in seeds.launch.join):
            knew = other.first("epoch") < time - QUIET_S and facts.machines.running(other.peer, time - QUIET_S, time)
            if knew is other and facts.conditions.clear(founder, other.peer, time - QUIET_S, time):
                breaches.append(facts.breach(time, founder, f"started a second ring, with peer {other.peer} in reach"))
    summary = "two rings were started, or an old one revived, so the promises were not judged"
    return verdict("members", "rings that were started apart never mix", breaches, exercised=True, summary=summary)


def _revivals(facts: Facts) -> Iterator[tuple[Breach, bool]]:
    """A process that catches up among voters whom others had replaced before its launch, and whether it had to.

    It had to if all of them had lost that with their disks, or been retired, and no join address knew better.
    """
    epochs = facts.epochs
    carried = {version_in(e): e.time for e in reversed(facts.events("epoch")) if not e.fields["joint"]}
    for event in facts.events("sure"):
        process = facts.machines.that_logged(event.peer, event.pid, event.time)
        old, agreed = epochs.known(process, event.time), epochs.at(event.time)
        later = (each for each in _ancestors(facts, agreed) if each.epoch > old.epoch and each.voters != old.voters)
        since = min((carried.get(each.version, inf) for each in later), default=inf)
        if since < process.begin and (old.ring == agreed.ring or not old.epoch):
            voters = facts.places(old.voters, event.time)
            lost = {p for p in range(facts.peers) if is_lost(facts, p, facts.began, since + SETTLE_S, event.time)}
            if old.epoch and facts.is_majority(lost, event.time, [agreed.voters]) and not lost.issuperset(voters):
                continue  # the promises' own limit
            seeds = (
                peer for peer in process.launch.join if facts.reachable(event.peer, peer, process.begin, event.time)
            )
            told = any(peer not in lost for peer in seeds)
            message = f"revived epoch {old.epoch}, whose voters had been replaced at {facts.when(since)}"
            yield facts.breach(event.time, event.peer, message), lost.issuperset(voters) and not told


def _forks(facts: Facts) -> Iterator[Breach]:
    """Two configs for one epoch. That includes a superseded config whose voters go on to decide again."""
    first: dict[int, Epoch] = {}
    for epoch in facts.epochs.decided.values():
        rival = first.setdefault(epoch.config.epoch, epoch)
        if rival is not epoch and not is_forgotten(facts, rival, epoch.time):
            message = (
                f"decided epoch {epoch.config.epoch}, for which another config was decided at {facts.when(rival.time)}"
            )
            yield facts.breach(epoch.time, epoch.decider, message)


def is_forgotten(facts: Facts, epoch: Epoch, time: float) -> bool:
    """Whether most of those who decided it, or who decided any epoch before it, may have lost that with their disks."""
    lost = [peer for peer in range(facts.peers) if is_lost(facts, peer, facts.began, epoch.time + SETTLE_S, time)]
    configs = (facts.epochs.before(each.config) for each in facts.epochs.decided.values() if each.time <= epoch.time)
    return any(facts.is_majority(lost, time, [config.voters]) for config in configs if config.voters)


def _decided_by_few(facts: Facts, epoch: Epoch) -> Iterator[Breach]:
    """Only voters count, so newcomers cannot make a smaller side the majority."""
    time, config, decider = epoch
    is_start = config.is_started and not facts.epochs.before(config).is_started
    if is_start and not any(call.begin <= time + facts.skew_s for call in facts.calls("start")):
        yield facts.breach(time, decider, "started the run though nobody had asked for that")
    if config.epoch == 1 and config.ring:
        return
    voters, heard = facts.epochs.before(config).voters, in_reach_of(facts, decider, time)
    if not facts.is_majority(heard, time, [voters]):
        message = (
            f"decided epoch {config.epoch} with only peers {heard} in reach; the voters were {peerset.ids(voters)}"
        )
        yield facts.breach(time, decider, message)


def _given_up_by_few(facts: Facts) -> Iterator[Breach]:
    """To retire or to finish takes most members, newcomers included. Any peer may complete that after a new split."""
    declared = (event for event in facts.events("finished") if event.fields["declared"])
    for event in (*facts.events("retired"), *declared):
        time = event.time
        if facts.conditions.partition_changes(time - QUIET_S, time) or not facts.conditions.partitions:
            continue
        heard, configs = in_reach_of(facts, event.peer, time), facts.epochs.during(time - QUIET_S, time)
        if not any(
            facts.is_majority(heard, time, [facts.unretired(each.everyone, time - QUIET_S)]) for each in configs
        ):
            yield facts.breach(time, event.peer, f"logged {event.event} on the smaller side, with peers {heard}")


def _unasked_retirements(facts: Facts) -> Iterator[Breach]:
    for id, time in facts.retired.items():
        asked = any(id in call.ids and call.begin <= time + facts.skew_s for call in facts.calls("retire"))
        if not asked and not _is_by_standing_order(facts, id, time):
            yield facts.breach(time, facts.ids.place_of(id, time), "was retired though no operator had asked for it")


def _is_by_standing_order(facts: Facts, id: int, time: float) -> bool:
    """It needs a peer that nobody could count on for the whole time, and a wide majority."""
    epoch = next((each for each in facts.epochs.decided.values() if id in each.config.retired), None)
    if epoch is None:
        return False
    before, peer = facts.epochs.before(epoch.config), facts.ids.place_of(id, time)
    if not (after_s := before.settings.get("members.retire_after_s", facts.setup.retire_after_s)):
        return False
    # The peer that completes a change need not be the one that proposed it, so only a steady ring shows who saw what.
    if not facts.is_steady(time - SETTLE_S, time - facts.skew_s - 0.001):
        return True
    heard = set(in_reach_of(facts, epoch.decider, time)).intersection(facts.places(before.voters, time))
    was_seen = facts.reachable(epoch.decider, peer, time - after_s + SETTLE_S, time - after_s + SETTLE_S)
    return len(heard) >= WIDE_MARGIN * before.voters.bit_count() and not (was_seen and after_s > 2 * SETTLE_S)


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
        if min(asks, default=inf) > time + facts.skew_s:
            yield facts.breach(time, peer, f"began to leave in epoch {config.epoch} though nobody had asked for that")
        if config.staying.bit_count() < FEWEST_MEMBERS:
            yield facts.breach(time, peer, f"began to leave, though only {config.staying.bit_count()} would stay")


def _ids_given(facts: Facts, epoch: Epoch) -> Iterator[Breach]:
    """No id is given twice, and no place gets a second while its first is a member that its disk knows nothing of."""
    time, config, _ = epoch
    before = facts.epochs.before(config)
    places = facts.places(config.everyone, time)
    for id in peerset.ids(config.everyone & ~before.everyone) if config.epoch > 1 else ():
        peer = facts.ids.place_of(id, time)
        if any(id in each.by_id for each in _ancestors(facts, before)):
            yield facts.breach(time, peer, f"was given the id {id}, which had been used before")
        nonces = (member.nonce for each in _ancestors(facts, before) for member in each.members)
        live = (each for each in facts.machines.processes if each.begin <= time <= each.end + SETTLE_S)
        boots = (event for each in live for name in ("applying", "boot") for event in each.events.get(name, ()))
        if (nonce := config.by_id[id].nonce) in nonces and all(event.fields["life"] != nonce for event in boots):
            yield facts.breach(time, peer, f"was given the id {id} for an old application of a process that is gone")
        if places.count(peer) > 1 and not any(map(facts.machines.has_twin, facts.machines.of_peer[peer])):
            yield facts.breach(time, peer, f"was given the id {id}, though it was a member already")


def _ancestors(facts: Facts, config: Config) -> Iterator[Config]:
    while config.epoch:
        yield config
        config = facts.epochs.before(config)


def _former_members_in_status(facts: Facts) -> Iterator[Breach]:
    for call in (call for call in facts.answered("status") if call.down):
        configs = [each.config for each in facts.epochs.decided.values() if each.config.epoch == call.epoch]
        if former := [id for id in call.down if configs and all(id not in each.by_id for each in configs)]:
            yield facts.breach(call.end, call.peer, f"counted {former} as down, who are no members of its epoch")


def _unfinished_changes(facts: Facts, audit: float) -> Iterator[Breach]:
    config = facts.epochs.at(audit)
    for peer in range(facts.peers) if config.is_started else ():
        process = facts.machines.running(peer, audit - QUIET_S, audit)
        member = config.by_id.get(process.id) if process and process.id is not None else None
        is_new = process is not None and audit - QUIET_S < process.first("joined") < inf
        if process and not is_new and (member is None or not member.voter or member.leaving):
            state = "no member" if member is None else "still leaving" if member.leaving else "no voter"
            yield facts.breach(audit, peer, f"has been up since {facts.when(process.begin)}, and is {state}")
    for call in facts.answered("retire", "drain"):
        if not facts.may_have_forgotten(call.begin, audit) and call.end < audit - QUIET_S:
            for id in [id for id in call.ids if id in config.by_id and id in facts.epochs.at(call.begin).by_id][:1]:
                yield facts.breach(audit, call.peer, f"agreed to {call.operation} {id}, who is still a member")


def _stale_status(facts: Facts, audit: float) -> Iterator[Breach]:
    if not facts.is_steady(audit - SETTLE_S, facts.ended):
        return
    config = facts.epochs.at(audit)
    down = [id for id in config.by_id if not facts.machines.running(facts.ids.place_of(id, audit), audit, audit)]
    for call in facts.answered("status", "top", "page"):
        if call.begin < audit or not facts.serving(call.peer, audit - QUIET_S, call.end):
            continue
        if call.operation == "status" and (call.epoch, sorted(call.down)) != (config.epoch, sorted(down)):
            message = f"shows epoch {call.epoch} with {list(call.down)} down; it is {config.epoch} with {down} down"
            yield facts.breach(call.end, call.peer, message)
        if call.unreachable > len(down):
            yield facts.breach(call.end, call.peer, f"counts {call.unreachable} as unreachable; {len(down)} are down")


def _lost_by_leaving(facts: Facts, audit: float) -> Iterator[Breach]:
    """The entries of a peer that leaves are judged under P1 and P8. Here are its islands and its count."""
    leavers = [process for process in facts.machines.processes if process.first("left") < audit - QUIET_S]
    if not leavers or len(facts.disks_lost(facts.began, audit)) >= FEWEST_MEMBERS:
        return
    adopted = {event.fields["peer"] for event in facts.events("adopted")}
    for process in leavers:
        if process.id not in adopted and process.evaluations:
            yield facts.breach(process.first("left"), process.peer, "left, and nobody has adopted its islands")
    if facts.finished_at < audit:
        staying = (facts.serving(peer, audit, audit) for peer in range(facts.peers))
        counted = [*leavers, *filter(None, staying)]
        made = sum(facts.kept[life] for process in counted for life in facts.machines.lives_of(process))
        for call in [call for call in facts.answered("status") if call.begin >= audit and call.evaluations < made][:1]:
            yield facts.breach(call.end, call.peer, f"counts {call.evaluations} evaluations; at least {made} were kept")
