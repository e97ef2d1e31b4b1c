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


class Build(msgspec.Struct, array_like=True, frozen=True):
    version: str | None = None  # of evoring
    code: str | None = None  # a hash of the problem's source files

    @property
    def key(self) -> int:
        return zlib.crc32(msgspec.json.encode(self)) >> 16


class Gauge:
    def __init__(self) -> None:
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
            self._log_cost += (math.log(cost_s) - self._log_cost) / min(self._successes, FEWEST)
            self._costs_s.append(cost_s)

    def read(self, build: Build) -> Vitals:
        cost_ms = math.ceil(1000 * math.exp(self._log_cost)) if self._successes >= ENOUGH_TO_JUDGE else 0
        costly_ms = math.ceil(1000 * sorted(self._costs_s or [0.0])[len(self._costs_s) * 9 // 10])
        return Vitals(round(self._percent), cost_ms, build.key, round(self._steady_percent), costly_ms, self._seen)


def outliers(peers: Mapping[int, Vitals], all_fail: list[int]) -> Iterator[Obstacle]:
    yield from _failing(peers, all_fail)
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
