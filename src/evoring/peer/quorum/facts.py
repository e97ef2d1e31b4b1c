"""The facts of a run. They only grow, so two sets of facts merge in any order.

A peer that has missed a change of the stop rules may conclude from the old ones that the run should stop, or that it is
done. So such conclusions count only beside the rules that they were drawn from.
"""

import enum
import hashlib
import math

import msgspec

from evoring.model.search import StopRules
from evoring.peer.ring import peerset, placement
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


class Floor(Message, frozen=True, order=True):
    """The rank of the last leader. A result below it is not kept, since enough better ones have all their copies."""

    score: float = -math.inf
    id: bytes = b""
    leaders: int = 0  # how many entries were at or above it when it was set

    @property
    def rank(self) -> tuple[float, bytes]:
        return self.score, self.id


class Rules(Message, frozen=True):
    version: int
    tie_break: int
    rules: StopRules


class Facts(Message, frozen=True):
    start: Start = Start.WAITING
    best: Champion | None = None
    rules: Rules | None = None  # replaces those of the run file
    rule_met: str = ""  # under `rules`
    done: bytes = b""  # under `rules`
    stop_asked: bool = False
    retired: bytes = b""
    exhausted: bool = False  # no peer could find a new structure
    finished: bool = False
    floor: Floor = Floor()

    @property
    def best_rank(self) -> tuple[float, bytes]:
        return (self.best.score, self.best.id) if self.best else Floor().rank

    @property
    def stop_reason(self) -> str:
        return self.rule_met or ("an operator asked for the stop" if self.stop_asked else "")

    def stop_rules(self, of_the_run_file: StopRules) -> StopRules:
        return self.rules.rules if self.rules else of_the_run_file

    def merge(self, other: "Facts") -> "Facts":
        if other == self:
            return self
        rules = max(filter(None, (self.rules, other.rules)), key=lambda r: (r.version, r.tie_break), default=None)
        current = [facts for facts in (self, other) if facts.rules == rules]
        return Facts(
            max(self.start, other.start),
            max(filter(None, (self.best, other.best)), default=None),
            rules,
            max(facts.rule_met for facts in current),
            peerset.union(facts.done for facts in current),
            self.stop_asked or other.stop_asked,
            peerset.union((self.retired, other.retired)),
            self.exhausted or other.exhausted,
            self.finished or other.finished,
            max(self.floor, other.floor),
        )

    def covers(self, other: "Facts") -> bool:
        return self.merge(other) == self

    def digest(self) -> bytes:
        return hashlib.blake2b(msgspec.msgpack.encode(self), digest_size=12).digest()

    def awaited(self, peers: int) -> int:
        """The peers that are neither done nor retired."""
        return 0 if self.finished else self.unretired(peers) & ~peerset.unpack(self.done)

    def keepers(self, peers: int) -> int:
        """The peers that keep the best. A retired one is not waited for after a restart, so it never counts."""
        unretired = self.unretired(peers)
        return unretired if unretired.bit_count() >= placement.majority(peers) else peerset.everyone(peers)

    def unretired(self, peers: int) -> int:
        return peerset.everyone(peers) & ~peerset.unpack(self.retired)
