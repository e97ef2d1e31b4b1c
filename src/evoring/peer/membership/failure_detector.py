"""Finds out who is up, as SWIM does: heartbeats, indirect probes, verdicts and refutations. Also duplicate ids.

Each peer pings its next live successor, unless that answers its other calls. It checks any peer that fails a call or
hangs up. Only a reply is proof of life, since a request may have come over a one-way link. A peer that fails the check
is *silent* for this peer.
It is declared down only if an indirect probe fails too and none succeeds. So a peer that is deaf or starved declares
nobody down, and since a peer falls silent only once, verdicts and refutations cannot loop.
A crowded peer checks few others at a time, and gives each more pings.

A process that finds its id alive elsewhere refuses to start, unless the other's disk has never taken a write and its
own has. Then, or if it could not see the other, both run until they meet. The one with the lower incarnation then
stops, and hands over what it holds (`peer/courier.py`). If either only stands in for the id, they are two peers, and
the one that would stop joins as a newcomer.
"""

import asyncio
import itertools
from collections.abc import Sequence

from msgspec.structs import replace

from evoring.peer.context import Context
from evoring.peer.membership import peerset
from evoring.peer.membership.gossip import Gossip, News
from evoring.peer.membership.members import MemberState, Wish
from evoring.peer.membership.slowness import Slowness
from evoring.peer.ports import BEAT_S, Replaced
from evoring.peer.rpc.calls import ANYONE, Message, Request
from evoring.peer.waiting import AutoResetEvent, first_successes, now

HEARTBEAT_S = 1.0
PING_S = 0.3
ANSWERED_ROUNDS = 3  # a successor confirms every third delta. In between, other peers call it
PINGS_BEFORE_SILENT = 4
PINGS_FOR_THE_SLOW = 16  # nothing waits for such a peer, and each false verdict would move copies
INDIRECT_PROBES = 4
SEEDS_AT_ONCE = 4
SEEDS_ASKED = 16
SEEDS_EVERY_TURNS = 3
FIRST_TURNS = 6  # a peer that is launched with this one may not be listening yet
CHECKS_WHEN_CROWDED = 2
SWEEP_TURNS = 4  # in so many, a peer probes every member between itself and the next live one
FOUND_WITHIN_S = 10.0  # time for two such sweeps
NEWS_PER_PEER_S = 0.001  # so that comparing tables takes the same share of a peer's time in a ring of any size


class Pong(Message, frozen=True):
    mine: MemberState
    yours: MemberState | None  # as it stood before the ping
    digest: int
    can_store: bool = True


class Ping(Request[Pong], frozen=True):
    mine: MemberState
    yours: MemberState | None


class PingFor(Request[bool], frozen=True):
    """Can you reach this incarnation?"""

    row: MemberState
    must_store: bool


class WhereAmI(Request[Pong], frozen=True):
    """A ping that names no incarnation, and so displaces none."""


class FailureDetector:
    def __init__(self, ctx: Context, gossip: Gossip, seeds: Sequence[str]) -> None:
        self.joined = asyncio.Event()  # this peer has had another's table
        self.duplicate: MemberState | None = None
        self.duplicate_found = asyncio.Event()
        self.disk_is_behind = False  # the ring knows an incarnation of this peer that its disk does not
        self._ctx = ctx
        self._members = ctx.members
        self._gossip = gossip
        self._slowness = Slowness(ctx, gossip)
        self._seeds = [seed for seed in seeds if seed != ctx.members.mine.address]
        self._aliases: dict[str, str] = {}  # for a join address, how the peer that answered there names itself
        self._incarnation_on_disk = 0
        self._own_incarnations: set[int] = set()
        self._probing: set[int] = set()
        self._checked: set[int] = set()  # the suspects, and the slow whose checks nobody need mind
        self._syncing = False
        self._checking_duplicate = False
        self._swept = float("-inf")
        ctx.members.own_row_listeners.append(self._on_contradiction)
        ctx.rpc.serve(Ping, self._on_ping)
        ctx.rpc.serve(WhereAmI, self._on_where_am_i)
        ctx.rpc.serve(PingFor, lambda request, _: self._reaches(request.row, 1, request.must_store))

    async def load(self, is_newcomer: bool, succeeds: int | None = None) -> bool:
        """False if another peer has this id. It `succeeds` the incarnation that has left it a handover."""
        self._incarnation_on_disk = await self._gossip.load()
        if not is_newcomer and (twin := await self._incumbent()):
            if self.is_another_peer(twin):
                return False
            message = f"another process runs as peer {self._ctx.me} at {twin.address}, and must exit first"
            raise Replaced(message, twin.address)
        self._renumber(-1 if is_newcomer else self._incarnation_on_disk, succeeds == self._incarnation_on_disk)
        await self._gossip.save()
        return True

    def is_another_peer(self, twin: MemberState) -> bool:
        return twin.stands_in or self._members.mine.stands_in

    async def _incumbent(self) -> MemberState | None:
        """The row of a live process with this id."""
        rpc, members = self._ctx.rpc, self._members
        rpc.open_only(WhereAmI)
        known = list(dict.fromkeys([*self._seeds, *(row.address for row in members.table() if row.up)]))
        asked = self._ctx.rng.sample(known, min(len(known), SEEDS_AT_ONCE))
        for pong in await first_successes((rpc.call(ANYONE, WhereAmI(), PING_S, 1, each) for each in asked), 1, 0.01):
            if (row := pong.yours) and row.up and row.address != members.mine.address:
                other = await rpc.call(ANYONE, WhereAmI(), PING_S, 2, row.address)
                is_twin = other and (other.mine.peer, other.mine.granted) == (row.peer, members.mine.granted)
                counts = other and other.mine.incarnation and (other.can_store or self._ctx.store.is_blank)
                return replace(other.mine, address=row.address) if other and is_twin and counts else None
        return None

    def _on_where_am_i(self, request: WhereAmI, sender: int) -> Pong:
        """A disk that has only filled up since is no reason to give the id away."""
        return Pong(self._members.mine, self._members.rows.get(sender), 0, not self._ctx.store.is_blank)

    def hung_up(self, address: str) -> None:
        for row in self._members.table():
            if row.address == address:
                self.doubt(row.peer, pings=1)

    async def anyone_reaches(self, peer: int) -> bool:
        row = self._members.rows.get(peer)
        return peer == self._ctx.me or (row is not None and await self._is_live(row))

    async def ask_seeds(self) -> None:
        seeds = self._ctx.rng.sample(self._seeds, min(len(self._seeds), SEEDS_ASKED))
        await asyncio.gather(*(self._greet(ANYONE, seed) for seed in seeds))

    async def run(self) -> None:
        self._ctx.spawn(self._look_for_the_absent())
        self._ctx.spawn(self._measure_lag())
        ctx, width, pinged_at = self._ctx, 1, now()
        while True:
            after_me = self._members.clockwise(self._members.positions[ctx.me] + 1)
            watched = [peer for peer in itertools.islice(after_me, width) if peer != ctx.me]
            since = max(pinged_at, now() - ANSWERED_ROUNDS * ctx.round_s - HEARTBEAT_S / 2)
            if watched and not ctx.health.has_answered(watched[0], since):
                answered, pinged_at = await asyncio.gather(*(self._greet(peer) for peer in watched)), now()
                if not any(answered) and len(watched) == width and not (width > 1 and ctx.health.is_crowded):
                    width *= 4  # so that a run of 300 silent peers takes five rounds, not 300
                    continue
            width = 1
            await asyncio.sleep(ctx.tick_in(HEARTBEAT_S))

    async def _measure_lag(self) -> None:
        while True:
            due = now() + self._ctx.tick_in(HEARTBEAT_S / (2 if self._ctx.health.slack_s > PING_S / 4 else 1))
            await asyncio.sleep(due - now())
            self._ctx.health.note_lag(now() - due)
            self._slowness.look()

    async def _look_for_the_absent(self) -> None:
        """Absent peers are probed for ever, so that splits heal. So is a random peer, if messages show missed news."""
        rng, members, changed = self._ctx.rng, self._members, AutoResetEvent()
        members.listeners.append(lambda peer: changed.set())
        for turn in itertools.count():
            if members.is_majority(peerset.of([self._ctx.me])) and not self.joined.is_set():
                await self.ask_seeds()  # its disk may be from before the others joined
                self.joined.set()
            lonely = not self.joined.is_set() or members.margin < 0
            if lonely or turn < FIRST_TURNS or turn % SEEDS_EVERY_TURNS == 0:
                self._greet_seeds(everyone=not self.joined.is_set())
            here, gap = members.positions[self._ctx.me], members.positions[members.next_alive()]
            if skipped := (gap - here - 1) % members.size:
                for step in range(turn % min(skipped, SWEEP_TURNS), skipped, SWEEP_TURNS):
                    self.probe(members.order[(here + 1 + step) % members.size])
            if members.silent:
                self.probe(rng.choice(list(members.silent)))
            for _ in range(3 if lonely else turn % 2):
                if not members.is_alive(peer := rng.choice(members.order)) or lonely:
                    self.probe(peer)
            if self._ctx.rpc.disagreements > 1:
                self._ctx.rpc.disagreements = 0
                self.probe(rng.choice(members.alive()))
            are_all_here = turn > FIRST_TURNS and not lonely and len(members.alive()) == members.size
            can_rest = are_all_here and self._ctx.round_s == BEAT_S
            if can_rest and not await changed.wait(self._ctx.tick_in(BEAT_S + self._ctx.health.slack_s)):
                continue
            wait_s = HEARTBEAT_S / 4 if lonely and turn < 40 else HEARTBEAT_S
            await asyncio.sleep(self._ctx.tick_in(wait_s + self._ctx.health.slack_s))

    def _greet_seeds(self, everyone: bool) -> None:
        """An address that the table does not have may lead to an absent peer, or to the other side of a fork."""
        members = self._members
        seeds = [*self._seeds, *self._ctx.behind_seeds(), *members.given_up]
        if not everyone:
            seeds = [seed for seed in seeds if not members.is_alive_at(self._aliases.get(seed, seed))]
        for seed in self._ctx.rng.sample(seeds, min(len(seeds), SEEDS_AT_ONCE)):
            self._ctx.spawn(self._greet(ANYONE, seed))

    def probe(self, peer: int) -> None:
        async def greet() -> None:
            await self._greet(peer, tries=2)
            self._probing.discard(peer)

        if peer != self._ctx.me and peer not in self._probing and self._members.rows.get(peer):
            self._probing.add(peer)
            self._ctx.spawn(greet())

    async def _greet(self, peer: int, address: str | None = None, tries: int = 1) -> bool:
        """Ping a peer, and act on what the reply shows."""
        members = self._members
        ping = Ping(members.mine, None if peer == ANYONE else members.rows.get(peer))
        # A peer that is not believed alive is given longer: it may be on a slow link.
        timeout_s = PING_S if address is None and members.is_alive(peer) else 3 * PING_S
        pong = await self._ctx.rpc.call(peer, ping, timeout_s, tries, address)
        if pong is None:
            return False
        if address in self._seeds:
            self._aliases[address] = pong.mine.address
        peer = pong.mine.peer
        was_alive, was_silent = members.is_alive(peer), peer in members.silent
        members.merge([pong.mine, pong.yours] if pong.yours else [pong.mine])
        if peer == self._ctx.me:
            return True
        members.set_silent(peer, False)
        if was_silent and now() - self._swept > 2 * HEARTBEAT_S:
            self._swept = now()
            for other in list(members.silent):
                self.probe(other)
        if not self._syncing and (pong.digest != members.digest or not self.joined.is_set()):
            self._syncing = True
            self._ctx.spawn(self._sync(peer, at_once=not (was_alive and self.joined.is_set())))
        return True

    async def _sync(self, peer: int, at_once: bool) -> None:
        if not at_once:  # most differences are news that is still on its way
            await asyncio.sleep(max(HEARTBEAT_S / 2, NEWS_PER_PEER_S * self._members.size) + self._ctx.health.slack_s)
            await self._gossip.sync_if_different(peer)
        elif await self._gossip.sync_with(peer, self._members.table()) and not self.joined.is_set():
            self.joined.set()
            self._gossip.announce(self._members.mine)
        self._syncing = False

    def _on_ping(self, ping: Ping, sender: int) -> Pong:
        yours = self._members.rows.get(sender)
        self._members.merge([ping.mine, ping.yours] if ping.yours else [ping.mine])
        return Pong(self._members.mine, yours, self._members.digest, self._ctx.store.trouble is None)

    def doubt(self, peer: int, pings: int = PINGS_BEFORE_SILENT) -> None:
        row = self._members.rows.get(peer)
        if self._ctx.health.is_crowded and len(self._members.suspects) >= CHECKS_WHEN_CROWDED:
            return
        if row and peer != self._ctx.me and self._members.is_alive(peer) and peer not in self._checked:
            self._checked.add(peer)
            self._members.suspects.update([peer] * (peer not in self._members.slow))
            self._ctx.spawn(self._check(row, pings))

    async def _check(self, row: MemberState, pings: int) -> None:
        members, health, began = self._members, self._ctx.health, now()
        tries = max(health.tries(pings), 2 * pings if health.is_crowded and pings > 1 else 0)
        tries = max(tries, PINGS_FOR_THE_SLOW) if row.is_slow and pings > 1 else tries
        if not await self._greet(row.peer, tries=tries) and members.is_alive(row.peer):
            testimony = [] if any(map(self._has_left, (row, members.mine))) else await self._probe_indirectly(row)
            in_haste = pings < PINGS_BEFORE_SILENT
            is_up = health.has_answered(row.peer, began) or (in_haste and True in testimony)
            # A refutation that comes by way of others does not put the peer in this one's reach.
            if (latest := members.rows.get(row.peer)) and latest.incarnation == row.incarnation and not is_up:
                members.set_silent(row.peer, True)
                if latest == row and False in testimony and True not in testimony:
                    members.merge([row.declared_down()])
                    self._gossip.announce(row.declared_down())
                    self._ctx.log("peer_down", peer=row.peer)
        members.suspects.discard(row.peer)
        self._checked.discard(row.peer)

    def _has_left(self, row: MemberState) -> bool:
        """Such a peer is about to exit. No verdict on it or by it matters, and a wave would cause thousands."""
        return row.wish == Wish.GO and self._ctx.config.is_former(row.peer)

    async def _probe_indirectly(self, row: MemberState, must_store: bool = False) -> list[bool | None]:
        # Those who answered lately are on this side of any split; random ones guard against a shared bad link.
        candidates = [*self._ctx.health.recently_answered()[-2:], *self._members.others(INDIRECT_PROBES)]
        probers = [peer for peer in dict.fromkeys(candidates) if peer not in (row.peer, self._ctx.me)][:INDIRECT_PROBES]
        request, tries = PingFor(row, must_store), self._ctx.health.tries(2)
        return await asyncio.gather(*(self._ctx.rpc.call(peer, request, PING_S, tries) for peer in probers))

    async def _reaches(self, row: MemberState, tries: int, must_store: bool) -> bool:
        ping = Ping(self._members.mine, None)
        pong = await self._ctx.rpc.call(ANYONE, ping, PING_S, self._ctx.health.tries(tries), row.address)
        if pong is None or (must_store and not pong.can_store):
            return False
        return pong.mine.peer == row.peer and pong.mine.incarnation >= row.incarnation

    async def _is_live(self, row: MemberState, must_store: bool = False) -> bool:
        return await self._reaches(row, 3, must_store) or True in await self._probe_indirectly(row, must_store)

    def _on_contradiction(self, row: MemberState) -> None:
        mine = self._members.mine
        if row.incarnation > self._incarnation_on_disk and row.incarnation not in self._own_incarnations:
            self.disk_is_behind = True
        if row.incarnation == mine.incarnation and row.version > mine.version:
            self._members.refute(row)
            self._gossip.announce(self._members.mine)
        elif row.incarnation > mine.incarnation and (not self.joined.is_set() or row.address == mine.address):
            self._renumber(row.incarnation)  # a process that has just started takes the id over
        elif row.incarnation > mine.incarnation and not self._checking_duplicate:
            self._checking_duplicate = True
            self._ctx.spawn(self._check_duplicate(row))

    async def _check_duplicate(self, row: MemberState) -> None:
        """The later of two processes keeps the id, unless only the earlier one can store anything."""
        if await self._is_live(row, must_store=not self._ctx.store.trouble):
            self._ctx.rpc.tell(self._members.alive(), News([row]))  # it may know of no peer but this one
            self.duplicate = row
            self.duplicate_found.set()
            return
        self._renumber(max(row.incarnation, self._members.mine.incarnation))
        self._checking_duplicate = False

    def _renumber(self, above: int, by_one: bool = False) -> None:
        self._members.renumber(above, by_one)
        self._own_incarnations.add(self._members.mine.incarnation)
        if len(self._own_incarnations) > 1:
            self._ctx.log("renumbered", boot=self._members.mine.incarnation)
        if self.joined.is_set():
            self._gossip.announce(self._members.mine)
