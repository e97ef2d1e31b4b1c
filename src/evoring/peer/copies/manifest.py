"""One version of a peer's island state, and how versions relate.

Each process of a peer is a *life*. A state descends from a line of lives, and from several lines if histories have
forked and been merged. One version *covers* another if it holds all of its work; if neither covers the other, they
are a fork. The lineage is a version vector, cut to the last few lives.

That partial order is the only one among versions. Boot ids and clocks do not rank lives, since a backup can bring back
any boot id and a clock can be set.

Earlier lives lie beyond a *horizon*, and count as covered. A life that starts alone from an old disk takes a low boot
id although it is recent. So a life is beyond the horizon only if both its boot id and its time say so. A clock that is
ahead can at worst make a version be merged twice.
"""

from typing import NamedTuple

import msgspec

from evoring.model.record import REF_BYTES, Record
from evoring.peer.quorum.facts import Floor
from evoring.peer.ring.rpc import Message

LIVES_KEPT = 16
EMPTY_SLOT = bytes(REF_BYTES)
_STRIDE_BYTES = 32 * REF_BYTES


class Life(Message, frozen=True):
    life: int
    boot: int
    step: int  # grows with every commit
    evaluations: int  # made in this life
    began: int = 0  # Unix seconds, and no earlier than the lives that it descends from


class Horizon(Message, frozen=True, order=True):
    began: int = 0
    boot: int = 0
    evaluations: int = 0  # of the lives beyond it

    def hides(self, life: Life) -> bool:
        return life.boot <= self.boot and life.began <= self.began

    def moved_past(self, life: Life) -> "Horizon":
        return Horizon(max(self.began, life.began), max(self.boot, life.boot), self.evaluations + life.evaluations)


class Lineage(Message, frozen=True):
    current: Life
    earlier: tuple[Life, ...] = ()  # oldest first
    horizon: Horizon = Horizon()

    @property
    def evaluations(self) -> int:
        return self.horizon.evaluations + sum(life.evaluations for life in (*self.earlier, self.current))

    def includes(self, other: Life) -> bool:
        for life in (self.current, *self.earlier):
            if life.life == other.life:
                return life.step >= other.step and life.evaluations >= other.evaluations
        return self.horizon.hides(other)

    def absorb(self, other: "Lineage") -> "Lineage":
        """Keep the current life, and descend from `other` too, whose current life must not lie beyond the horizon."""
        horizon = max(self.horizon, other.horizon)
        by_step = sorted((*self.earlier, *other.earlier, other.current), key=lambda life: life.step)
        latest = {life.life: life for life in by_step if life.life != self.current.life}
        lives = sorted(latest.values(), key=lambda life: (life.began, life.boot))
        lives = [life for life in lives if not horizon.hides(life) or life is other.current]
        for life in lives[:-LIVES_KEPT]:
            horizon = horizon.moved_past(life)
        return Lineage(self.current, tuple(lives[-LIVES_KEPT:]), horizon)


class Waiting(Message, frozen=True):
    """A child that has been bred but not evaluated."""

    number: int  # of its job and its claim; grows within a life
    id: bytes
    structure: bytes
    parents: tuple[bytes, ...]  # refs
    island: int
    restarts: int = 0  # of the peer, while this child was the next to be evaluated


class Losses(Message, frozen=True, gc=False):
    """How many of a peer's starts, in the whole run, have reported a loss of work."""

    recovered: int = 0
    lost: int = 0
    last: int = 0  # Unix seconds

    def merge(self, other: "Losses") -> "Losses":
        return Losses(max(self.recovered, other.recovered), max(self.lost, other.lost), max(self.last, other.last))


class Stamp(Message, frozen=True):
    lineage: Lineage
    time: float  # wall clock, when this was the peer's current state
    holders: tuple[int, ...]  # who it was being copied to
    losses: Losses = Losses()
    reported: Horizon = Horizon()  # whatever the state lacks of the lives beyond this has been reported as lost

    def is_ahead_of(self, other: "Stamp") -> bool:
        version = other.lineage.current
        return self.lineage.current != version and self.lineage.includes(version)

    def accounts_for(self, life: Life) -> bool:
        """Whether that life's work is in this state, or is known to be lost."""
        return not life.evaluations or self.lineage.includes(life) or self.reported.hides(life)


class Head(Message, frozen=True):
    stamp: Stamp
    failures: int
    outbox: tuple[bytes, ...]  # refs
    waiting: tuple[Waiting, ...]
    outsiders: tuple[bytes, ...]  # refs of the outbox, of waiting children's parents and of references, on no island
    last_job: int = 0  # a job with a higher number began after this version
    infeasible: int = 0
    references: tuple[tuple[bytes, ...], ...] = ()  # refs; these and `accepted` are the `Baseline`
    accepted: tuple[bytes, ...] = ()
    population: int = 0  # slots for each island; 0: the run file's
    cut: Floor | None = None  # of the outbox


class Manifest(Message, frozen=True):
    head: Head
    slots: bytes  # each member's ref, island after island; any beyond its end are empty

    @property
    def version(self) -> Life:
        return self.head.stamp.lineage.current

    def covers(self, version: Life) -> bool:
        return self.head.stamp.lineage.includes(version)

    def ref_in(self, slot: int) -> bytes:
        return self.slots[slot * REF_BYTES : (slot + 1) * REF_BYTES] or EMPTY_SLOT

    def members(self) -> list[bytes]:
        return [self.slots[start : start + REF_BYTES] for start in range(0, len(self.slots), REF_BYTES)]

    def refs(self) -> set[bytes]:
        return {*self.members(), *self.head.outsiders} - {EMPTY_SLOT}

    def changes_since(self, base: "Manifest") -> "Changes":
        """Compares bytes in strides, so the cost is that of the changes and hardly that of the population."""
        old, new = base.slots.ljust(len(self.slots), b"\0"), self.slots.ljust(len(base.slots), b"\0")
        slots = {
            start // REF_BYTES: new[start : start + REF_BYTES]
            for stride in range(0, len(new), _STRIDE_BYTES)
            if old[stride : stride + _STRIDE_BYTES] != new[stride : stride + _STRIDE_BYTES]
            for start in range(stride, stride + _STRIDE_BYTES, REF_BYTES)
            if old[start : start + REF_BYTES] != new[start : start + REF_BYTES]
        }
        before = {*map(base.ref_in, slots), *base.head.outsiders, EMPTY_SLOT}
        after = {*slots.values(), *self.head.outsiders, EMPTY_SLOT}
        return Changes(slots, after - before, before - after)

    def changed(self, head: Head, slots: dict[int, bytes]) -> "Manifest":
        packed = bytearray(self.slots.ljust((max(slots, default=-1) + 1) * REF_BYTES, b"\0"))
        for slot, ref in slots.items():
            packed[slot * REF_BYTES : (slot + 1) * REF_BYTES] = ref
        return Manifest(head, bytes(packed))


class Changes(NamedTuple):
    slots: dict[int, bytes]
    gained: set[bytes]
    lost: set[bytes]


class Snapshot(msgspec.Struct, frozen=True):
    """A manifest with its candidates. Nothing in it changes."""

    manifest: Manifest
    records: dict[bytes, Record]  # by ref
    settled_claims: int = 0  # every claim of this boot with a lower number has its result in here, or was refused
