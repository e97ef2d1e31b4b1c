"""The facts of a run. They only grow, so two sets of facts merge in any order.

A peer that has missed a change of the stop rules may conclude from the old ones that the run should stop, or that it is
done. So such conclusions count only in the *term* in which they were drawn, and a stop only until the run is continued.
"""

import hashlib
import math

import msgspec

from evoring.peer.quorum.agreement import Agreement
from evoring.peer.ring import peerset
from evoring.peer.ring.config import Config, Phase
from evoring.peer.ring.rpc import Message


class Champion(Message, frozen=True, order=True):
    """The best entry that is known to have all its copies."""

    score: float
    id: bytes
    structure: bytes  # so that the best can be named even when its holders are gone


class Floor(Message, frozen=True, order=True):
    """The rank of the last leader. A result below it is not kept, since enough better ones have all their copies."""

    score: float = -math.inf
    id: bytes = b""
    leaders: int = 0  # at least so many entries are at or above it
    disk_mb: float = 0.0  # the budget that had room for no more, if that is why it was raised

    @property
    def rank(self) -> tuple[float, bytes]:
        return self.score, self.id


class Facts(Message, frozen=True):
    agreement: Agreement = Agreement()
    best: Champion | None = None
    floor: Floor = Floor()
    retired: bytes = b""  # members that an operator has given up on, until a config has removed them
    term: int = 0
    rule_met: str = ""
    done: bytes = b""
    period: int = 0
    stop_asked: bool = False
    exhausted: bool = False  # no peer could find a new structure

    @property
    def best_rank(self) -> tuple[float, bytes]:
        return (self.best.score, self.best.id) if self.best else Floor().rank

    @property
    def stop_reason(self) -> str:
        return self.rule_met or ("an operator asked for the stop" if self.stop_asked else "")

    def merge(self, other: "Facts") -> "Facts":
        if other == self:
            return self
        term, period = max(self.term, other.term), max(self.period, other.period)
        in_term = [facts for facts in (self, other) if facts.term == term]
        in_period = [facts for facts in (self, other) if facts.period == period]
        return Facts(
            self.agreement.merge(other.agreement),
            max(filter(None, (self.best, other.best)), default=None),
            max(self.floor, other.floor),
            peerset.union((self.retired, other.retired)),
            term,
            max(facts.rule_met for facts in in_term),
            peerset.union(facts.done for facts in in_term),
            period,
            any(facts.stop_asked for facts in in_period),
            any(facts.exhausted for facts in in_period),
        )

    def covers(self, other: "Facts") -> bool:
        return self.merge(other) == self

    def digest(self) -> bytes:
        return hashlib.blake2b(msgspec.msgpack.encode(self), digest_size=12).digest()

    def awaited(self, config: Config) -> int:
        """The members that are neither done nor retired."""
        is_over = config.phase == Phase.FINISHED
        return 0 if is_over else config.everyone & ~peerset.unpack(self.retired) & ~peerset.unpack(self.done)
