"""How each peer's recent evaluations went, and which peers stand out by more than chance or the search explains."""

import math
import re
import statistics
import zlib
from collections import deque
from collections.abc import Iterable, Iterator, Mapping

import msgspec

from evoring.model.views import Obstacle

WINDOW_S = 10.0  # of the moving averages, within the bounds below
FEWEST, MOST = 50, 2000  # evaluations in a window
ASSUMED_SUCCESSES = 10  # so that a few early failures raise no alarm
ENOUGH_TO_JUDGE = 20
COSTS_KEPT = 200
FAR = 3.0  # times the usual peer
FAILING_MARGIN_PERCENT = 12
FAILING_GAP_PERCENT = 35  # far enough, however many fail elsewhere
CHANCE = 500  # percent, divided by the evaluations seen: what luck adds to a short record
MANY_FAIL_PERCENT = 24  # with the deadband, it must stay below a third
DEADBAND_PERCENT = 6  # for the fewest evaluations. It narrows as their noise does
SLOW_MARGIN_MS = 20  # less may be the machine's scheduler
STEP_SAMPLES = 5  # in a row, each above 98% of those before. Chance does that once in 50 million
STEP_S = 5.0  # for which they must last, on every evaluator
STUCK_S = 8.0  # at least
STUCK_TIMES = 4  # the longest job, or more if their lengths are uneven
ONE_STUCK_TIMES = 8  # as long, for one evaluator beside others that work
RARE_TIMES = 3  # the length that two evaluations in a group have had, unless most peers are silent at once
FEWEST_CHILDREN, MANY_CHILDREN = 10, 100  # in a group. The fewer, the less their times say of the next

_FIGURE = re.compile(r"\d+(?:\.\d+)?(?:e[-+]\d+)?")
NOTHING_NEW = " The rest find no new structure."  # ends the obstacle of peers that are down
ALL_FAIL = "On some peers every evaluation fails."
_REMEDY = "`evoring failures` shows the causes. They keep trying meanwhile."


class Vitals(msgspec.Struct, array_like=True, frozen=True, gc=False):
    """Small integers, since every row of progress has them."""

    failing_percent: int = 0
    cost_ms: int = 0  # a geometric mean; 0: too few to tell
    build: int = 0  # `Build.key`
    steady_percent: int = 0  # follows `failing_percent` with a deadband, which gives every threshold hysteresis
    costly_ms: int = 0  # nine in ten recent evaluations took no longer; 0: none has succeeded
    seen: int = 0  # evaluations of this process
    evaluators: int = 1
    children: int = 0  # that had been evaluated when its oldest job began. Random structures may be far cheaper
    longest_ms: int = 0  # of its usual jobs
    all_silent_s: int = 0  # for so long jobs have been running, and none has ended or reported
    one_silent_s: int = 0  # the same, of the job that has been silent longest
    once_s: int = 0  # the longest evaluation with a result, in the last few days
    twice_s: int = 0  # the longest that two have taken, one after the other


class Build(msgspec.Struct, array_like=True, frozen=True):
    version: str | None = None  # of evoring
    code: str | None = None  # a hash of the problem's source files

    @property
    def key(self) -> int:
        return zlib.crc32(msgspec.json.encode(self)) >> 16


class Gauge:
    def __init__(self, evaluators: int = 1) -> None:
        self._evaluators = evaluators
        self._step: list[float] = []  # the latest costs, if each was unusually high
        self._step_rounds, self._averaged = 0.0, 0
        self._unusual_s = self._far_s = math.inf
        self._spike_s = 0.0  # the highest cost that proved to be no step. Two such may follow each other by chance
        self._percent = self._steady_percent = self._log_cost = self._mean_s = 0.0
        self._seen = self._samples = self._successes = 0
        self._costs_s: deque[float] = deque(maxlen=COSTS_KEPT)

    def note(self, failed: bool, cost_s: float, count: int = 1) -> None:
        """Of several evaluations that ended alike, one's cost will do as a sample."""
        cost_s = max(cost_s, 1e-6)
        self._seen += count
        self._samples += 1
        self._mean_s += (cost_s - self._mean_s) / min(self._samples, FEWEST)
        window = min(max(WINDOW_S / self._mean_s, FEWEST), MOST)
        self._percent += (100 * failed - self._percent) / max(min(self._seen + ASSUMED_SUCCESSES, window) / count, 1)
        band = min(DEADBAND_PERCENT * math.sqrt(FEWEST / min(max(self._seen, FEWEST), window)), self._percent / 3)
        self._steady_percent = min(max(self._steady_percent, self._percent - band), self._percent + band)
        if not failed:
            self._successes += 1
            self._note_cost(cost_s, count)

    def _note_cost(self, cost_s: float, count: int) -> None:
        """After a step up, the averages begin again. Two costs show a step that is large beside the usual spread."""
        self._averaged = min(self._averaged + 1, FEWEST)
        self._log_cost += (math.log(cost_s) - self._log_cost) / self._averaged
        (costs_s := self._costs_s).append(cost_s)
        if cost_s <= self._unusual_s:
            if len(costs_s) >= ENOUGH_TO_JUDGE and (self._step or not self._successes % 10):
                ordered = sorted(costs_s)
                self._unusual_s = ordered[len(ordered) * 49 // 50]
                self._far_s = ordered[-1] * max(FAR, ordered[-1] / ordered[len(ordered) // 2])
            if self._step:
                self._spike_s, self._step, self._step_rounds = max(self._spike_s, *self._step), [], 0.0
            return
        (step := self._step).append(cost_s)
        self._step_rounds += count / self._evaluators
        is_far = len(step) > 1 and len(costs_s) > FEWEST and min(step) > max(self._far_s, 2 * self._spike_s)
        if self._step_rounds >= max(1, STEP_S / statistics.fmean(step)) and (len(step) >= STEP_SAMPLES or is_far):
            self._costs_s, self._averaged = deque(step, COSTS_KEPT), min(len(step), FEWEST)
            self._log_cost = statistics.fmean(map(math.log, step))
            self._step, self._step_rounds, self._unusual_s = [], 0.0, math.inf

    def read(self, build: Build) -> Vitals:
        cost_ms = math.ceil(1000 * math.exp(self._log_cost)) if self._successes >= ENOUGH_TO_JUDGE else 0
        costly_s = sorted(self._costs_s or [0.0])[len(self._costs_s) * 9 // 10]
        if step := self._step:  # if all peers take one, the first to be sure of it is not slow
            costly_s = FAR * min(step) if len(step) > 1 or step[0] > self._far_s else costly_s
        costly_ms = math.ceil(1000 * costly_s)
        return Vitals(round(self._percent), cost_ms, build.key, round(self._steady_percent), costly_ms, self._seen)


def outliers(peers: Mapping[int, Vitals], all_fail: list[int]) -> Iterator[Obstacle]:
    yield from _failing(peers, all_fail)
    yield from _stuck(peers)
    yield from _slow({peer: each for peer, each in peers.items() if each.cost_ms})


def joined(obstacles: Iterable[Obstacle]) -> list[Obstacle]:
    """Joins the outliers of several groups. Those that differ only in their figures become one, with the highest."""
    by_wording: dict[str, Obstacle] = {}
    for each in sorted(obstacles, key=lambda each: [*map(float, _FIGURE.findall(each.message))]):
        known = by_wording.get(wording := _FIGURE.sub("", each.message), each)
        by_wording[wording] = msgspec.structs.replace(each, peers=sorted({*known.peers, *each.peers}))
    return list(by_wording.values())


def _failing(peers: Mapping[int, Vitals], all_fail: list[int]) -> Iterator[Obstacle]:
    """A peer is named only for failing more than the lower quartile. What they share is the problem's fault."""
    judged = {peer: each for peer, each in peers.items() if each.seen >= ENOUGH_TO_JUDGE}
    usual = sorted(judged.values() or [Vitals()], key=lambda each: each.steady_percent)[len(judged) // 4]
    if usual.steady_percent >= MANY_FAIL_PERCENT:  # then any peer has long runs of failures
        all_fail = [peer for peer in all_fail if not peers[peer].costly_ms]
    if all_fail:
        yield Obstacle("failing", ALL_FAIL, all_fail, _REMEDY)
    rest = {peer: each for peer, each in judged.items() if peer not in all_fail}
    limit = min(FAR * usual.steady_percent + FAILING_MARGIN_PERCENT, usual.steady_percent + FAILING_GAP_PERCENT)
    if named := sorted(peer for peer, each in rest.items() if each.steady_percent >= limit + CHANCE / each.seen):
        worst = max(rest[peer].failing_percent for peer in named)
        message = (
            f"On some peers up to {worst}% of recent evaluations fail, against {usual.failing_percent}% on others."
        )
        yield Obstacle("failing", message, named, _REMEDY)
    alike = [each for peer, each in rest.items() if peer not in named]
    if alike and statistics.fmean(each.steady_percent for each in alike) >= MANY_FAIL_PERCENT:
        share = round(statistics.fmean(each.failing_percent for each in alike) / 5) * 5
        yield Obstacle("failing", f"About {share}% of recent evaluations fail, throughout the ring.", [], _REMEDY)


def stuck_among(peers: Mapping[int, Vitals]) -> list[int]:
    """A long evaluation cannot be told from one that hangs, except by those that have ended."""
    longest_ms = max((each.longest_ms for each in peers.values()), default=0)
    usual_ms = statistics.median_low([each.cost_ms for each in peers.values() if each.cost_ms] or [math.inf])
    limit_s = max(STUCK_S, max(STUCK_TIMES, 2 * math.sqrt(longest_ms / usual_ms)) * longest_ms / 1000)
    if not (before := [each.children for each in peers.values() if each.one_silent_s >= limit_s]):
        return []
    # About so many had been evaluated when the first of these jobs began. A peer that has just started has none.
    children = max(min(before) * len(peers), max(each.children for each in peers.values()) // 2)
    limit_s *= max(1.0, MANY_CHILDREN / children) ** 2 if children >= FEWEST_CHILDREN else math.inf
    silent_s = {peer: max(each.all_silent_s, each.one_silent_s / ONE_STUCK_TIMES) for peer, each in peers.items()}
    stuck = sorted(peer for peer in peers if silent_s[peer] >= limit_s)
    if len(stuck) > max(2, len(peers) / 2):
        return stuck
    but_the_longest = sorted(each.once_s for each in peers.values())[:-1]
    rare_s = max([*but_the_longest, *(each.twice_s for each in peers.values())])
    return [peer for peer in stuck if peers[peer].one_silent_s >= RARE_TIMES * rare_s]


def _stuck(peers: Mapping[int, Vitals]) -> Iterator[Obstacle]:
    if stuck := stuck_among(peers):
        worst_s = max(peers[peer].one_silent_s for peer in stuck)
        longest_s = max(each.longest_ms for each in peers.values()) / 1000
        message = f"Some peers seem stuck: a job has run for up to {worst_s} s, where long ones take {longest_s:.1f} s."
        remedy = "`evoring logs --peer` shows what it has printed. It is ended after `problem.timeout_s`."
        yield Obstacle("stuck", message, stuck, remedy)


def _slow(peers: Mapping[int, Vitals]) -> Iterator[Obstacle]:
    """Structures differ in cost, and often grow costlier as a search goes on. So a peer is compared only with those
    whose evaluators have come further, and its typical evaluation must also outlast their costly ones."""
    usual_ms = statistics.median_low([each.cost_ms for each in peers.values()] or [0])

    def is_slow(own: Vitals) -> bool:
        if own.cost_ms < FAR * usual_ms + SLOW_MARGIN_MS:
            return False
        ahead = [each for each in peers.values() if each.seen * own.evaluators >= own.seen * each.evaluators]
        ahead.remove(own)
        bars = [max(FAR * each.cost_ms, each.costly_ms) + SLOW_MARGIN_MS for each in ahead]
        return bool(bars) and own.cost_ms >= statistics.median_low(bars)

    if slow := sorted(peer for peer, each in peers.items() if is_slow(each)):
        worst_s = max(peers[peer].cost_ms for peer in slow) / 1000
        message = f"On some peers an evaluation takes up to {worst_s:.2g} s, against {usual_ms / 1000:.2g} s on most."
        remedy = "Unless their structures are costlier, look for other load on their machines, swapping or throttling."
        yield Obstacle("slow", message, slow, remedy)
