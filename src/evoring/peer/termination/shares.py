"""Shares out `stop.evaluations`, so that the ring makes that many and no more, and likewise `stop.cost`.

A peer that has used up its share asks a hub. The hub polls the peers in its reach, each of which *freezes*: it begins
nothing more until it has fetched its part of that sharing or of a later one. So the counts that are shared from are
upper bounds, and in a connected ring the shares never add up to more than the budget. No majority is needed, and so
each side of a partition may spend what is left (P7). A census carries the highest number of a sharing, so after the
heal that one voids the others.

A cost is known only afterwards. So what is left of it is shared out as so many children at the highest price that a
peer expects (`search/prices.py`), and those under way count as spent. It limits breeding and submits. A paid child
is always evaluated, and the rule is met once none is left.
"""

import asyncio
import heapq
import math
from collections.abc import Callable, Mapping
from typing import NamedTuple

from msgspec import field
from msgspec.structs import replace

from evoring.model.costs import millionths
from evoring.model.errors import Unsure
from evoring.peer.context import Context
from evoring.peer.membership import peerset
from evoring.peer.rpc.calls import Message, Request
from evoring.peer.rpc.hubs import Hub, ask_hub
from evoring.peer.rpc.scatter_gather import Query, ScatterGather
from evoring.peer.search.breeder import Breeder
from evoring.peer.search.claims import Claims
from evoring.peer.search.prices import Prices
from evoring.peer.search.state import State
from evoring.peer.termination.census import Census
from evoring.peer.termination.progress import ProgressTable
from evoring.peer.termination.rows import Row
from evoring.peer.waiting import AutoResetEvent, now, within

FIRST_ASK_S = 0.5
ASK_AGAIN_S = 1.0
WAIT_S = 6.0  # for a share. Claims may then take seconds more
UNUSED_S = 0.5
WITHDRAWAL_S = 0.02
RIVAL_S = 0.05
MEETING_S = 3.0
FAR_S = 60.0  # from the end. Absent peers then get a share too, so that their return needs no new sharing


class Use(Message, frozen=True):
    made: int
    begun: int
    per_second: float  # 0 if it has no use for a share
    submitted: int = 0  # of those begun
    sharing: int = 0  # the highest that it knows of
    dryness: int = 0  # the higher, the less likely it is to find anything to evaluate
    forgotten: int = 0  # made as well, by a state that is lost
    paid: int = 0  # children, begun or not
    spent: int = 0  # of `stop.cost`, in millionths
    prices: Prices = field(default_factory=Prices)
    under_way: tuple[int, int] = (0, 0)  # as in `Breeder`


class Frozen(Message, frozen=True):
    uses: dict[int, Use]
    # By peer that is down, the incarnation and the count in its last claim, which is often later than its last row.
    claimed: dict[int, tuple[int, int]]


class Freeze(Query[Frozen], frozen=True):
    number: int
    withdraws: bool  # what is queued and has not begun

    def combine(self, answers: list[Frozen]) -> Frozen:
        uses = {peer: use for answer in answers for peer, use in answer.uses.items()}
        return Frozen(uses, dict(sorted(each for answer in answers for each in answer.claimed.items())))


class Share(Message, frozen=True):
    number: int = 0
    budget: int = 0
    limit: int = 0  # the count that the peer may reach
    is_spent: bool = False  # the whole budget
    cost: int = 0  # this and the next two are the same for `stop.cost`, in millionths
    cost_limit: int = 0
    is_cost_spent: bool = False
    price: int = 0  # of a child


class Count(NamedTuple):
    """What a hub shares out from."""

    left: int  # evaluations, with those that are begun
    uses: dict[int, Use]
    absent: dict[int, int]  # the evaluations of each
    unheard: dict[int, Use]  # their costs
    former_cost: int


class AskShare(Request[Share], frozen=True):
    least_number: int


class Shares:
    def __init__(
        self,
        ctx: Context,
        scatter: ScatterGather,
        progress: ProgressTable,
        census: Census,
        claims: Claims,
        state: State,
        breeder: Breeder,
        may_work: Callable[[], bool],
    ) -> None:
        self._ctx = ctx
        self._scatter = scatter
        self._progress = progress
        self._census = census
        self._claims = claims
        self._state = state
        self._breeder = breeder
        self._may_work = may_work
        self._share, self._shared_with = Share(), ctx.members.mine
        self._used_at, self._knows_all_at = now(), math.inf
        self._refused: object = None  # how things stood when the hub last had nothing for this peer
        self._sharing = asyncio.Lock()
        # As a hub: the latest sharing, and its limits of evaluations and of cost.
        self._shared: tuple[Share, dict[int, int], dict[int, int]] = (Share(), {}, {})
        self._wake = AutoResetEvent()
        ctx.rpc.serve(Freeze, self._on_freeze)
        ctx.rpc.serve(AskShare, self._on_ask)

    @property
    def spent(self) -> int:
        return self._share.budget * self._share.is_spent

    @property
    def is_cost_spent(self) -> bool:
        return self._share.is_cost_spent and self._share.cost >= self._cost > 0

    @property
    def _cost(self) -> int:
        return millionths(self._ctx.run.stop.cost or 0.0)

    def affordable(self) -> float:
        """How many more children may be bred."""
        if not self._ctx.run.stop.cost:
            return math.inf
        prices = self._state.prices
        unpriced = prices.most_unpriced(self._breeder.slots) - prices.unpriced(*self._breeder.under_way)
        return min(self._covered(), unpriced) if self._is_valid else 0

    def affords_a_submit(self) -> bool:
        """It takes the place of a child. Until an evaluation has a price, each evaluator may have one."""
        if not self._ctx.run.stop.cost or (price := self._state.prices.evaluation) == 0:
            return True
        return (
            self._is_valid and self._covered() > 0 and (price is not None or self._breeder.begun < self._breeder.slots)
        )

    def _covered(self) -> int:
        """How many more children the share would pay for."""
        share, prices = self._share, self._state.prices
        price = max(prices.of_a_child, share.price, 1)
        return (share.cost_limit - self._state.spent - prices.owed(*self._breeder.under_way, price)) // price

    def allowance(self) -> int:
        """How many evaluations may end from now on, those that are begun included."""
        state = self._state
        return self._share.limit - state.evaluations - state.reserved if self._is_valid else self._breeder.begun

    def look(self) -> None:
        if self._breeder.is_evaluating:
            self._used_at = now()
        if self._has_run_out and self._standing != self._refused:
            self._wake.set()

    async def run(self, on_share: Callable[[], None]) -> None:
        ctx, breeder = self._ctx, self._breeder
        while True:
            if self._has_run_out:
                if not self._has_some:
                    self._used_at = now() + ASK_AGAIN_S
                mine, share = ctx.members.mine, await within(3600 if ctx.health.is_overloaded else WAIT_S, self._ask())
                self._share, self._shared_with = share or self._even_share(), mine
                self._used_at = min(self._used_at, now())
                self._refused = self._standing if self._has_run_out and self._is_valid else None
                self._wake = AutoResetEvent()
                breeder.feed()
                on_share()
            await self._wake.wait(ctx.tick_in(ASK_AGAIN_S) if ctx.run.stop.evaluations or ctx.run.stop.cost else 3600)

    async def _ask(self) -> Share | None:
        """While the peers disagree on who is up, several hubs share out, and each may void the shares of the last."""
        if not self._share.number:  # the hub may start a moment after this peer, and so miss the first request
            ask = AskShare(self._progress.sharing)
            share = await within(FIRST_ASK_S, ask_hub(self._ctx, Hub.SHARES, ask, hedge_s=2.0, timeout_s=4.0))
            if share and share.number >= self._progress.sharing:
                return share
        while True:
            ask = AskShare(max(self._progress.sharing, self._share.number + self._is_valid))
            share = await ask_hub(self._ctx, Hub.SHARES, ask, hedge_s=2.0, timeout_s=4.0)
            if share is None or share.number >= self._progress.sharing:
                return share

    @property
    def _is_valid(self) -> bool:
        """A peer that was taken for dead has missed the sharings since."""
        share, ctx = self._share, self._ctx
        is_current = share.number >= self._progress.sharing and self._shared_with == ctx.members.mine
        return is_current and (share.budget, share.cost) == (ctx.run.stop.evaluations or 0, self._cost)

    @property
    def _has_run_out(self) -> bool:
        rules, breeder = self._ctx.run.stop, self._breeder
        lacks_evaluations = rules.evaluations and self.allowance() <= max(breeder.begun, breeder.paid)
        return (
            bool(lacks_evaluations or (rules.cost and not (self._is_valid and self._covered() > 0)))
            and self._may_work()
        )

    @property
    def _has_some(self) -> bool:
        share = self._share
        has_evaluations = share.limit > self._state.evaluations or (share.cost > 0 and not share.budget)
        return has_evaluations and (not share.cost or self._covered() > 0 or self._breeder.paid > 0)

    @property
    def _standing(self) -> tuple[bool, bool]:
        return self._is_valid, not self._breeder.is_evaluating

    def _even_share(self) -> Share:
        """For a peer that no hub answers in time. What cannot be divided goes to the first of those that are up."""
        budget, made = self._ctx.run.stop.evaluations or 0, self._state.evaluations
        left = budget - self._state.counted - self._progress.others_evaluations
        members = self._ctx.members
        each, rest = divmod(left, members.size)
        before = sum(peer < self._ctx.me and members.stays(peer) for peer in members.alive())
        cost, spent, price = self._cost, self._state.spent, max(self._state.prices.of_a_child, 1)
        cost_left = cost - spent - self._progress.others_cost
        children, odd = divmod(-(-cost_left // price), members.size)
        costs = cost, spent + (children + (before < odd)) * price, cost_left <= 0 and not self._breeder.paid, price
        return Share(self._progress.sharing, budget, made + each + (before < rest), False, *costs)

    async def _on_freeze(self, request: Freeze, sender: int) -> Frozen:
        breeder, state = self._breeder, self._state
        self._progress.sharing = max(self._progress.sharing, request.number)
        if request.withdraws and breeder.begun > breeder.slots:
            breeder.withdraw()
            await asyncio.sleep(WITHDRAWAL_S)
        self.look()
        is_unused = self._has_some and now() - self._used_at > UNUSED_S
        rate = breeder.rate if self._may_work() and not is_unused else 0.0
        begun = max(breeder.begun, breeder.advanced if self._may_work() else 0)
        submitted = breeder.submitted + state.reserved
        made, sharing = state.evaluations, self._progress.sharing
        use = Use(made, begun + state.reserved, rate, submitted, sharing, breeder.dryness, state.forgotten)
        use = replace(use, spent=state.spent, prices=state.prices)
        if self._may_work() or not self._ctx.members.stays(self._ctx.me):  # a leaver hands its children on
            use = replace(use, paid=breeder.paid, under_way=breeder.under_way)
        down = self._progress.group - self._ctx.members.up
        is_known = state.is_restored and breeder.calls.are_known
        return Frozen({self._ctx.me: use} if is_known else {}, {peer: self._claimed(peer) for peer in down})

    async def _freeze(self, request: Freeze) -> Frozen:
        """When peers start together, one that is a moment behind may have reserved a part of the budget."""
        members, self._knows_all_at = self._ctx.members, min(self._knows_all_at, now() + MEETING_S)
        while True:
            frozen = (await self._scatter.poll(request)).answer
            missing = self._ctx.config.by_id.keys() - frozen.uses.keys()
            if now() > self._knows_all_at or all(peer in members.rows and peer not in members.up for peer in missing):
                return frozen
            await asyncio.sleep(WITHDRAWAL_S)

    async def _count(self, budget: int, request: Freeze) -> Count:
        """Raises Unsure."""
        heard = await self._freeze(request)
        unheard = self._ctx.config.everyone - peerset.of(heard.uses)
        rows = {row.peer: row for row in (await self._census.rows_of(unheard)).rows}
        members = self._ctx.config.by_id
        uses = {peer: use for peer, use in heard.uses.items() if peer in members}  # not the credited
        absent = {peer: self._made_by(peer, rows.get(peer), heard) for peer in members if peer not in uses}
        estimates = self._census.estimates(unheard)
        absent |= {peer: each.totals.evaluations for peer, each in estimates.items()}
        made = self._progress.former_total.evaluations + sum(absent.values()) + sum(use.made for use in uses.values())
        made += sum(each.forgotten for peer, each in (rows | uses).items() if peer in members)
        away = {
            peer: Use(
                absent[peer], row.advanced, 0.0, 0, 0, 0, 0, row.paid, row.cost, Prices(*row.prices), row.under_way
            )
            for peer, row in rows.items()
            if peer in absent
        }
        uses |= {peer: use for peer, use in away.items() if use.begun or use.paid}
        away |= {peer: Use(0, 0, 0.0, spent=each.totals.cost) for peer, each in estimates.items()}
        return Count(budget - made, uses, absent, away, self._progress.former_total.cost)

    async def _on_ask(self, ask: AskShare, sender: int) -> Share | None:
        try:
            await self._share_out_anew(ask)
        except Unsure:
            return None
        share, limits, cost_limits = self._shared
        return replace(share, limit=limits.get(sender, 0), cost_limit=cost_limits.get(sender, 0))

    async def _share_out_anew(self, ask: AskShare) -> None:
        """Unless the latest sharing will do."""
        async with self._sharing:
            if self._shared[1] and self._shared[0].number < self._progress.sharing:  # two hubs may void each other
                await asyncio.sleep(RIVAL_S * (1 + self._ctx.rng.random()))
            least, budget = max(ask.least_number, self._progress.sharing), self._ctx.run.stop.evaluations or 0
            last, cost = self._shared[0], self._cost
            if last.number < least or (last.budget, last.cost) != (budget, cost):
                number = (least >> 16) + 1 << 16 | self._ctx.rng.getrandbits(16)  # so that two hubs differ
                count = await self._count(budget, Freeze(number, False))
                if (
                    0 < count.left <= sum(use.begun for use in count.uses.values())
                ):  # it may be queued while others idle
                    count = await self._count(budget, Freeze(number, True))
                left, uses, absent, *_ = count
                # A new hub's number may be too low to freeze anybody, and then it has nothing to give.
                self._progress.sharing = max([self._progress.sharing, *(use.sharing for use in uses.values())])
                is_valid = self._progress.sharing <= number
                limits = share_out(left, _with_the_paid(left, uses), absent) if is_valid else {}
                is_spent, price, cost_limits = share_out_cost(cost, count) if cost and is_valid else (False, 0, {})
                self._shared = Share(number, budget, 0, left <= 0, cost, 0, is_spent, price), limits, cost_limits

    def _claimed(self, peer: int) -> tuple[int, int]:
        claim = self._claims.last_claims.get(peer)
        return (claim.incarnation, claim.evaluations) if claim else (0, 0)

    def _made_by(self, peer: int, row: Row | None, heard: Frozen) -> int:
        incarnation, claimed = max(self._claimed(peer), heard.claimed.get(peer, (0, 0)))
        return max(row.evaluations, claimed * (incarnation >= row.incarnation)) if row else claimed


def _with_the_paid(left: int, uses: Mapping[int, Use]) -> dict[int, Use]:
    """Paid children count as begun, as far as the budget goes."""
    free, more = max(0, left - sum(use.begun for use in uses.values())), {}
    for peer, use in uses.items():
        if use.paid > use.begun:
            more[peer] = replace(use, begun=min(use.paid, use.begun + free))
            free -= more[peer].begun - use.begun
    return {**uses, **more}


def share_out_cost(budget: int, count: Count) -> tuple[bool, int, dict[int, int]]:
    """Whether it is spent, the price of a child, and each peer's limit."""
    uses = count.uses | count.unheard
    price = max([1, *(use.prices.of_a_child for use in uses.values())])
    left = budget - count.former_cost - sum(use.spent for use in uses.values())
    owed = {peer: use.prices.owed(*use.under_way, price) for peer, use in uses.items()}
    children = max(0, -((sum(owed.values()) - left) // price))
    idle = {peer: Use(0, 0, use.per_second, dryness=use.dryness) for peer, use in count.uses.items()}
    parts = share_out(children, idle, dict.fromkeys(count.absent, 0))
    used = {peer: use.spent + owed[peer] for peer, use in uses.items()}
    limits = {peer: used.get(peer, 0) + part * price for peer, part in parts.items() if children}
    return left <= 0 and not any(use.paid for use in uses.values()), price, limits


def share_out(left: int, uses: Mapping[int, Use], absent: Mapping[int, int]) -> dict[int, int]:
    """Each peer's limit, such that all end together. `left` includes what is begun, and `absent` has counts."""
    dryness = min((use.dryness for use in uses.values() if use.per_second), default=0)
    rates = {peer: use.per_second for peer, use in uses.items() if use.per_second and use.dryness == dryness}
    limits = {**absent, **{peer: use.made + use.begun for peer, use in uses.items()}}
    if (free := left - sum(use.begun for use in uses.values())) < 0:
        # An import's submits are never refused. One beyond the budget must leave no room for a child if it is dropped.
        return limits | {peer: limits[peer] - use.submitted for peer, use in uses.items()}
    if free > FAR_S * sum(rates.values()):
        usual = sum(rates.values()) / len(rates) if rates else 1.0
        weights = {peer: rates.get(peer, usual) for peer in limits}
    else:
        weights = rates
    all_weights = sum(weights.values())
    extra = {peer: int(free * weight / all_weights) for peer, weight in weights.items()}
    ends = [((uses[peer].begun + extra[peer] + 1) / rate, peer) for peer, rate in rates.items()]
    heapq.heapify(ends)
    for _ in range(free - sum(extra.values()) if ends else 0):
        end, peer = ends[0]
        heapq.heapreplace(ends, (end + 1 / rates[peer], peer))
        extra[peer] += 1
    return {peer: limit + extra.get(peer, 0) for peer, limit in limits.items()}
