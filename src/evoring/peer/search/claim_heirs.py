"""Offers the known ids of the keys that a departure has taken from this peer to their new replicas.

Those ask their neighbours by themselves, but after a large drain the ids may lie far from them.
"""

import math
from collections.abc import Collection

from evoring.peer.context import Context
from evoring.peer.membership.config import KEYS, Span
from evoring.peer.membership.holders import Rule
from evoring.peer.membership.peerset import NOBODY, PeerSet
from evoring.peer.replication.keeper import Keeper
from evoring.peer.replication.offers import Answer, Offers, Stored
from evoring.peer.rpc.calls import Request
from evoring.peer.search.claims import REPLICAS, Claims


class TakeClaims(Request[Answer], frozen=True):
    traffic = "repair"
    span: Span


class ClaimHeirs(Keeper[Span, None]):
    def __init__(self, ctx: Context, offers: Offers, claims: Claims) -> None:
        super().__init__(ctx, offers)
        self._claims = claims
        self._seen, self._staying = (0, 0), NOBODY  # of a config
        self._held: list[Span] = []  # under that config
        self._owed: set[Span] = set()
        ctx.rpc.serve(TakeClaims, lambda offer, sender: offers.take(lambda: self._take(sender, offer.span)))

    def has_handed_over(self, heirs: PeerSet, until: float = math.inf) -> bool:
        """A forgotten id costs one repeat, which is not worth missing a notice for."""
        return until < math.inf or all(map(self._is_settled, self._sets()))

    def _sets(self) -> Collection[Span]:
        if (config := self._ctx.config).version != self._seen:
            has_shrunk = bool(self._staying - config.staying)
            before, self._held = [*self._owed, *self._held * has_shrunk], self._ctx.members.spans_held(REPLICAS)
            moved = {span for span in config.spans if any(_overlap(span, each) for each in before)}
            self._owed, self._seen, self._staying = moved.difference(self._held), config.version, config.staying
        return sorted(self._owed)

    def _rule(self, key: Span) -> Rule | None:
        return Rule(self._ctx.config.spans[key], REPLICAS) if key in self._ctx.config.spans else None

    def _unable(self, key: Span) -> set[int]:
        return set()  # nobody would ask a stand-in

    def _version(self, key: Span) -> None:
        """Later claims go to the new replicas."""

    def _offer(self, key: Span, version: None, peer: int) -> TakeClaims:
        return TakeClaims(key)

    def _is_settled(self, span: Span) -> bool:
        return all(self._is_current(span, peer) or peer in self._refusing.get(span, ()) for peer in self._others(span))

    async def _on_supplied(self, key: Span, peer: int, is_new_holder: bool) -> None:
        if self._is_settled(key):
            self._owed.discard(key)

    async def _take(self, sender: int, span: Span) -> Stored:
        return Stored.YES if await self._claims.sync(sender, span) else Stored.CANNOT


def _overlap(one: Span, other: Span) -> bool:
    return _has(one, other[0]) or _has(other, one[0])


def _has(span: Span, key: int) -> bool:
    return (key - span[0]) % KEYS <= (span[1] - span[0] - 1) % KEYS
