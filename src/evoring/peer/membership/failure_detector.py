"""Finds out who is up, as SWIM does: heartbeats, indirect probes, verdicts and refutations. Also duplicate ids.

Each peer pings its next live successor, and checks any peer that fails a call or hangs up. Only a reply is proof
of session, since a request may have come over a one-way link. A peer that fails the check is *silent* for this peer.
It is declared down only if an indirect probe fails too and none succeeds. So a peer that is deaf or starved declares
nobody down, and since a peer falls silent only once, verdicts and refutations cannot loop.
An overloaded peer checks few others at a time.
"""

import asyncio
import itertools
from collections.abc import Sequence

from evoring.peer.context import Context
from evoring.peer.membership.gossip import Gossip, News
from evoring.peer.membership.members import MemberState
from evoring.peer.rpc.calls import ANYONE, Message, Request
from evoring.peer.waiting import now

HEARTBEAT_S = 1.0
PING_S = 0.35
PINGS_BEFORE_SILENT = 5
WITNESSES = 4
SEEDS_AT_ONCE = 4
SEEDS_ASKED = 16
SEEDS_EVERY_TURNS = 30
FIRST_TURNS = 6  # a peer that is launched with this one may not be listening yet
CHECKS_WHEN_OVERLOADED = 2


class Pong(Message, frozen=True):
    mine: MemberState
    yours: MemberState | None  # as it stood before the ping
    digest: int


class Ping(Request[Pong], frozen=True):
    mine: MemberState
    yours: MemberState | None


class PingFor(Request[bool], frozen=True):
    """Can you reach this incarnation?"""

    row: MemberState


class DiskWorks(Request[bool], frozen=True):
    pass


class FailureDetector:
    def __init__(self, ctx: Context, gossip: Gossip, seeds: Sequence[str]) -> None:
        self.joined = asyncio.Event()  # this peer has had another's table
        self.duplicate: MemberState | None = None
        self.duplicate_found = asyncio.Event()
        self.disk_is_behind = False  # the ring knows an incarnation of this peer that its disk does not
        self._ctx = ctx
        self._members = ctx.members
        self._gossip = gossip
        self._seeds = [seed for seed in seeds if seed != ctx.members.mine.address]
        self._incarnation_on_disk = 0
        self._own_incarnations: set[int] = set()
        self._probing: set[int] = set()
        self._syncing = False
        self._checking_duplicate = False
        self._swept = float("-inf")
        ctx.members.on_contradiction = self._on_contradiction
        ctx.members.on_doubt = self._doubt
        ctx.rpc.on_sign_of_life = self._probe
        ctx.rpc.serve(Ping, self._on_ping)
        ctx.rpc.serve(DiskWorks, lambda request, _: ctx.store.trouble is None)
        ctx.rpc.serve(PingFor, lambda request, _: self._reaches(request.row, tries=1))

    async def load(self, is_newcomer: bool) -> None:
        self._incarnation_on_disk = await self._gossip.load()
        self._renumber(-1 if is_newcomer else self._incarnation_on_disk)
        await self._gossip.save()

    def hung_up(self, address: str) -> None:
        for row in self._members.table():
            if row.address == address:
                self._doubt(row.peer, pings=1)

    async def anyone_reaches(self, peer: int) -> bool:
        row = self._members.rows.get(peer)
        return peer == self._ctx.me or (row is not None and await self._is_live(row))

    async def ask_seeds(self) -> None:
        seeds = self._ctx.rng.sample(self._seeds, min(len(self._seeds), SEEDS_ASKED))
        await asyncio.gather(*(self._greet(ANYONE, seed) for seed in seeds))

    async def run(self) -> None:
        self._ctx.spawn(self._look_for_the_absent())
        self._ctx.spawn(self._measure_lag())
        width = 1
        while True:
            after_me = self._members.clockwise(self._members.positions[self._ctx.me] + 1)
            watched = [peer for peer in itertools.islice(after_me, width) if peer != self._ctx.me]
            answered = await asyncio.gather(*(self._greet(peer) for peer in watched))
            if any(answered) or len(watched) < width or (width > 1 and self._ctx.health.is_overloaded):
                width = 1
                await asyncio.sleep(self._ctx.tick_in(HEARTBEAT_S))
            else:
                width *= 4  # so that a run of 300 silent peers takes five rounds, not 300

    async def _measure_lag(self) -> None:
        while True:
            due = now() + self._ctx.tick_in(HEARTBEAT_S / 2)
            await asyncio.sleep(due - now())
            self._ctx.health.note_lag(now() - due)

    async def _look_for_the_absent(self) -> None:
        """Absent peers are probed for ever, so that splits heal. A random peer's digest shows missed news."""
        rng, members = self._ctx.rng, self._members
        for turn in itertools.count():
            if members.is_majority(1 << self._ctx.me):
                self.joined.set()
            lonely = not self.joined.is_set() or members.margin < 0
            every = 3 if len(members.alive()) < members.size else SEEDS_EVERY_TURNS
            if lonely or turn < FIRST_TURNS or turn % every == 0:
                self._greet_seeds(everyone=not self.joined.is_set())
            here, gap = members.positions[self._ctx.me], members.positions[members.next_alive()]
            if skipped := (gap - here - 1) % members.size:
                self._probe(members.order[(here + 1 + turn % skipped) % members.size])
            if members.silent:
                self._probe(rng.choice(list(members.silent)))
            for _ in range(3 if lonely else turn % 2):
                self._probe(rng.choice(members.order))
            wait_s = HEARTBEAT_S / 4 if lonely and turn < 40 else HEARTBEAT_S
            await asyncio.sleep(self._ctx.tick_in(wait_s + self._ctx.health.slack_s))

    def _greet_seeds(self, everyone: bool) -> None:
        """A join address that the table does not have may lead to an absent peer, or to the rest of the run."""
        members = self._members
        in_touch = set() if everyone else {row.address for row in members.table() if members.is_alive(row.peer)}
        seeds = [seed for seed in self._seeds if seed not in in_touch]
        for seed in self._ctx.rng.sample(seeds, min(len(seeds), SEEDS_AT_ONCE)):
            self._ctx.spawn(self._greet(ANYONE, seed))

    def _probe(self, peer: int) -> None:
        async def probe() -> None:
            await self._greet(peer, tries=2)
            self._probing.discard(peer)

        if peer != self._ctx.me and peer not in self._probing and self._members.rows.get(peer):
            self._probing.add(peer)
            self._ctx.spawn(probe())

    async def _greet(self, peer: int, address: str | None = None, tries: int = 1) -> bool:
        """Ping a peer, and act on what the reply shows."""
        members = self._members
        ping = Ping(members.mine, None if peer == ANYONE else members.rows.get(peer))
        # A peer that is not believed alive is given longer: it may be on a slow link.
        timeout_s = PING_S if address is None and members.is_alive(peer) else 3 * PING_S
        pong = await self._ctx.rpc.call(peer, ping, timeout_s, tries, address)
        if pong is None:
            return False
        peer = pong.mine.peer
        was_alive, was_silent = members.is_alive(peer), peer in members.silent
        members.merge([pong.mine, pong.yours] if pong.yours else [pong.mine])
        if peer == self._ctx.me:
            return True
        members.set_silent(peer, False)
        if was_silent and now() - self._swept > 2 * HEARTBEAT_S:
            self._swept = now()
            for other in list(members.silent):
                self._probe(other)
        if not self._syncing and (pong.digest != members.digest or not self.joined.is_set()):
            self._syncing = True
            self._ctx.spawn(self._sync(peer, at_once=not (was_alive and self.joined.is_set())))
        return True

    async def _sync(self, peer: int, at_once: bool) -> None:
        if not at_once:  # most differences are news that is still on its way
            await asyncio.sleep(HEARTBEAT_S / 2 + self._ctx.health.slack_s)
            pong = await self._ctx.rpc.call(peer, Ping(self._members.mine, None), 3 * PING_S)
            at_once = pong is not None and pong.digest != self._members.digest
        if at_once and await self._gossip.sync_with(peer) and not self.joined.is_set():
            self.joined.set()
            self._gossip.announce(self._members.mine)
        self._syncing = False

    def _on_ping(self, ping: Ping, sender: int) -> Pong:
        yours = self._members.rows.get(sender)
        self._members.merge([ping.mine, ping.yours] if ping.yours else [ping.mine])
        return Pong(self._members.mine, yours, self._members.digest)

    def _doubt(self, peer: int, pings: int = PINGS_BEFORE_SILENT) -> None:
        row = self._members.rows.get(peer)
        if self._ctx.health.is_overloaded and len(self._members.suspects) >= CHECKS_WHEN_OVERLOADED:
            return
        if row and peer != self._ctx.me and self._members.is_alive(peer) and peer not in self._members.suspects:
            self._members.suspects.add(peer)
            self._ctx.spawn(self._check(row, pings))

    async def _check(self, row: MemberState, pings: int) -> None:
        members, health, began = self._members, self._ctx.health, now()
        if not await self._greet(row.peer, tries=health.tries(pings)) and members.is_alive(row.peer):
            testimony = await self._probe_indirectly(row)
            in_haste = pings < PINGS_BEFORE_SILENT
            is_up = health.has_answered(row.peer, began) or (in_haste and True in testimony)
            if members.rows.get(row.peer) == row and not is_up:
                members.set_silent(row.peer, True)
                if False in testimony and True not in testimony:
                    members.merge([row.declared_down()])
                    self._gossip.announce(row.declared_down())
                    self._ctx.log("peer_down", peer=row.peer)
        members.suspects.discard(row.peer)

    async def _probe_indirectly(self, row: MemberState) -> list[bool | None]:
        # Those who answered lately are on this side of any split; random ones guard against a shared bad link.
        candidates = [*self._ctx.health.recently_answered()[-2:], *self._members.others(WITNESSES)]
        witnesses = [peer for peer in dict.fromkeys(candidates) if peer not in (row.peer, self._ctx.me)][:WITNESSES]
        tries = self._ctx.health.tries(2)
        return await asyncio.gather(*(self._ctx.rpc.call(peer, PingFor(row), PING_S, tries) for peer in witnesses))

    async def _reaches(self, row: MemberState, tries: int) -> bool:
        ping = Ping(self._members.mine, None)
        pong = await self._ctx.rpc.call(ANYONE, ping, PING_S, self._ctx.health.tries(tries), row.address)
        return pong is not None and pong.mine.peer == row.peer and pong.mine.incarnation >= row.incarnation

    async def _is_live(self, row: MemberState) -> bool:
        return await self._reaches(row, tries=3) or True in await self._probe_indirectly(row)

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
        duplicate_works = self._ctx.rpc.call(ANYONE, DiskWorks(), PING_S, 3, row.address)
        if await self._is_live(row) and (await duplicate_works is not False or self._ctx.store.trouble):
            self._ctx.rpc.tell(self._members.alive(), News([row]))  # it may know of no peer but this one
            self.duplicate = row
            self.duplicate_found.set()
            return
        self._renumber(max(row.incarnation, self._members.mine.incarnation))
        self._checking_duplicate = False

    def _renumber(self, above: int) -> None:
        self._members.renumber(above)
        self._own_incarnations.add(self._members.mine.incarnation)
        if len(self._own_incarnations) > 1:
            self._ctx.log("renumbered", boot=self._members.mine.incarnation)
        if self.joined.is_set():
            self._gossip.announce(self._members.mine)
