"""How a boot becomes *sure*, so that its vote counts in a read.

It needs one ballot that began after the boot was known to the asker. That ballot both registers the boot and reads
the facts. Normally it carries among sure peers. A hub holds the ballot, once for all who are waiting.

When a majority has restarted together, no such ballot can carry. An old disk looks like a good one, so the only peer
that still has a value may be among the absent. The boot is then sure only once every unretired voter has answered.

Answers add up over time, since a large ring is never all up at once. Meanwhile the value may move to a peer that has
answered already, from one that then loses its disk. So unless all agreed to one ballot, each has to answer twice.
"""

import asyncio
import itertools

from evoring.peer.context import Context
from evoring.peer.quorum.facts import Facts
from evoring.peer.quorum.poll import DIRECT_PEERS, Tally
from evoring.peer.quorum.register import Register, Votes
from evoring.peer.ring import peerset
from evoring.peer.ring.config import Config, Version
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
    carried: bool  # among sure peers
    facts: Facts
    config: Config | None  # if later than the asker's
    members: list[Presence]  # where the asker's table differs
    boot: int  # the asker's, as the hub knew it


class CatchMeUp(Request[Census], frozen=True):
    mine: Presence
    version: Version
    digests: list[int]


class CatchUp:
    def __init__(self, ctx: Context, register: Register, detector: Detector) -> None:
        self.was_sure = asyncio.Event()  # in this life
        self.saw_waiting = False  # while sure
        self._ctx = ctx
        self._register = register
        self._detector = detector
        self._answered = 0  # in this pass
        self._changed = Bell()
        self._rounds = SharedRounds(
            ctx.spawn, self._hold_ballot, lambda: 0.1 + ctx.members.size / 3000 + ctx.health.slack_s
        )
        ctx.rpc.serve(CatchMeUp, self._on_request)
        ctx.members.listeners.append(lambda peer: self._changed.ring())
        register.listeners.append(self._changed.ring)

    @property
    def _unheard(self) -> int:
        return self._register.keepers & ~self._answered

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
        self._answered, is_second_pass = 1 << self._ctx.me, False
        while not register.sure and members.mine.boot == boot:
            if members.margin >= 0 and (census := await self._ask()) and census.boot == boot:
                agreed |= peerset.unpack(census.agreed)
                self._answered |= peerset.unpack(census.answered)
                all_agreed = not register.keepers & ~peerset.unpack(census.agreed)
                heard_all = members.is_majority(agreed) and not self._unheard
                if (census.carried or all_agreed or (heard_all and is_second_pass)) and await register.sync():
                    self.saw_waiting |= not members.config.is_started and register.facts.agreement.accepted is None
                    register.admit(boot)
                    self.was_sure.set()
                elif heard_all and not is_second_pass:
                    self._answered, is_second_pass, attempt = 1 << self._ctx.me, True, 0
                    continue
            wait_s = RETRY_S[min(attempt, len(RETRY_S) - 1)] * (1 + members.size / 300)
            await asyncio.sleep(wait_s + 2 * self._ctx.health.slack_s * self._ctx.rng.random())
            if members.is_majority(agreed) and self._unheard.bit_count() <= members.size // 10 + 1:
                await self._await_the_unheard(min(attempt**2 / 4, LONGEST_WAIT_S) * (1 + members.size / 300))
            attempt += 1

    async def _await_the_unheard(self, patience_s: float) -> None:
        """They may stay away for days, which is too long to keep the hub busy. Or the hub may not reach them."""
        ends = now() + patience_s
        while self._unheard and not self._register.sure and now() < ends:
            present = peerset.ids(self._unheard & self._ctx.members.up)[:DIRECT_PEERS]
            answered = await asyncio.gather(*(self._register.exchange_with(peer) for peer in present))
            self._answered |= peerset.of(itertools.compress(present, answered))
            if self._unheard:
                await self._changed.wait(ends - now())

    async def _ask(self) -> Census | None:
        members = self._ctx.members
        request = CatchMeUp(members.mine, members.config.version, list(members.digests))
        if census := await ask_hub(self._ctx, Hub.CATCH_UP, request, 1.0 + members.size / 300, timeout_s=6.0):
            self._register.learn(census.facts, census.config)
            members.merge(census.members)
        return census if census and self._register.facts.agreement.version >= census.facts.agreement.version else None

    async def _on_request(self, request: CatchMeUp, sender: int) -> Census:
        members = self._ctx.members
        members.merge([request.mine])
        boot = members.boot_of(sender)
        tally, carried = await self._rounds.join(None)
        config = members.config if members.config.version > request.version else None
        facts, rows = self._register.facts, members.differences(request.digests)
        return Census(peerset.pack(tally.answered), tally.answer.agreed, carried, facts, config, rows, boot)

    async def _hold_ballot(self, wishes: list[None]) -> tuple[Tally[Votes], bool]:
        tally = await self._register.ballot(sure=True, retry=True, registers_boots=True)
        return tally, self._register.carries(tally, sure=True)
