"""The facts of a run. Every field only grows, so two sets of facts merge in any order and nothing is ever unsaid."""

import enum
import hashlib

import msgspec

from evoring.model.search import StopRules
from evoring.peer.ring import peerset
from evoring.peer.ring.rpc import Message


class Start(enum.IntEnum):
    """Nobody evolves before a majority has synced PROPOSED, so a peer that reads WAITING has no work to lose."""

    WAITING = 0
    PROPOSED = 1
    RUNNING = 2


class Champion(Message, frozen=True, order=True):
    """The best entry that is known to have all its copies."""

    score: float
    id: bytes
    structure: bytes  # so that the best can be named even when its holders are gone


class Rules(Message, frozen=True):
    version: int
    tie_break: int
    rules: StopRules


class Facts(Message, frozen=True):
    start: Start = Start.WAITING
    start_id: int = 0  # tells this start from that of a run whose disks are mostly lost
    best: Champion | None = None
    rules: Rules | None = None  # replaces those of the run file
    stop_reason: str = ""
    done: bytes = b""
    retired: bytes = b""
    exhausted: bool = False  # some peer could find no new structure
    finished: bool = False

    def merge(self, other: "Facts") -> "Facts":
        if other == self:
            return self
        return Facts(
            max(self.start, other.start),
            max(self.start_id, other.start_id),
            max(filter(None, (self.best, other.best)), default=None),
            max(filter(None, (self.rules, other.rules)), key=lambda r: (r.version, r.tie_break), default=None),
            max(self.stop_reason, other.stop_reason),
            peerset.union((self.done, other.done)),
            peerset.union((self.retired, other.retired)),
            self.exhausted or other.exhausted,
            self.finished or other.finished,
        )

    def covers(self, other: "Facts") -> bool:
        return self.merge(other) == self

    def digest(self) -> bytes:
        return hashlib.blake2b(msgspec.msgpack.encode(self), digest_size=12).digest()

    def awaited(self, peers: int) -> int:
        """The peers that are neither done nor retired."""
        return peerset.everyone(peers) & ~peerset.unpack(self.done) & ~peerset.unpack(self.retired)

    def unretired(self, peers: int) -> int:
        return peerset.everyone(peers) & ~peerset.unpack(self.retired)
