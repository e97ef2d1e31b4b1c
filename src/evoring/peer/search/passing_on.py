"""What becomes of a child that comes back without an outcome: it waits in line again, or goes to another peer."""

import asyncio
import enum
from collections.abc import Callable

from evoring.peer.context import Context
from evoring.peer.island_replication.manifest import Waiting
from evoring.peer.island_replication.replicator import Replicator
from evoring.peer.orders import WITHDRAWN, Failed
from evoring.peer.ports import Evaluator
from evoring.peer.rpc.calls import Request
from evoring.peer.search.child import Child
from evoring.peer.search.evaluations import Evaluations
from evoring.peer.search.failures import Failures
from evoring.peer.search.pace import Pace
from evoring.peer.search.retries import PACK_BYTES, UNCOUNTED
from evoring.peer.search.state import State
from evoring.peer.waiting import AutoResetEvent, now

HAND_OVER_S = 0.1  # that the 5 s of P8 have to spare
ANSWER_S = 1.0
STARTING_S = 3.0  # within which peers that are started together come to answer


class Taken(enum.IntEnum):
    YES = 0  # the receiver has saved the structures as its own
    NOT_NOW = 1
    FAILS_TOO = 2


class TakeOver(Request[Taken], frozen=True):
    """Structures that the sender cannot evaluate."""

    structures: list[Waiting]


class PassingOn:
    def __init__(
        self,
        ctx: Context,
        evaluator: Evaluator,
        state: State,
        replicator: Replicator,
        failures: Failures,
        evaluations: Evaluations,
        pace: Pace,
        wake: AutoResetEvent,
        takes_work: Callable[[], bool],
    ) -> None:
        self.others_may_work = False
        self._ctx = ctx
        self._evaluator = evaluator
        self._state = state
        self._replicator = replicator
        self._failures = failures
        self._evaluations = evaluations
        self._pace = pace
        self._wake = wake
        self._takes_work = takes_work
        self._is_passing_on = False
        self._all_started_by = now() + STARTING_S
        ctx.rpc.serve(TakeOver, self._on_take_over)

    def stop_if_hopeless(self) -> None:
        """An evaluation that still runs may yet succeed, and so may another peer."""
        if not (self._evaluations or self._is_passing_on or self.others_may_work):
            self._failures.stop_if_hopeless()

    def put_off(self, child: Child, failure: Failed) -> None:
        if failure.error == WITHDRAWN:
            self._state.inherited.append(child)
            return
        if self._failures.note_vain_try(child.waiting, failure):
            self._state.forget([child.id])
            self._replicator.changed()
        else:
            self._state.inherited.append(child)
        if self._failures.are_many:
            self._evaluator.withdraw()  # or the queue would keep a part of the budget from peers that can use it
        if self._failures.is_in_trouble:
            self._begin_to_pass_on()

    async def works_or_passes_on(self) -> bool:
        """Whether this machine evaluates. At the end of `stop.cost` it has too few tries left to show its trouble."""
        if not (works := await self._evaluator.works()) and self._state.to_retry.paid:
            self._begin_to_pass_on()
        return works

    def _begin_to_pass_on(self) -> None:
        if not self._is_passing_on:
            self._is_passing_on = True
            self._ctx.spawn(self._pass_on())

    async def _pass_on(self) -> None:
        """The claims of these structures are this peer's, so no other peer would ever breed them for itself."""
        ctx, state = self._ctx, self._state
        await asyncio.sleep(HAND_OVER_S)  # for the withdrawn children
        others = [peer for peer in ctx.members.alive() if peer != ctx.me and ctx.members.stays(peer)]
        aside = [waiting for waiting, retries in state.to_retry if retries == UNCOUNTED]
        offered = [*(child.waiting for child in state.inherited if child.was_granted), *aside]
        offered = [each for each in offered if not each.has_advanced][: 1 + PACK_BYTES // self._pace.structure_bytes]
        answer = None
        if others:
            answer = await ctx.rpc.call(ctx.rng.choice(others), TakeOver(offered), ANSWER_S, tries=3)
        if answer is None and ctx.members.size > 1 and now() < self._all_started_by:
            answer = Taken.NOT_NOW
        if answer == Taken.YES:
            for waiting in offered:
                state.to_retry.pop(waiting.id)
                if (child := state.children.get(waiting.id)) and child in state.inherited:
                    state.inherited.remove(child)
                    state.forget([child.id])
            self._replicator.changed()
        self._is_passing_on, self.others_may_work = False, answer in (Taken.YES, Taken.NOT_NOW)
        self.stop_if_hopeless()

    async def _on_take_over(self, request: TakeOver, sender: int) -> Taken:
        if self._failures.is_in_trouble:
            return Taken.FAILS_TOO
        if not self._takes_work():
            return Taken.NOT_NOW
        self._failures.adopt([each for each in request.structures if each.id not in self._state.islands])
        self._wake.set()
        return Taken.YES if await self._replicator.commit() else Taken.NOT_NOW
