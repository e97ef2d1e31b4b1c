"""An evaluation may take the whole peer down, by using all its memory, and would do so at every start.

So each start is blamed on the child that was next in line, until that has an outcome or the peer exits in good order.
"""

import asyncio

from evoring.peer.context import Context
from evoring.peer.island_replication.replicator import Replicator
from evoring.peer.orders import Failed
from evoring.peer.search.child import Child
from evoring.peer.search.claimant import Claimant
from evoring.peer.search.failures import Failures
from evoring.peer.search.state import State
from evoring.peer.waiting import within

SUSPECT_RESTARTS = 2
FATAL_RESTARTS = 5
COMMIT_WAIT_S = 1.0


class Suspects:
    def __init__(
        self, ctx: Context, state: State, replicator: Replicator, failures: Failures, claimant: Claimant
    ) -> None:
        self.blamed: Child | None = None  # for this start of the peer, in case it ends in a crash
        self._ctx = ctx
        self._state = state
        self._replicator = replicator
        self._failures = failures
        self._claimant = claimant

    @property
    def holds_others_back(self) -> bool:
        """The child that is blamed goes first, and a suspect is evaluated alone."""
        child = self.blamed
        if child is None or self._state.children.get(child.id) is not child:
            return False
        return child.restarts >= SUSPECT_RESTARTS or not child.job

    async def blame(self, child: Child) -> None:
        state = self._state
        if child.restarts >= FATAL_RESTARTS:
            state.inherited.remove(state.children.pop(child.id))
            state.failures += 1
            state.tried.add([child.id])
            # The claim settles as known, or the next peer that breeds this structure would go down as often.
            self._claimant.insist(child.number, child.id)
            error = f"the peer went down {child.restarts + 1} times before this evaluation could end"
            self._failures.log(Failed(child.number, error, "", 0.0), child.id, child.structure)
            return
        child.restarts += 1
        self.blamed = child
        await within(COMMIT_WAIT_S, asyncio.shield(self._replicator.commit()))

    def note_progress(self) -> None:
        """An evaluation that advances may outlast any number of restarts."""
        for each in self._ctx.in_flight():
            child = self._state.children.get(bytes.fromhex(each.id))
            if child and (child.restarts or not child.has_advanced):
                child.restarts, child.has_advanced = 0, True
                self.blamed = None if child is self.blamed else self.blamed
                self._replicator.commit()

    def acquit(self) -> None:
        """This end of the peer counts against none."""
        self.note_progress()
        if self.blamed:
            self.blamed.restarts -= 1
            self.blamed = None
