"""Keeps the sets of one kind on the peers that should hold them.

Whoever has a set, even as a spare, offers it to its holders: at once when they change or restart, and again when the
set has changed. So a lost copy is replaced from all survivors at once, and leaving needs nothing but patience, since a
peer that leaves is nobody's holder.

A confirmation counts only for the process that gave it, because any restart may be from an empty disk. A holder whose
disk fails gets a stand-in even if it lacks nothing, as it answers from memory. So does one that refuses, is silent or
is very slow. It stays a holder, so that its recovery is noticed.
"""

import asyncio
import math
from collections.abc import Collection, Container, Hashable
from dataclasses import dataclass
from typing import Generic, TypeVar

from evoring.peer.context import Context
from evoring.peer.membership.holders import Rule
from evoring.peer.membership.peerset import PeerSet
from evoring.peer.replication.offers import Answer, Offers, Stored
from evoring.peer.rpc.calls import Request
from evoring.peer.waiting import AutoResetEvent, now

Key = TypeVar("Key", bound=Hashable)
Version = TypeVar("Version")

RETRY_S = 0.5


@dataclass(frozen=True)
class Confirmation(Generic[Version]):
    incarnation: int
    version: Version
    time: float  # of the offer


class Keeper(Generic[Key, Version]):
    """A kind of set defines the first four methods, and may refine the others."""

    look_every_s = 2.0

    def __init__(self, ctx: Context, offers: Offers) -> None:
        self.hurry = AutoResetEvent()
        self._ctx = ctx
        self._offers = offers
        self._confirmed: dict[tuple[Key, int], Confirmation[Version]] = {}  # by set and peer
        self._offering: set[tuple[Key, int]] = set()
        self._refusing: dict[Key, set[int]] = {}
        ctx.members.listeners.append(self._on_change)

    def _sets(self) -> Collection[Key]:
        """Those that are here and need copies."""
        raise NotImplementedError

    def _rule(self, key: Key) -> Rule | None:
        """None if the set has no place in the present config."""
        raise NotImplementedError

    def _version(self, key: Key) -> Version:
        raise NotImplementedError

    def _offer(self, key: Key, version: Version, peer: int) -> Request[Answer]:
        raise NotImplementedError

    def holders(self, key: Key, unable: Container[int] | None = None) -> list[int]:
        rule = self._rule(key)
        return self._ctx.members.holders_by(rule, self._unable(key) if unable is None else unable) if rule else []

    def has_handed_over(self, heirs: PeerSet, until: float = math.inf) -> bool:
        """Whether every set, as it is now, is confirmed on enough other peers, or on all the heirs."""
        return all(self._is_handed_over(key, self._enough(key, heirs), heirs) for key in self._sets())

    async def run(self) -> None:
        while True:
            await self._look()
            if await self.hurry.wait(self._ctx.tick_in(self.look_every_s)):
                await asyncio.sleep(self._ctx.tick_in(self._pause_s()))

    def _pause_s(self) -> float:
        """Changes come in bursts, so a look that they hurry still waits for the next tick."""
        return 0.0

    def _on_change(self, peer: int) -> None:
        self.hurry.set()

    async def _look(self) -> None:
        sets = self._sets()
        wanted = {(key, peer): None for key in sets for peer in self._others(key)}
        self._confirmed = {each: value for each, value in self._confirmed.items() if each in wanted}
        self._refusing = {key: peers for key, peers in self._refusing.items() if peers and key in sets}
        for key, peer in wanted:
            if (key, peer) not in self._offering and self._is_due(key, peer):
                self._offering.add((key, peer))
                self._ctx.spawn(self._keep_supplied(key, peer))

    def _others(self, key: Key) -> list[int]:
        return [peer for peer in self.holders(key) if peer != self._ctx.me]

    def _unable(self, key: Key) -> set[int]:
        return {*self._refusing.get(key, ()), *self._ctx.members.failing_disks}

    def _note_refusal(self, key: Key, peer: int) -> None:
        self._refusing.setdefault(key, set()).add(peer)

    def _confirmation(self, key: Key, peer: int) -> Confirmation[Version] | None:
        confirmed = self._confirmed.get((key, peer))
        return confirmed if confirmed and confirmed.incarnation == self._ctx.members.incarnation_of(peer) else None

    def _is_current(self, key: Key, peer: int) -> bool:
        confirmed = self._confirmation(key, peer)
        return confirmed is not None and confirmed.version == self._version(key)

    def _current_copies(self, key: Key) -> int:
        return sum(self._is_current(key, peer) for peer in self._others(key))

    def _is_handed_over(self, key: Key, enough: int, heirs: PeerSet) -> bool:
        others, rule = self._others(key), self._rule(key)
        current = [peer for peer in others if self._is_current(key, peer)]
        if len(current) < enough or rule is None:
            return False
        return enough == 1 or self._ctx.members.may_leave_to(current, others, self._unable(key), rule, heirs)

    def _enough(self, key: Key, heirs: PeerSet) -> int:
        rule = self._rule(key)
        return max(1, min(rule.copies if rule else 1, len(heirs)))

    def _is_due(self, key: Key, peer: int) -> bool:
        return not self._is_current(key, peer)

    async def _on_supplied(self, key: Key, peer: int, is_new_holder: bool) -> None:
        """Called after a peer has confirmed a set."""

    async def _keep_supplied(self, key: Key, peer: int) -> None:
        is_new_holder = self._confirmation(key, peer) is None
        if key in self._sets() and await self._supply(key, self._version(key), peer) == Stored.YES:
            await self._on_supplied(key, peer, is_new_holder)
        else:
            await asyncio.sleep(RETRY_S)
            self.hurry.set()
        self._offering.discard((key, peer))

    async def _supply(self, key: Key, version: Version, peer: int) -> Stored | None:
        def note(stored: Stored | None) -> None:
            if stored in (Stored.CANNOT, Stored.SLOW, None) and self._ctx.members.is_alive(peer):
                self._note_refusal(key, peer)

        confirmation = Confirmation(self._ctx.members.incarnation_of(peer), version, now())
        note(stored := await self._offers.make(peer, self._offer(key, version, peer), note))
        if stored == Stored.YES:
            self._confirmed[key, peer] = confirmation
            self._refusing.get(key, set()).discard(peer)
        return stored
