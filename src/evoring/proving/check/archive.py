"""P1, an acknowledged candidate survives, and P3, it appears once.

The checker cannot see who holds a candidate, so it works out who must. The acknowledged holders do. And since the
promise allows a loss only when all holders fail within 30 s, any holder that then stays well for 30 s must have
supplied the first live peers from the key. A candidate may be missing only if none of those disks is there to ask.
"""

from collections import Counter
from collections.abc import Iterator
from itertools import islice, takewhile, tee
from typing import NamedTuple

from evoring.peer.membership.holders import Rule
from evoring.proving.check.conditions import CANNOT_SAVE, MILD, REPAIRABLE, Limits
from evoring.proving.check.facts import SETTLE_S, Facts
from evoring.proving.check.lineage import are_apart
from evoring.proving.check.lost_entries import miscounted
from evoring.proving.check.machines import Process
from evoring.proving.check.quorum import low_points, may_have_lost_all_copies
from evoring.proving.check.verdict import Breach, Verdict, verdict
from evoring.proving.history import Call, Listing

WINDOW_S = 30.0


class Acknowledgement(NamedTuple):
    time: float
    peer: int
    id: str
    fitness: float
    holders: tuple[int, ...]


class Copy(NamedTuple):
    """A peer synced the candidate at some moment from `first` to `last`."""

    peer: int
    first: float
    last: float


def acknowledgements(facts: Facts, *, leaders_too: bool = False) -> dict[str, list[Acknowledgement]]:
    """By id, earliest first. With `leaders_too`, also those that say only that an entry has its copies."""
    found = [Acknowledgement(c.end, c.peer, *c.candidates[0], c.holders) for c in facts.answered("submit")]
    for event in (*facts.events("archived"), *(facts.events("replicated") if leaders_too else ())):
        id, fitness, holders = (event.fields[name] for name in ("id", "fitness", "holders"))
        found.append(Acknowledgement(event.time, event.peer, id, fitness, tuple(holders)))
    by_id: dict[str, list[Acknowledgement]] = {}
    for acknowledgement in sorted(found):
        time, peer, id, _, holders = acknowledgement
        places = tuple(facts.places(dict.fromkeys(holders), time, facts.known_at(peer, time)))
        by_id.setdefault(id, []).append(acknowledgement._replace(holders=places))
    return by_id


def check_survival(facts: Facts) -> Verdict:
    by_id = acknowledgements(facts)
    everything = [each for of_id in acknowledgements(facts, leaders_too=True).values() for each in of_id]
    for shown in _shown_as_archived(facts):
        if shown.id not in by_id or shown.time + facts.skew_s < by_id[shown.id][0].time:
            by_id.setdefault(shown.id, []).insert(0, shown)
    losses = [*_missing_from_listings(facts, by_id), *_missing_from_reads(facts, by_id)]
    breaches = [*_too_few_holders(facts, everything), *(breach for _, breach in losses if breach)]
    breaches += miscounted(facts, {id: (of_id[0].time, of_id[0].peer) for id, of_id in by_id.items()})
    last_failure = [max((p.exit.time for p in own if p.exit), default=0.0) for own in facts.machines.of_peer]
    audit = facts.mark("audit")
    tested = sum(
        any(each.time < last_failure[peer] < audit for each in of_id for peer in each.holders)
        for of_id in by_id.values()
    )
    excused = len({id for id, breach in losses if not breach})
    return verdict(
        "P1",
        "an acknowledged candidate survives",
        breaches,
        exercised=tested > 0 and bool(facts.history.all(Listing)),
        summary=f"{len(by_id):,} acknowledged; {tested:,} had a holder fail; {excused:,} missed with every copy gone",
    )


def _shown_as_archived(facts: Facts) -> Iterator[Acknowledgement]:
    """Such an answer does not say whose disks vouch for it."""
    for call in facts.answered("get", "top", "page"):
        fitness = dict(call.candidates)
        yield from (Acknowledgement(call.end, call.peer, id, fitness[id], ()) for id in call.archived)


def _too_few_holders(facts: Facts, everything: list[Acknowledgement]) -> Iterator[Breach]:
    """A ring of fewer than three keeps fewer, and a peer may not have heard yet that it has grown."""
    for each in (each for each in everything if len(set(each.holders)) < facts.setup.copies):
        process = facts.machines.running(each.peer, each.time, each.time)
        followed = facts.epochs.followed(process) if process else ()
        known = [config for time, config in followed if each.time - SETTLE_S < time <= each.time]
        known += [facts.epochs.known(process, each.time - SETTLE_S)] if process else []
        configs = [facts.epochs.at(each.time), *(config for config in known if config.epoch)]
        if _disks(facts, each) < (due := min(facts.copies_due(each.time, config) for config in configs)):
            message = f"acknowledged {each.id} with holders {list(each.holders)}; {due} distinct ones are due"
            yield facts.breach(each.time, each.peer, message)


def _disks(facts: Facts, acknowledgement: Acknowledgement) -> int:
    """A twin has a disk of its own, and another id if both waited for a start."""
    time, holders = acknowledgement.time, Counter(acknowledgement.holders)
    there = Counter(each.peer for each in facts.machines.processes if each.begin <= time < each.end)
    return sum(min(times, there[peer] or 1) for peer, times in holders.items())


def _missing_from_listings(
    facts: Facts, by_id: dict[str, list[Acknowledgement]]
) -> Iterator[tuple[str, Breach | None]]:
    for listing in facts.history.all(Listing):
        listed = dict(listing.candidates)
        begin = min(facts.mark("audit"), listing.time)
        for id, of_id in by_id.items():
            owed = [
                a for a in of_id if a.time < begin and (id not in listed or (a.fitness - listed[id]) * facts.sign > 0)
            ]
            if owed:
                what = f"lists it with the worse fitness {listed[id]}" if id in listed else "does not list it"
                yield id, _unexcused(facts, owed, listing.peer, begin, listing.time, listing.unreachable, what)


def _missing_from_reads(facts: Facts, by_id: dict[str, list[Acknowledgement]]) -> Iterator[tuple[str, Breach | None]]:
    for call in facts.calls("get", "weights"):
        if call.status != 404:
            continue
        if owed := [each for each in by_id.get(call.argument, ()) if each.time + facts.skew_s < call.begin]:
            what = f"answered {call.operation} with 404 and {call.unreachable} peers unreachable"
            yield call.argument, _unexcused(facts, owed, call.peer, call.begin, call.end, call.unreachable, what)


def _unexcused(
    facts: Facts, owed: list[Acknowledgement], asked: int, begin: float, end: float, unreachable: int, what: str
) -> Breach | None:
    """A miss is a breach if a disk that must hold the candidate could be reached, or was said to have been."""
    first = owed[0]
    apart = {peer for peer in range(facts.peers) for time in (begin, end) if are_apart(facts, asked, peer, time)}
    is_whole = not unreachable and not apart
    if not first.holders and is_whole and not may_have_lost_all_copies(facts, end):
        message = f"{first.id} was shown as archived at {facts.when(first.time)}; peer {asked} {what}"
        return Breach(end, (asked, first.peer), message)
    for copy in sure_copies(facts, owed, begin, REPAIRABLE):
        if (left := handed_over(facts, copy, end)) is not None:
            may_be_gone = may_have_lost_all_copies(facts, end, since=leaving_since(facts, left))
            if is_whole and not may_be_gone and not _has_lost_its_heirs(facts, left, end):
                message = f"{first.id} was on peer {copy.peer}, which left the ring at {facts.when(left.first('left'))}"
                return Breach(end, (asked, copy.peer), f"{message}; peer {asked} {what}")
            continue
        claimed = unreachable == 0 and not facts.is_given_up(copy.peer, copy.first, end)
        claimed &= copy.peer in facts.members(end)
        # The holder may have been asked at any moment of the call, and a backup may have brought the copy back since.
        is_kept = all(facts.machines.disk_keeps(*copy, time) for time in low_points(facts, begin, end))
        if is_kept and (claimed or facts.reachable(asked, copy.peer, begin, end)):
            if copy.peer in apart:
                continue
            message = (
                f"{first.id} was acknowledged at {facts.when(first.time)} with holders {list(first.holders)}, and the "
                f"disk of peer {copy.peer} must have had it since {facts.when(copy.last)}; peer {asked} {what}"
            )
            return Breach(end, (asked, copy.peer), message)
    return None


def handed_over(facts: Facts, copy: Copy, until: float) -> Process | None:
    """The process that left the ring while it had the copy, and so had others confirm theirs."""
    left = (each for each in facts.machines.of_peer[copy.peer] if copy.last < each.first("left") <= until)
    return next((each for each in left if facts.machines.disk_keeps(*copy, each.first("left"))), None)


def _has_lost_its_heirs(facts: Facts, leaver: Process, until: float) -> bool:
    """One with notice goes though the disks of some that stay are full, and warns of it. The others' were then lost."""
    since, left = leaving_since(facts, leaver), leaver.first("left")
    staying = facts.places(facts.epochs.at(left).staying, left)
    kept = set(staying).difference(facts.disks_lost(since, until))
    were_full = all(facts.conditions.suffers(peer, since + WINDOW_S, left, *CANNOT_SAVE) for peer in kept)
    return "few_copies" in leaver.events and len(kept) < len(staying) and were_full


def leaving_since(facts: Facts, process: Process) -> float:
    """A while before it knew that it was leaving, for it may not have heard of a holder's failure yet."""
    known = facts.epochs.followed(process)
    return next((time for time, config in known if (process.id or 0) not in config.staying), process.begin) - WINDOW_S


def sure_copies(facts: Facts, owed: list[Acknowledgement], until: float, limits: Limits = MILD) -> Iterator[Copy]:
    machines, id = facts.machines, owed[0].id
    evaluated = facts.shown[id][0].end - facts.skew_s if facts.shown[id] else facts.began
    copies = [Copy(peer, evaluated, each.time + facts.skew_s) for each in owed for peer in each.holders]
    yield from copies
    # Who must hold it can change only when a process or a fault begins or ends.
    changes = {time + SETTLE_S for process in machines.processes for time in (process.begin, process.end)}
    changes.update(condition.end + SETTLE_S for condition in facts.conditions.all)
    changes.update(time + SETTLE_S for time in facts.epochs.moves)
    changes.update(each.time + facts.skew_s for each in owed)
    for begin in sorted(time + 0.001 for time in changes if owed[0].time <= time <= until - WINDOW_S):
        end = begin + WINDOW_S
        sources: set[int] = set()
        for copy in copies:
            if copy.peer not in sources and copy.last <= begin and machines.disk_keeps(*copy, end):
                sources.add(copy.peer)
        rule = Rule(facts.segment(id, begin), facts.setup.copies)
        supplied = {
            peer
            for source in sources
            if machines.running(source, begin, end)
            for peer in facts.sure_holders(source, rule, begin, end, limits)
        }
        for peer in sorted(supplied - sources):
            copies.append(Copy(peer, begin, end))
            yield copies[-1]


class SureCopies:
    """Works out `sure_copies` once for all times, and only as far as it is asked. A large ring has many changes."""

    def __init__(self, facts: Facts) -> None:
        self._facts = facts
        self._known: dict[tuple[Acknowledgement, ...], Iterator[Copy]] = {}

    def until(self, owed: list[Acknowledgement], time: float) -> Iterator[Copy]:
        key = tuple(owed)
        self._known[key], copies = tee(self._known.get(key) or sure_copies(self._facts, owed, self._facts.ended))
        yield from islice(copies, sum(len(each.holders) for each in owed))
        yield from takewhile(lambda copy: copy.last <= time + 0.001, copies)


def check_uniqueness(facts: Facts) -> Verdict:
    reads: list[Call | Listing] = [*facts.answered("top", "page"), *facts.history.all(Listing)]
    breaches = []
    for read in reads:
        times = Counter(id for id, _ in read.candidates)
        time, where = (read.end, read.operation) if isinstance(read, Call) else (read.time, "listing")
        breaches += [
            facts.breach(time, read.peer, f"named {id} {n} times in one {where}") for id, n in times.items() if n > 1
        ]
    by_id = acknowledgements(facts, leaders_too=True)
    repeated = sum(len(facts.shown[id]) > 1 or len(of_id) > 1 for id, of_id in by_id.items())
    return verdict(
        "P3",
        "each candidate is in the archive once",
        breaches,
        exercised=bool(reads and by_id),
        summary=f"{len(reads):,} lists read; {repeated:,} entries were evaluated or acknowledged more than once",
    )
