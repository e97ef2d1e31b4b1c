"""How quickly the ring recovers, and what a crash costs."""

from bisect import bisect_left
from collections import defaultdict
from collections.abc import Container, Iterable
from heapq import nlargest
from math import ceil, inf

import msgspec

from evoring.peer.membership.holders import Rule
from evoring.proving.check.archive import WINDOW_S
from evoring.proving.check.facts import Facts
from evoring.proving.check.goodput import Window
from evoring.proving.check.restarts import restarts
from evoring.proving.check.token import replacement_times_s
from evoring.proving.history import Event

# A machine that is back sooner than this has not vanished.
VANISHED_S = 5.0
# Machines that go down within this time of each other went down together.
TOGETHER_S = 0.25
# For each copy, how many segments before its own a peer may hold while others are down or share a host.
SEGMENTS_BACK = 8


class Spread(msgspec.Struct, frozen=True):
    count: int
    p50: float
    p95: float
    p99: float
    worst: float


def spread(values: Iterable[float]) -> Spread | None:
    ordered = sorted(values)
    if not ordered:
        return None
    p50, p95, p99 = (ordered[ceil(share * len(ordered)) - 1] for share in (0.5, 0.95, 0.99))
    return Spread(len(ordered), p50, p95, p99, ordered[-1])


class Recovery(msgspec.Struct, frozen=True):
    """Work lost counts finished evaluations; the one in flight is always lost. None: it never happened."""

    work_lost_own_disk_s: Spread | None
    work_lost_from_copy_s: Spread | None
    launch_own_disk_s: Spread | None
    launch_from_copy_s: Spread | None
    states_lost: int
    copies_restored_s: Spread | None
    copies_never_confirmed: int  # machines that vanished without the logs showing a complete repair
    segments_all_down: int
    token_replaced_s: Spread | None
    finish_s: float | None  # from the last done report until every live peer knows


def recovery(facts: Facts, window: Window) -> Recovery:
    last_reports = {process: (report, rollbacks) for process, report, rollbacks in restarts(facts)}
    lost_s: dict[bool, list[float]] = defaultdict(list)
    launch_s: dict[bool, list[float]] = defaultdict(list)
    states_lost = 0
    for process, (report, rollbacks) in last_reports.items():
        if process is facts.machines.lives_of(process)[0] or not window.begin <= process.begin < window.end:
            continue
        if report.fields["outcome"] == "lost":
            states_lost += 1
            continue
        own = process.launch.disk == "intact"
        gone = (each for r in rollbacks for each in r.process.evaluations[r.kept : r.had])
        lost_s[own].append(sum(each.work_s for each in gone) / facts.setup.slots_of(process.peer))
        launch_s[own] += [each.begin - process.begin for each in process.evaluations[:1]]
    repairs_s, all_down = _repairs(facts, window)
    return Recovery(
        work_lost_own_disk_s=spread(lost_s[True]),
        work_lost_from_copy_s=spread(lost_s[False]),
        launch_own_disk_s=spread(launch_s[True]),
        launch_from_copy_s=spread(launch_s[False]),
        states_lost=states_lost,
        copies_restored_s=spread(time_s for time_s in repairs_s if time_s < inf),
        copies_never_confirmed=repairs_s.count(inf),
        segments_all_down=all_down,
        token_replaced_s=spread(replacement_times_s(facts)),
        finish_s=_finish_s(facts),
    )


def _repairs(facts: Facts, window: Window) -> tuple[list[float], int]:
    """For each machine that vanished, the time until every segment that it held was confirmed on enough others.

    A segment whose holders all went down together cannot be repaired until one returns. Those are counted apart.
    An empty segment is never confirmed, and needs no repair.
    """
    supplies: dict[int, list[Event]] = defaultdict(list)
    for event in facts.events("supplied"):
        supplies[event.fields["segment"]].append(event)
    machines, times_s, all_down = facts.machines, [], set()
    for process in machines.processes:
        gone = process.end
        if not window.begin <= gone < window.end or machines.ran_within(process.peer, gone + 0.001, gone + VANISHED_S):
            continue
        if not facts.knows_the_members(process.peer, gone - TOGETHER_S, gone + WINDOW_S):
            continue  # the segments themselves moved
        restored, size = [], len(facts.epochs.at(gone).members)
        filled = _filled_segments(facts, gone)
        for back in range(min(size, SEGMENTS_BACK * facts.setup.copies)):
            segment = (facts.position(process, gone) - back) % size
            if facts.epochs.at(gone).members[segment].leaving or segment not in filled:
                continue
            holders = _holders(facts, segment, gone - TOGETHER_S)
            if process.peer in holders and any(machines.running(peer, gone, gone + TOGETHER_S) for peer in holders):
                restored.append(_restored_at(facts, holders, supplies[segment], gone))
            elif process.peer in holders:
                all_down.add((segment, *holders))
        times_s += [max(restored) - gone] if restored else []
    return times_s, len(all_down)


def _filled_segments(facts: Facts, gone: float) -> Container[int]:
    """Those with a leader or an acknowledged entry, even one that was under way. All, if the events cannot tell."""
    setup, archived, replicated = facts.setup, facts.events("archived"), facts.events("replicated")
    size = int(max(facts.values_of("archive.size", setup.archive_size)))
    before = (event.fields for event in (*archived, *replicated) if event.time < gone)
    leaders = nlargest(size, {each["id"]: each["fitness"] * facts.sign for each in before}.values())
    if len(leaders) < size or setup.aged or setup.old_folders or setup.signs or setup.has_niches:
        return range(len(facts.epochs.at(gone).members))
    kept = (*archived, *(event for event in replicated if event.fields["fitness"] * facts.sign >= leaders[-1]))
    return {facts.segment(event.fields["id"], gone) for event in kept if event.time < gone + VANISHED_S}


def _holders(facts: Facts, segment: int, time: float) -> list[int]:
    return facts.holders(Rule(segment, facts.setup.copies), time, lambda peer: facts.machines.running(peer, time, time))


def _restored_at(facts: Facts, holders: list[int], supplies: list[Event], gone: float) -> float:
    """Only the word of a peer with the whole segment counts: one with an old spare copy confirms just that."""
    confirmed = dict.fromkeys(holders, gone - TOGETHER_S)
    for event in supplies[bisect_left(supplies, gone, key=lambda event: event.time) :]:
        since = confirmed.get(event.peer)
        if since is None or not facts.machines.disk_keeps(event.peer, since, since, event.time):
            continue
        confirmed[facts.ids.place_of(event.fields["holder"], event.time)] = confirmed[event.peer] = event.time
        alive = sum(bool(facts.machines.running(peer, time, event.time)) for peer, time in confirmed.items())
        if alive >= facts.copies_due(event.time):
            return event.time
    return inf


def _finish_s(facts: Facts) -> float | None:
    end = facts.finished_at
    if end == inf:
        return None
    since = max(facts.continuations.values(), default=-inf)
    first_done = {event.peer: event.time for event in reversed(facts.events("done")) if event.time > since}
    settled = [*(first_done.get(peer, inf) for peer in facts.members(end)), *facts.retired.values()]
    last = max((time for time in settled if time <= end), default=end)
    heard = (process.first("finished", since=since) for process in facts.machines.processes if process.begin <= last)
    return max((time for time in heard if time < inf), default=end) - last
