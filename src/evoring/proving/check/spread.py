"""When everything must have had a copy outside a zone, so that the loss of that zone excuses nothing (P9).

This follows from the promise and the recorded faults alone, and not from how the ring places its copies.
"""

from collections.abc import Iterable
from math import inf

from evoring.proving.check.conditions import HARMLESS
from evoring.proving.check.facts import SETTLE_S, Facts
from evoring.proving.check.repairs import REPAIR_S, repaired

# Fewer of the peers than this, outside a zone, have no room for a copy of all that is inside it.
LEAST_SHARE_OUTSIDE = 0.1


def only_zone(facts: Facts, places: Iterable[int]) -> str | None:
    """The zone that has them all, if there is one."""
    zones = {facts.setup.zones[peer] for peer in places if peer >= 0} if facts.setup.zones else set()
    return zones.pop() if len(zones) == 1 else None


def has_room_outside(facts: Facts, zone: str, begin: float, end: float) -> bool:
    """Throughout the span no link was bad, nor any disk in the zone, and enough members outside were up and well."""
    conditions, zones, configs = facts.conditions, facts.setup.zones, facts.epochs.during(begin, end)
    if facts.setup.copies < 2 or any(conditions.on_links(begin, end)):
        return False
    if not all(conditions.well(peer, begin, end) for peer in range(facts.peers) if zones[peer] == zone):
        return False
    staying = configs[0].staying
    for config in configs[1:]:
        staying &= config.staying
    needed = max(1, LEAST_SHARE_OUTSIDE * max(len(config.staying) for config in configs))
    for peer in facts.places(facts.unretired(staying, end), begin):
        process = facts.machines.running(peer, begin, end) if zones[peer] != zone else None
        if process and process.first("boot") <= begin and not facts.machines.has_twin(process):
            needed -= conditions.well(peer, begin, end)
            if needed <= 0:
                return True
    return False


def is_spread(facts: Facts, zone: str, begin: float, end: float) -> bool:
    """Whether, throughout the span, the ring had also had the time to spread what an earlier fault had confined."""
    started = next((event.time for event in facts.events("started")), inf)
    troubles = (each for each in facts.conditions.all if each.fault.kind not in HARMLESS)
    if begin < started + SETTLE_S or any(each.begin < begin < repaired(facts, each.end) for each in troubles):
        return False
    return has_room_outside(facts, zone, max(begin - REPAIR_S, started + 1), end)
