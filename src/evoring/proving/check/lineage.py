"""A run has one line of configs, unless a fault that the scenario injected allows it to break.

The line breaks if a second ring is founded, an epoch gets a second config, or a superseded epoch is revived. Three
faults allow that: most voters lose their disks at once, `recover` gives up members that still exist, and
`start --anew`. Any other break is a breach, so nothing that the ring does by itself turns a check off.
"""

from collections.abc import Iterator
from functools import lru_cache
from itertools import pairwise
from math import inf
from typing import NamedTuple

from evoring.peer.membership.config import Config
from evoring.proving.check.conditions import HARMLESS
from evoring.proving.check.epochs import Epoch, version_in
from evoring.proving.check.facts import QUIET_S, SETTLE_S, Facts
from evoring.proving.check.machines import Process
from evoring.proving.check.quorum import first_loss, is_lost
from evoring.proving.check.verdict import Breach
from evoring.proving.history import OK, Mark

REUNITED_S = 20.0  # a peer greets a few join addresses, and peers that it gave up, every 3 s


class Break(NamedTuple):
    breach: Breach
    allowed_from: float  # when the fault that allows it was injected; infinity if none was


def breaks(facts: Facts) -> list[Break]:
    return [*_second_rings(facts), *_rival_configs(facts), *(each for _, each in _revivals(facts))]


@lru_cache(2)
def broken_from(facts: Facts) -> float:
    """When the first fault was injected that did break the line. Infinity if there is one line throughout."""
    return min([*(each.allowed_from for each in breaks(facts)), *mistaken_recoveries(facts)], default=inf)


def unexcused_breaks(facts: Facts) -> list[Breach]:
    return [each.breach for each in breaks(facts) if each.allowed_from == inf]


def mistaken_recoveries(facts: Facts) -> Iterator[float]:
    """When each was asked for. Those that it gave up ran afterwards, and so went on as a ring of their own."""
    for call in facts.calls("recover"):
        until = call.end if call.status == OK else inf  # one that was cut short may be completed by any peer
        epochs = (each for each in facts.epochs.decided.values() if call.begin <= each.time <= until)
        given_up = {id for each in epochs if is_forced(facts, each) for id in _removed_in(facts, each)}
        if any(process.id in given_up and process.end > call.begin for process in facts.machines.processes):
            yield call.begin


def is_forced(facts: Facts, epoch: Epoch) -> bool:
    """Whether a `recover` may have decided it: it follows a config that the asked peer knew, and is of its side."""
    for call in facts.calls("recover"):
        if call.status == OK and call.end + facts.skew_s < epoch.time:
            continue
        if call.begin > epoch.time + facts.skew_s or (call.status == OK and not call.down):
            continue
        for asked in (each for each in facts.machines.of_peer[call.peer] if each.begin <= call.begin < each.end):
            first, last = (facts.epochs.known(asked, time).epoch for time in (call.begin, call.end))
            if first < epoch.config.epoch <= last + 1 and (
                asked.id in epoch.config.by_id or epoch.decider == call.peer
            ):
                return True
    return False


def _removed_in(facts: Facts, epoch: Epoch) -> set[int]:
    return facts.epochs.before(epoch.config).by_id.keys() - epoch.config.by_id.keys()


def are_apart(facts: Facts, one: int, other: int, time: float) -> bool:
    """Whether these places followed two histories that a fault had forked, and need not have met yet."""
    configs = (facts.known_at(peer, time) for peer in (one, other))
    return not must_have_met(facts, one, other, time) and are_forked(facts, *configs, time=time)


def must_have_met(facts: Facts, one: int, other: int, time: float) -> bool:
    """Before the last fault, they may depend on a join address that is down."""
    since = time - REUNITED_S
    both = [process for peer in (one, other) if (process := facts.machines.running(peer, since, time))]
    if len(both) < 2 or facts.mark("calm") < since:
        return len(both) == 2
    needed = {one, other}.union(*(process.launch.join for process in both))
    return (
        broken_from(facts) < since
        and facts.is_steady(since, time)
        and all(each.fault.kind in HARMLESS for each in facts.conditions.during(since, time))
        and all(facts.machines.running(peer, since, time) for peer in needed)
    )


def are_forked(facts: Facts, *configs: Config, time: float) -> bool:
    """Whether a fault had by then put the two on different sides, or let the earlier one go on by itself."""
    old, new = sorted(configs, key=lambda config: config.epoch)
    if old == new or not old.epoch or time <= broken_from(facts):
        return False
    later = [each for each in ancestors(facts, new) if each.epoch > old.epoch]
    return (
        old not in ancestors(facts, new)
        or any(is_forced(facts, facts.epochs.decided[each.version]) for each in later)
        or any(old == revived and each.allowed_from <= time for revived, each in _revivals(facts))
    )


def ancestors(facts: Facts, config: Config) -> Iterator[Config]:
    """From this one back to the first."""
    while config.epoch:
        yield config
        config = facts.epochs.before(config)


def _second_rings(facts: Facts) -> Iterator[Break]:
    foundings = [each for each in facts.epochs.decided.values() if each.config.epoch == 1]
    anew = [mark.time for mark in facts.history.all(Mark) if mark.name == "anew"]
    for earlier, (time, _, founder) in pairwise(foundings):
        asked = min((each for each in anew if earlier.time < each <= time), default=inf)
        members = (each for each in facts.machines.processes if _must_know_the_ring(facts, each, asked))
        if asked == inf:
            yield Break(facts.breach(time, founder, "founded a second ring, though nobody had asked for that"), inf)
        elif other := next(members, None):
            message = f"advised `start --anew` and founded a second ring, while peer {other.peer} was in the first"
            yield Break(facts.breach(time, founder, message), inf)
        else:
            yield Break(facts.breach(time, founder, "founded a second ring"), min(asked, first_loss(facts)))


def _must_know_the_ring(facts: Facts, process: Process, time: float) -> bool:
    """It was up, and had been in the ring, or had the disk of a member. A ring that forgets itself excuses nothing."""
    if process.first("epoch") < time - QUIET_S < time < process.end:
        return True
    time -= SETTLE_S  # the advice may be to launch it on a new folder first
    lives = facts.machines.of_peer[process.peer]
    spans = ((each.first("restart") + SETTLE_S, min(each.end, time)) for each in lives)
    saved = (
        at
        for span in spans
        for at in span
        if span[0] < span[1] and facts.conditions.well(process.peer, at - SETTLE_S, at)
    )
    return (
        process.begin < time < process.end
        and all(min(each.first("left", "removed"), facts.epochs.removed_at(each)) > time for each in lives)
        and any(facts.machines.disk_keeps(process.peer, facts.began, at, time) for at in saved)
    )


def _rival_configs(facts: Facts) -> Iterator[Break]:
    """That includes a superseded config whose voters go on to decide again."""
    first: dict[tuple[int, int], Epoch] = {}
    for epoch in facts.epochs.decided.values():
        before = facts.epochs.before(epoch.config)
        number = before.epoch + 1 if before.is_started else epoch.config.epoch  # whatever it has skipped
        if (rival := first.setdefault((epoch.config.ring, number), epoch)) is not epoch:
            message = f"decided epoch {number}, for which another config was decided at {facts.when(rival.time)}"
            faults = [first_loss(facts), *mistaken_recoveries(facts), *_blind_recoveries(facts, rival, epoch)]
            decider = facts.machines.running(epoch.decider, epoch.time, epoch.time)
            if decider and rival.time < decider.begin:
                old = facts.epochs.before(epoch.config)
                faults.append(_forgotten_by_all(facts, decider, old, rival.time, epoch.time))
            allowed_from = min((time for time in faults if time <= epoch.time), default=inf)
            yield Break(facts.breach(epoch.time, epoch.decider, message), allowed_from)


def _blind_recoveries(facts: Facts, rival: Epoch, epoch: Epoch) -> Iterator[float]:
    """When each was asked for. It decided an epoch again of which nobody in its reach had heard."""
    for call in facts.calls("recover") if is_forced(facts, epoch) else ():
        there = (peer for peer in range(facts.peers) if facts.reachable(call.peer, peer, call.begin, epoch.time))
        known = (facts.known_at(peer, call.begin) for peer in (call.peer, *there))
        is_its_work = call.begin <= epoch.time and (call.status != OK or epoch.time <= call.end + facts.skew_s)
        if is_its_work and not any(rival.config in ancestors(facts, config) for config in known):
            yield call.begin


def _revivals(facts: Facts) -> Iterator[tuple[Config, Break]]:
    """A process that catches up among voters whom others had replaced before its launch.

    With the same voters, a change may be known to its decider alone. To miss it is a revival only after a loss.
    """
    epochs = facts.epochs
    carried = {version_in(e): e.time for e in reversed(facts.events("epoch")) if not e.fields["joint"]}
    for event in facts.events("sure"):
        process = facts.machines.that_logged(event.peer, event.pid, event.time)
        old, agreed = epochs.known(process, event.time), epochs.at(event.time)
        later = [each for each in ancestors(facts, agreed) if each.epoch > old.epoch]
        since = min((carried.get(each.version, inf) for each in later if each.voters != old.voters), default=inf)
        grown = min((carried.get(each.version, inf) for each in later if each.everyone - old.everyone), default=inf)
        if grown < process.begin <= since and old.ring == agreed.ring and first_loss(facts) <= event.time:
            message = f"revived epoch {old.epoch}, which others had joined at {facts.when(grown)}"
            yield old, Break(facts.breach(event.time, event.peer, message), first_loss(facts))
        if since < process.begin and old.ring == agreed.ring:
            message = f"revived epoch {old.epoch}, whose voters had been replaced at {facts.when(since)}"
            faults = [first_loss(facts), *mistaken_recoveries(facts)]
            faults.append(_forgotten_by_all(facts, process, old, since, event.time))
            allowed_from = min((time for time in faults if time <= event.time), default=inf)
            yield old, Break(facts.breach(event.time, event.peer, message), allowed_from)


def _forgotten_by_all(facts: Facts, process: Process, old: Config, since: float, time: float) -> float:
    """From when every voter of the old config that had heard of a later one had lost that with its disk.

    Only a join address can tell them then. A voter that was merely retired has lost nothing.
    """

    def has_lost(peer: int) -> bool:
        return not facts.machines.disk_keeps(peer, facts.began, since + SETTLE_S, time)

    def has_heard(peer: int) -> bool:
        known = (each for life in facts.machines.of_peer[peer] for each in facts.epochs.followed(life))
        return any(at < process.begin - SETTLE_S and config.epoch > old.epoch for at, config in known)

    voters = facts.places(old.voters, since)
    lost = [peer for peer in voters if has_lost(peer)]
    seeds = (peer for peer in process.launch.join if facts.reachable(process.peer, peer, process.begin, time))
    if not facts.is_majority(lost, since, [old.voters]) or any(has_heard(p) for p in voters if p not in lost):
        return inf
    return process.begin if all(is_lost(facts, peer, facts.began, since + SETTLE_S, time) for peer in seeds) else inf
