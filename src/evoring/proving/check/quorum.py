"""When a ring must be able to vote and to read its best, and when it may have lost what a majority had synced.

An absent machine has lost nothing. A disk is lost once it has come back empty, old or damaged, or an operator has
retired its peer.
"""

from collections.abc import Container, Iterable, Iterator, Sequence
from itertools import pairwise
from math import inf
from operator import attrgetter

from evoring.proving.check.facts import Facts
from evoring.proving.check.machines import Process
from evoring.proving.history import Event


def can_vote(facts: Facts, time: float) -> bool:
    """Whether the peers that are up, if nothing is wrong with them, have or must soon get a voting majority."""
    return _has_majority(facts, range(facts.peers), "voting", time) or _nearly_all_up(facts, time, absent_share=0.1)


def can_read(facts: Facts, time: float) -> bool:
    """The same for a majority that is sure of the best. Without one, any absent peer may be the last to know it."""
    all_up = all(facts.machines.running(peer, time, time) for peer in _keepers(facts, time))
    return is_sure(facts, time) or (all_up and _nearly_all_up(facts, time, absent_share=0.0))


def is_sure(facts: Facts, time: float, among: Container[int] | None = None) -> bool:
    keepers = [peer for peer in _keepers(facts, time) if among is None or peer in among]
    return _has_majority(facts, keepers, "sure", time)


def _keepers(facts: Facts, time: float) -> Sequence[int]:
    """Retired peers do not vouch for the best, unless the rest are too few."""
    unretired = [peer for peer in range(facts.peers) if facts.retired.get(peer, inf) > time]
    return unretired if len(unretired) >= facts.majority else range(facts.peers)


def _has_majority(facts: Facts, among: Iterable[int], event: str, time: float) -> bool:
    up = (facts.machines.running(peer, time, time) for peer in among)
    return sum(has_earned(facts, process, event, time) for process in up if process) >= facts.majority


def has_earned(facts: Facts, process: Process, event: str, time: float) -> bool:
    """A process that another life of its peer outranks takes a new boot id, with no vote."""
    others = (other for other in facts.machines.of_peer[process.peer] if other is not process)
    rival = max((each.fields["boot"] for other in others for each in _boots(other, time)), default=0)
    forced = (new.time for old, new in pairwise(_boots(process, time)) if old.fields["boot"] < rival)
    since = max(forced, default=-inf)
    return any(since <= each.time <= time for each in process.events.get(event, ()))


def _boots(process: Process, until: float) -> list[Event]:
    events = [*process.events.get("boot", ()), *process.events.get("renumbered", ())]
    return sorted((event for event in events if event.time <= until), key=attrgetter("time"))


def _nearly_all_up(facts: Facts, time: float, absent_share: float) -> bool:
    up = set(facts.machines.up_at(time))
    awaited = set(range(facts.peers)) - set(_known_retired(facts, up, time))
    return len(up) >= facts.majority and len(awaited - up) <= int(len(awaited) * absent_share)


def _known_retired(facts: Facts, up: set[int], time: float) -> Iterator[int]:
    """An accepted retirement was synced on a majority. Some peer that is up must still have it."""
    for call in facts.answered("retire"):
        kept = sum(facts.machines.disk_keeps(peer, call.begin, call.end, time) for peer in up)
        if call.end <= time and kept > facts.peers - facts.majority:
            yield int(call.argument)


def is_lost(facts: Facts, peer: int, first: float, last: float, at: float) -> bool:
    """Whether what the peer synced from `first` to `last` may be gone. An old disk that is newer has lost nothing."""
    return facts.retired.get(peer, inf) <= at or not facts.machines.disk_keeps(peer, first, last, at)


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
    yield facts.retired.get(peer, inf), inf
