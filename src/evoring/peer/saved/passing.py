"""Keeps copies of island states whose owners cannot: they are down, or the copies are on a peer that goes (P2)."""

from collections.abc import Callable, Collection

from evoring.peer.context import Context
from evoring.peer.copies.keeper import Keeper
from evoring.peer.copies.offers import Offers
from evoring.peer.membership.holders import Rule
from evoring.peer.membership.peerset import PeerSet
from evoring.peer.saved.manifest import Manifest, Session
from evoring.peer.saved.messages import Whole
from evoring.peer.saved.replicator import COPIES

Copy = tuple[int, Session]  # an owner, and a version of its state


class PassedOn(Keeper[Copy, None]):
    """Each version is a set of its own, which never changes."""

    look_every_s = 1.0

    def __init__(self, ctx: Context, offers: Offers, states: Callable[[], dict[Copy, Manifest]]) -> None:
        super().__init__(ctx, offers)
        self._states = states

    def _sets(self) -> Collection[Copy]:
        return self._states()

    def _rule(self, key: Copy) -> Rule:
        return self._ctx.members.islands_rule(key[0])

    def _version(self, key: Copy) -> None:
        return None

    def _enough(self, key: Copy, heirs: PeerSet) -> int:
        return max(1, min(COPIES, len(heirs) - (key[0] in heirs)))

    def _offer(self, key: Copy, version: None, peer: int) -> Whole:
        return Whole(key[0], self._states()[key])
