"""What the loss of a zone and a wave of notice cost. Only the first of each is measured."""

from collections import Counter, defaultdict
from math import inf

import msgspec

from evoring.proving.check.archive import acknowledgements
from evoring.proving.check.departures import by_standing_order
from evoring.proving.check.facts import QUIET_S, SETTLE_S, Facts
from evoring.proving.check.goodput import Window, earliest_kept, repeats_of_records
from evoring.proving.check.machines import Process
from evoring.proving.check.work import kept_evaluations
from evoring.proving.history import COPIED_ID_BYTES, Copies, Listing, Notice

TOGETHER_S = 1.0
STEP_S = 5.0  # goodput is compared in spans of this length
BEFORE_S = 15.0
NOTICED_FALL = 0.01


class Dip(msgspec.Struct, frozen=True):
    """In the goodput of the peers that were up throughout, against their own in the 15 s before.

    Records come by chance, so the time of their repeats is left out of each span.
    """

    fall: float  # in the worst span
    lasted_s: float  # the spans in which it was over a point lower


class ZoneLoss(msgspec.Struct, frozen=True):
    time: float
    peers: int
    entries: int  # that had their copies before, and were still listed in the audit; 0 if nobody looked at the disks
    copies_restored_s: float | None  # for the last of those; None: not while anyone looked
    retired_late_s: float | None  # from the order's time until the last was no member; None: not all by the order
    dip: Dip | None


class Wave(msgspec.Struct, frozen=True):
    peers: int  # members that had notice
    stayed: int  # of those, the ones that ended without having left
    last_left_s: float | None
    dip: Dip | None


def zone_loss(facts: Facts, window: Window) -> ZoneLoss | None:
    if not (lost := _first_lost_zone(facts, window)):
        return None
    time = min(process.end for process in lost)
    entries, restored_s = _copies_restored(facts, time)
    ids = {process.id for process in lost if process.id in facts.epochs.at(time).by_id}
    is_ordered = ids <= {event.fields["peer"] for event in by_standing_order(facts)}
    gone = (each for each in facts.epochs.decided.values() if each.time > time and ids.isdisjoint(each.config.by_id))
    late_s = next((each.time - time - facts.setup.retire_after_s for each in gone), None) if is_ordered else None
    noticed = min((each.time for each in facts.history.all(Notice) if each.time > time), default=inf)
    return ZoneLoss(time, len(lost), entries, restored_s, late_s, _dip(facts, time, min(noticed, window.end), window))


def wave(facts: Facts, window: Window) -> Wave | None:
    time = min((each.time for each in facts.history.all(Notice) if window.begin <= each.time), default=inf)
    notices = [each for each in facts.history.all(Notice) if time <= each.time <= time + TOGETHER_S]
    served = ((facts.serving(each.peer, each.time - 0.01, each.time - 0.01), each.time) for each in notices)
    if not (took_s := [p.first("left") - since for p, since in served if p and p.first("boot") < since]):
        return None
    last_s = max((each for each in took_s if each < inf), default=None)
    return Wave(len(took_s), took_s.count(inf), last_s, _dip(facts, time, window.end, window))


def count_age_s(facts: Facts, window: Window) -> float | None:
    """The worst of any status. A count is as old as the first kept evaluation that it lacks."""
    calls = [call for call in facts.answered("status") if window.begin <= call.begin < window.end]
    calls = [call for call in calls if facts.serving(call.peer, call.begin - QUIET_S, call.end)]
    ends = sorted(each.end for each in kept_evaluations(facts.kept)) if calls else []
    ages_s = (call.begin - ends[call.evaluations] if call.evaluations < len(ends) else 0.0 for call in calls)
    return max((max(0.0, age_s) for age_s in ages_s), default=None)


def _first_lost_zone(facts: Facts, window: Window) -> list[Process]:
    """All that were up in it ended at once and without notice, and nothing ran there again."""
    found = []
    for zone in set(facts.setup.zones) if len(set(facts.setup.zones)) > 1 else ():
        there = [each for each in facts.machines.processes if facts.setup.zones[each.peer] == zone]
        end = max((each.end for each in there), default=inf)
        last = [each for each in there if each.end > end - TOGETHER_S]
        if window.begin <= end < window.end and all(each.exit and not each.exit.asked_at for each in last):
            found.append(last)
    return min(found, key=lambda last: last[0].end, default=[])


def _copies_restored(facts: Facts, lost_at: float) -> tuple[int, float | None]:
    listed = {id for listing in facts.history.all(Listing) for id, _ in listing.candidates}
    copied = (id for id, of_id in acknowledgements(facts, leaders_too=True).items() if of_id[0].time < lost_at)
    short = {bytes.fromhex(id)[:COPIED_ID_BYTES] for id in copied if id in listed and facts.history.all(Copies)}
    entries, looks = len(short), defaultdict[float, Counter[bytes]](Counter)
    for time, _, ids in map(msgspec.structs.astuple, facts.history.all(Copies)):
        looks[time].update(ids[at : at + COPIED_ID_BYTES] for at in range(0, len(ids), COPIED_ID_BYTES))
    for time, copies in sorted(looks.items()) if short else ():
        if not (short := {id for id in short if copies[id] < facts.copies_due(time)}):
            return entries, time - lost_at
    return entries, None


def _dip(facts: Facts, time: float, until: float, window: Window) -> Dip | None:
    before = Window(max(window.begin, time - BEFORE_S), time)
    spans = [Window(time + n * STEP_S, time + (n + 1) * STEP_S) for n in range(int((until - time) / STEP_S))]
    others = [p for p in facts.machines.processes if p.begin < before.begin - SETTLE_S and p.end >= until]
    if not (spans and others and before.begin < time):
        return None
    first_kept, kept_s = earliest_kept(facts), defaultdict[Window, float](float)
    for each in (each for process in others for each in process.evaluations):
        if each.fitness is not None and first_kept.get(each.id) is each and before.begin < each.end > each.begin:
            first, last = (int((moment - time) // STEP_S) for moment in (each.begin, each.end))
            for span in (*spans[max(first, 0) : max(last + 1, 0)], *[before] * (first < 0)):
                kept_s[span] += each.work_s * span.overlap_s(each.begin, each.end) / (each.end - each.begin)
    slots = sum(facts.setup.slots_of(process.peer) for process in others)
    peers = {process.peer for process in others}
    repeats = [each for each in repeats_of_records(facts) if each.peer in peers]
    free_s = {span: slots * (span.end - span.begin) - sum(map(span.work_s, repeats)) for span in (before, *spans)}
    usual, *shares = (kept_s[span] / (free_s[span] or inf) for span in (before, *spans))
    return Dip(max(0.0, usual - min(shares)), STEP_S * sum(usual - share > NOTICED_FALL for share in shares))
