"""One version of a peer's island state, and how versions relate.

Each process of a peer is a *session*. A state descends from a line of sessions, and from several lines if histories
have forked and been merged. One version *covers* another if it holds all of its work; if neither covers the other, they
are a fork. A version vector, cut to the last few sessions, tells which.

That partial order is the only one among versions. Incarnation numbers and clocks do not rank sessions, since a backup
can bring back any incarnation number and a clock can be set.

Earlier sessions lie beyond a *watermark*. They may or may not be covered, so a version of one is merged when it turns
up, and `search/sessions.py` counts its work. A session that starts alone from an old disk takes a low incarnation id
although it is recent. So a session is beyond the watermark only if both its incarnation number and its time say so.
"""

from collections.abc import Sequence
from typing import NamedTuple

import msgspec

from evoring.model.costs import Receipt
from evoring.model.record import REF_BYTES, Bundle, Record
from evoring.peer.consensus.run_state import Floor
from evoring.peer.rpc.calls import Message
from evoring.peer.storage.leaders import Label

SESSIONS_KEPT = 16
EMPTY_SLOT = bytes(REF_BYTES)
_STRIDE_BYTES = 32 * REF_BYTES
_LOST_ELITE = -1  # in place of an island, where an encoded label then stands for the ref
_MARKS = _LOST_ELITE, -2, -3, -4  # likewise, for the lists of `SetAside` after the first


class Session(Message, frozen=True):
    session: int
    incarnation: int
    step: int  # grows with every commit
    evaluations: int  # made in this session
    began: int = 0  # Unix seconds, and no earlier than the sessions that it descends from


class Watermark(Message, frozen=True, order=True):
    began: int = 0
    incarnation: int = 0
    evaluations: int = 0  # of the sessions beyond it

    def hides(self, session: Session) -> bool:
        return session.incarnation <= self.incarnation and session.began <= self.began

    def moved_past(self, session: Session) -> "Watermark":
        return Watermark(
            max(self.began, session.began),
            max(self.incarnation, session.incarnation),
            self.evaluations + session.evaluations,
        )


class VersionVector(Message, frozen=True):
    current: Session
    earlier: tuple[Session, ...] = ()  # oldest first
    watermark: Watermark = Watermark()
    late: tuple[Session, ...] = ()  # the last few that were merged from beyond the watermark

    @property
    def evaluations(self) -> int:
        return self.watermark.evaluations + sum(session.evaluations for session in (*self.earlier, self.current))

    def includes(self, other: Session) -> bool:
        """Whether this state surely holds that work."""
        return any(
            each.session == other.session and each.step >= other.step and each.evaluations >= other.evaluations
            for each in (self.current, *self.earlier, *self.late)
        )

    def is_past(self, other: Session) -> bool:
        """Whether it holds that work, or the session is too old to tell."""
        return self.includes(other) or self._has_forgotten(other)

    def commits_lacking(self, other: Session) -> int:
        """How many commits of that session this state lacks. They count only if it lacks some of their results."""
        held = [each for each in (self.current, *self.earlier, *self.late) if each.session == other.session]
        if self.is_past(other) or other.evaluations <= max((each.evaluations for each in held), default=0):
            return 0
        return max(1, other.step - max((each.step for each in held), default=0))

    def _has_forgotten(self, other: Session) -> bool:
        is_named = any(each.session == other.session for each in (self.current, *self.earlier))
        return not is_named and self.watermark.hides(other)

    def merge(self, other: "VersionVector") -> "VersionVector":
        """Keep the current session, and descend from `other` too."""
        watermark = max(self.watermark, other.watermark)
        by_step = sorted((*self.earlier, *other.earlier, other.current), key=lambda session: session.step)
        latest = {session.session: session for session in by_step if session.session != self.current.session}
        counted = None if self._has_forgotten(other.current) else other.current
        sessions = sorted(latest.values(), key=lambda session: (session.began, session.incarnation))
        sessions = [session for session in sessions if not watermark.hides(session) or session is counted]
        for session in sessions[:-SESSIONS_KEPT]:
            watermark = watermark.moved_past(session)
        merged = VersionVector(self.current, tuple(sessions[-SESSIONS_KEPT:]), watermark)
        late = [*other.late, *self.late] + [other.current] * (not merged.includes(other.current))
        return msgspec.structs.replace(merged, late=tuple(dict.fromkeys(reversed(late)))[:SESSIONS_KEPT][::-1])


class Waiting(Message, frozen=True):
    """A child that has been bred but not evaluated."""

    number: int  # of its evaluation's job, or one that no job has. Negative: see `Child.payer`
    id: bytes
    structure: bytes
    parents: tuple[bytes, ...]  # refs
    island: int
    restarts: int = 0  # of the peer, while this child was the next to be evaluated
    has_advanced: bool = False  # its evaluation has reported progress, so it goes first and keeps its budget
    receipt: Receipt | None = None


class Trend(msgspec.Struct, array_like=True, gc=False):
    """How the wide island has fared; see `search/wide.py`."""

    best: float | None = None  # a merit
    loss: float = 0.0  # a running median, of the children that are worse than their better parent
    momentum: float = 1.0


class IslandStats(msgspec.Struct, array_like=True, gc=False):
    """How an island has fared, as the search policy judges it."""

    size: int
    children: int = 0  # since its restart; on the open island, halved by each new best
    review_at: int = 0
    reviewed_score: float | None = None  # its best at the last review
    trend: Trend | None = None  # of the wide island, beside the open one


class Losses(Message, frozen=True, gc=False):
    """How many of a peer's starts, in the whole run, have reported a loss of work."""

    recovered: int = 0
    lost: int = 0
    last: int = 0  # Unix seconds

    def merge(self, other: "Losses") -> "Losses":
        return Losses(max(self.recovered, other.recovered), max(self.lost, other.lost), max(self.last, other.last))


class Trace(NamedTuple):
    """One start of a peer, and the folder that it ran in. Later starts sort higher, unless a backup has intervened."""

    began: int
    incarnation: int
    session: int
    folder: int


class Stamp(Message, frozen=True):
    vector: VersionVector
    time: float  # wall clock, when this was the peer's current state
    holders: tuple[int, ...]  # who it was being copied to
    losses: Losses = Losses()
    reported: Watermark = Watermark()  # whatever the state lacks of the sessions beyond this has been reported as lost
    folder: int = 0  # a name of the folder that the peer ran in. A copy of a folder gets another when it is started

    @property
    def trace(self) -> Trace:
        current = self.vector.current
        return Trace(current.began, current.incarnation, current.session, self.folder)

    def stands_for(self, start: Trace) -> bool:
        """Whether the folder with this state is the one of that start, or has taken over from it."""
        session = Session(start.session, start.incarnation, 0, 0, start.began)
        return self.folder == start.folder or self.vector.is_past(session)

    def is_ahead_of(self, other: "Stamp") -> bool:
        version = other.vector.current
        return self.vector.current != version and self.vector.is_past(version)

    def accounts_for(self, session: Session) -> bool:
        """Whether that session's work is in this state, or is known to be lost."""
        return not session.evaluations or self.vector.is_past(session) or self.reported.hides(session)


class Head(Message, frozen=True):
    stamp: Stamp
    failures: int
    outbox: tuple[bytes, ...]  # refs
    waiting: tuple[Waiting, ...]
    other_refs: tuple[bytes, ...]  # the other refs in this head, if they are on no island
    last_job: int = 0  # a job with a higher number began after this version
    infeasible: int = 0
    references: tuple[tuple[bytes, ...], ...] = ()  # this and the next only hold their places
    accepted: tuple[bytes, ...] = ()
    population: int = 0  # slots for each island; 0: the run file's
    cut: Floor | None = None  # of the outbox
    island_stats: tuple[IslandStats, ...] = ()  # by island
    lineage_bests: tuple[bytes, ...] = ()  # refs
    # By folder of an old run: how many results are left, and a digest of their order.
    imports: dict[str, tuple[int, bytes]] = msgspec.field(default_factory=dict)
    submitted: tuple[int, ...] = ()  # the jobs of clients that were under way
    pruned: int = 0
    to_retry: tuple[bytes, ...] = ()  # refs; see `search/retries.py`
    tallies: dict[int, tuple[int, ...]] = msgspec.field(default_factory=dict)  # see `search/tallies.py`
    job_bits: int = 16  # a job whose number is further above `last_job` than fits in these is of another session
    old_leaders: tuple[tuple[float, bytes], ...] = ()  # see `search/state.py`
    bundles: tuple[Bundle, ...] = ()  # that a copy must have. Migrants' are not among them
    lacking: tuple[Bundle, ...] = ()  # that the peer has yet to get back, and that a holder keeps if it has them
    clock: tuple[int, int] = (0, 0)  # whole seconds of the run, at its latest finish and now; see `termination.clock`
    borrowed: tuple[bytes, ...] = ()  # refs of the members whose bundles other peers answer for
    set_aside: tuple[tuple[int, bytes], ...] = ()  # only `SetAside` reads and writes this
    unrepeated: tuple[tuple[bytes, ...], ...] = ()  # the refs of each record that has had no repeat, and of its parents
    sessions: bytes = b""  # a ref, once the vector has left some out; see `search/sessions.py`
    unlistable: tuple[int, ...] = ()  # places among the members, after any that are set aside; see `search/islands.py`
    generation: bytes = b""  # a ref, if the search has a distribution
    cost: int = 0  # in millionths
    prices: tuple[int | None, int | None] = (None, None)  # see `search/prices.py`
    answered: tuple[int, ...] = ()  # see `search/calls.py`


class SetAside(NamedTuple):
    """The results of a state that lack their bundles."""

    waiting: list[tuple[int, bytes]]  # islands and refs of the candidates that wait for theirs
    lost_elites: list[Label]  # of the outbox, which lost theirs before they had a copy
    unsent: Sequence[bytes] = ()  # refs of those that have left the outbox
    bests: Sequence[bytes] = ()  # of those that led a lineage
    gone: Sequence[bytes] = ()  # of those whose bundles are not just away, as far as anybody can tell

    def pack(self) -> tuple[tuple[int, bytes], ...]:
        lists = map(msgspec.msgpack.encode, self.lost_elites), self.unsent, self.bests, self.gone
        return *self.waiting, *((mark, each) for mark, some in zip(_MARKS, lists, strict=True) for each in some)

    @staticmethod
    def unpack(head: Head) -> "SetAside":
        lost, *refs = ([each for island, each in head.set_aside if island == mark] for mark in _MARKS)
        labels = [msgspec.msgpack.decode(each, type=Label) for each in lost]
        return SetAside([each for each in head.set_aside if each[0] >= 0], labels, *refs)

    def away(self, refs: Sequence[bytes]) -> list[bytes]:
        return sorted(set(refs).difference(self.gone))


class Manifest(Message, frozen=True):
    head: Head
    slots: bytes  # each member's ref, island after island; any beyond its end are empty

    @property
    def version(self) -> Session:
        return self.head.stamp.vector.current

    def dominates(self, version: Session) -> bool:
        return self.head.stamp.vector.includes(version)

    def ref_in(self, slot: int) -> bytes:
        return self.slots[slot * REF_BYTES : (slot + 1) * REF_BYTES] or EMPTY_SLOT

    def members(self) -> list[bytes]:
        return [self.slots[start : start + REF_BYTES] for start in range(0, len(self.slots), REF_BYTES)]

    def listable(self) -> set[bytes]:
        """The refs of the members that are not only for breeding."""
        refs = [*(ref for _, ref in SetAside.unpack(self.head).waiting), *self.members()]
        return set(refs) - {EMPTY_SLOT, *(refs[place] for place in self.head.unlistable if place < len(refs))}

    def unsent(self) -> list[bytes]:
        """The refs of the outbox, and of those that have left it for weights that may only be away."""
        aside = SetAside.unpack(self.head)
        return [*self.head.outbox, *aside.away(aside.unsent)]

    def refs(self) -> set[bytes]:
        return {*self.members(), *self.head.other_refs} - {EMPTY_SLOT}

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
        before = {*map(base.ref_in, slots), *base.head.other_refs, EMPTY_SLOT}
        after = {*slots.values(), *self.head.other_refs, EMPTY_SLOT}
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


class SavedState(msgspec.Struct, frozen=True):
    """A manifest with its candidates. Nothing in it changes."""

    manifest: Manifest
    records: dict[bytes, Record]  # by ref
    settled_claims: int = 0  # this incarnation's claims with lower numbers have their results here, or were refused
    bars: tuple[float, ...] = ()  # of the islands, if this process took it
