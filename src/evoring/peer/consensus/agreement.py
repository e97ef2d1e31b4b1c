"""How the next config is agreed: single-decree Paxos, once for each epoch. This is the whole state machine.

The acceptors' state is two maxima, so it is part of the run state. It is synced, gossiped and recovered after a
restart like the rest, and an acceptor has no logic of its own. A proposer writes a state to a quorum, reads back what
that quorum had (`Register.read_with_writeback`), and asks `advance` what to write next:

1. *transferred*, if the epoch is new. Until then a quorum is a majority of the previous voters and of the present ones,
   so that round has read their run state, and has told the previous voters that their epoch is over. What it has read
   needs no writing back first, with one exception, since it is part of every state that says *transferred*;
2. its promise;
3. its proposal: the config that was last accepted, or its own if there is none;
4. the next epoch, if nobody has promised more meanwhile.

An acceptor may take in a proposal after it has promised more. That is harmless, for the proposer reads the higher
promise in the same answer and gives up.
"""

from collections.abc import Callable

import msgspec
from msgspec.structs import replace

from evoring.peer.consensus.differences import Difference
from evoring.peer.membership import peerset
from evoring.peer.membership.config import Config, Version
from evoring.peer.membership.peerset import NOBODY, PeerSet

Number = tuple[int, int]  # a count, and a random part: a proposer's disk may roll back, so no counter is unique


class Proposal(msgspec.Struct, array_like=True, frozen=True):
    number: Number
    difference: Difference  # from the config of the agreement that holds this proposal


class Agreement(msgspec.Struct, array_like=True, frozen=True):
    version: Version = (0, 0)  # of the latest config that is known to be decided
    transferred: bool = True
    promised: Number = (0, 0)
    accepted: Proposal | None = None

    @classmethod
    def on(cls, config: Config) -> "Agreement":
        has_same_voters = peerset.unpack(config.previous_voters) in (NOBODY, config.voters)
        return cls(config.version, transferred=has_same_voters and config.committee == config.previous_committee)

    @property
    def is_at_rest(self) -> bool:
        return self.transferred and self.accepted is None

    def merge(self, other: "Agreement") -> "Agreement":
        if self.version != other.version:
            return self if self.version > other.version else other
        accepted = max(filter(None, (self.accepted, other.accepted)), key=lambda each: each.number, default=None)
        return Agreement(
            self.version, self.transferred or other.transferred, max(self.promised, other.promised), accepted
        )

    def advance(self, number: Number, config: Config, propose: Callable[[], Config]) -> "Agreement | None":
        """What the proposer with this number writes next, given that this state is settled. None if it is outbid."""
        if not self.transferred:
            return replace(self, transferred=True)
        if self.promised != number:
            return replace(self, promised=number) if self.promised < number else None
        if self.accepted is None or self.accepted.number != number:
            difference = self.accepted.difference if self.accepted else Difference.between(config, propose())
            return replace(self, accepted=Proposal(number, difference))
        return Agreement.on(self.accepted.difference.applied_to(config))

    def electorates(self, config: Config) -> tuple[PeerSet, ...]:
        """A quorum is a majority of each of these sets."""
        return (config.voters,) if self.transferred else (config.voters, peerset.unpack(config.previous_voters))

    def committees(self, config: Config) -> list[tuple[PeerSet, PeerSet]]:
        """A quorum meets the committee of each electorate, which is given with the one that its config names."""
        named = map(peerset.unpack, (config.committee, config.previous_committee))
        return list(zip(self.electorates(config), named, strict=False))
