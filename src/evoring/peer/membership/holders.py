"""Which live peers hold a set: its usual holders (`placement`), and stand-ins for those that are down or unable.

A stand-in is one of the next peers clockwise. If the others would leave the set in one zone, rack or host, it is the
next peer outside, unless so few are left there that they would be swamped. That excuse holds for a machine only where
P1 has it: for entries, which have a budget on each disk. A slow peer (`slowness`) is replaced like one that is down,
but comes last of all as a stand-in, so that it still serves where no other can.
"""

import itertools
from collections import Counter
from collections.abc import Collection, Container, Iterator, Sequence
from typing import NamedTuple

from evoring.peer.membership.placement import FAIR_SHARES, ISLAND_COPIES, LEAST_MACHINES, Level, Placement

FALLBACKS = 6
LOOK_AHEAD = 3  # peers, of which the one that shares least with the other holders stands in


class Rule(NamedTuple):
    """Where a set belongs: on so many peers, by the row of a position on the ring."""

    position: int
    copies: int
    by_capacity: bool = False  # by the row of that member's islands, and not that of its segment
    first: int | None = None  # a peer that holds it wherever it sits
    owner: int | None = None  # a peer that is never named, although it has the set


class Holders:
    """For one config, and one belief about who is up."""

    def __init__(self, placement: Placement, live: Container[int], slow: Collection[int] = ()) -> None:
        """`live` has the members that are up, and not leaving."""
        self._placement = placement
        self._live = live
        self._slow = slow
        self._untroubled: dict[Rule, list[int]] = {}
        self._sizes: dict[int, Counter[int]] = {}  # by level: how many of the live are in each domain

    def usual(self, rule: Rule) -> Sequence[int]:
        """Up or not. A peer that is no member has no row, and uses the first."""
        rows = self._placement.islands if rule.by_capacity else self._placement.entries
        row = rows[rule.position if rule.position < len(rows) else 0] if rows else ()
        if rule.first is not None and rule.first in self._live:
            return self._farthest_second([rule.first, *(peer for peer in row if peer != rule.first)])
        return row if rule.owner is None else [peer for peer in row if peer != rule.owner]

    def in_order(self, rule: Rule) -> Iterator[int]:
        """Every live peer once: the holders, of which the first two are in two zones, and then those that follow."""
        usual = self.usual(rule)
        chosen = [peer for peer in usual if peer in self._live and peer not in self._slow]
        if len(chosen) < len(usual):
            chosen = self._completed(rule, chosen, len(usual))
        yield from chosen
        yield from self._others(rule, chosen)

    def of(
        self, rule: Rule, unable: Container[int] = (), slow: Container[int] = (), kept: Sequence[int] = ()
    ) -> list[int]:
        """The holders, with a stand-in for each that is unable to take the set.

        A slow one gets a stand-in only if the set would otherwise be confined. Those that are kept come first.
        """
        if unable or slow or kept:
            return self._choose(rule, unable, slow, kept)
        if rule not in self._untroubled:
            self._untroubled[rule] = self._choose(rule, (), (), ())
        return list(self._untroubled[rule])

    def _choose(self, rule: Rule, unable: Container[int], slow: Container[int], kept: Sequence[int]) -> list[int]:
        peers = itertools.chain(kept, (peer for peer in self.in_order(rule) if peer not in kept))
        chosen = with_fallbacks(peers, rule.copies, unable)
        willing = [peer for peer in (*chosen, *self._owner(rule)) if peer not in unable and peer not in slow]
        if rule.copies + len(self._owner(rule)) > 1:
            for tried, peer in enumerate(self.elsewhere(rule, willing, chosen, None)):
                if (is_able := peer not in unable and peer not in slow) or tried < FALLBACKS:
                    chosen.append(peer)
                if is_able:
                    break
        return chosen

    def elsewhere(
        self, rule: Rule, willing: Collection[int], asked: Container[int], most: int | None = FALLBACKS
    ) -> Iterator[int]:
        """If the willing share a zone, a rack or a host: the next few peers outside it that have not been asked."""
        given: set[int] = set()
        for level, domain in self._confining(rule, willing):
            outside = (peer for peer in self.in_order(rule) if level.domains[peer] != domain)
            for peer in itertools.islice((each for each in outside if each not in asked and each not in given), most):
                given.add(peer)
                yield peer

    def clockwise(self, position: int, least_capacity: float) -> Iterator[int]:
        """The live peers from a position. Those that are too narrow come after the others, and then the slow."""
        ids, capacities = self._placement.ids, self._placement.capacities
        narrow, slow = [], []
        for step in range(len(ids)):
            if (peer := ids[(position + step) % len(ids)]) in self._live:
                if peer in self._slow:
                    slow.append(peer)
                elif capacities[peer] >= least_capacity:
                    yield peer
                else:
                    narrow.append(peer)
        yield from narrow + slow

    def _completed(self, rule: Rule, chosen: list[int], count: int) -> list[int]:
        held, owners = [*self._owner(rule), *chosen], len(self._owner(rule))
        while len(held) < owners + count and (peer := self._stand_in(rule, held)) is not None:
            held.append(peer)
        return self._farthest_second(held)[owners:]

    def _farthest_second(self, peers: list[int]) -> list[int]:
        """So that two copies span as much as more would."""
        if len(peers) > 2:
            peers.insert(
                1, peers.pop(min(range(1, len(peers)), key=lambda at: self._placement.shared(peers[at], peers[:1])))
            )
        return peers

    def _stand_in(self, rule: Rule, held: list[int]) -> int | None:
        for level, domain in self._confining(rule, held):
            return next((peer for peer in self._others(rule, held) if level.domains[peer] != domain), None)
        nearest = itertools.islice(self._others(rule, held), LOOK_AHEAD)
        return min(nearest, key=lambda peer: (peer in self._slow, self._placement.shared(peer, held)), default=None)

    def _others(self, rule: Rule, named: Container[int]) -> Iterator[int]:
        size = self._placement.capacities.get(rule.owner, 0) if rule.owner is not None else 0
        peers = self.clockwise(rule.position, size / (FAIR_SHARES * ISLAND_COPIES))
        return (peer for peer in peers if peer not in named and peer != rule.owner)

    def _owner(self, rule: Rule) -> list[int]:
        """Its copy counts while it is up and stays."""
        return [rule.owner] if rule.owner is not None and rule.owner in self._live else []

    def _confining(self, rule: Rule, peers: Collection[int]) -> Iterator[tuple[Level, int]]:
        """The domains that have all these peers, although the set should leave them and there is room outside."""
        for depth, level in enumerate(self._placement.levels):
            if len(domains := {level.domains[peer] for peer in peers if peer in level.domains}) != 1:
                return
            (domain,) = domains
            if self._should_leave(rule, level, domain) and self._has_room_outside(rule, depth, domain):
                yield level, domain

    def _should_leave(self, rule: Rule, level: Level, domain: int) -> bool:
        placement = self._placement
        if rule.by_capacity and level is placement.levels[-1] and len(placement.peers_by_machine) >= LEAST_MACHINES:
            return True
        row = (*self._owner(rule), *self.usual(rule)[: max(rule.copies, 2)])
        return any(level.domains[peer] != domain for peer in row)

    def _has_room_outside(self, rule: Rule, depth: int, domain: int) -> bool:
        """Any live peer on a second machine will do, but for entries only where P1 promises them one."""
        level = self._placement.levels[depth]
        if depth not in self._sizes:
            self._sizes[depth] = Counter(each for peer, each in level.domains.items() if peer in self._live)
        live = self._sizes[depth].total()
        if not (outside := live - self._sizes[depth][domain]):
            return False
        if live <= outside * level.ceiling(self._placement.copies):
            return True
        return level is self._placement.levels[-1] and (rule.by_capacity or self._placement.needs_a_second(domain))


def with_fallbacks(peers: Iterator[int], count: int, refusing: Container[int]) -> list[int]:
    """The first `count`, and one more for each whose disk refuses. The nearest of those stay, as they may recover."""
    chosen: list[int] = []
    willing = 0
    for peer in peers:
        if peer not in refusing or len(chosen) < count + FALLBACKS:
            chosen.append(peer)
        if (willing := willing + (peer not in refusing)) == count:
            break
    return chosen
