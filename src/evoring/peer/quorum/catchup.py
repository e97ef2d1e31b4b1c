"""How a boot earns its vote, and then the right to vouch for the best.

It needs one ballot that began after the boot was known to the asker. That ballot both registers the boot and reads
the facts. Normally it carries among sure peers, and the boot is *voting* and *sure* at once. A hub holds the ballot,
once for all who are waiting.

When a majority has restarted together, no ballot can carry. The boot then votes once all but a tenth of the unretired
roster have agreed, which is enough to stop the run and to retire peers. It is not enough for the best: an old disk
looks like a good one, so the only peer that still has the value may be among the absent. The boot is sure only once
every unretired peer has answered.

Answers add up over time, since a large ring is never all up at once. Meanwhile the value may move to a peer that has
answered already, from one that then loses its disk. So unless all agreed to one ballot, each has to answer twice.
"""

import asyncio
import itertools

from evoring.peer.context import Context
from evoring.peer.quorum.facts import Facts, Start
from evoring.peer.quorum.poll import DIRECT_PEERS, Tally
from evoring.peer.quorum.register import Register, Votes
from evoring.peer.ring import peerset
from evoring.peer.ring.detector import Detector
from evoring.peer.ring.hubs import Hub, ask_hub
from evoring.peer.ring.members import Presence
from evoring.peer.ring.rpc import Message, Request
from evoring.peer.waiting import Bell, SharedRounds, now

RETRY_S = (0.05, 0.1, 0.2, 0.4, 0.5, 0.5, 0.5, 0.5, 1.0)
LONGEST_WAIT_S = 60.0


class Census(Message, frozen=True):
    answered: bytes
    agreed: bytes
    voted: bytes
    sure: bytes
    facts: Facts
    members: list[Presence]  # where the asker's table differs
    boot: int  # the asker's, as the hub knows it


class CatchMeUp(Request[Census], frozen=True):
    mine: Presence
    digests: list[int]


def is_nearly_everyone(agreed: int, facts: Facts, peers: int, majority: int) -> bool:
    unretired = facts.unretired(peers)
    return (unretired & ~agreed).bit_count() <= unretired.bit_count() // 10 and agreed.bit_count() >= majority


class CatchUp:
    def __init__(self, ctx: Context, register: Register, detector: Detector) -> None:
        self.has_voted = asyncio.Event()  # in this life
        self.saw_waiting = False  # while sure
        self._ctx = ctx
        self._register = register
        self._detector = detector
        self._answered = 0  # in this pass
        self._is_second_pass = False
        self._changed = Bell()
        self._rounds = SharedRounds(
            ctx.spawn, self._hold_ballot, lambda: 0.1 + ctx.run.peers / 3000 + ctx.health.slack_s
        )
        ctx.rpc.serve(CatchMeUp, self._on_request)
        ctx.members.listeners.append(lambda peer: self._changed.ring())
        register.listeners.append(self._changed.ring)

    @property
    def _unheard(self) -> list[int]:
        """The peers that keep this boot from being sure."""
        if self._register.sure:
            return []
        return peerset.ids(self._register.facts.keepers(self._ctx.run.peers) & ~self._answered)

    async def run(self) -> None:
        await self._detector.joined.wait()
        while True:
            if not self._register.sure:
                await self._catch_up(self._ctx.members.mine.boot)
            else:
                await self._changed.wait(3600)

    async def _catch_up(self, boot: int) -> None:
        members, register = self._ctx.members, self._register
        agreed = attempt = 0
        self._answered, self._is_second_pass = 1 << self._ctx.me, False
        while not register.sure and members.mine.boot == boot:
            if len(members.alive()) >= members.majority and (census := await self._ask()):
                members.merge(census.members)
                register.learn(census.facts)
                if census.boot == boot:
                    agreed |= peerset.unpack(census.agreed)
                    self._answered |= peerset.unpack(census.answered)
                    await self._weigh(census, agreed, boot)
                    if not (self._unheard or register.sure or self._is_second_pass):
                        self._answered, self._is_second_pass, attempt = 1 << self._ctx.me, True, 0
                        continue
            wait_s = RETRY_S[min(attempt, len(RETRY_S) - 1)] * (1 + members.size / 300)
            await asyncio.sleep(wait_s + 2 * self._ctx.health.slack_s * self._ctx.rng.random())
            if register.voting:
                await self._await_the_unheard(min(attempt**2 / 4, LONGEST_WAIT_S) * (1 + members.size / 300))
            attempt += 1

    async def _weigh(self, census: Census, agreed: int, boot: int) -> None:
        members, register = self._ctx.members, self._register
        voted = register.is_majority(peerset.unpack(census.voted), sure=False)
        all_agreed = not register.facts.keepers(members.size) & ~peerset.unpack(census.agreed)
        heard_all = all_agreed or (self._is_second_pass and not self._unheard)
        sure = register.is_majority(peerset.unpack(census.sure), sure=True) or heard_all
        waiting = register.facts.start == Start.WAITING
        enough = voted or register.voting or is_nearly_everyone(agreed, register.facts, members.size, members.majority)
        if enough and await register.sync():
            self.saw_waiting |= waiting and sure
            register.admit(boot, sure)
            self.has_voted.set()

    async def _await_the_unheard(self, patience_s: float) -> None:
        """They may stay away for days, which is too long to keep the hub busy. Or the hub may not reach them."""
        ends = now() + patience_s
        while self._unheard and now() < ends:
            present = [peer for peer in self._unheard if self._ctx.members.is_alive(peer)][:DIRECT_PEERS]
            answered = await asyncio.gather(*(self._register.exchange_with(peer) for peer in present))
            self._answered |= peerset.of(itertools.compress(present, answered))
            if self._unheard:
                await self._changed.wait(ends - now())

    async def _ask(self) -> Census | None:
        hedge_s = 1.0 + self._ctx.run.peers / 300
        request = CatchMeUp(self._ctx.members.mine, list(self._ctx.members.digests))
        return await ask_hub(self._ctx, Hub.CATCH_UP, request, hedge_s, timeout_s=6.0)

    async def _on_request(self, request: CatchMeUp, sender: int) -> Census:
        members = self._ctx.members
        members.merge([request.mine])
        tally = await self._rounds.join(None)
        votes, answered = tally.answer, peerset.pack(tally.answered)
        facts, rows = self._register.facts, members.differences(request.digests)
        return Census(answered, votes.agreed, votes.voted, votes.sure, facts, rows, members.boot_of(sender))

    async def _hold_ballot(self, wishes: list[None]) -> Tally[Votes]:
        return await self._register.ballot(sure=True, retry=True, registers_boots=True)
