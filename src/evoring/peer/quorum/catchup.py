"""How a boot earns its vote.

It needs one ballot that began after the boot was known to the asker. That ballot both registers the boot and reads
the facts. Normally it carries. After a whole-ring power cut nobody votes, so the boot instead waits until all but a
tenth of the unretired roster have agreed to such ballots. A hub holds the ballot, once for all who are waiting.
"""

import asyncio

from evoring.peer.context import Context
from evoring.peer.quorum.facts import Facts, Start
from evoring.peer.quorum.poll import Tally
from evoring.peer.quorum.register import Register, Votes
from evoring.peer.ring import peerset
from evoring.peer.ring.detector import Detector
from evoring.peer.ring.hubs import Hub, ask_hub
from evoring.peer.ring.members import Presence
from evoring.peer.ring.rpc import Message, Request
from evoring.peer.waiting import Bell, SharedRounds

RETRY_S = (0.05, 0.1, 0.2, 0.4, 0.5, 0.5, 0.5, 0.5, 1.0)


class Census(Message, frozen=True):
    agreed: bytes
    voted: bytes
    doubtful: bytes
    facts: Facts
    members: list[Presence]


class CatchMeUp(Request[Census], frozen=True):
    mine: Presence


def is_nearly_everyone(agreed: int, doubtful: int, facts: Facts, peers: int, majority: int) -> bool:
    """Whether the peers in `agreed`, though too few of them vote, must between them hold every settled fact.

    A settled fact was on a majority of disks. If the missing peers and those that lost their disks make a majority
    together, it may now be with the missing alone.
    """
    unretired = facts.unretired(peers)
    missing = (unretired & ~agreed).bit_count()
    if missing > unretired.bit_count() // 10 or agreed.bit_count() < majority:
        return False
    return not missing or facts.start == Start.WAITING or missing + doubtful.bit_count() < majority


class CatchUp:
    def __init__(self, ctx: Context, register: Register, detector: Detector) -> None:
        self.done = asyncio.Event()  # for the first time in this life
        self.saw_waiting = False
        self._ctx = ctx
        self._register = register
        self._detector = detector
        self._renumbered = Bell()
        self._rounds = SharedRounds(ctx.spawn, self._hold_ballot, lambda: 0.1 + ctx.run.peers / 3000)
        ctx.rpc.serve(CatchMeUp, self._on_request)
        ctx.members.listeners.append(lambda peer: self._renumbered.ring() if peer == ctx.me else None)

    async def run(self) -> None:
        await self._detector.joined.wait()
        while True:
            if not self._register.voting:
                await self._catch_up(self._ctx.members.mine.boot)
            else:
                await self._renumbered.wait(3600)

    async def _catch_up(self, boot: int) -> None:
        members, register = self._ctx.members, self._register
        agreed = doubtful = attempt = 0
        while members.mine.boot == boot:
            register.trusted &= not self._detector.disk_is_behind
            if len(members.alive()) >= members.majority and (census := await self._ask()):
                members.merge(census.members)
                register.learn(census.facts)
                if any(row.peer == self._ctx.me and row.boot == boot for row in census.members):
                    agreed |= peerset.unpack(census.agreed)
                    doubtful |= peerset.unpack(census.doubtful)
                    carried = peerset.unpack(census.voted).bit_count() >= members.majority
                    enough = is_nearly_everyone(agreed, doubtful, register.facts, members.size, members.majority)
                    if (carried or enough) and await self._begin_voting(boot):
                        return
            await asyncio.sleep(RETRY_S[min(attempt, len(RETRY_S) - 1)] * (1 + members.size / 300))
            attempt += 1

    async def _ask(self) -> Census | None:
        hedge_s = 1.0 + self._ctx.run.peers / 300
        return await ask_hub(self._ctx, Hub.CATCH_UP, CatchMeUp(self._ctx.members.mine), hedge_s, timeout_s=6.0)

    async def _begin_voting(self, boot: int) -> bool:
        register = self._register
        waiting = register.facts.start == Start.WAITING
        register.trusted = True
        if not await register.sync():
            return False
        register.voting_boot = boot
        self.saw_waiting |= waiting
        self._ctx.log("voting")
        self.done.set()
        return True

    async def _on_request(self, request: CatchMeUp, sender: int) -> Census:
        self._ctx.members.merge([request.mine])
        votes = (await self._rounds.join(None)).answer
        return Census(votes.agreed, votes.voted, votes.doubtful, self._register.facts, self._ctx.members.table())

    async def _hold_ballot(self, wishes: list[None]) -> Tally[Votes]:
        return await self._register.ballot(retry=True, registers_boots=True)
