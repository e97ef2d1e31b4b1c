"""No poll waits for a peer that is passed over. So it tells its successors what it holds back, and they answer for it.

Its word stands until it sends another, or is down, or is polled again.
"""

import asyncio
import itertools

from evoring.peer.archive.outbox import Outbox
from evoring.peer.context import Context
from evoring.peer.rpc.calls import Request
from evoring.peer.storage.leaders import LOWEST, Rank

TELL_EVERY_S = 0.5
SPEAKERS = 3


class StillHeld(Request[None], frozen=True):
    overdue: Rank  # its best result that is stuck, or will be by its next word
    lacks_elites: bool


class HeldBack:
    def __init__(self, ctx: Context, outbox: Outbox) -> None:
        self._ctx, self._outbox = ctx, outbox
        self._told: dict[int, StillHeld] = {}
        self._is_telling = False
        ctx.rpc.serve(StillHeld, self._on_word)

    def of_the_slow(self) -> StillHeld:
        """Of all that have told this peer."""
        self._told = {peer: each for peer, each in self._told.items() if peer in self._ctx.members.unpolled}
        told = self._told.values()
        return StillHeld(max((each.overdue for each in told), default=LOWEST), any(each.lacks_elites for each in told))

    def tell_while_passed_over(self) -> None:
        if not self._is_telling:
            self._is_telling = True
            self._ctx.spawn(self._tell())

    async def _tell(self) -> None:
        ctx, outbox = self._ctx, self._outbox
        while ctx.me in (unpolled := ctx.members.unpolled):
            polled = (peer for peer in ctx.members.successors(ctx.me) if peer not in unpolled)
            word = StillHeld(outbox.best_overdue(in_s=TELL_EVERY_S), outbox.has_overdue_elites())
            ctx.rpc.tell(itertools.islice(polled, SPEAKERS), word)
            await asyncio.sleep(TELL_EVERY_S)
        self._is_telling = False

    def _on_word(self, word: StillHeld, sender: int) -> None:
        self._told[sender] = word
