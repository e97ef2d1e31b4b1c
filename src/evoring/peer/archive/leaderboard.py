"""The ranking of the leaders, the floor below them, and how many ranks are exact (P8).

A hub keeps the ranking in memory. It polls the ring for it, and hears of new entries in between. That memory is only a
cache: any peer can poll, and the floor, which the hub raises, is part of the run state. A leader that the witnesses
know of and no poll finds is *missing*. No rank below it is exact, and whoever has it in an island sends it again.

The floor is the rank of the last of `archive.size` entries that each have all their copies, or of the last that fits
on the disks. So whatever falls below it cannot be among that many best. It may lag, which only keeps too much.
It cannot fall, so a leaderboard that is given more room fills only with new results.
"""

import asyncio
import itertools
import math
from collections import Counter
from collections.abc import Iterable
from typing import NamedTuple

from msgspec.structs import replace

from evoring.model.errors import Unsure
from evoring.peer.archive.budget import Budget, budget_of
from evoring.peer.archive.listing import LOWEST, Entry, Listing, merged
from evoring.peer.archive.store import Rank
from evoring.peer.archive.witness import Witness
from evoring.peer.context import Context
from evoring.peer.membership import peerset
from evoring.peer.membership.config import Span
from evoring.peer.quorum.register import Register
from evoring.peer.quorum.run_state import Best, Floor, RunState
from evoring.peer.rpc.calls import Message, Request
from evoring.peer.rpc.hubs import Hub, ask_hub, hub_of
from evoring.peer.waiting import OVERLOADED, Batcher, now

FRESH_S = 2.0
EXACT_FOR_S = 3.0  # after its poll began; with `outbox.OVERDUE_S`, less than P8's 5 s
USUAL_DEPTH = 1300
FULL_POLL_EVERY_S = 20.0
REMEMBER_S = 60.0
RAISE_EVERY_S = 0.5
RAISE_BY = 1 / 8  # of the leaders; every rise is synced on every disk
NOMINATE_S = 0.3
MISSING_ASKED_FOR = 100


class Top(Message, frozen=True):
    entries: list[Entry]
    silent: bytes
    exact_to: int  # of all entries, also those above the best and beyond `archive.size`
    best: Best | None
    polled_s: float  # when its poll began: at the hub, from the request; at the asker, by its own clock


class ReadTop(Request[Top], frozen=True):
    count: int
    finished_in: int  # the epoch, if the run is finished: no earlier poll will do


class Nominate(Request[Floor], frozen=True):
    entries: list[Entry]


class RaiseFloor(Request[Floor], frozen=True):
    """As far as it will go, after a fresh poll."""


class Polled(NamedTuple):
    began: float = -math.inf
    depth: int = 0
    least: Rank = LOWEST
    epoch: int = 0
    silent: int = -1
    known: int = 0  # the peers whose entries are in the ranking, from this poll or from those before
    overdue: Rank = LOWEST
    settled: Rank = LOWEST


class Leaderboard:
    def __init__(self, ctx: Context, register: Register, listing: Listing) -> None:
        self._ctx = ctx
        self._register = register
        self._listing = listing
        self._entries: dict[bytes, Entry] = {}
        self._nominated: list[Entry] = []  # since the last poll began
        self._witness = Witness(ctx, register)
        self._missing: list[Rank] = []  # at the last poll, best first
        self._polled = Polled()
        self._polled_in_full_at = -math.inf
        self._is_raising = False
        self._polls = Batcher(ctx.spawn, self._poll, lambda: ctx.tick_in(0.0))
        self._nominations = Batcher(ctx.spawn, self._send_nominations, lambda: ctx.tick_in(0.0))
        ctx.rpc.serve(Nominate, self._on_nominate)
        ctx.rpc.serve(RaiseFloor, self._on_raise_floor)
        ctx.rpc.serve(ReadTop, self._on_read_top)

    @property
    def _budget(self) -> Budget:
        return budget_of(self._ctx)

    @property
    def _full_depth(self) -> int:
        """Deep enough to show that the floor is worth raising."""
        return int(self._budget.leaders * (1 + 2 * RAISE_BY)) + 2

    def exact_to(self, top: Top, head: Rank) -> int:
        """Of a list that begins at `head`, and so leaves out the entries above it."""
        above = sum(entry[:2] > head for entry in top.entries)
        return max(0, min(top.exact_to - above, self._budget.leaders)) if now() - top.polled_s < EXACT_FOR_S else 0

    async def top(self, count: int) -> Top:
        """The best entries on any disk, acknowledged or not."""
        request, asked = ReadTop(count, self._ctx.config.epoch if self._register.finished else 0), now()
        top = await ask_hub(self._ctx, Hub.TOP, request, hedge_s=1.0, timeout_s=5.0)
        if top is None or not self._ctx.members.is_majority(~peerset.unpack(top.silent)):
            if self._ctx.health.is_overloaded:
                raise Unsure(OVERLOADED)
            top = await self._on_read_top(request, self._ctx.me)
        self._register.merge(RunState(best=top.best))
        return replace(top, polled_s=asked + top.polled_s)

    async def raise_floor(self) -> None:
        """Before all leaders are archived, so that no more are than the budget has room for."""
        if floor := await self._ctx.rpc.call(hub_of(self._ctx, Hub.TOP), RaiseFloor(), 1.0, tries=2):
            self._register.merge(RunState(floor=floor))

    def nominate(self, entry: Entry) -> asyncio.Future[None]:
        """Tell the hub of an entry that has all its copies. If that is lost, its next poll finds the entry."""
        return self._nominations.join(entry)

    async def _send_nominations(self, entries: list[Entry]) -> None:
        if floor := await self._ctx.rpc.call(hub_of(self._ctx, Hub.TOP), Nominate(entries), NOMINATE_S):
            self._register.merge(RunState(floor=floor))

    def _on_nominate(self, request: Nominate, sender: int) -> Floor:
        self._nominated += request.entries
        self._take_in(request.entries)
        if not self._is_raising:
            self._is_raising = True
            self._ctx.spawn(self._raise_soon())
        return self._register.run_state.floor

    async def _on_raise_floor(self, request: RaiseFloor, sender: int) -> Floor:
        await self._polls.join((self._full_depth, self._register.run_state.floor.rank))
        self._raise_floor(by=0)
        return self._register.run_state.floor

    def _take_in(self, entries: list[Entry]) -> None:
        known = [self._entries[entry.id] for entry in entries if entry.id in self._entries]
        self._entries.update(merged([*known, *entries]))
        self._witness.note(entries)

    async def _on_read_top(self, request: ReadTop, sender: int) -> Top:
        count, run_state, asked = request.count, self._register.run_state, now()
        depth = max(count, min(self._full_depth, USUAL_DEPTH))
        if not self._is_fresh(request.finished_in) or depth > self._polled.depth:
            await self._polls.join((depth, run_state.floor.rank))
        # Archived entries below the floor are many, so a poll for them says where the list ended last time.
        for use_memory in (True, False):
            ranking = self._ranking()
            last = ranking[count - 1][:2] if len(ranking) >= count else LOWEST
            if last < self._polled.least:
                await self._polls.join((depth, last if use_memory else LOWEST))
        ranking, run_state = self._ranking(), self._register.run_state
        unacknowledged = sum(entry[:2] > run_state.best_rank for entry in ranking)
        silent = peerset.pack(self._polled.silent & self._ctx.config.everyone)
        exact_to = self._exact_to(ranking, unacknowledged)
        return Top(ranking[: count + unacknowledged], silent, exact_to, run_state.best, self._polled.began - asked)

    def _is_fresh(self, epoch: int) -> bool:
        polled = self._polled
        has_majority = self._ctx.members.is_majority(~polled.silent)
        return now() - polled.began < FRESH_S and has_majority and epoch <= polled.epoch

    def _ranking(self) -> list[Entry]:
        floor = self._register.run_state.floor.rank
        return sorted((entry for entry in self._entries.values() if entry >= floor or entry.archived), reverse=True)

    async def _poll(self, wishes: list[tuple[int, Rank]]) -> None:
        depth, least = max(depth for depth, _ in wishes), min(least for _, least in wishes)
        began, epoch, before = now(), self._ctx.config.epoch, self._ranking()
        nominated: list[Entry] = []
        self._nominated = nominated
        asked_for = [id for _, id in self._missing[:MISSING_ASKED_FOR]]
        witnessed, replies = await asyncio.gather(self._witness.compare(), self._listing.top(depth, least, asked_for))
        if began < self._polled.began:
            return  # a later poll has overtaken this one
        found, silent = replies.answer.entries, replies.silent & self._register.unretired
        reached = found[-1][:2] if len(found) == depth else least
        # An entry whose holders are away is still among the best, though it cannot be read just now.
        remembered = (each for each in before if each < reached or peerset.of(each.holders) & silent)
        self._entries = merged(remembered) | merged(found)
        self._take_in([*nominated, *self._nominated])
        self._witness.note(found)
        floor = self._register.run_state.floor.rank
        due = (rank for rank in witnessed.ranks if rank >= max(reached, floor))
        self._missing = sorted((rank for rank in due if rank[1] not in self._entries), reverse=True)
        if self._missing and not asked_for:
            self._polls.join((depth, floor))
        known = self._polled.known if witnessed.is_confirmed and began - self._polled.began < REMEMBER_S else 0
        overdue, settled = replies.answer.overdue, replies.answer.settled
        self._polled = Polled(began, depth, least, epoch, replies.silent, known | replies.answered, overdue, settled)
        if depth >= self._full_depth:
            self._polled_in_full_at = began
        self._raise_floor()

    async def _raise_soon(self) -> None:
        await asyncio.sleep(RAISE_EVERY_S)
        self._raise_floor()
        if now() - self._polled_in_full_at > FULL_POLL_EVERY_S:
            await self._polls.join((self._full_depth, self._register.run_state.floor.rank))
        self._is_raising = False

    def _raise_floor(self, by: float = RAISE_BY) -> None:
        run_state, ranking = self._register.run_state, self._ranking()
        above = ranking[: _count_from(run_state.floor.rank, ranking)]
        shown = (entry for entry in above if entry[:2] <= run_state.best_rank)  # a list begins at the best
        copied = [entry for entry in shown if len(entry.holders) >= self._register.copies]
        count, wanted = min(len(copied), self._count_that_fit(copied)), self._budget.leaders
        if len(copied) > count * (1 + by):
            last, disk_mb = copied[count - 1], self._ctx.run.archive.disk_mb if count < wanted else 0.0
            self._register.merge(RunState(floor=Floor(last.score, last.id, count, disk_mb)))
        elif run_state.floor.leaders and count >= min(wanted, run_state.floor.leaders * (1 + by)):
            self._register.merge(RunState(floor=replace(run_state.floor, leaders=count)))
        self._entries = {entry.id: entry for entry in ranking[: max(len(above), self._polled.depth)]}

    def _count_that_fit(self, ranking: list[Entry]) -> int:
        budget, used_bytes = self._budget, Counter[Span]()
        for count, entry in enumerate(ranking[: budget.leaders]):
            segment = self._ctx.config.span_of(entry.id)
            used_bytes[segment] += entry.size_bytes
            if count and used_bytes[segment] > budget.leader_bytes:
                return count
        return budget.leaders

    def _exact_to(self, ranking: list[Entry], unacknowledged: int) -> int:
        floor = self._register.run_state.floor
        if self._may_lack_a_segment() or self._polled.settled > self._register.run_state.best_rank:
            return 0
        exact_to = _count_from(floor.rank, ranking) if floor.leaders else self._budget.leaders + len(ranking)
        if exact_to >= self._polled.depth:  # the poll did not go as deep as the floor
            exact_to = max(exact_to, floor.leaders + unacknowledged)
        missing = next((rank for rank in self._missing if rank[1] not in self._entries), LOWEST)
        if (absent := max(self._polled.overdue, missing)) >= floor.rank and absent > LOWEST:
            exact_to = min(exact_to, _count_from(absent, ranking))
        return exact_to

    def _may_lack_a_segment(self) -> bool:
        """Whether enough peers to hold all copies of an entry are close together, and this hub has never heard them."""
        members, copies = self._ctx.members, self._register.copies
        unknown = peerset.ids(self._register.unretired & self._polled.silent & ~self._polled.known)
        places = sorted(members.positions[peer] for peer in unknown)
        round_the_ring = places + [place + members.size for place in places]
        spans = (last - first for first, last in zip(places, round_the_ring[copies - 1 :], strict=False))
        return len(places) >= copies and any(span < 3 * copies for span in spans)


def _count_from(least: Rank, ranking: Iterable[Entry]) -> int:
    return sum(1 for _ in itertools.takewhile(lambda entry: entry >= least, ranking))
