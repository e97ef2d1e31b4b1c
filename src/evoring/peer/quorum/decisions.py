"""What clients ask of the register: the best, and the operator's decisions. Each is durable once answered."""

import asyncio

from evoring.model.errors import Conflict, InvalidInput
from evoring.model.search import StopRules
from evoring.peer.context import Context
from evoring.peer.ports import BEAT_S
from evoring.peer.quorum.facts import Champion, Facts, Rules, Start
from evoring.peer.quorum.register import Register, Settled
from evoring.peer.ring import peerset
from evoring.peer.ring.detector import Detector
from evoring.peer.ring.hubs import Hub, ask_hub
from evoring.peer.ring.rpc import Message, Request
from evoring.peer.waiting import SharedRounds, now

READ_SPACING_S = BEAT_S / 2
FORWARD_SPACING_S = 0.01
READ_HEDGE_S = 0.2
REFUTE_S = 2.0


class Reading(Message, frozen=True):
    sure: bool
    best: Champion | None


class ReadBest(Request[Reading], frozen=True):
    offer: Champion | None


class Decisions:
    def __init__(self, ctx: Context, register: Register, detector: Detector) -> None:
        self._ctx = ctx
        self._register = register
        self._detector = detector
        self._reads = SharedRounds(ctx.spawn, self._read, lambda: ctx.beat_in(0.0, READ_SPACING_S))
        self._forwarded = SharedRounds(ctx.spawn, self._forward, lambda: FORWARD_SPACING_S)
        self._presence_changed_at = float("-inf")
        ctx.members.listeners.append(self._on_change)
        ctx.rpc.serve(ReadBest, self._on_read)

    async def best(self) -> Champion | None:
        """A peer that is wrongly accused counts as down until it refutes that, so a refusal waits out such news."""
        began = now()
        while (reading := await self._forwarded.join(None)) is None or not reading.sure:
            if now() - min(began, self._presence_changed_at) > REFUTE_S:
                raise self._register.no_majority()
            await asyncio.sleep(READ_SPACING_S)
        return reading.best

    async def stop(self) -> None:
        register = self._register
        if (await register.decide()).start < Start.RUNNING:
            raise Conflict("the run has not been started") if register.sure else register.no_majority()
        await register.decide(Facts(stop_asked=True))

    async def set_rules(self, rules: StopRules) -> None:
        """Peers that are done by now stay done."""
        await self._register.ballot(thorough=True)
        facts = await self._register.decide()
        if facts.stop_reason or not facts.awaited(self._ctx.run.peers):
            raise Conflict(f"the run has already ended: {facts.stop_reason or 'every peer is done'}")
        if rules == facts.stop_rules(self._ctx.run.stop):
            return
        version = facts.rules.version + 1 if facts.rules else 1
        await self._register.decide(Facts(rules=Rules(version, self._ctx.rng.getrandbits(62), rules), done=facts.done))

    async def retire(self, peer: int) -> None:
        members = self._ctx.members
        if not 0 <= peer < members.size:
            raise InvalidInput(f"there is no peer {peer}; this ring has peers 0 to {members.size - 1}")
        if not peerset.has(self._register.facts.unretired(members.size), peer):
            await self._register.decide()
            return
        if await self._detector.anyone_reaches(peer):
            raise Conflict(f"peer {peer} is up; only a peer that is down can be retired")
        await self._register.decide()
        self._ctx.log("retired", peer=peer)
        await self._register.decide(Facts(retired=peerset.pack(1 << peer)))

    def _on_change(self, peer: int) -> None:
        self._presence_changed_at = now()

    async def _forward(self, wishes: list[None]) -> Reading | None:
        if len(self._ctx.members.alive()) < self._ctx.members.majority:
            return None
        reading = await ask_hub(self._ctx, Hub.BEST, ReadBest(self._register.facts.best), READ_HEDGE_S, timeout_s=4.0)
        if reading is not None and not reading.sure and not self._ctx.health.is_overloaded:
            reading = await self._on_read(ReadBest(None), self._ctx.me)  # the hub may be behind a bad link
        return reading

    async def _on_read(self, request: ReadBest, sender: int) -> Reading:
        self._register.learn(Facts(best=request.offer))
        settled = await self._reads.join(None)
        return Reading(settled is not None, settled.facts.best if settled else None)

    async def _read(self, wishes: list[None]) -> Settled | None:
        return await self._register.settle(sure=True)
