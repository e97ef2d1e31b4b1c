"""What clients ask of the register: the best, and the operator's decisions. Each is durable once answered."""

import asyncio
from collections import deque

from evoring.model.errors import Conflict, InvalidInput, Unsure
from evoring.model.search import StopRules
from evoring.peer.context import Context
from evoring.peer.ports import BEAT_S
from evoring.peer.quorum.facts import Champion, Facts, Rules, Start
from evoring.peer.quorum.poll import Poller, Question
from evoring.peer.quorum.register import Register, Settled
from evoring.peer.ring import peerset
from evoring.peer.ring.detector import Detector
from evoring.peer.ring.hubs import Hub, ask_hub
from evoring.peer.ring.rpc import Message, Request
from evoring.peer.waiting import SharedRounds

READ_SPACING_S = BEAT_S / 2
FORWARD_SPACING_S = 0.01
READ_HEDGE_S = 0.2
START_BALLOTS = 20


class Reading(Message, frozen=True):
    sure: bool
    best: Champion | None


class ReadBest(Request[Reading], frozen=True):
    offer: Champion | None


class Starting(Question[bool], frozen=True):
    """Only a boot that was told this may report itself as `new`."""

    start_id: int

    def combine(self, answers: list[bool]) -> bool:
        return True


class Decisions:
    def __init__(self, ctx: Context, register: Register, poller: Poller, detector: Detector) -> None:
        self.starts_seen: deque[int] = deque(maxlen=64)
        self._poller = poller
        self._ctx = ctx
        self._detector = detector
        self._register = register
        self._reads = SharedRounds(ctx.spawn, self._read, lambda: ctx.beat_in(0.0, READ_SPACING_S))
        self._forwarded = SharedRounds(ctx.spawn, self._forward, lambda: FORWARD_SPACING_S)
        ctx.rpc.serve(ReadBest, self._on_read)
        ctx.rpc.serve(Starting, self._on_starting)

    async def best(self) -> Champion | None:
        reading = await self._forwarded.join(None)
        if reading is None or not reading.sure:
            raise self.no_majority()
        return reading.best

    async def start(self) -> None:
        register = self._register
        if (await self._settle()).start < Start.RUNNING:
            await self._await_voters()
            start_id = self._ctx.rng.getrandbits(62) + 1
            await self._poller.poll(Starting(start_id))
            register.learn(Facts(start=Start.PROPOSED, start_id=start_id))
            await self._settle()
            register.learn(Facts(start=Start.RUNNING))
            await self._settle()

    async def stop(self) -> None:
        if (await self._settle()).start < Start.RUNNING:
            raise Conflict("the run has not been started")
        if not self._register.facts.stop_reason:
            self._register.learn(Facts(stop_reason="an operator asked for the stop"))
        await self._settle()

    async def set_rules(self, rules: StopRules) -> None:
        facts = await self._settle()
        if facts.stop_reason or facts.finished:
            raise Conflict(f"the run has already ended: {facts.stop_reason or 'every peer is done'}")
        version = facts.rules.version + 1 if facts.rules else 1
        self._register.learn(Facts(rules=Rules(version, self._ctx.rng.getrandbits(62), rules)))
        await self._settle()

    async def retire(self, peer: int) -> None:
        members = self._ctx.members
        if not 0 <= peer < members.size:
            raise InvalidInput(f"there is no peer {peer}; this ring has peers 0 to {members.size - 1}")
        if not peerset.has(self._register.facts.unretired(members.size), peer):
            await self._settle()
            return
        if await self._detector.anyone_reaches(peer):
            raise Conflict(f"peer {peer} is up; only a peer that is down can be retired")
        await self._settle()
        self._ctx.log("retired", peer=peer)
        self._register.learn(Facts(retired=peerset.pack(1 << peer)))
        await self._settle()

    def no_majority(self) -> Unsure:
        members = self._ctx.members
        up = len(members.alive())
        if up < members.majority:
            return Unsure(f"this peer reaches {up} of {members.size} peers, and needs {members.majority} to be sure")
        if self._register.facts.start < Start.RUNNING and up < members.size:
            return Unsure(f"the run has not been started, as far as the {up} of {members.size} peers that are up know")
        return Unsure(f"fewer than {members.majority} peers voted; some are down, or catching up after a restart")

    def _on_starting(self, question: Starting, sender: int) -> bool:
        self.starts_seen.append(question.start_id)
        return True

    async def _await_voters(self) -> None:
        """A peer that is up should see the run waiting, or it would have to report its state as lost."""
        size = self._ctx.members.size
        for attempt in range(START_BALLOTS):
            tally = await self._register.ballot(thorough=True, retry=True)
            voted = peerset.unpack(tally.answer.voted)
            wanted = self._register.facts.unretired(size).bit_count()
            if tally.answered.bit_count() < wanted - wanted // 10 and self._register.facts.start == Start.WAITING:
                raise Unsure(f"{tally.answered.bit_count()} of {size} peers are up; the start needs nine in ten")
            if voted == tally.answered or attempt == START_BALLOTS - 1:
                return
            await asyncio.sleep(0.1)

    async def _settle(self) -> Facts:
        settled = await self._register.settle()
        if settled is None:
            raise self.no_majority()
        return settled.facts

    async def _forward(self, wishes: list[None]) -> Reading | None:
        if len(self._ctx.members.alive()) < self._ctx.members.majority:
            return None
        reading = await ask_hub(self._ctx, Hub.BEST, ReadBest(self._register.facts.best), READ_HEDGE_S, timeout_s=4.0)
        if reading is not None and not reading.sure:  # the hub may be on the wrong side of a bad link
            reading = await self._on_read(ReadBest(None), self._ctx.me)
        return reading

    async def _on_read(self, request: ReadBest, sender: int) -> Reading:
        self._register.learn(Facts(best=request.offer))
        settled = await self._reads.join(None)
        return Reading(settled is not None, settled.facts.best if settled else None)

    async def _read(self, wishes: list[None]) -> Settled | None:
        register = self._register
        if register.facts.start < Start.RUNNING:
            # A ring that has lost most of its disks looks as if it were waiting. Whoever is absent may know better.
            tally = await register.ballot(thorough=True)
            if register.facts.start < Start.RUNNING and tally.answered != peerset.everyone(self._ctx.run.peers):
                return None
        return await register.settle(brief=True)
