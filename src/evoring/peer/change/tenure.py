"""This peer's own way through the config: from newcomer to voter, and out again.

A peer that is leaving holds no segment and is nobody's successor, so the usual repair moves what it has to peers that
stay, and it takes nothing new. It asks to be removed once they have confirmed all of it. Its successors then adopt its
islands (`snapshots/replica.py`). It exits when the previous voters are not needed any more.
"""

import asyncio
import enum
from collections.abc import Callable

from evoring.peer.archive.repair import Repair
from evoring.peer.change.admission import Admission, Step
from evoring.peer.change.lobby import Lobby
from evoring.peer.context import Context
from evoring.peer.membership.config import Leaving
from evoring.peer.quorum.register import Register
from evoring.peer.rpc.calls import ANYONE
from evoring.peer.storage.store import until_readable
from evoring.peer.waiting import AutoResetEvent, within

GOING = "going"  # the id that has asked to be removed after a drain, and has not seen that through
LOOK_EVERY_S = 0.25
OTHERS_SIGNALS_S = 0.5
SAVE_S = 1.0


class End(enum.Enum):
    LEFT = enum.auto()
    REMOVED = enum.auto()  # by others, or before this process began


class Tenure:
    def __init__(
        self,
        ctx: Context,
        register: Register,
        admission: Admission,
        lobby: Lobby,
        repair: Repair,
        has_handed_over: Callable[[], bool],
        evaluations: Callable[[], int],
    ) -> None:
        self._ctx = ctx
        self._register = register
        self._admission = admission
        self._lobby = lobby
        self._repair = repair
        self._has_handed_over = has_handed_over
        self._evaluations = evaluations
        self._leaves_on_exit = False
        self._wake = AutoResetEvent()
        register.listeners.append(self._wake.set)

    async def run(self) -> End:
        """For a member of a started ring."""
        ctx, has_nothing_to_copy = self._ctx, self._register.run_state.best is None
        asked_to_go = await until_readable(lambda: ctx.store.get(GOING, int)) == ctx.me
        while True:
            member, step = ctx.config.by_id.get(ctx.me), None
            if member is None and self._lobby.is_seated():  # under a later id, which the ring may be waiting for
                return End.REMOVED
            if member is None:
                if await self._admission.ask(Step.GO, ctx.me) and ctx.me not in ctx.config.by_id:
                    return End.LEFT if asked_to_go else End.REMOVED
            elif member.leaving == Leaving.ON_EXIT and not self._leaves_on_exit:
                step = Step.STAY
            elif member.leaving:
                step = Step.GO if self._has_handed_over() else None
            elif not member.voter:
                spans = [] if has_nothing_to_copy else ctx.members.spans_held(self._register.copies)
                step = Step.VOTE if self._register.caught_up and all(map(self._repair.is_caught_up, spans)) else None
            else:
                await self._wake.wait(3600)
                continue
            if member and member.leaving == Leaving.DRAINED and step == Step.GO and not asked_to_go:
                await within(SAVE_S, ctx.store.put(GOING, ctx.me))  # a stalled disk may be why it is drained
            if step is not None:
                asked_to_go |= step == Step.GO
                await self._admission.ask(step, ctx.me, evaluations=self._evaluations())
            await asyncio.sleep(LOOK_EVERY_S + ctx.health.slack_s)

    async def note_left(self) -> None:
        """The next start of this folder is meant to join again."""
        await within(SAVE_S, self._ctx.store.put(GOING, ANYONE))

    async def begin_leaving(self) -> bool:
        """For a process that has been told to exit. Whether there is a ring to stay behind."""
        self._leaves_on_exit = self._register.exiting = True
        await asyncio.sleep(OTHERS_SIGNALS_S)  # if the whole ring is told at once, nobody may count on the others
        if self._ctx.members.stays(self._ctx.me):
            await self._admission.ask(Step.LEAVE_ON_EXIT, self._ctx.me)
        return not self._ctx.members.stays(self._ctx.me)
