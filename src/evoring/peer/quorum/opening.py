"""The start of the run, and who may take it for a first start.

A ring that has lost most of its disks looks as if it were waiting. So a boot knows that it has no past only if a sure
ring says that the run is waiting, or if it waited and was then told of the very start that took effect. That start is
the operator's word that the run has no past, so those who witness it are also sure, whoever is absent.
"""

import asyncio
from collections import deque

from evoring.model.errors import Unsure
from evoring.peer.context import Context
from evoring.peer.quorum.catchup import CatchUp
from evoring.peer.quorum.facts import Facts, Start
from evoring.peer.quorum.poll import Poller, Question
from evoring.peer.quorum.register import Register
from evoring.peer.waiting import Bell

START_BALLOTS = 20


class Starting(Question[bool], frozen=True):
    start_id: int

    def combine(self, answers: list[bool]) -> bool:
        return True


class Opening:
    def __init__(self, ctx: Context, register: Register, poller: Poller, catch_up: CatchUp) -> None:
        self.running = asyncio.Event()
        self._ctx = ctx
        self._register = register
        self._poller = poller
        self._catch_up = catch_up
        self._starts_seen: deque[int] = deque(maxlen=64)
        self._changed = Bell()
        ctx.rpc.serve(Starting, self._on_starting)
        register.listeners.append(self._on_change)

    async def start(self) -> None:
        register = self._register
        if (await register.decide()).start < Start.RUNNING:
            await self._await_voters()
            start_id = self._ctx.rng.getrandbits(62) + 1
            await self._poller.poll(Starting(start_id))
            await register.decide(Facts(start=Start.PROPOSED, start_id=start_id))
            await register.decide(Facts(start=Start.RUNNING))

    async def is_first_start(self) -> bool:
        """Waits until that is known, which is at the latest when the run is going."""
        register = self._register
        while True:
            if self._is_witness() or (register.sure and register.facts.start == Start.WAITING):
                return True
            if self.running.is_set():
                return False
            await self._changed.wait(3600)

    def _is_witness(self) -> bool:
        waited = self._catch_up.waiting_boot == self._ctx.members.mine.boot
        return waited and self._register.facts.start_id in self._starts_seen

    def _on_change(self) -> None:
        self._changed.ring()
        if self._register.facts.start == Start.RUNNING:
            self.running.set()
        if self._is_witness():
            self._register.admit(self._ctx.members.mine.boot, sure=True)

    def _on_starting(self, question: Starting, sender: int) -> bool:
        self._starts_seen.append(question.start_id)
        return True

    async def _await_voters(self) -> None:
        """A peer that is up should see the run waiting, or it would have to report its state as lost."""
        size = self._ctx.members.size
        for attempt in range(START_BALLOTS):
            tally = await self._register.ballot(thorough=True, retry=True)
            wanted = self._register.facts.unretired(size).bit_count()
            if tally.answered.bit_count() < wanted - wanted // 10 and self._register.facts.start == Start.WAITING:
                raise Unsure(f"{tally.answered.bit_count()} of {size} peers are up; the start needs nine in ten")
            if tally.answer.voters(sure=False) == tally.answered or attempt == START_BALLOTS - 1:
                return
            await asyncio.sleep(0.1)
