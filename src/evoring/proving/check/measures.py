"""The figures of one run, all taken within one window."""

from bisect import bisect_right
from collections import Counter, defaultdict
from collections.abc import Iterator
from math import inf

import msgspec

from evoring.proving.check.facts import QUIET_S, Facts
from evoring.proving.check.goodput import Goodput, Window, goodput
from evoring.proving.check.machines import Process
from evoring.proving.check.outage import Wave, ZoneLoss, count_age_s, wave, zone_loss
from evoring.proving.check.recovery import Recovery, Spread, recovery, spread
from evoring.proving.history import OK, BareLoop, Call, Cost, History, Mark, Operation, Usage

_TIMED: tuple[Operation, ...] = ("best", "get", "top", "submit")
EXACT_RANKS = 20


class Service(msgspec.Struct, frozen=True):
    """Calls of one kind at peers that were live and on the side of a live majority."""

    calls: int
    answered_share: float
    latency_s: Spread | None  # refusals and timeouts included


class Exactness(msgspec.Struct, frozen=True):
    """Of the `top` calls that `Service` counts."""

    calls: int
    exact_share: float  # answered, with the first EXACT_RANKS ranks called exact


class Resources(msgspec.Struct, frozen=True):
    """None: not sampled."""

    cpu_per_evaluation_s: float | None  # all that the peers and their evaluators used, less the burnt cost
    sent_bytes_per_s: dict[str, float]  # for one live peer, by kind
    sent_messages_per_s: float | None
    memory_bytes: int | None  # the most of any peer with its evaluators
    rss_bytes: int | None
    disk_bytes: int | None


class Measures(msgspec.Struct, frozen=True):
    scenario: str
    peers: int
    evaluators: float  # of the mean peer
    cost: Cost
    window_s: float
    crashes: int
    goodput: Goodput
    recovery: Recovery
    service: dict[str, Service]
    exactness: dict[str, Exactness]  # in the `calm` and under `churn`
    resources: Resources
    bare_share: float | None = None  # the goodput of a bare loop on the same cores
    zone_loss: ZoneLoss | None = None
    wave: Wave | None = None
    count_age_s: float | None = None
    site_round_trip_s: float = 0.0

    @property
    def waste(self) -> float | None:
        return None if self.bare_share is None else self.bare_share - self.goodput.share


def measure(history: History) -> Measures:
    facts = Facts(history)
    window = _window(facts)
    return Measures(
        scenario=facts.setup.name,
        peers=facts.peers,
        evaluators=sum(map(facts.setup.slots_of, range(facts.peers))) / facts.peers,
        cost=facts.setup.cost,
        window_s=window.end - window.begin,
        crashes=sum(window.begin <= process.end < window.end for process in facts.machines.processes),
        goodput=goodput(facts, window),
        recovery=recovery(facts, window),
        service={name: found for name in _TIMED if (found := service(facts, window, facts.calls(name)))},
        exactness=_exactness(facts, window),
        resources=_resources(facts, window),
        bare_share=_bare_share(history.all(BareLoop)),
        zone_loss=zone_loss(facts, window),
        wave=wave(facts, window),
        count_age_s=count_age_s(facts, window),
        site_round_trip_s=facts.setup.site_round_trip_s,
    )


def _bare_share(loops: list[BareLoop]) -> float | None:
    return sum(loop.work_s / (loop.end - loop.begin) for loop in loops) / len(loops) if loops else None


def _window(facts: Facts) -> Window:
    """As marked; otherwise from when the last peer began to breed until the first began to stop."""
    begin = facts.mark("measure_from")
    if begin == inf:
        firsts = (own[0].evaluations for own in facts.machines.of_peer if own)
        begin = max(
            (next((e.begin for e in own if e.kind != "fill"), facts.began) for own in firsts), default=facts.began
        )
    marked = [mark.time for mark in facts.history.all(Mark) if mark.name == "measure_until"]
    stopping = [process.first("stopping", "done") for process in facts.machines.processes]
    return Window(begin, max(begin, min([*(marked or stopping), facts.ended])))


def service(facts: Facts, window: Window, calls: list[Call]) -> Service | None:
    if not (counted := due(facts, window, calls)):
        return None
    answered = sum(call.status in (OK, 404, 409, 422) for call in counted)
    return Service(len(counted), answered / len(counted), spread(call.end - call.begin for call in counted))


def _exactness(facts: Facts, window: Window) -> dict[str, Exactness]:
    """A ring is calm if every member is up and well, and has been for 10 s."""
    ranks, exact = min(EXACT_RANKS, facts.setup.archive_size), defaultdict(list)
    for call in due(facts, window, facts.calls("top")):
        exact["calm" if facts.is_calm(call.begin - QUIET_S, call.end) else "churn"].append(call.exact_to >= ranks)
    return {when: Exactness(len(each), sum(each) / len(each)) for when, each in sorted(exact.items())}


def due(facts: Facts, window: Window, calls: list[Call]) -> list[Call]:
    moves = (*facts.conditions.partition_changes(-inf, inf), *facts.epochs.moves)
    changes = sorted([window.begin, *(time for time in moves if window.begin < time < window.end)])
    majorities = [
        {peer for side in facts.conditions.sides(time) if facts.is_majority(side, time) for peer in side}
        for time in changes
    ]

    def counts(call: Call) -> bool:
        process = facts.serving(call.peer, call.begin, call.end)
        if not process or process.first("boot") > call.begin or not window.begin <= call.begin < window.end:
            return False
        side = majorities[bisect_right(changes, call.begin) - 1]
        paused = facts.conditions.suffers(call.peer, call.begin, call.end, "pause")
        return call.peer in side and not paused

    return [call for call in calls if counts(call)]


def _resources(facts: Facts, window: Window) -> Resources:
    cpu_s, evaluations = 0.0, 0
    for process, first, last in _sampled(facts, window, "cpu_s"):
        span = Window(first.time, last.time)
        cpu_s += (last.cpu_s or 0.0) - (first.cpu_s or 0.0)
        evaluations += sum(span.begin < each.end <= span.end for each in process.evaluations)
        if facts.setup.cost == "burnt":
            during = (e for e in process.evaluations if e.end > span.begin and e.begin < span.end and e.end > e.begin)
            cpu_s -= sum(e.work_s * span.overlap_s(e.begin, e.end) / (e.end - e.begin) for e in during)
    sent: Counter[str] = Counter()
    messages, up_s = 0, 0.0
    for _, first, last in _sampled(facts, window, "sent_bytes"):
        sent.update(last.sent_bytes)
        sent.subtract(first.sent_bytes)
        messages += (last.sent_messages or 0) - (first.sent_messages or 0)
        up_s += last.time - first.time
    samples = facts.history.all(Usage)
    return Resources(
        cpu_per_evaluation_s=cpu_s / evaluations if evaluations else None,
        sent_bytes_per_s={kind: count / up_s for kind, count in sorted(sent.items())},
        sent_messages_per_s=messages / up_s if messages else None,
        memory_bytes=max((sample.memory_bytes for sample in samples if sample.memory_bytes), default=None),
        rss_bytes=max((sample.rss_bytes for sample in samples if sample.rss_bytes), default=None),
        disk_bytes=max((sample.disk_bytes for sample in samples if sample.disk_bytes), default=None),
    )


def _sampled(facts: Facts, window: Window, counter: str) -> Iterator[tuple[Process, Usage, Usage]]:
    """Each process's first and last reading of a counter in the window. A launch is a reading of zero."""
    for process in facts.machines.processes:
        readings = [Usage(process.begin, process.peer, process.launch.pid)]
        readings += [sample for sample in process.usage if getattr(sample, counter) is not None]
        inside = [reading for reading in readings if window.begin <= reading.time <= window.end]
        if inside and inside[0].time < inside[-1].time:
            yield process, inside[0], inside[-1]
