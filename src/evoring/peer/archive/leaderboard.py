"""Answers `top` from this peer's own index, and says how many ranks are exact (P8).

The list's age is judged after the read of the best, whose round trip to a quorum has set the ring's clock here.
"""

import asyncio
import bisect
import contextlib
import itertools
from collections.abc import Callable
from typing import NamedTuple

from evoring.model.errors import Unsure
from evoring.peer.archive.budget import budget_of
from evoring.peer.archive.index import Index
from evoring.peer.archive.listing import Listing
from evoring.peer.archive.poll import HIGHEST, LeaderPoll, Outcome
from evoring.peer.archive.store import Label, Rank
from evoring.peer.consensus.best import BestReader
from evoring.peer.consensus.register import Register
from evoring.peer.context import Context
from evoring.peer.ports import BEAT_S, TICK_S
from evoring.peer.storage.archive import Retention
from evoring.peer.storage.leaders import LOWEST
from evoring.peer.waiting import now, until, within

REFRESH_AFTER_S = 2.3  # a heartbeat has been missed
REFRESH_WAIT_S = 2.5  # then the list is given with no rank exact
SLOW_S = 0.2  # of slack. Heartbeats are then late because of the load, which more polls would add to
EXACT_FOR_S = 3.3  # after its poll began; with `outbox.OVERDUE_S`, less than P8's 5 s
REREADS, REREAD_S = 4, 0.15


class Top(NamedTuple):
    labels: list[Label]  # best first
    unreachable: int
    exact_to: int


class Leaderboard:
    def __init__(
        self, ctx: Context, register: Register, index: Index, polls: LeaderPoll, listing: Listing, best: BestReader
    ) -> None:
        self._ctx = ctx
        self._register = register
        self._index = index
        self._polls = polls
        self._listing = listing
        self._best = best

    async def refresh(self) -> Callable[[Outcome], bool]:
        """Has a poll made if the last is old. Gives the test of whether an outcome is recent enough for this read."""
        ctx, asked = self._ctx, now()
        epoch = ctx.config.epoch if self._register.finished else 0  # after the finish no earlier poll will do
        is_slow = ctx.health.loss_s or ctx.health.slack_s > SLOW_S
        may_poll = ctx.members.margin >= 0 and (self._register.finished or not is_slow)
        missed_s = REFRESH_AFTER_S + TICK_S * (ctx.round_s == BEAT_S)  # heartbeats are then a tick further apart
        if may_poll and not self._is_fresh(self._polls.outcome, missed_s, asked, epoch):
            refresh = ctx.spawn(self._polls.refresh())
            # While peers are falling silent a poll takes long, and its list would not be exact for long.
            is_worth_waiting = self._register.finished or not ctx.members.suspects
            if is_worth_waiting and not self._is_fresh(self._polls.outcome, EXACT_FOR_S, asked, epoch):
                await asyncio.wait([refresh], timeout=None if self._register.finished else REFRESH_WAIT_S)

        def is_exact() -> bool:
            return self._is_fresh(self._polls.outcome, EXACT_FOR_S, asked, epoch)

        # Under load the next heartbeat's poll is late, but it does come, and waiting for it adds no work.
        has_bad_links = ctx.members.suspects or ctx.health.loss_s or ctx.health.slack_s > ctx.health.prompt_s
        if ctx.members.margin >= 0 and not (may_poll or is_exact() or has_bad_links):
            await within(REFRESH_WAIT_S, until(self._polls.listeners, is_exact))
        return lambda outcome: self._is_fresh(outcome, EXACT_FOR_S, asked, epoch)

    async def top(self, count: int, partial: bool = False) -> Top:
        """Its head is the register's best (P4). Raises Unsure, unless a `partial` list will do."""
        ctx, is_exact = self._ctx, await self.refresh()
        outcome, indexed, floor = self._polls.outcome, self._index.ranking, self._register.run_state.floor
        # The floor may have come before the leaders that raised it.
        ranking = self._polls.ranking if len(indexed) < floor.leaders else indexed
        unsure = outcome.unsure if is_exact(outcome) else HIGHEST
        try:
            best = await self._best.best()
            for _ in range(REREADS if ranking and unsure < ranking[-1][:2] else 0):
                if best is None or ranking[-1][:2] > (best.score, best.id):  # its finder is about to offer it
                    await asyncio.sleep(REREAD_S)
                    best = await self._best.best()
        except Unsure:
            if not partial:
                raise
            best, unsure = self._register.run_state.best, HIGHEST
        if unsure < HIGHEST and not is_exact(outcome):
            return await self.top(count, partial)  # time has passed that this peer did not see
        labels = [*{*ranking[-count - 1 :], *indexed[-count - 1 :]}]
        if floor.leaders and count > len(ranking):
            with contextlib.suppress(Unsure):
                labels += await self._listing.archived_below(floor.rank, count)
        silent = outcome.silent if outcome.epoch == ctx.config.epoch else 0
        silent = silent if unsure < HIGHEST else min(silent, self._polls.silent)  # the last sure poll may be long ago
        unreachable = max(silent, len(ctx.config.everyone - ctx.members.up))
        if best is None:
            return Top([], unreachable, budget_of(ctx).leaders if unsure == LOWEST and not ranking else 0)
        known = self._index.get(best.id) or _UNKNOWN
        head = Label(best.score, best.id, 0, known.retention.passed_on(known.score == best.score))
        below: dict[bytes, Label] = {head.id: head}
        for label in sorted(labels, reverse=True):
            if label < head:
                below.setdefault(label.id, label)
        exact_to = exact_ranks(ranking, head[:2], floor.rank, unsure, budget_of(ctx).leaders)
        return Top(list(below.values())[:count], unreachable, exact_to)

    def _is_fresh(self, outcome: Outcome, within_s: float, asked: float, least_epoch: int) -> bool:
        age_s = self._ctx.ring_time() - outcome.began - (now() - asked) + outcome.grace_used_s
        return outcome.epoch >= least_epoch and outcome.era == self._ctx.rpc.clock.era and age_s < within_s


def exact_ranks(ranking: list[Label], head: Rank, floor: Rank, unsure: Rank, most: int) -> int:
    """Of the list that begins with `head` and goes on with an index, which is worst first."""
    if head <= unsure or (ranking and ranking[-1][:2] > head):
        return 0
    if floor == unsure == LOWEST:
        return most  # there are no other results
    above = len(ranking) - bisect.bisect(ranking, unsure, key=lambda label: label[:2])
    return min(most, above + all(label.id != head[1] for label in itertools.islice(reversed(ranking), above)))


_UNKNOWN = Label(0.0, b"", 0, Retention.LEADER)
