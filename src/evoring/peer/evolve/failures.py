"""What a peer does when one evaluation after another fails.

If nothing has ever succeeded the problem is broken, and the peer stops with the error. Otherwise something that the
problem needs is out for a while, perhaps on every machine at once. Stopping would end the whole ring, so the peer tries
one job at a time, ever less often, until one succeeds.
"""

import asyncio
import math
from collections.abc import Callable

from evoring.peer.context import Context
from evoring.peer.ports import WITHDRAWN, Failed, PeerStopped

TOO_MANY_IN_A_ROW = 50
LONGEST_REST_S = 30.0


class Failures:
    def __init__(self, ctx: Context, try_again: Callable[[], None]) -> None:
        self.in_a_row = 0
        self.has_ever_worked: Callable[[], bool] = lambda: False
        self._ctx = ctx
        self._try_again = try_again
        self._last: Failed | None = None
        self._rests = 0
        self._resting = False

    @property
    def are_many(self) -> bool:
        return self.in_a_row >= TOO_MANY_IN_A_ROW

    @property
    def room(self) -> float:
        """How many jobs may be under way."""
        return (0 if self._resting else 1) if self.are_many else math.inf

    def note(self, id: bytes | None, failure: Failed) -> None:
        if failure.error == WITHDRAWN:
            return
        self.in_a_row += 1
        self._last = failure
        self.log(id, failure)
        if not self.are_many:
            self._rests = 0
        elif not self._resting:
            self._resting = True
            self._ctx.spawn(self._rest())

    def log(self, id: bytes | None, failure: Failed) -> None:
        """Alone, for a client's structure: its failure says nothing about the problem."""
        self._ctx.log("evaluation_failed", id=id and id.hex(), error=failure.error, traceback=failure.traceback)

    def stop_if_hopeless(self, after: int = TOO_MANY_IN_A_ROW) -> None:
        if self._last is not None and self.in_a_row >= after and not self.has_ever_worked():
            raise PeerStopped(
                f"the last {self.in_a_row} evaluations all failed, so this peer stops. The last error:\n"
                f"{self._last.traceback or self._last.error}"
            )

    async def _rest(self) -> None:
        self._rests += 1
        await asyncio.sleep(min(self._rests**2 / 2, LONGEST_REST_S))
        self._resting = False
        self._try_again()
