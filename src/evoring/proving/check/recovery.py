"""How quickly the ring recovers, and what a crash costs."""

from bisect import bisect_left
from collections import defaultdict
from collections.abc import Iterable, Iterator
from itertools import islice
from math import ceil, inf

import msgspec

from evoring.proving.check.facts import Facts
from evoring.proving.check.finish import finished_at
from evoring.proving.check.goodput import Window
from evoring.proving.check.restarts import restarts
from evoring.proving.check.token import replacement_times_s
from evoring.proving.history import Event

# A machine that is back sooner than this has not vanished.
VANISHED_S = 5.0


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
    token_replaced_s: Spread | None
    finish_s: float | None  # from the last done report until every live peer knows


def recovery(facts: Facts, window: Window) -> Recovery:
    last_reports = {process: (report, rollbacks) for process, report, rollbacks in restarts(facts)}
    lost_s: dict[bool, list[float]] = defaultdict(list)
    launch_s: dict[bool, list[float]] = defaultdict(list)
    states_lost = 0
    for process, (report, rollbacks) in last_reports.items():
        if process is facts.machines.of_peer[process.peer][0] or not window.begin <= process.begin < window.end:
            continue
        if report.fields["outcome"] == "lost":
            states_lost += 1
            continue
        own = process.launch.disk == "intact"
        gone = (each for r in rollbacks for each in r.process.evaluations[r.kept : r.had])
        lost_s[own].append(sum(each.work_s for each in gone) / facts.setup.slots)
        launch_s[own] += [each.begin - process.begin for each in process.evaluations[:1]]
    repairs_s = list(_repair_times_s(facts, window))
    return Recovery(
        work_lost_own_disk_s=spread(lost_s[True]),
        work_lost_from_copy_s=spread(lost_s[False]),
        launch_own_disk_s=spread(launch_s[True]),
        launch_from_copy_s=spread(launch_s[False]),
        states_lost=states_lost,
        copies_restored_s=spread(time_s for time_s in repairs_s if time_s < inf),
        copies_never_confirmed=repairs_s.count(inf),
        token_replaced_s=spread(replacement_times_s(facts)),
        finish_s=_finish_s(facts),
    )


def _repair_times_s(facts: Facts, window: Window) -> Iterator[float]:
    """For each machine that vanished, the time until every segment that it held was confirmed on enough others."""
    supplies: dict[int, list[Event]] = defaultdict(list)
    for event in facts.events("supplied"):
        supplies[event.fields["segment"]].append(event)
    for process in facts.machines.processes:
        gone = process.end
        if not window.begin <= gone < window.end or facts.machines.ran_within(
            process.peer, gone + 0.001, gone + VANISHED_S
        ):
            continue
        times_s = []
        for back in range(facts.peers):
            segment = (facts.position[process.peer] - back) % facts.peers
            holders = _holders(facts, segment, gone - 0.001)
            if process.peer in holders:
                times_s.append(_restored_at(facts, set(holders), supplies[segment], gone) - gone)
            elif back >= 4 * facts.setup.copies:
                break
        if times_s:
            yield max(times_s)


def _holders(facts: Facts, segment: int, time: float) -> list[int]:
    live = (peer for peer in facts.clockwise(segment) if facts.machines.running(peer, time, time))
    return list(islice(live, facts.setup.copies))


def _restored_at(facts: Facts, holders: set[int], supplies: list[Event], since: float) -> float:
    confirmed = dict.fromkeys(holders, since - 0.001)
    for event in supplies[bisect_left(supplies, since, key=lambda event: event.time) :]:
        confirmed[event.fields["holder"]] = confirmed[event.peer] = event.time
        alive = sum(bool(facts.machines.running(peer, time, event.time)) for peer, time in confirmed.items())
        if alive >= facts.copies_due(event.time):
            return event.time
    return inf


def _finish_s(facts: Facts) -> float | None:
    end = finished_at(facts)
    if end == inf:
        return None
    first_done = {event.peer: event.time for event in reversed(facts.events("done"))}
    settled = (min(first_done.get(peer, inf), facts.retired.get(peer, inf)) for peer in range(facts.peers))
    last = max((time for time in settled if time <= end), default=end)
    heard = (process.first("finished") for process in facts.machines.processes if process.begin <= last)
    return max((time for time in heard if time < inf), default=end) - last
