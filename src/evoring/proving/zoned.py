"""Puts the peers of a random scenario into zones, and strikes whole zones.

The draws have a stream of their own, so a seed without zones stays as it is. P9 holds only while little else is wrong,
so most of these scenarios keep few of their other faults, and strike a zone once those are under way.
"""

from collections.abc import Callable
from itertools import pairwise
from random import Random

from msgspec.structs import replace

from evoring.model.search import MemberSettings
from evoring.proving import faults
from evoring.proving.faults import Choice, Fault
from evoring.proving.scenario import RingSettings, Scenario
from evoring.proving.work_shapes import MOST_EVALUATIONS_PER_S

LEAST_S = 75.0
MIXED_SHARE = 0.4
MOST_ZONES = 6


def with_zones(base: Scenario) -> Scenario:
    rng = Random(f"zones/{base.seed}")
    ring = _spread(_mixed(base, rng), rng)
    if ring.site_count == 1:
        return replace(base, name=f"{base.name}-zones", ring=ring)
    duration_s = max(base.duration_s, LEAST_S)
    # Joins and starts stay, or the ring might never have its zones.
    needed = [each for each in base.faults if isinstance(each, faults.Join | faults.Start)]
    others = [each for each in base.faults if each not in needed][: rng.choice((0, 0, 1, 2, 4, 100))]
    order_s = rng.choice((base.search.members.retire_after_s, 3.0, 12.0, 12.0))
    return replace(
        base,
        name=f"{base.name}-zones",
        duration_s=duration_s,
        ring=ring,
        machines=replace(base.machines, site_round_trip_s=rng.choice((0.0, 0.002, 0.002, 0.06))),
        search=replace(base.search, members=MemberSettings(order_s)),
        faults=(*needed, *others, *_Strikes(ring, duration_s, rng).draw()),
    )


def _mixed(base: Scenario, rng: Random) -> RingSettings:
    """A few wide peers among narrow ones, if that is not too much work to simulate."""
    mixed = replace(base.ring, evaluators=((1, rng.choice((8, 16, 48))), (2, 4), (rng.randint(3, 9), 1)))
    is_cheap = not base.machines.cores and sum(mixed.widths) / base.workload.cost_s <= MOST_EVALUATIONS_PER_S
    return mixed if rng.random() < MIXED_SHARE and is_cheap else base.ring


def _spread(ring: RingSettings, rng: Random) -> RingSettings:
    """Zones are even, or cut at random."""
    ring = ring if ring.host_count >= 3 else replace(ring, hosts=0)
    count = min(ring.host_count, rng.choice((2, 3, 3, 3, 3, 4, MOST_ZONES)))
    cuts = [0, *sorted(rng.sample(range(1, ring.host_count), count - 1)), ring.host_count]
    sites = count if rng.random() < 0.65 else tuple(end - begin for begin, end in pairwise(cuts))
    return replace(ring, sites=sites, zones=True, racks=rng.choice((1, 1, 2, 3)), shuffle=rng.randrange(4))


class _Strikes:
    def __init__(self, ring: RingSettings, duration_s: float, rng: Random) -> None:
        self._ring = ring
        self._duration_s = duration_s
        self._rng = rng

    def draw(self) -> list[Fault]:
        rng = self._rng
        kinds: tuple[Callable[[float], list[Fault]], ...]
        kinds = (self._destroyed, self._destroyed, self._wiped, self._cut_off, self._cut_in_turn, self._notice)
        at_s, drawn = rng.uniform(8, 40), list[Fault]()
        for _ in range(rng.choice((1, 1, 2, 3))):
            drawn += rng.choice(kinds)(round(at_s, 3))
            at_s += rng.choice((1.0, 10.0, 30.0)) * rng.uniform(0.5, 1.5)
        latest_s = self._duration_s - 16
        return [each for each in drawn if each.at_s < latest_s]

    def _zone(self) -> Choice:
        return Choice(choose="site", first=self._rng.randrange(self._ring.places))

    def _for_s(self) -> float:
        return round(self._rng.choice((3.0, 10.0, 25.0)) * self._rng.uniform(0.5, 1.3), 3)

    def _destroyed(self, at_s: float) -> list[Fault]:
        return [faults.Leave(at_s=at_s, victims=self._zone())]

    def _wiped(self, at_s: float) -> list[Fault]:
        """Its machines are replaced."""
        rng = self._rng
        kind, spread_s = rng.choice((faults.Kill, faults.PowerLoss)), rng.choice((0.0, 0.0, 1.0))
        return [kind(at_s=at_s, for_s=self._for_s(), victims=self._zone(), disk="empty", spread_s=spread_s)]

    def _cut_off(self, at_s: float) -> list[Fault]:
        """Sometimes the operator stops the run meanwhile."""
        rng, for_s = self._rng, self._for_s()
        lose = rng.choice((None, None, None, True, False))
        cut = faults.Partition(at_s=at_s, for_s=for_s, victims=self._zone())
        cut = cut if lose is None else replace(cut, lose="sent" if lose else "received")
        return [cut, *[faults.Stop(at_s=round(at_s + rng.uniform(-2, for_s), 3))] * (rng.random() < 0.25)]

    def _cut_in_turn(self, at_s: float) -> list[Fault]:
        """Each cut outlasts the standing order, and the next begins before the last zone can have come back."""
        zones = {self._ring.site_of(peer): peer for peer in range(self._ring.places)}
        gap_s = self._rng.choice((6.0, 18.0))
        return [
            faults.Partition(
                at_s=round(at_s + turn * gap_s, 3), for_s=2 * gap_s, victims=Choice(choose="site", first=peer)
            )
            for turn, peer in enumerate(self._rng.sample(list(zones.values()), len(zones)))
        ]

    def _notice(self, at_s: float) -> list[Fault]:
        half = Choice(choose="random", share=0.5)
        return [
            faults.Preempt(
                at_s=at_s,
                victims=self._rng.choice((half, half, self._zone())),
                leave_within_s=self._rng.choice((7.0, 10.0)),
            )
        ]
