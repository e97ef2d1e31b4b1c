"""What the disks hold at the audit: enough copies, on more than one machine, spread evenly and within the budget."""

import math
from collections import Counter, defaultdict
from collections.abc import Iterator

from evoring.peer.membership.config import KEYS
from evoring.proving.check.conditions import HARMLESS
from evoring.proving.check.facts import QUIET_S, Facts
from evoring.proving.check.island_holders import STATE_COPIES
from evoring.proving.check.verdict import Breach, Verdict, verdict
from evoring.proving.history import GivenUp, Holdings, Listing, Unmatched

MOST_SHARES = 3
MOST_SHARES_FOR_A_ZONE = 5  # outside a zone that has over three quarters of the peers, as P9 allows
# The two sides of a partition may each spend a segment's budget, and a few entries may be on their way out.
MOST_BUDGETS = 2
SPARE_ENTRIES = 4


def check_storage(facts: Facts) -> Verdict:
    disks = facts.history.all(Holdings)
    kinds = (_too_few_copies, _on_one_machine, _swamped, _over_budget, _unmatched, _needlessly_given_up)
    entries = max((len(listing.candidates) for listing in facts.history.all(Listing)), default=0)
    return verdict(
        "storage",
        "copies are restored, spread over machines and within budget",
        (breach for kind in kinds if disks for breach in kind(facts, disks)),
        exercised=bool(disks),
        summary=f"{entries:,} entries audited on {len(disks):,} disks",
    )


def _unmatched(facts: Facts, disks: list[Holdings]) -> Iterator[Breach]:
    for each in facts.history.all(Unmatched):
        what = f"names {each.missing} bundles that it lacks" if each.missing else f"keeps {each.leaked} unnamed bundles"
        yield facts.breach(each.time, each.peer, what)


def _needlessly_given_up(facts: Facts, disks: list[Holdings]) -> Iterator[Breach]:
    for each in facts.history.all(GivenUp):
        span = each.time - QUIET_S, each.time
        for holder in sorted(set(each.holders).intersection(facts.members(each.time))):
            if facts.serving(holder, *span) and facts.reachable(each.peer, holder, *span):
                yield facts.breach(each.time, each.peer, f"gave up {each.id}, though peer {holder} had its bundle")


def _entry_holders(facts: Facts, disks: list[Holdings]) -> dict[str, list[int]]:
    """Of what is listed. Any other entry is below the floor and may be let go, or else P1 or P8 misses it."""
    holders: dict[str, list[int]] = {id: [] for each in facts.history.all(Listing) for id, _ in each.candidates}
    for disk in disks:
        for id in filter(holders.__contains__, disk.ids):
            holders[id].append(disk.peer)
    return holders


def _sees_every_disk(facts: Facts, disks: list[Holdings]) -> bool:
    return {disk.peer for disk in disks} >= set(facts.machines.up_at(facts.mark("audit")))


def _too_few_copies(facts: Facts, disks: list[Holdings]) -> Iterator[Breach]:
    time = disks[0].time
    if not _sees_every_disk(facts, disks):
        yield Breach(time, (), f"the audit saw only the disks of peers {sorted(disk.peer for disk in disks)}")
        return
    due = min(facts.copies_due(time), sum(bool(facts.serving(disk.peer, time, time)) for disk in disks))
    for id, holders in _entry_holders(facts, disks).items():
        if len(holders) < due:
            yield Breach(time, tuple(holders), f"{id} is on the disks of peers {holders}; {due} copies are due")


def _on_one_machine(facts: Facts, disks: list[Holdings]) -> Iterator[Breach]:
    """Not if one machine has nearly all the peers: the few others could not hold a copy of everything."""
    host = facts.machines.host
    elsewhere = len(disks) - max(Counter(host(disk.peer) for disk in disks).values())
    copies = min(facts.setup.copies, STATE_COPIES)
    if copies < 2 or elsewhere * (MOST_SHARES - 1) * copies < len(disks) or not _sees_every_disk(facts, disks):
        return
    for what, holders in holders_of_everything(facts, disks).items():
        if len(set(map(host, holders))) == 1:
            yield Breach(disks[0].time, tuple(holders), f"{what} is on one machine only, with peers {holders}")


def holders_of_everything(facts: Facts, disks: list[Holdings]) -> dict[str, list[int]]:
    """Of each entry, and of each working member's state."""
    own = ((facts.ids.at(disk.peer, disk.time), disk) for disk in disks)
    working = {id for id, disk in own if id in disk.states and id not in facts.retired}
    states = defaultdict(list)
    for disk in disks:
        for owner in working.intersection(disk.states):
            states[f"the state of peer {owner}"].append(disk.peer)
    return _entry_holders(facts, disks) | states


def _swamped(facts: Facts, disks: list[Holdings]) -> Iterator[Breach]:
    """Spare copies outlast a fault for a while, so this is judged only where no peer has stood in for another."""
    has_failed = any(process.exit for process in facts.machines.processes)
    is_harmed = any(each.fault.kind not in HARMLESS for each in facts.conditions.all)
    if has_failed or is_harmed or facts.epochs.have_moved_copies:
        return
    segments = {id: facts.segment(id, disk.time) for disk in disks for id in disk.ids}
    # The first results all become entries, and come from the segments whose owners were first to grant claims.
    entries = Counter(segments.values())
    spans = facts.epochs.at(disks[0].time).spans
    expected = {at: len(segments) * ((end - begin) % KEYS or KEYS) / KEYS for (begin, end), at in spans.items()}
    share = len(segments) * facts.setup.copies / len(disks)
    setup = facts.setup
    largest = Counter(setup.zones[disk.peer] for disk in disks if setup.zones).most_common(1)
    mean_slots = sum(setup.slots_of(disk.peer) for disk in disks) / len(disks)
    for disk in disks:
        is_needed = any(setup.zones[disk.peer] != zone and size > 3 / 4 * len(disks) for zone, size in largest)
        most = MOST_SHARES_FOR_A_ZONE if is_needed else MOST_SHARES
        # A count strays from its mean by about its square root.
        held = sum(expected[segments[id]] / entries[segments[id]] for id in disk.ids)
        if held > most * share + 3 * math.sqrt(most * share):
            yield facts.breach(
                disk.time, disk.peer, f"holds {held:.0f} entries, if ids were even; its share is {share:.0f}"
            )
        states = STATE_COPIES * max(1.0, setup.slots_of(disk.peer) / mean_slots)
        if (others := len(set(disk.states) - {facts.ids.at(disk.peer, disk.time)})) > most * states:
            yield facts.breach(disk.time, disk.peer, f"holds {others} peers' islands; its share is {states:.3g}")


def _over_budget(facts: Facts, disks: list[Holdings]) -> Iterator[Breach]:
    """However long the search improves. An aged ring may have been given more than its budget."""
    weights_bytes, time = facts.setup.weights_bytes + facts.setup.bundle_bytes, disks[0].time
    disk_mb = max(facts.values_of("archive.disk_mb", facts.setup.archive_disk_mb))
    # What is archived stays, however far the ring shrinks.
    shrunk = max(len(each.spans) for each in facts.epochs.during(facts.began, time)) / max(
        1, len(facts.epochs.at(time).spans)
    )
    for disk in () if facts.setup.aged else disks:
        segments = max(len({facts.segment(id, time) for id in disk.ids}), min(facts.setup.copies, len(disks)))
        budget_bytes = segments * shrunk * facts.segment_bytes(disk_mb, time)
        if (len(disk.ids) - segments * SPARE_ENTRIES) * weights_bytes > MOST_BUDGETS * budget_bytes:
            used = f"{len(disk.ids) * weights_bytes:,} bytes of {segments} segments"
            yield facts.breach(disk.time, disk.peer, f"holds {used}, whose budget is {budget_bytes:,.0f}")
