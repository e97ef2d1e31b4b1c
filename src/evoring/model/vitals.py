"""How each peer's recent evaluations went, and which peers stand out."""

import math
import statistics
import zlib
from collections.abc import Iterator, Mapping

import msgspec

from evoring.model.views import Obstacle

WINDOW = 50  # evaluations, of the moving averages
COSTS_TO_JUDGE = 20
FAR = 3.0  # times the median peer
FAILING_MARGIN_PERCENT = 15
FAILING_ANYWAY_PERCENT = 33
SLOW_MARGIN_MS = 20  # less may be the machine's scheduler


class Vitals(msgspec.Struct, array_like=True, frozen=True, gc=False):
    """Small integers, since the token carries them for every peer."""

    failing_percent: int = 0
    cost_ms: int = 0  # a geometric mean; 0: too few to tell
    build: int = 0  # `Build.key`


class Build(msgspec.Struct, array_like=True, frozen=True):
    version: str | None = None  # of evoring
    code: str | None = None  # a hash of the problem's source files

    @property
    def key(self) -> int:
        return zlib.crc32(msgspec.json.encode(self)) >> 16


class Gauge:
    """The share of failures starts from none, so a few early ones raise no alarm."""

    def __init__(self) -> None:
        self._failing = self._log_cost = 0.0
        self._successes = 0

    def note(self, failed: bool, cost_s: float) -> None:
        self._failing += (failed - self._failing) / WINDOW
        if not failed:
            self._successes += 1
            self._log_cost += (math.log(max(cost_s, 1e-6)) - self._log_cost) / min(self._successes, WINDOW)

    def read(self, build: Build) -> Vitals:
        cost_ms = math.ceil(1000 * math.exp(self._log_cost)) if self._successes >= COSTS_TO_JUDGE else 0
        return Vitals(round(100 * self._failing), cost_ms, build.key)


def outliers(peers: Mapping[int, Vitals], all_fail: list[int]) -> Iterator[Obstacle]:
    """The lower median is the usual, so that one of two peers can stand out."""
    remedy = "`evoring failures` shows the causes. They keep trying meanwhile."
    if all_fail:
        yield Obstacle("failing", "On some peers every evaluation fails.", all_fail, remedy)
    shares = {peer: each.failing_percent for peer, each in peers.items()}
    usual = statistics.median_low(shares.values() or [0])
    limit = min(FAR * usual + FAILING_MARGIN_PERCENT, FAILING_ANYWAY_PERCENT)
    if failing := sorted(peer for peer in shares if shares[peer] >= limit and peer not in all_fail):
        rest = f", against {usual}% on most" * (usual < limit)
        message = f"On some peers up to {max(map(shares.__getitem__, failing))}% of recent evaluations fail{rest}."
        yield Obstacle("failing", message, failing, remedy)
    costs = {peer: each.cost_ms for peer, each in peers.items() if each.cost_ms}
    usual = statistics.median_low(costs.values() or [0])
    if slow := sorted(peer for peer in costs if costs[peer] >= FAR * usual + SLOW_MARGIN_MS):
        worst_s = max(costs.values()) / 1000
        message = f"On some peers an evaluation takes up to {worst_s:.3g} s, against {usual / 1000:.3g} s on most."
        yield Obstacle("slow", message, slow, "Look for other load on their machines, or for swapping or throttling.")
