"""Keeps copies of island states whose owners cannot: they are down, or the copies are on a peer that goes (P2)."""

import functools
from collections.abc import Callable, Collection, Sequence

from evoring.peer.context import Context
from evoring.peer.island_replication.manifest import Manifest, Session
from evoring.peer.island_replication.messages import AskHeirs, Whole
from evoring.peer.island_replication.precedence import DRAINED_COPIES, SAFE_COPIES, awaits_a_third_copy, urgent_holders
from evoring.peer.membership.holders import Rule
from evoring.peer.membership.peerset import PeerSet
from evoring.peer.replication.keeper import Keeper
from evoring.peer.replication.offers import ASK_S, Offers

Copy = tuple[int, Session]  # an owner, and a version of its state


class PassedOn(Keeper[Copy, None]):
    """Each version is a set of its own, which never changes."""

    look_every_s = 1.0

    def __init__(self, ctx: Context, offers: Offers, states: Callable[[], dict[Copy, Manifest]]) -> None:
        super().__init__(ctx, offers)
        self._states = states
        self._heirs_of: dict[int, list[int] | None] = ctx.members.by_peer()  # None if that leaver is silent
        self._asking: set[int] = set()

    async def _look(self) -> None:
        for owner in sorted({key[0] for key in self._sets() if self._chooses(key)} - self._asking):
            self._asking.add(owner)
            self._ctx.rpc.ask(owner, AskHeirs(), ASK_S, functools.partial(self._note_heirs, owner), tries=2)
        await super()._look()

    def _note_heirs(self, owner: int, heirs: list[int] | None) -> None:
        self._asking.remove(owner)
        self._heirs_of[owner] = heirs

    def _chooses(self, key: Copy) -> bool:
        """Whether its owner is leaving too, and chooses where it goes (`heirs.py`)."""
        members = self._ctx.members
        return members.is_alive(key[0]) and not members.stays(key[0]) and bool(self._states()[key].head.bundles)

    def _follows_its_owner(self, key: Copy) -> bool:
        return self._chooses(key) and self._heirs_of.get(key[0], ()) is not None

    def _having(self, key: Copy) -> Sequence[int]:
        """The peers that have it, or are being sent it by its owner."""
        if self._follows_its_owner(key):
            return self._heirs_of.get(key[0]) or ()
        return self._states()[key].head.stamp.holders

    def _sets(self) -> Collection[Copy]:
        return self._states()

    def _rule(self, key: Copy) -> Rule:
        return self._ctx.members.islands_rule(key[0])

    def _version(self, key: Copy) -> None:
        return None

    def _enough(self, key: Copy, heirs: PeerSet) -> int:
        return min(SAFE_COPIES - self._is_with_its_owner(key), len(heirs) - (key[0] in heirs))

    def _is_with_its_owner(self, key: Copy) -> bool:
        """Only the process that made a version surely has it, since any restart may be from an empty disk."""
        members, (owner, version) = self._ctx.members, key
        is_its_maker = members.is_alive(owner) and members.incarnation_of(owner) == version.incarnation
        return is_its_maker and members.stays(owner) and owner not in members.failing_disks

    def _is_handed_over(self, key: Copy, enough: int, heirs: PeerSet) -> bool:
        members, others = self._ctx.members, self._others(key)
        current = [peer for peer in others if self._is_current(key, peer)]
        owner = [key[0]] * self._is_with_its_owner(key)
        unable, rule = self._unable(key), self._rule(key)
        sees_to_its_own = members.is_alive(key[0]) and not members.stays(key[0])
        if awaits_a_third_copy(self._ctx) and not sees_to_its_own:
            enough = max(enough, min(DRAINED_COPIES - len(owner), len({*others} - unable - {key[0]})))
        return len(current) >= enough and members.may_leave_to(owner + current, owner + others, unable, rule, heirs)

    def _others(self, key: Copy) -> list[int]:
        """A leaver also counts on the earlier holders that stay, so that no change of members undoes its work."""
        members, holders = self._ctx.members, super()._others(key)
        if members.stays(members.me) or key not in self._states():
            return holders
        begun = sorted(peer for copy, peer in (*self._confirmed, *self._offering) if copy == key)
        earlier = (peer for peer in (*self._having(key), *begun) if members.is_alive(peer))
        return list(dict.fromkeys([*holders, *filter(members.stays, earlier)]))

    def _offer(self, key: Copy, version: None, peer: int) -> Whole:
        return Whole(key[0], self._states()[key], peer in self._urgent(key))

    def _urgent(self, key: Copy) -> list[int]:
        if self._follows_its_owner(key):
            return []
        unable = self._unable(key)
        having = {key[0], *self._having(key)} - unable
        return urgent_holders(self._ctx.members, having, [each for each in self.holders(key) if each not in unable])

    def _is_due(self, key: Copy, peer: int) -> bool:
        """A leaver makes only the copies that it needs. The owners, or those who adopt their states, make the rest."""
        if not super()._is_due(key, peer):
            return False
        having = self._having(key)
        if self._ctx.members.stays(self._ctx.me) or peer in having or peer in self._urgent(key):
            return True
        asked = set(self._others(key)).intersection([*having, *self._urgent(key)]) - self._unable(key)
        is_short = not self._is_handed_over(key, SAFE_COPIES - self._is_with_its_owner(key), self._ctx.config.staying)
        return is_short and not self._follows_its_owner(key) and all(self._is_current(key, each) for each in asked)
