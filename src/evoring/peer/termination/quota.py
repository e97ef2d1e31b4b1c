"""Shares out `stop.evaluations`, so that the ring makes that many and no more.

Each peer *reserves* a part of what is left, in proportion to its speed, and publishes that in its row of the progress
table. It changes its reservation only while it holds the token, and takes only what no live peer has reserved. So
reservations never add up to more than the budget, and they run out together. What a peer that is down had reserved is
free again.
"""

import math

from evoring.peer.context import Context
from evoring.peer.search.claims import Claims
from evoring.peer.termination.progress import ProgressTable
from evoring.peer.termination.token import lap_s
from evoring.peer.waiting import now

IDLE_S = 1.0
SPARE_SHARE = 1 / 400  # of the budget: what all peers together may begin without a reservation
LAPS_AHEAD = 10


class Quota:
    def __init__(self, ctx: Context, progress: ProgressTable, claims: Claims) -> None:
        self.reserved = 0  # the count of evaluations that this peer may reach
        self.rate = 0  # evaluations an hour; 0 while it finds nothing to evaluate
        self.spent = 0  # the budget, once nothing is left of it
        self._ctx = ctx
        self._progress = progress
        self._claims = claims
        self._limit = 0
        self._valid_for: object = None
        self._made = 0
        self._active_at = now()

    def allowance(self, budget: int, made: int, slots: int) -> int:
        """A peer that has been away, or has new rules, begins only a little before the token comes."""
        members = self._ctx.members
        if self._valid_for != (budget, members.mine):
            is_first = self._valid_for is None and not any(row.evaluations for row in self._progress.rows.values())
            self._valid_for, self._active_at = (budget, members.mine), now()
            spare = min(max(self._spare(budget), slots), budget - made - self.made_by_others())
            self.reserved = self._limit = self._even_share(budget, self._ctx.me) if is_first else made + spare
        return self._limit - made

    def made_by_others(self) -> int:
        """A peer's last claim is often newer than its row, which matters most once it has gone down."""
        config = self._ctx.config
        return config.former_evaluations + sum(self._made_by(peer) for peer in config.by_id if peer != self._ctx.me)

    def renew(self, budget: int, made: int, begun: int, per_second: float) -> None:
        """Call only while holding the token."""
        members, rows, rate = self._ctx.members, self._progress.rows, math.ceil(3600 * per_second)
        if begun or made != self._made or self._limit <= made:
            self._made, self._active_at = made, now()
        left = free = budget - made - self.made_by_others()
        self.spent = budget if left <= 0 else 0
        if now() - self._active_at > IDLE_S:
            self.reserved, self.rate, self._limit = made, 0, made + self._spare(budget)
            return
        all_rates = rate
        for peer in members.alive():
            if peer != members.me and (row := rows.get(peer)) is None:
                free, all_rates = free - max(0, self._even_share(budget, peer) - self._made_by(peer)), all_rates + rate
            elif peer != members.me and row and row.incarnation == members.incarnation_of(peer):
                free, all_rates = free - max(0, row.reserved - self._made_by(peer)), all_rates + row.rate
        share = left * rate / all_rates
        share = min(
            share, max(share / 2, per_second * LAPS_AHEAD * lap_s(members.size))
        )  # the rest is for peers that return
        self.reserved = self._limit = made + max(begun, min(math.ceil(share), free))
        self.rate = rate

    def _made_by(self, peer: int) -> int:
        row, claim = self._progress.rows.get(peer), self._claims.last_claims.get(peer)
        claimed = claim.evaluations if claim and (row is None or claim.incarnation >= row.incarnation) else 0
        return max(row.evaluations if row else 0, claimed)

    def _even_share(self, budget: int, peer: int) -> int:
        members = self._ctx.members
        return (budget + members.positions[peer]) // members.size

    def _spare(self, budget: int) -> int:
        return math.ceil(budget * SPARE_SHARE / self._ctx.members.size)
