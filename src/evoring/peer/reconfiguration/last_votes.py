"""A ring needs the votes of peers with notice once more, to agree that it no longer does.

On a full core those rounds would queue behind every other message until the peers have gone, and with them perhaps the
majority. So copies wait meanwhile, other than the changes of islands (P2).
"""

import math

from evoring.peer.consensus.register import Register
from evoring.peer.context import Context
from evoring.peer.membership import peerset
from evoring.peer.membership.members import Wish
from evoring.peer.membership.peerset import PeerSet
from evoring.peer.waiting import now

LOOK_EVERY_S = 0.25
WAVE_SHARE = 0.2  # of the voters
LONGEST_HOLD_S = 15.0


class LastVotes:
    def __init__(self, ctx: Context, register: Register) -> None:
        self._ctx = ctx
        self._register = register
        self._looked_at = -math.inf
        self._holding_since = math.inf
        ctx.rpc.holds_back_copies = self._holds_back_copies

    def without_notice(self) -> PeerSet:
        """The members that stay. A silent one may."""
        noticed = [row.peer for row in self._ctx.members.table() if row.wish >= Wish.LEAVE]
        return self._ctx.config.staying - peerset.of(noticed + [self._ctx.me] * self._register.exiting)

    def _holds_back_copies(self) -> bool:
        if now() > self._looked_at + LOOK_EVERY_S:
            self._looked_at = now()
            is_due = self._ctx.health.is_crowded and self._awaits_last_votes()
            self._holding_since = min(self._holding_since, now()) if is_due else math.inf
        return 0 <= now() - self._holding_since < LONGEST_HOLD_S

    def _awaits_last_votes(self) -> bool:
        members, config = self._ctx.members, self._ctx.config
        if self._ctx.is_applicant or members.margin < 0 or not (heirs := self.without_notice() & members.up):
            return False
        voters = config.voters & config.staying if self._register.run_state.agreement.transferred else members.counted
        going = voters & members.up - heirs
        return members.me in going or len(going) > WAVE_SHARE * len(voters)
