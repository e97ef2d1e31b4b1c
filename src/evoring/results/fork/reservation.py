"""Keeps from the search the part of `stop.evaluations` that a peer's import may need, since that is never refused.

A share of the budget that has been given out cannot be taken back. So the reservation begins as the whole budget, and
only shrinks: when the first folder has been opened, and when the peer has nothing left to import.
"""

import asyncio

from evoring.results.fork.intake import Intake

UNKNOWN_S = 20.0  # the longest that the search waits for a folder to open: its file server may hang


class Reservation:
    def __init__(self, intake: Intake) -> None:
        self._intake = intake
        self._evaluations = (intake.run.stop.evaluations or 0) * intake.is_open
        self._is_known = False
        intake.reserve(self._evaluations)
        intake.spawn(self._lapse())

    def shrink_to(self, evaluations: int) -> None:
        self._intake.reserve(min(evaluations - self._evaluations, 0))
        self._evaluations, self._is_known = min(evaluations, self._evaluations), True

    async def _lapse(self) -> None:
        await asyncio.sleep(UNKNOWN_S)
        if not self._is_known:
            self.shrink_to(0)
