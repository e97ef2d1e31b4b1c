"""When a ring must be able to vote and to read its best, and when it may have lost what a majority had synced.

An absent machine has lost nothing. A disk is lost once it has come back empty, old or damaged, or an operator has
retired its peer.
"""

from collections.abc import Iterable, Iterator
from itertools import pairwise
from math import inf

from evoring.proving.check.facts import Facts


def can_vote(facts: Facts, time: float) -> bool:
    """Whether the peers that are up, if nothing is wrong with them, have or must soon get a voting majority."""
    return has_majority(facts, "voting", time) or _nearly_all_up(facts, time, absent_share=0.1)


def can_read(facts: Facts, time: float) -> bool:
    """The same for a majority that is sure of the best. Without one, any absent peer may be the last to know it."""
    return has_majority(facts, "sure", time) or _nearly_all_up(facts, time, absent_share=0.0)


def has_majority(facts: Facts, event: str, time: float) -> bool:
    up = (facts.machines.running(peer, time, time) for peer in range(facts.peers))
    return sum(process.first(event) <= time for process in up if process) >= facts.majority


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


def _blank_spans(facts: Facts, peer: int) -> Iterator[tuple[float, float]]:
    processes = facts.machines.of_peer[peer]
    for index, (process, successor) in enumerate(pairwise(processes), 1):
        if successor.launch.disk != "intact":
            yield min(process.end, successor.begin), min(each.first("sure") for each in processes[index:])
    yield facts.retired.get(peer, inf), inf


def started_anew(facts: Facts, since: float, after: float, until: float) -> bool:
    """Whether, from `after` to `until`, a ring that had lost nine in ten of its disks of `since` accepted a `start`."""
    return any(
        lost_at_once(facts, range(facts.peers), since, since, call.end) >= facts.peers - facts.peers // 10
        for call in facts.answered("start")
        if after < call.end and call.begin < until
    )
