"""Turns what peers ask for themselves into configs: to join, to vote, to leave or to stay. A hub does many at once.

It also completes what others have left undone, and carries out the standing order to retire peers that stay down.
"""

import asyncio
import contextlib
import enum
from collections.abc import Callable

from msgspec.structs import replace

from evoring.model import limits
from evoring.model.errors import Unsure
from evoring.peer.context import Context
from evoring.peer.membership import peerset
from evoring.peer.membership.config import Config, Leaving, Version
from evoring.peer.quorum.reconfigure import Reconfigurer
from evoring.peer.quorum.register import Committed, Register
from evoring.peer.quorum.run_state import RunState
from evoring.peer.rpc.calls import Message, Request
from evoring.peer.rpc.hubs import Hub, ask_hub, hub_of
from evoring.peer.waiting import Batcher, now

LEAST_MEMBERS = 3
RETIRED_KEPT = 64
LOOK_EVERY_S = 2.0
WIDE_MARGIN = 3 / 4  # of the voters must be up, so that neither side of a split retires the other


class Step(enum.IntEnum):
    JOIN = 0
    VOTE = 1
    LEAVE_ON_EXIT = 2
    STAY = 3
    GO = 4  # it has handed everything over, or is no member already


class Granted(Message, frozen=True):
    """The agreed state, which the previous voters are not needed for any more. It may not have the wish."""

    run_state: RunState
    config: Config | None  # if later than the asker's


class Wish(Request[Granted], frozen=True):
    step: Step
    peer: int | None
    version: Version
    evaluations: int = 0
    seat: int = 0
    nonce: int = 0
    applied_in: int = 0  # the epoch that the applicant knew


class Admission:
    def __init__(
        self, ctx: Context, register: Register, reconfigurer: Reconfigurer, evaluations_of: Callable[[int], int]
    ) -> None:
        self._ctx = ctx
        self._register = register
        self._reconfigurer = reconfigurer
        self._evaluations_of = evaluations_of
        self._down_since: dict[int, float] = {}
        self._batcher = Batcher(ctx.spawn, self._grant, lambda: 0.1 + ctx.members.size / 1000)
        ctx.rpc.serve(Wish, self._on_wish)
        ctx.members.listeners.append(self._on_change)

    async def ask(self, step: Step, peer: int | None, **fields: int) -> bool:
        """Whether the ring answered. The config then shows what came of it."""
        wish = Wish(step, peer, self._ctx.config.version, **fields)
        if granted := await ask_hub(self._ctx, Hub.MEMBERS, wish, hedge_s=4.0, timeout_s=8.0):
            self._register.merge(granted.run_state, granted.config)
        return granted is not None

    async def complete(self) -> None:
        """Removes the retired, after any change that was cut short. Raises Unsure."""
        await self._reconfigurer.change(lambda committed: self._with([], committed))

    async def on_heartbeat(self) -> None:
        run_state = self._register.run_state
        if (run_state.retired or not run_state.agreement.is_at_rest) and not self._reconfigurer.is_under_way:
            with contextlib.suppress(Unsure):
                await self.complete()

    async def run(self) -> None:
        ctx, members = self._ctx, self._ctx.members
        while True:
            await asyncio.sleep(ctx.tick_in(LOOK_EVERY_S))
            config, after_s = ctx.config, ctx.run.members.retire_after_s
            # Time without a wide margin does not count, or the heal of a split would retire those who are noticed last.
            if after_s and config.is_started and _is_wide(members.up, config) and hub_of(ctx, Hub.MEMBERS) == ctx.me:
                down = peerset.ids(config.everyone & ~members.up)
                overdue = [peer for peer in down if now() - self._down_since.setdefault(peer, now()) > after_s]
                with contextlib.suppress(Unsure):
                    await self._retire_by_order(overdue)
            else:
                self._down_since.clear()

    async def _retire_by_order(self, overdue: list[int]) -> None:
        def propose(committed: Committed) -> Config:
            config, up = committed.config, committed.votes.voters(caught_up=False)
            gone = [peer for peer in overdue if peer in config.by_id and not peerset.has(up, peer)]
            is_enough = (up & config.staying).bit_count() >= LEAST_MEMBERS
            return self._retiring(config, gone) if gone and _is_wide(up, config) and is_enough else config

        if overdue:
            config = await self._reconfigurer.change(propose)
            for peer in [peer for peer in overdue if peer not in config.by_id]:
                self._ctx.log("retired", peer=peer, by="standing order")

    def _on_change(self, peer: int) -> None:
        self._down_since.pop(peer, None)

    async def _on_wish(self, wish: Wish, sender: int) -> Granted | None:
        if not await self._batcher.join(wish):
            return None
        config = self._ctx.config
        return Granted(self._register.run_state, config if config.version > wish.version else None)

    async def _grant(self, wishes: list[Wish]) -> bool:
        with contextlib.suppress(Unsure):
            await self._reconfigurer.change(lambda committed: self._with(wishes, committed))
            return True
        return False

    def _with(self, wishes: list[Wish], committed: Committed) -> Config:
        config, up = committed.config, committed.votes.voters(caught_up=True)
        if retired := peerset.unpack(committed.run_state.retired) & config.everyone:
            return self._retiring(config, peerset.ids(retired))

        def asking(step: Step) -> dict[int, Wish]:
            return {wish.peer: wish for wish in wishes if wish.step == step and wish.peer in config.by_id}

        if voting := [peer for peer in asking(Step.VOTE) if peerset.has(up & ~config.voters, peer)]:
            config = config.changed(voting, voter=True)
        if back := [peer for peer in asking(Step.STAY) if config.by_id[peer].leaving == Leaving.ON_EXIT]:
            config = config.changed(back, leaving=Leaving.NO)
        leaving = [peer for peer in asking(Step.LEAVE_ON_EXIT) if not config.by_id[peer].leaving]
        if leaving and can_stay_behind(config, committed, leaving):
            config = config.changed(leaving, leaving=Leaving.ON_EXIT)
        if gone := {peer: wish for peer, wish in asking(Step.GO).items() if config.by_id[peer].leaving}:
            evaluations = config.former_evaluations + sum(wish.evaluations for wish in gone.values())
            config = replace(config.without(gone), former_evaluations=evaluations)
        taken = {member.seat for member in config.members}
        # An older application may be a late copy of one that was granted, to a process that has been removed since.
        current = (wish for wish in wishes if wish.step == Step.JOIN and wish.applied_in >= committed.config.removed_in)
        joining = {wish.seat: wish for wish in current if wish.seat not in taken}
        newcomers = [(wish.peer, wish.seat, wish.nonce) for wish in joining.values() if wish.peer not in config.by_id]
        return config.joined(newcomers[: limits.PEERS - len(config.members)]) if newcomers else config

    def _retiring(self, config: Config, peers: list[int]) -> Config:
        evaluations = config.former_evaluations + sum(map(self._evaluations_of, peers))
        retired = (*config.retired, *peers)[-RETIRED_KEPT:]
        return replace(config.without(peers), retired=retired, former_evaluations=evaluations)


def _is_wide(up: int, config: Config) -> bool:
    return (up & config.voters).bit_count() >= WIDE_MARGIN * config.voters.bit_count() and config.is_larger_side(up)


def can_stay_behind(config: Config, committed: Committed, leaving: list[int]) -> bool:
    """Enough voters must be up to take everything over, and they must be a majority of those that remain."""
    remaining = (
        config.staying & config.voters & ~peerset.of(set(leaving)) & ~peerset.unpack(committed.run_state.retired)
    )
    up = remaining & committed.votes.voters(caught_up=False) & ~peerset.unpack(committed.votes.exiting)
    return up.bit_count() >= LEAST_MEMBERS and peerset.is_majority(up, (remaining,))
