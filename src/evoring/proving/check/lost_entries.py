"""P1's report of a loss: `lost_entries` is the number of acknowledged entries that no member holds.

`unfound_entries` are those that only a member out of reach can have, so a whole ring has none.
"""

from collections.abc import Iterator, Mapping
from math import inf

from evoring.proving.check.facts import Facts
from evoring.proving.check.lineage import broken_from
from evoring.proving.check.quorum import lost_disks
from evoring.proving.check.verdict import Breach
from evoring.proving.history import Listing

COUNTED_S = 15.0  # the guarantee says about 12 s
SAVED_S = 5.0  # after an acknowledgement, every peer has saved the news

Acknowledged = Mapping[str, tuple[float, int]]  # by id: when first, and by which peer


def miscounted(facts: Facts, acknowledged: Acknowledged) -> Iterator[Breach]:
    yield from _counted_with_every_disk(facts)
    yield from _miscounted_at_the_audit(facts, acknowledged)
    yield from _unfound_in_a_whole_ring(facts)


def _counted_with_every_disk(facts: Facts) -> Iterator[Breach]:
    unreadable = (each.begin for each in facts.conditions.all if each.fault.kind == "unreadable_disk")
    first_loss = min([*(known for _, _, known in lost_disks(facts)), *unreadable], default=inf)
    for call in facts.answered("status"):
        if call.lost_entries and call.end + facts.skew_s < first_loss:
            yield facts.breach(call.end, call.peer, f"counts {call.lost_entries} lost entries, though no disk was lost")


def _unfound_in_a_whole_ring(facts: Facts) -> Iterator[Breach]:
    for call in (each for each in facts.answered("status") if each.unfound_entries):
        since = call.begin - COUNTED_S
        if facts.is_calm(since, call.end) and facts.serving(call.peer, since, call.end):
            yield facts.breach(call.end, call.peer, f"counts {call.unfound_entries} unfound entries, with all in reach")


def _miscounted_at_the_audit(facts: Facts, acknowledged: Acknowledged) -> Iterator[Breach]:
    """Only then does the checker know what the ring holds."""
    audit, listings = facts.mark("audit"), [each for each in facts.history.all(Listing) if not each.unreachable]
    calls = [call for call in facts.answered("status") if call.begin >= audit]
    if not (listings and calls and facts.is_calm(audit - COUNTED_S, listings[-1].time)):
        return
    missing = acknowledged.keys() - {id for each in listings for id, _ in each.candidates}
    is_one_ring = broken_from(facts) == inf
    least = sum(is_one_ring and _is_remembered(facts, *acknowledged[id], audit) for id in missing)
    for call in calls:
        if not least <= call.lost_entries <= len(missing) and facts.serving(call.peer, audit - COUNTED_S, call.end):
            message = f"counts {call.lost_entries} lost entries; {len(missing)} are lost, and members know of {least}"
            yield facts.breach(call.end, call.peer, message)


def _is_remembered(facts: Facts, time: float, peer: int, audit: float) -> bool:
    saved = time + SAVED_S
    return bool(facts.machines.running(peer, time, saved)) and any(
        facts.reachable(peer, member, time, saved) and facts.machines.disk_keeps(member, time, saved, audit)
        for member in facts.members(audit)
        if not facts.is_given_up(member, time, audit)
    )
