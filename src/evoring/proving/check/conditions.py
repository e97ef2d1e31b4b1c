"""What the recorded faults allowed.

There are two kinds of question, and a gap between them. To demand something of the ring, the checker needs peers
that were surely `well` and a link that was surely `clear`. To call something impossible, it needs peers that were
surely outside each other's `sides`. In the gap, such as under heavy loss, any outcome is accepted.
"""

from collections import defaultdict
from collections.abc import Iterator
from math import inf
from typing import NamedTuple

from evoring.proving.history import Fault, FaultKind, History, Lifted


class Limits(NamedTuple):
    """Up to these, a fault excuses nothing."""

    loss: float
    delay_s: float
    sync_s: float

    def admit(self, fault: Fault) -> bool:
        if fault.kind == "slow_disk":
            return fault.delay_s <= self.sync_s
        is_gradual = fault.kind in ("network", "slow_peer")
        return fault.kind in HARMLESS or (is_gradual and fault.loss <= self.loss and fault.delay_s <= self.delay_s)


MILD = Limits(loss=0.05, delay_s=0.25, sync_s=0.25)  # for what is due within a few seconds
REPAIRABLE = Limits(loss=0.4, delay_s=1.0, sync_s=15.0)  # for P1's 30 s, in which a disk must sync twice

HARMLESS: tuple[FaultKind, ...] = ("flood", "clock_jump")
CANNOT_SAVE: tuple[FaultKind, ...] = ("full_disk", "full_twin_disk", "stalled_disk", "unreadable_disk")


class Condition(NamedTuple):
    begin: float
    end: float
    fault: Fault
    peers: frozenset[int]
    side_of: dict[int, int]

    def cuts(self, sender: int, receiver: int) -> bool:
        near, far = self.side_of.get(sender), self.side_of.get(receiver)
        return near is not None and far is not None and (near < far if self.fault.one_way else near != far)


class Conditions:
    def __init__(self, history: History, peers: int, skew_s: float) -> None:
        self._peers = peers
        lifted: dict[str, float] = {}
        for item in history.all(Lifted):
            lifted[item.key] = max(item.time, lifted.get(item.key, -inf))
        self.all = [
            Condition(
                fault.time - skew_s,
                lifted.get(fault.key, inf) + skew_s,
                fault,
                frozenset(fault.peers or range(peers)),
                {peer: index for index, side in enumerate(fault.sides) for peer in side},
            )
            for fault in history.all(Fault)
        ]
        self.partitions = [condition for condition in self.all if condition.fault.kind == "partition"]

    def during(self, begin: float, end: float) -> Iterator[Condition]:
        return (each for each in self.all if each.begin <= end and begin <= each.end)

    def on_links(self, begin: float, end: float) -> Iterator[Condition]:
        """The conditions that may have kept messages between live peers from getting through in good time."""
        for each in self.during(begin, end):
            if each.fault.kind in ("partition", "pause", "network", "slow_peer") and not MILD.admit(each.fault):
                yield each

    def on(self, peer: int, begin: float, end: float, *kinds: FaultKind) -> Iterator[Condition]:
        return (c for c in self.all if c.fault.kind in kinds and peer in c.peers and c.begin <= end and begin <= c.end)

    def suffers(self, peer: int, begin: float, end: float, *kinds: FaultKind) -> bool:
        return any(self.on(peer, begin, end, *kinds))

    def stalled_s(self, peer: int, begin: float, end: float) -> float:
        """How much of the span the peer may have spent unable to act: paused, or in one slow step."""
        disk_s = sum(min(end, c.end) - max(begin, c.begin) for c in self.on(peer, begin, end, "stalled_disk"))
        disk_s += sum(c.fault.delay_s for c in self.on(peer, begin, end, "slow_disk"))
        return self.paused_s(peer, begin, end) + disk_s

    def paused_s(self, peer: int, begin: float, end: float) -> float:
        """The same, whatever its disk did."""
        paused = sum(min(end, c.end) - max(begin, c.begin) for c in self.on(peer, begin, end, "pause"))
        return paused + sum(c.fault.delay_s for c in self.on(peer, begin, end, "slow_peer"))

    def well(self, peer: int, begin: float, end: float, limits: Limits = MILD) -> bool:
        """Nothing was much wrong with this peer's own machine."""
        step_s = sum(c.fault.delay_s for c in self.on(peer, begin, end, "slow_peer"))
        sync_s = step_s + sum(c.fault.delay_s for c in self.on(peer, begin, end, "slow_disk"))
        is_quick = step_s <= limits.delay_s and sync_s <= limits.sync_s
        return is_quick and not self.suffers(peer, begin, end, "pause", *CANNOT_SAVE)

    def clear(self, one: int, other: int, begin: float, end: float, limits: Limits = MILD) -> bool:
        """Both peers were well, and the link between them worked both ways, for the whole span."""
        for peer in (one, other):
            bad = [condition.fault for condition in self.on(peer, begin, end, "network")]
            poor = sum(f.loss for f in bad) > limits.loss or sum(f.delay_s for f in bad) > limits.delay_s
            if (poor and one != other) or not self.well(peer, begin, end, limits):
                return False
        during = (c for c in self.partitions if c.begin <= end and begin <= c.end)
        return not any(c.cuts(one, other) or c.cuts(other, one) for c in during)

    def partition_changes(self, begin: float, end: float) -> list[float]:
        return sorted({time for c in self.partitions for time in (c.begin, c.end) if begin < time < end})

    def sides(self, time: float) -> list[frozenset[int]]:
        """The largest groups in which everyone could reach everyone, if need be through others."""
        active = [condition for condition in self.partitions if condition.begin <= time < condition.end]
        alike = defaultdict(list)
        for peer in range(self._peers):
            alike[tuple(condition.side_of.get(peer) for condition in active)].append(peer)
        groups = {members[0]: members for members in alike.values()}
        reach = {one: {other for other in groups if not any(c.cuts(one, other) for c in active)} for one in groups}
        for via in groups:
            for one in groups:
                if via in reach[one]:
                    reach[one] |= reach[via]
        sides = (frozenset(p for other in reach[one] if one in reach[other] for p in groups[other]) for one in groups)
        return list(dict.fromkeys(sides))
