"""When a ring must be able to vote and to read its best, and when it may have lost what a majority had synced.

An absent machine has lost nothing. A disk is lost once it has come back empty, old or damaged, or an operator has
retired its peer.
"""

from collections.abc import Container, Iterable, Iterator
from itertools import pairwise
from math import inf
from operator import attrgetter

from evoring.peer.membership import peerset
from evoring.proving.check.facts import Facts
from evoring.proving.check.machines import Process
from evoring.proving.history import Event


def can_vote(facts: Facts, time: float) -> bool:
    """Whether a majority is up. That is enough to stop the run and to retire a peer."""
    return facts.is_majority([peer for peer in range(facts.peers) if _is_up(facts, peer, time)], time)


def can_read(facts: Facts, time: float) -> bool:
    """Whether a majority is sure of the best, or must soon be. Else any absent voter may be the last to know it."""
    if is_sure(facts, time):
        return True
    up = {peer for peer in range(facts.peers) if _is_up(facts, peer, time)}
    awaited = _voters(facts, time) & ~peerset.of(set(_known_retired(facts, up, time)))
    return facts.is_majority(up, time) and up.issuperset(facts.places(_keepers(facts, time) | awaited, time))


def is_sure(facts: Facts, time: float, among: Container[int] | None = None) -> bool:
    keepers = (peer for peer in facts.places(_keepers(facts, time), time) if among is None or peer in among)
    up = (process for peer in keepers if (process := _is_up(facts, peer, time)))
    return facts.is_majority({process.peer for process in up if has_earned(facts, process, "sure", time)}, time)


def _is_up(facts: Facts, peer: int, time: float) -> Process | None:
    """Under the id that the ring counts, which a peer that has been removed may have left behind."""
    process = facts.machines.running(peer, time, time)
    config = facts.epochs.at(time)
    counted = config.everyone | peerset.unpack(config.previous_voters)
    return process if process and process.id is not None and peerset.has(counted, process.id) else None


def _voters(facts: Facts, time: float) -> int:
    electorates = facts.epochs.electorates(time)
    return electorates[0] | electorates[-1]


def _keepers(facts: Facts, time: float) -> int:
    """Retired peers do not vouch for the best, unless the rest are too few."""
    unretired = facts.unretired(voters := _voters(facts, time), time)
    return unretired if peerset.is_majority(unretired, facts.epochs.electorates(time)) else voters


def has_earned(facts: Facts, process: Process, event: str, time: float) -> bool:
    """A process that another life of its peer outranks takes a new boot id, with no vote."""
    others = (other for other in facts.machines.lives_of(process) if other is not process)
    rival = max((each.fields["boot"] for other in others for each in _boots(other, time)), default=0)
    forced = (new.time for old, new in pairwise(_boots(process, time)) if old.fields["boot"] < rival)
    since = max(forced, default=-inf)
    return any(since <= each.time <= time for each in process.events.get(event, ()))


def _boots(process: Process, until: float) -> list[Event]:
    events = [*process.events.get("boot", ()), *process.events.get("renumbered", ())]
    return sorted((event for event in events if event.time <= until), key=attrgetter("time"))


def _known_retired(facts: Facts, up: set[int], time: float) -> Iterator[int]:
    """An accepted retirement was synced on a majority. Some peer that is up must still have it."""
    for call in facts.answered("retire"):
        voters = facts.voters(call.begin)
        kept = sum(facts.machines.disk_keeps(peer, call.begin, call.end, time) for peer in up.intersection(voters))
        if call.end <= time and kept > len(voters) - facts.majority(call.begin):
            yield from call.ids


def is_lost(facts: Facts, peer: int, first: float, last: float, at: float) -> bool:
    """Whether what the peer synced from `first` to `last` may be gone. An old disk that is newer has lost nothing."""
    return facts.is_given_up(peer, first, at) or not facts.machines.disk_keeps(peer, first, last, at)


def lost_at_once(facts: Facts, among: Iterable[int], first: float, last: float, until: float) -> int:
    """The most of these peers that at one moment had lost what they synced in the span, and not yet caught up."""
    spans = [list(_blank_spans(facts, peer)) for peer in among if is_lost(facts, peer, first, last, until)]
    moments = [first, *(begin for own in spans for begin, _ in own if first < begin <= until)]
    return max(sum(any(begin <= at <= end for begin, end in own) for own in spans) for at in moments)


def low_points(facts: Facts, since: float, until: float) -> list[float]:
    """When the ring may have held least. A disk from a backup can bring back what had been lost everywhere."""
    restored = (process.begin for process in facts.machines.processes if process.launch.disk == "old")
    return [until, *(time - 0.001 for time in restored if since < time <= until)]


def _blank_spans(facts: Facts, peer: int) -> Iterator[tuple[float, float]]:
    processes = facts.machines.of_peer[peer]
    for index, (process, successor) in enumerate(pairwise(processes), 1):
        if successor.launch.disk != "intact":
            yield min(process.end, successor.begin), min(each.first("sure") for each in processes[index:])
    yield from ((facts.retired[id], inf) for id in facts.ids.during(peer, -inf, inf) if id in facts.retired)
