"""P9, the loss of one zone with its disks loses nothing that was acknowledged, and at most 15 s of anything else.

Most of it is in the other checks, since `may_have_lost_all_copies` is never true of one zone. This one also demands
that copies span zones before any is lost, and that cutting zones off can neither shrink the ring nor finish it twice.
"""

from collections import defaultdict
from collections.abc import Collection, Iterator
from functools import cache, partial
from math import inf
from operator import attrgetter

from evoring.peer.membership.config import Config, Phase
from evoring.proving.check.archive import acknowledgements
from evoring.proving.check.departures import by_standing_order, is_lone
from evoring.proving.check.facts import QUIET_S, SETTLE_S, Facts
from evoring.proving.check.finish import in_reach_of
from evoring.proving.check.island_holders import STATE_COPIES
from evoring.proving.check.leaders import absent
from evoring.proving.check.lineage import broken_from
from evoring.proving.check.machines import Process
from evoring.proving.check.quorum import lost_at_once, lost_disks
from evoring.proving.check.repairs import REPAIR_S, repaired
from evoring.proving.check.restarts import FRESH_S
from evoring.proving.check.spread import has_room_outside, is_spread, only_zone
from evoring.proving.check.storage import holders_of_everything
from evoring.proving.check.verdict import Breach, Verdict, verdict
from evoring.proving.check.work import held
from evoring.proving.history import Call, Holdings, Listing

NAME, TITLE = "P9", "the loss of one zone loses nothing"


def check_zones(facts: Facts) -> Verdict:
    if len(set(facts.setup.zones)) < 2:
        return verdict(NAME, TITLE, (), exercised=False, summary="no zones")
    losses = Losses(facts)
    breaches = [
        *_acknowledged_in_one_zone(facts),
        *audited_in_one_zone(facts),
        *losses.entries(),
        *losses.leaders(),
        *(breach for process in losses.processes for breach in losses.islands(process)),
        *_second_zones(facts),
        *_second_finishes(facts),
    ]
    lost = losses.whole_zones()
    return verdict(
        NAME,
        TITLE,
        breaches,
        exercised=lost > 0 and bool(facts.history.all(Listing)),
        summary=f"{lost} zones lost with no excuse; the islands of {losses.judged:,} peers judged",
    )


def _acknowledged_in_one_zone(facts: Facts) -> Iterator[Breach]:
    for of_id in acknowledgements(facts, leaders_too=True).values():
        for each in of_id:
            if not (zone := only_zone(facts, each.holders)) or each.time >= broken_from(facts):
                continue
            span = each.time - QUIET_S, each.time
            if facts.serving(each.peer, *span) and has_room_outside(facts, zone, *span):
                message = f"acknowledged {each.id} with holders {list(each.holders)}, who are all in {zone}"
                yield facts.breach(each.time, each.peer, message)


def audited_in_one_zone(facts: Facts) -> Iterator[Breach]:
    disks, audit = facts.history.all(Holdings), facts.mark("audit")
    has_room = cache(lambda zone: has_room_outside(facts, zone, audit - QUIET_S, audit))
    for what, holders in holders_of_everything(facts, disks).items() if disks and not facts.started_anew else ():
        if (zone := only_zone(facts, holders)) and has_room(zone):
            yield Breach(disks[0].time, tuple(holders), f"{what} is in {zone} only, with peers {holders}")


class Losses:
    """The processes whose disks were lost while everything had to have a copy outside their zone."""

    def __init__(self, facts: Facts) -> None:
        self._facts = facts
        self._all = [(peer, gone, repaired(facts, known)) for peer, gone, known in lost_disks(facts)]
        self._audit = facts.mark("audit")
        was_spread = cache(lambda zone, time: is_spread(facts, zone, time, time))
        ends = {(peer, gone) for peer, gone, _ in self._all}
        self.processes = [
            each
            for each in facts.machines.processes
            if (each.peer, each.end) in ends
            and each.exit is not None
            and each.exit.how in ("kill", "power_loss")
            and not facts.machines.has_twin(each)
            and was_spread(facts.setup.zones[each.peer], each.end)
        ]
        self.judged = 0
        self._is_judged = self._audit < inf and not facts.started_anew

    def _elsewhere(self, process: Process) -> set[int]:
        """The places in other zones whose disks were lost too, with no time for repair in between."""
        zones, end = self._facts.setup.zones, process.end
        until = max(until for peer, gone, until in self._all if (peer, gone) == (process.peer, end))
        return {peer for peer, a, b in self._all if zones[peer] != zones[process.peer] and a <= until and end <= b}

    def whole_zones(self) -> int:
        """Of how many they are most of the members."""
        facts, struck = self._facts, defaultdict(list)
        for process in self.processes:
            struck[facts.setup.zones[process.peer]].append(process.end)
        had = (len(_zones(facts, facts.epochs.at(min(ends)), min(ends))[zone]) for zone, ends in struck.items())
        return sum(2 * len(ends) > members for ends, members in zip(struck.values(), had, strict=True))

    def entries(self) -> Iterator[Breach]:
        """Whoever held them, if every disk that the run has lost is one of these."""
        facts, places = self._facts, [peer for peer, _, _ in self._all]
        zone, known = only_zone(facts, places), {(each.peer, each.end) for each in self.processes}
        if not (self._is_judged and zone and all((peer, gone) in known for peer, gone, _ in self._all)):
            return
        for listing in (each for each in facts.history.all(Listing) if not each.unreachable):
            listed = dict(listing.candidates)
            for id, of_id in acknowledgements(facts).items():
                if id not in listed and (first := of_id[0]).time < min(each.end for each in self.processes):
                    message = f"{id} was acknowledged at {facts.when(first.time)}, and lost with {zone}"
                    yield Breach(listing.time, first.holders, message)

    def leaders(self) -> Iterator[Breach]:
        facts = self._facts
        alone = [each for each in self.processes if self._is_judged and not self._elsewhere(each)]
        made = (each for process in alone for each in process.evaluations if each.end < process.end - FRESH_S)
        owed = [each for each in made if each.fitness is not None and each.kind != "submitted"]
        owed.sort(key=facts.score, reverse=True)
        # A leader that outlasted this loss may have gone with a later one, which P8 judges.
        if not owed or not only_zone(facts, (peer for peer, _, _ in self._all)):
            return
        for call in (call for call in facts.answered("top") if call.begin >= self._audit > facts.finished_at):
            for missed in list(absent(facts, call, owed))[:1]:
                message = (
                    f"lacks {missed.id} in its top, which peer {missed.peer} had found over 15 s before it was lost"
                )
                yield facts.breach(call.end, call.peer, message)

    def islands(self, process: Process) -> Iterator[Breach]:
        """They live on in a restart under the same id, or with a peer that adopts them."""
        facts, id = self._facts, process.id
        due = sum(each.end < process.end - FRESH_S for each in process.evaluations)
        later = [each for each in facts.machines.lives_of(process) if each.begin > process.begin]
        reports = [report for each in later for report in each.events.get("restart", ())]
        adoptions = [event for event in facts.events("adopted") if event.fields["peer"] == id]
        gone = (each.time for each in facts.epochs.decided.values() if id is not None and each.config.is_former(id))
        settled = min([*(report.time for report in reports), *gone], default=inf)
        until = settled + QUIET_S
        if not due or not self._is_judged or until > self._audit or self._may_lack_a_holder(process, until):
            return
        self.judged += 1
        if (kept := max((held(each, process) or 0 for each in (*reports, *adoptions)), default=0)) < due:
            since = facts.when(process.evaluations[kept].end)
            message = f"was lost at {facts.when(process.end)}, and nobody has its islands as they were at {since}"
            yield facts.breach(settled, process.peer, message)

    def _may_lack_a_holder(self, process: Process, until: float) -> bool:
        """In a large ring some disk elsewhere is always being lost. That matters only if it may have held these."""
        facts, lost = self._facts, self._elsewhere(process)
        for time in (process.end - back_s for back_s in (0.001, FRESH_S, REPAIR_S)) if lost else ():
            rule = facts.islands_rule(process, time, STATE_COPIES)
            holders = facts.holders(rule, time, partial(facts.machines.running, begin=time, end=time))
            has_left = (each.first("left") < until for peer in holders for each in facts.machines.of_peer[peer])
            if lost.intersection(holders) or any(has_left):
                return True
        return False


def _second_zones(facts: Facts) -> Iterator[Breach]:
    """Once the standing order has retired most of a zone, it retires nobody from another of which most are absent.

    That lasts until the first is back or replaced, or an operator gives the order again.
    """
    orders = [event for event in by_standing_order(facts) if event.time < broken_from(facts)]
    ordered = {event.fields["peer"] for event in orders}
    given_up: dict[str, float] = {}  # until when
    for time, config, decider in facts.epochs.decided.values():
        before = facts.epochs.before(config)
        for zone, ids in _zones(facts, before, time).items() if ordered and before.everyone - config.everyone else ():
            if 2 * len(ordered.intersection(ids) - config.by_id.keys()) <= len(ids) or is_lone(before, ids):
                continue
            if not before.staying - config.everyone:
                continue  # all had said that they were leaving, so no split was taken for a loss
            asked = {id for call in facts.calls("retire", "recover") if call.begin <= time for id in _named(call, ids)}
            if not asked and time < broken_from(facts):  # its orders may be older than the first zone's loss
                for first in (name for name, until in given_up.items() if name != zone and time < until):
                    yield facts.breach(time, decider, f"removed {zone} by the standing order, as well as {first}")
            went = _last_in_reach(facts, decider, facts.places(set(ids) - config.by_id.keys(), time, before), time)
            size = _former_size(facts, before, max([went, *given_up.values()]), time)  # nobody replaces two zones
            given_up[zone] = until = _replaced_at(facts, zone, before, size, time)
            for event in (event for event in orders if time <= event.time < until):
                is_unaware = facts.known_at(event.peer, event.time).epoch < config.epoch
                voters = facts.places(config.voters, time)
                if is_unaware and 2 * lost_at_once(facts, voters, time, time, event.time) > len(voters):
                    continue  # most of those who had given up the first zone have lost their disks at once
                id, heard = event.fields["peer"], in_reach_of(facts, event.peer, event.time)
                for other, members in _zones(facts, then := facts.epochs.at(event.time - 0.001), event.time).items():
                    if len(members) == len(then.members) and id not in then.staying | then.voters:
                        continue  # it had resigned, from a ring that has no other zone to shrink to
                    away = sum(place not in heard for place in facts.places(members, event.time))
                    if other != zone and id in members and 2 * away > len(members) and not is_lone(then, members):
                        message = f"was retired with {other} by the standing order, which had already given up {zone}"
                        yield facts.breach(event.time, facts.ids.place_of(id, event.time), message)


def _named(call: Call, ids: list[int]) -> set[int]:
    """Those of them that the operator may have given up."""
    return set(ids).intersection(call.ids if call.operation == "retire" else ids)


def _zones(facts: Facts, config: Config, time: float) -> dict[str, list[int]]:
    """By the places of its members, and not by the labels in it."""
    zones = defaultdict(list)
    for id, place in zip(config.everyone, facts.places(config.everyone, time, config), strict=True):
        zones[facts.setup.zones[place] if place >= 0 else ""].append(id)
    return zones


def _last_in_reach(facts: Facts, peer: int, places: Collection[int], time: float) -> float:
    def is_in_reach(at: float) -> bool:
        near = (other for side in facts.conditions.sides(at) if peer in side for other in side.intersection(places))
        return any(facts.machines.running(other, at, at) for other in near)

    return next((at for at in (time, *reversed(facts.changes)) if at <= time and is_in_reach(at - 0.001)), time)


def _former_size(facts: Facts, before: Config, since: float, retired_at: float) -> int:
    """Of the ring, without its growth since then. A zone may be replaced before it is retired."""
    since += facts.skew_s + 0.001
    return min(len(before.staying), len((facts.epochs.at(since) if since < retired_at else before).staying))


def _replaced_at(facts: Facts, zone: str, before: Config, ring_size: int, since: float) -> float:
    had = len(_zones(facts, before, since)[zone])
    given = (call for call in facts.calls("configure") if "members.retire_after_s" in call.argument)
    times = [max(call.begin, since) for call in given if call.end > since - SETTLE_S]
    for time, config, _ in (each for each in facts.epochs.decided.values() if each.config.epoch > before.epoch):
        if 2 * len(_zones(facts, config, time)[zone]) > had or len(config.staying) >= ring_size:
            times.append(time)
    return min(times, default=inf) - facts.skew_s


def _second_finishes(facts: Facts) -> Iterator[Breach]:
    decided = sorted(facts.epochs.decided.values(), key=attrgetter("time"))
    first: dict[int, float] = {}  # by continuation
    for time, config, decider in (each for each in decided if each.time < broken_from(facts)):
        if config.phase == Phase.FINISHED and facts.epochs.before(config).phase != Phase.FINISHED:
            if config.continuation in first:
                message = f"finished the run, which had already finished at {facts.when(first[config.continuation])}"
                yield facts.breach(time, decider, message)
            first.setdefault(config.continuation, time)
