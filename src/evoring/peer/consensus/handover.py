"""Lets a process that is restarted on purpose count as one that was only paused.

After a restart a peer must catch up, since its disk may be old, and if all restart at once that takes every voter (see
`recovery`). But a process that ends in good order can tell its successor, through memory, that it had caught up, and
the host can tell that nothing has touched the disk since. The successor then has all that the process had voted for.

It takes the very next incarnation number, and not the next count. So a twin that has replaced the old process, unknown
to it, outranks the successor too, and whoever has registered that twin abstains from the successor's rounds. To get
past a twin it takes another number, and catches up as usual.
"""

import msgspec

from evoring.peer.consensus.register import Register
from evoring.peer.context import Context
from evoring.peer.membership.gossip import Gossip
from evoring.peer.membership.members import TIE_BREAK_BITS


class Handover(msgspec.Struct, frozen=True):
    """It is good for one start. A later release reads it, so it may only gain fields that have defaults."""

    incarnation: int
    era: int
    ring_time: float
    at: float  # by the machine's monotonic clock

    @classmethod
    def of(cls, ctx: Context, register: Register, gossip: Gossip) -> "Handover | None":
        """Once the node has ended. The disk must have the crash vector, which a paused process would not forget."""
        mine = ctx.members.mine.incarnation
        is_saved = gossip.saved_incarnations == ctx.members.incarnations_digest and not ctx.store.trouble
        if register.caught_up and is_saved and mine + 1 >> TIE_BREAK_BITS == mine >> TIE_BREAK_BITS:
            return cls(mine, ctx.rpc.clock.era, ctx.ring_time(), ctx.monotonic())
        return None

    def take(self, ctx: Context, register: Register) -> None:
        """Once the node has its incarnation number."""
        if ctx.members.mine.incarnation == self.incarnation + 1:
            ctx.rpc.clock.hear(self.era, self.ring_time + ctx.monotonic() - self.at)
            register.admit(self.incarnation + 1)
