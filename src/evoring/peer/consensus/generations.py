"""How peers of different *generations* become one ring again.

`recover` decides a config without the absent voters, who may have decided others. So it begins a new generation, with
a random name. Within a generation, Paxos gives one line of configs, and the later epoch wins. Between generations an
epoch says nothing: a dead disk may have a higher one than the ring that has replaced it. No number on a disk could say
more, since two recoveries may each know nothing of the other. So what decides is which generation still has a majority.

Peers drop the messages of another generation (`rpc.calls`), and ask its peers to `Meet`. A config is *confirmed* if a
quorum of its caught-up voters has just been read. A peer changes its generation in only two ways:

1. It *follows* a config that descends from its own, so it gives up nothing that it had decided. While its own config
   can be confirmed, the other must be confirmed too.
2. It *crosses over* to a confirmed config of a later epoch. It gives up its own history, and starts again with only
   its results, so nothing that it knew by a peer's id is mistaken for that id's holder in the other generation.

A ring that meets a later epoch which cannot be confirmed *overtakes* it: it decides, by an ordinary quorum, an
unchanged config with a still later epoch. One of the two rules then brings the other peers over.

Stored configs of the first generation may have parted without a new one. A later config shows that if it has a member
whom this ring has retired. The ring does not listen to such a config, and begins the missing generation.

These rules give three guarantees, and none rests on a clock.

- A generation without a majority changes nothing in another that has gone its own way. It cannot confirm, so nobody
  crosses over to it, and it cannot decide, so it overtakes nobody.
- A peer's epoch only rises, so it never votes again in an epoch that it has left.
- Two generations cannot take each other's majorities, however their messages cross. Take the latest config that was
  ever confirmed. A majority had it, and could cross over only to a later confirmed one, of which there is none.

If two generations both have a majority, as after a mistaken `recover`, either may win. The later epoch does. Peers
that have all just restarted do not regain a majority while they hear of a generation that has one (`recovery`).
`tests/agreement/generations.py` checks the guarantees in every order of events.
"""

import asyncio
import contextlib
import enum
import functools
from collections.abc import Callable

from msgspec.structs import replace

from evoring.model.errors import Unsure
from evoring.peer.consensus.reconfigure import Reconfigurer
from evoring.peer.consensus.register import Committed, Register
from evoring.peer.consensus.run_state import RunState
from evoring.peer.context import Context
from evoring.peer.membership.config import Config, Version
from evoring.peer.membership.members import MemberState
from evoring.peer.rpc.calls import ANYONE, Message, Request
from evoring.peer.waiting import Batcher

ASK_S = 1.0
ASK_TRIES = 6  # a read that finds no quorum takes a few seconds
AGAIN_S = 0.25
ROWS_OFFERED = 3


class Offer(Message, frozen=True):
    run_state: RunState
    config: Config
    is_confirmed: bool
    rows: list[MemberState]  # a config has no addresses


class Meet(Request[Offer], frozen=True):
    generation: int
    epoch: int
    may_have_majority: bool

    spans_generations = True


class Move(enum.Enum):
    STAY = enum.auto()
    FOLLOW = enum.auto()
    CROSS_OVER = enum.auto()
    OVERTAKE = enum.auto()


def move_for(mine: Config, theirs: Config, is_confirmed: bool, mine_is_confirmed: bool) -> Move:
    if theirs.generation == mine.generation or theirs.version < mine.version:
        return Move.STAY
    if theirs.has_inherited(mine.generation, mine.epoch) and (is_confirmed or not mine_is_confirmed):
        return Move.FOLLOW
    return Move.CROSS_OVER if is_confirmed else Move.OVERTAKE


def overtaking(config: Config, other: Version) -> Config:
    """What to propose, so that the next epoch is later than the other's."""
    return config if config.version > other else replace(config, epoch=other[0] + 1)


class Generations:
    def __init__(self, ctx: Context, register: Register, reconfigurer: Reconfigurer) -> None:
        self._ctx = ctx
        self._register = register
        self._reconfigurer = reconfigurer
        self._reads = Batcher(ctx.spawn, self._confirm, lambda: AGAIN_S + ctx.members.size / 300)
        ctx.rpc.serve(Meet, self._on_meet)

    async def run(self, cross_over: Callable[[Offer], None]) -> None:
        """Meets each generation that is heard from, one at a time, until this peer crosses over to one."""
        ctx, register, others = self._ctx, self._register, self._ctx.rpc.other_generations
        while True:
            if ctx.rpc.given_up and not ctx.config.generation:
                await self._decide(self._in_a_generation)
            elif not others:
                await ctx.rpc.heard_another_generation.wait(3600)
            for generation, address in list(others.items()):
                request = Meet(ctx.config.generation, ctx.config.epoch, register.caught_up and self._can_ask_the_voters)
                offer = await ctx.rpc.call(ANYONE, request, ASK_S, ASK_TRIES, address)
                move = await self._move_for(offer, request.may_have_majority) if offer else Move.STAY
                if offer and move == Move.CROSS_OVER:
                    return cross_over(offer)
                if offer and move == Move.FOLLOW:
                    register.merge(offer.run_state, offer.config)
                    ctx.members.merge(offer.rows)
                self._note(generation, offer)
                if offer and move == Move.OVERTAKE:
                    await self._decide(functools.partial(overtaking, other=offer.config.version))
            await asyncio.sleep(AGAIN_S * (1 + ctx.members.size / 100))

    async def _move_for(self, offer: Offer, may_have_majority: bool) -> Move:
        """This peer's own config is confirmed only where that could change the move, since it costs a quorum round."""
        move = move_for(self._ctx.config, offer.config, offer.is_confirmed, False)
        if move == Move.FOLLOW and may_have_majority and not offer.is_confirmed:
            mine_is_confirmed = await self._reads.join(None) is not None
            return move_for(self._ctx.config, offer.config, False, mine_is_confirmed)
        return move

    def _note(self, generation: int, offer: Offer | None) -> None:
        """A peer that has not caught up keeps asking a generation with a majority, which is about to overtake it."""
        rpc = self._ctx.rpc
        has_majority = offer is not None and offer.is_confirmed and offer.config.generation == generation
        if has_majority:
            rpc.without_majority.discard(generation)
        elif offer and offer.config.generation == generation:
            rpc.without_majority.add(generation)
        if not has_majority or self._register.caught_up or generation == self._ctx.config.generation:
            del rpc.other_generations[generation]

    def _in_a_generation(self, config: Config) -> Config:
        return config if config.generation else config.in_generation(self._ctx.rng.randrange(1, 1 << 32))

    async def _decide(self, change: Callable[[Config], Config]) -> None:
        """If this fails, what led here does so again."""
        if self._can_ask_the_voters and not self._reconfigurer.is_under_way:
            with contextlib.suppress(Unsure):
                await self._reconfigurer.change(lambda committed: change(committed.config))

    @property
    def _can_ask_the_voters(self) -> bool:
        ctx = self._ctx
        return not ctx.is_applicant and ctx.me in ctx.config.by_id and ctx.members.margin >= 0

    async def _confirm(self, wishes: list[None]) -> Committed | None:
        return await self._register.read_with_writeback(caught_up=True)

    async def _on_meet(self, request: Meet, sender: int) -> Offer:
        members, committed = self._ctx.members, None
        needs_proof = request.may_have_majority or not members.config.has_inherited(request.generation, request.epoch)
        if self._can_ask_the_voters and needs_proof:
            committed = await self._reads.join(None)
        rows = [members.mine, *(members.rows[peer] for peer in members.others(ROWS_OFFERED))]
        rows = [] if self._ctx.is_applicant else rows
        if committed:
            return Offer(committed.run_state, committed.config, True, rows)
        return Offer(self._register.run_state, members.config, False, rows)
