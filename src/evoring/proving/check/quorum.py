"""When a ring must be able to vote and to read its best, and when it may have lost what a majority had synced.

An absent machine has lost nothing. A disk is lost once it has come back empty, old or damaged, or an operator has
retired its peer.
"""

from collections.abc import Container, Iterable, Iterator
from itertools import pairwise
from math import inf
from operator import attrgetter

from evoring.peer.membership import peerset
from evoring.peer.membership.peerset import PeerSet
from evoring.proving.check.facts import Facts
from evoring.proving.check.machines import Process
from evoring.proving.check.repairs import repaired
from evoring.proving.check.spread import is_spread, only_zone
from evoring.proving.history import Event


def can_vote(facts: Facts, time: float) -> bool:
    """Whether a majority is up. That is enough to stop the run and to retire a peer."""
    return facts.is_majority([peer for peer in range(facts.peers) if _is_up(facts, peer, time)], time)


def can_read(facts: Facts, time: float) -> bool:
    """Whether a majority is sure of the best, or must soon be. Else any absent voter may be the last to know it."""
    if is_sure(facts, time):
        return True
    up = {peer for peer in range(facts.peers) if _is_up(facts, peer, time)}
    awaited = _voters(facts, time) - peerset.of(_known_retired(facts, up, time))
    return facts.is_majority(up, time) and up.issuperset(facts.places(_keepers(facts, time) | awaited, time))


def is_sure(facts: Facts, time: float, among: Container[int] | None = None) -> bool:
    keepers = (peer for peer in facts.places(_keepers(facts, time), time) if among is None or peer in among)
    up = (process for peer in keepers if (process := _is_up(facts, peer, time)))
    return facts.is_majority({process.peer for process in up if has_earned(facts, process, "sure", time)}, time)


def _is_up(facts: Facts, peer: int, time: float) -> Process | None:
    """Under the id that the ring counts, which a peer that has been removed may have left behind.

    One that has no config on its disk takes up its id only after the check of its fitness, which has a time limit.
    """
    process = facts.machines.running(peer, time, time)
    if process and "applying" in process.events:
        began = process.first("fitness_checking")
        if began <= time < process.first("fitness_verified", "boot") and time < facts.checked_by(peer, began):
            return None
    config = facts.epochs.at(time)
    counted = config.everyone | peerset.unpack(config.previous_voters)
    return process if process and process.id is not None and process.id in counted else None


def _voters(facts: Facts, time: float) -> PeerSet:
    electorates = facts.epochs.electorates(time)
    return electorates[0] | electorates[-1]


def _keepers(facts: Facts, time: float) -> PeerSet:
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


def may_have_lost_all_copies(facts: Facts, time: float, since: float = -inf) -> bool:
    """Of anything, in the span: as many disks as the ring then kept copies were lost, with no time for repair.

    Disks of one zone are never enough, while everything had to have a copy outside it.
    """
    losses = [(peer, gone, repaired(facts, known)) for peer, gone, known in lost_disks(facts) if since < known <= time]
    befores = ((each.time, facts.epochs.before(each.config)) for each in facts.epochs.decided.values())
    small = [
        (len(old.staying), at, repaired(facts, at)) for at, old in befores if 0 < len(old.staying) < facts.setup.copies
    ]
    for _, moment, _ in losses:
        kept = [facts.setup.copies, len(facts.epochs.at(moment).staying) or facts.setup.copies]
        kept += [copies for copies, grown, until in small if grown <= moment <= until]
        lost = {peer: begin for peer, begin, end in sorted(losses, reverse=True) if begin <= moment <= end}
        zone = only_zone(facts, lost)
        if len(lost) >= min(kept) and not (zone and is_spread(facts, zone, min(lost.values()), moment)):
            return True
    return False


def lost_disks(facts: Facts) -> Iterator[tuple[int, float, float]]:
    """Each place, from when its disk was out of use until it was clear that the disk was lost."""
    for peer, processes in enumerate(facts.machines.of_peer):
        for process, successor in pairwise(processes):
            if successor.launch.disk != "intact":
                yield peer, min(process.end, successor.begin), successor.begin
        for process in processes:
            yield from ((peer, each.time, each.time) for each in process.events.get("disk_rebuilt", ()))
            if facts.machines.has_twin(process) and process.end < inf:
                yield peer, process.end, process.end
        retired = (facts.retired[id] for id in facts.ids.during(peer, -inf, inf) if id in facts.retired)
        absent = (time for time in facts.started_anew if not facts.machines.running(peer, time, time))
        taken = (each.first("boot") for each, place in facts.stand_ins.items() if place == peer)
        for time in (*retired, *absent, *taken):
            if ends := [each.end for each in processes if each.begin <= time]:
                yield peer, min(ends[-1], time), time


def first_loss(facts: Facts) -> float:
    """The first moment at which most agreed voters had lost their disks, or been retired, and not caught up.

    The standing order alone cannot bring that about, or two sides that retire each other would excuse themselves.
    """
    ordered = {event.fields["peer"] for event in facts.events("retired") if "by" in event.fields}
    own_doing = {facts.retired[id] for id in ordered}
    spans = [list(_blank_spans(facts, peer)) for peer in range(facts.peers)]
    for time in sorted({begin for own in spans for begin, _ in own}):
        open_spans = [(peer, begin) for peer, own in enumerate(spans) for begin, end in own if begin <= time <= end]
        if all(begin in own_doing for _, begin in open_spans):
            continue
        blank = [peer for peer, _ in open_spans]
        before = time - facts.skew_s - 0.001
        if any(voters and facts.is_majority(blank, before, [voters]) for voters in facts.epochs.electorates(before)):
            return time
    return inf


def awaits_an_operator(facts: Facts, time: float) -> bool:
    """Most voters have come back on disks that they can tell are lost, and no `recover` has been answered since.

    Those that are retired and down count with them.
    """
    since = max(
        (call.end for call in facts.answered("recover") if call.argument == "True" and call.end <= time), default=-inf
    )
    founded = min((each.time for each in facts.epochs.decided.values()), default=inf)
    shown = ("empty", "damaged", *["old"] * facts.setup.restores_show)

    def missed_the_start(before: Process, life: Process) -> bool:
        """A peer has an empty disk if it crashed before it heard of the start, or its backup is older than its id."""
        joined = min(each.first("boot") for each in facts.machines.of_peer[life.peer])
        since = max(founded, joined) if joined < life.begin else founded
        if life.launch.disk == "old" and (life.launch.copied_at or -inf) < since < life.begin:
            return True
        return before.first("applying") < founded < life.begin and "boot" not in before.events

    def is_lost_then(lives: list[Process]) -> bool:
        blank = (new.begin for old, new in pairwise(lives) if new.launch.disk in shown or missed_the_start(old, new))
        lost = max((begin for begin in blank if begin <= time), default=-inf)
        return since < lost and all(each.first("sure") > time for each in lives if each.begin >= lost)

    lost = [peer for peer, lives in enumerate(facts.machines.of_peer) if is_lost_then(lives)]
    voting = _voters(facts, time)
    retired = facts.places(voting - facts.unretired(voting, time), time) if lost else []
    lost = list({*lost, *(peer for peer in retired if not _is_up(facts, peer, time))})
    return any(voters and facts.is_majority(lost, time, [voters]) for voters in facts.epochs.electorates(time))


def low_points(facts: Facts, since: float, until: float) -> list[float]:
    """When the ring may have held least. A disk from a backup can bring back what had been lost everywhere."""
    restored = (process.begin for process in facts.machines.processes if process.launch.disk == "old")
    return [until, *(time - 0.001 for time in restored if since < time <= until)]


def _blank_spans(facts: Facts, peer: int) -> Iterator[tuple[float, float]]:
    processes = facts.machines.of_peer[peer]
    for index, (process, successor) in enumerate(pairwise(processes), 1):
        if successor.launch.disk != "intact":
            yield min(process.end, successor.begin), min(each.first("sure") for each in processes[index:])
    yield from ((each.first("boot"), each.first("sure")) for each in facts.stand_ins if each.peer == peer)
    for id in (id for id in facts.ids.during(peer, -inf, inf) if id in facts.retired):
        newcomers = (each for each in processes if each.id != id and each.begin > facts.retired[id])
        yield facts.retired[id], min((each.first("sure") for each in newcomers), default=inf)
