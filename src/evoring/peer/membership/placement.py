"""The usual holders of each segment's entries and of each member's islands, as a pure function of the config (P9).

Copies are dealt in rounds. In each, a set goes to the next peer clockwise that adds a zone, else a rack, else a host,
and that stays within 1.5 times its share. A set that is still in a single one travels any distance for a second, and
may load a peer further, up to a ceiling. So it spans two zones unless one zone has nearly all the peers. A third is
taken only if it is nearby. journal/zone-placement.md compares other ways.

Every disk has the same budget for entries, so peers get equal shares of the key space. Islands change as fast as their
owner evaluates, so a peer's share of them follows its capacity. `holders` says who stands in for a peer that is down.
"""

import bisect
import functools
import itertools
import math
from collections import Counter, defaultdict
from collections.abc import Collection, Hashable, Sequence
from typing import NamedTuple

from evoring.peer.membership.place import Place

FAIR_SHARES = 1.5
MOST_SHARES_FOR_A_ZONE = 5
MOST_SHARES_FOR_A_HOST = 3  # and for a rack; a peer stays one set short of it
ALWAYS_ROOM_FOR = 6  # sets: enough for a fifth of the peers to hold the second of 2 copies
ISLAND_COPIES = 3  # beside the owner's
LEAST_COLUMNS = 3  # claims have so many replicas, however few copies the archive has
LEAST_MACHINES = 3  # of a ring that outlasts any one. With fewer, one has half of the votes however they are shared
NEARBY = 4  # places, among which a set that spans two domains looks for a third
FARTHER = 2  # more places in a ring without zones, since a nearer peer of a third machine is often full
SLACK = 1.5  # a limit that is only just enough would make each join shift the holders of a long arc
ROUNDING = 1 + 1e-9

Row = tuple[int, ...]


@functools.cache
def positions(peers: int) -> list[int]:
    """Each peer's position. A stride near the golden section keeps any run of ids, such as a host's, far apart."""
    stride = next(s for s in itertools.count(max(1, round(peers * 0.382))) if math.gcd(s, peers) == 1)
    return [peer * stride % peers for peer in range(peers)]


@functools.cache
def ring_order(peers: int) -> list[int]:
    """The peers, clockwise."""
    return sorted(range(peers), key=positions(peers).__getitem__)


class Level(NamedTuple):
    """One kind of failure domain."""

    domains: dict[int, int]  # of each member
    is_zones: bool

    def ceiling(self, copies: int) -> int:
        """How many sets of the mean size a peer holds at most, so that they span two domains."""
        if self.is_zones:
            return MOST_SHARES_FOR_A_ZONE * copies
        return max(MOST_SHARES_FOR_A_HOST * copies - 1, ALWAYS_ROOM_FOR)


class Placement:
    """Rows are by position on the ring. Each begins with the member at that position."""

    def __init__(self, ring: Sequence[tuple[int, int, Place]], copies: int) -> None:
        """`ring` has each member's id, the width of its segment, and its place. One that is leaving has no width."""
        self.copies = copies
        self.ids = [id for id, _, _ in ring]
        self.capacities = {id: place.capacity for id, _, place in ring}
        self._widths = [width for _, width, _ in ring]
        self.levels = _levels(ring)
        self.machines = self.levels[-1].domains if self.levels else {}  # of each member; empty if there is only one

    @functools.cached_property
    def entries(self) -> list[Row]:
        """A member that is leaving has no segment, and an empty row."""
        deal = _Deal(self, self._widths, [1] * len(self.ids), self.copies, counts_the_owner=True)
        return deal.rows(max(self.copies, LEAST_COLUMNS))

    @functools.cached_property
    def islands(self) -> list[Row]:
        """The owner's zone is avoided only for the first copy, so that the others span two zones without the owner."""
        capacities = list(self.capacities.values())
        return _Deal(self, capacities, capacities, ISLAND_COPIES, counts_the_owner=False).rows(1 + ISLAND_COPIES)

    @functools.cached_property
    def widest(self) -> int:
        return max(self.capacities.values(), default=1)

    @functools.cached_property
    def narrowest(self) -> int:
        return min(self.capacities.values(), default=1)

    @functools.cached_property
    def all_capacity(self) -> int:
        return sum(self.capacities.values()) or 1

    @functools.cached_property
    def median_capacity(self) -> int:
        """The capacity of the peer that has the ring's median evaluator."""
        capacities = sorted(self.capacities.values()) or [1]
        sums = list(itertools.accumulate(capacities))
        return capacities[bisect.bisect_left(sums, sums[-1] / 2)]

    def stays(self, position: int) -> bool:
        return self._widths[position] > 0

    @functools.cached_property
    def peers_by_machine(self) -> Counter[int | None]:
        return Counter(self.machines.values())

    def share_a_machine(self, peers: Collection[int]) -> bool:
        """Whether they are several, and all on one machine of a ring that has others."""
        used = set(map(self.machines.get, peers))
        return len(peers) > len(used) == 1 and None not in used

    def lack_a_machine(self, holders: Collection[int]) -> bool:
        """Whether they share a machine, though that runs few enough of the peers for P1 to promise a second."""
        return self.share_a_machine(holders) and self.needs_a_second(self.machines[next(iter(holders))])

    def needs_a_second(self, host: int) -> bool:
        outside = [self.machines[id] != host for at, id in enumerate(self.ids) if self.stays(at)]
        return self.copies > 1 and 0 < len(outside) <= sum(outside) * (5 if self.copies == 2 else 6)

    def shares_of_copies(self, peer: int) -> float:
        """How many times its own work it holds of others', beside a domain that outweighs all the rest. Else 1."""
        most = 1.0
        for level in self.levels:
            capacities = Counter[int]()
            for id, domain in level.domains.items():
                capacities[domain] += self.capacities[id]
            ((widest, capacity),) = capacities.most_common(1)
            if level.domains.get(peer, widest) != widest:
                most = max(most, capacity / (self.all_capacity - capacity))
        return most

    def shared(self, peer: int, others: Collection[int]) -> int:
        """At how many levels it shares a domain with one of them. A former member may still answer, and shares none."""
        return sum(level.domains.get(peer, -1) in map(level.domains.get, others) for level in self.levels)


@functools.lru_cache(maxsize=16)
def of(ring: tuple[tuple[int, int, Place], ...], copies: int) -> Placement:
    """Most epochs change no segment and no place, and keep the placement of the one before."""
    return Placement(ring, copies)


def _levels(ring: Sequence[tuple[int, int, Place]]) -> list[Level]:
    """Zones, racks and hosts, but only those that divide the members further."""
    levels, count = [], 1
    for depth in (1, 2, 3):
        numbers: dict[Hashable, int] = {}
        domains = {
            id: numbers.setdefault((place.zone, place.rack, place.host or id)[:depth], len(numbers))
            for id, _, place in ring
        }
        if len(numbers) > count:
            levels.append(Level(domains, is_zones=depth == 1))
        count = len(numbers)
    return levels


class _Deal:
    """Deals out the sets of one kind. Sets and peers are both named by position."""

    def __init__(
        self, placement: Placement, sizes: list[int], capacities: list[int], copies: int, counts_the_owner: bool
    ) -> None:
        self._placement = placement
        self._copies = copies
        self._counts_the_owner = counts_the_owner
        capacities = [capacity * placement.stays(at) for at, capacity in enumerate(capacities)]
        peers, all_sizes, all_capacities = sum(map(bool, capacities)), sum(sizes) or 1, sum(capacities) or 1
        self._sizes = [size * peers / all_sizes for size in sizes]  # these two are 1 for the mean peer
        self._shares = [capacity * peers / all_capacities for capacity in capacities]
        self._loads = [size * counts_the_owner for size in self._sizes]
        self._rows = [[at] if size else [] for at, size in enumerate(self._sizes)]
        self._peers = peers

    def rows(self, columns: int) -> list[Row]:
        """Large sets are dealt first, while peers have room for them."""
        large = [at for at, size in enumerate(self._sizes) if size > FAIR_SHARES]
        rest = [at for at, size in enumerate(self._sizes) if 0 < size <= FAIR_SHARES]
        for sets, column in itertools.product(filter(None, (large, rest)), range(1, columns)):
            self._add_a_copy(sets, max(self._copies, column + self._counts_the_owner))
        ids = self._placement.ids
        return [tuple([ids[at] for at in row]) for row in self._rows]

    def _add_a_copy(self, sets: list[int], copies: int) -> None:
        rows, shares = self._rows, self._shares
        waiting = [at for at in sets if len(rows[at]) - (not shares[at]) < self._peers]
        fair = [FAIR_SHARES * copies * share for share in shares]
        for level in self._placement.levels:
            domains, ceiling = list(level.domains.values()), level.ceiling(copies)
            skipped = level.is_zones and not self._counts_the_owner
            avoided = {at: frozenset([domains[each] for each in rows[at][skipped:] or rows[at]]) for at in waiting}
            confined = {at: each for at, each in avoided.items() if len(each) == 1}
            avoided = {at: each for at, each in avoided.items() if len(each) > 1}
            if confined:
                least = max(ceiling, 2 * max(self._sizes[at] for at in confined))  # so that a narrow zone has room
                limit = max(FAIR_SHARES * copies, SLACK * (self._load_outside(confined, domains) - copies / 3))
                self._press(confined, domains, limit, [share and max(ceiling * share, least) for share in shares])
            self._offer_nearby(avoided, domains, fair)
            waiting = [*avoided, *confined]
        anywhere = {at: frozenset(rows[at]) for at in waiting}
        self._press(
            anywhere, list(range(len(rows))), FAIR_SHARES * copies, [each and 2.0 * len(rows) for each in shares]
        )

    def _load_outside(self, confined: dict[int, frozenset[int]], domains: list[int]) -> float:
        """For each share, if the sets of the fullest domain were spread evenly over the peers outside it."""
        demands: defaultdict[frozenset[int], float] = defaultdict(float)
        for at, domain in confined.items():
            demands[domain] += self._sizes[at]
        fullest = max(demands, key=demands.__getitem__)
        outside = [at for at, domain in enumerate(domains) if domain not in fullest]
        shares = math.fsum(self._shares[at] for at in outside)
        return (demands[fullest] + math.fsum(self._loads[at] for at in outside)) / shares if shares else 0.0

    def _offer_nearby(self, avoided: dict[int, frozenset[int]], domains: list[int], limits: list[float]) -> None:
        """As `_sweep`, but only a few places far."""
        sizes, loads = self._sizes, self._loads
        has_zones = any(level.is_zones for level in self._placement.levels)
        for step in range(1, NEARBY + (0 if has_zones else FARTHER) + 1):
            for at, others in list(avoided.items()):
                peer = (at + step) % len(sizes)
                if domains[peer] not in others and peer != at and loads[peer] + sizes[at] <= limits[peer] * ROUNDING:
                    loads[peer] += sizes[at]
                    self._rows[at].append(peer)
                    del avoided[at]

    def _press(
        self, avoided: dict[int, frozenset[int]], domains: list[int], limit: float, ceilings: list[float]
    ) -> None:
        """Raises the limit for each share in steps, so that what exceeds it is spread evenly too."""
        limits: list[float] = []
        while avoided and limits != ceilings:
            limits = [min(limit * share, ceiling) for share, ceiling in zip(self._shares, ceilings, strict=True)]
            self._sweep(avoided, domains, limits)
            limit *= 4 / 3

    def _sweep(self, avoided: dict[int, frozenset[int]], domains: list[int], limits: list[float]) -> None:
        """Gives each set to the next peer with room outside the domains that it avoids, and then removes its key.

        Sets wait in stacks as the sweep goes round, so it takes linear time however far they travel. A peer takes the
        nearest first, so a change in one part of the ring seldom reaches another.
        """
        sizes, loads = self._sizes, self._loads
        stacks: dict[tuple[frozenset[int], int], list[int]] = {}  # by what they avoid, and by their size's magnitude
        for lap, peer in itertools.product((0, 1), range(len(sizes))):
            if not avoided:
                return
            limit, domain = limits[peer] * ROUNDING, domains[peer]
            for key in [key for key in stacks if domain not in key[0]] if loads[peer] < limit else ():
                stack = stacks[key]
                while stack and stack[-1] != peer and loads[peer] + sizes[stack[-1]] <= limit:
                    loads[peer] += sizes[at := stack.pop()]
                    self._rows[at].append(peer)
                    del avoided[at]
                if not stack:
                    del stacks[key]
            if not lap and peer in avoided:
                stacks.setdefault((avoided[peer], math.frexp(sizes[peer] * ROUNDING)[1]), []).append(peer)
