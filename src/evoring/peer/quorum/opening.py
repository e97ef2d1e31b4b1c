"""The start of the run, and who may take it for a first start.

A ring that has lost all but one of its disks looks as if it were waiting. So only a sure ring may be started, and only
a boot that was sure while the run was waiting knows that it has no past.
"""

import asyncio

from evoring.peer.context import Context
from evoring.peer.quorum.catchup import CatchUp
from evoring.peer.quorum.facts import Facts, Start
from evoring.peer.quorum.register import Register
from evoring.peer.waiting import Bell, now

STRAGGLERS_S = 5.0
ASK_AGAIN_S = 0.1


class Opening:
    def __init__(self, ctx: Context, register: Register, catch_up: CatchUp) -> None:
        self.running = asyncio.Event()
        self._ctx = ctx
        self._register = register
        self._catch_up = catch_up
        self._changed = Bell()
        register.listeners.append(self._on_change)

    async def start(self) -> None:
        register = self._register
        if (await register.decide()).start < Start.RUNNING:
            await self._await_everyone()
            await register.decide(Facts(start=Start.PROPOSED))
            await register.decide(Facts(start=Start.RUNNING))

    async def is_first_start(self) -> bool:
        """Waits until that is known, which is at the latest when the run is going."""
        while not (self._catch_up.saw_waiting or self.running.is_set()):
            await self._changed.wait(3600)
        return self._catch_up.saw_waiting

    def _on_change(self) -> None:
        self._changed.ring()
        if self._register.facts.start == Start.RUNNING:
            self.running.set()

    async def _await_everyone(self) -> None:
        """A peer that is up should see the run waiting, or it would have to report its state as lost."""
        register, ends = self._register, now() + STRAGGLERS_S
        while not self.running.is_set():
            tally = await register.ballot(thorough=True, retry=True)
            is_sure, is_late = register.carries(tally, sure=True), now() > ends
            if is_sure and (is_late or not tally.answered & ~tally.answer.voters(sure=True)):
                return
            if not is_sure and (is_late or register.absent()):
                raise register.no_majority()
            await asyncio.sleep(ASK_AGAIN_S)
