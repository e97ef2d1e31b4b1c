"""What an operator asks of the ring. Each is durable once answered, and harmless to repeat.

A change is a function of the agreed config, never of one peer's view, so two that are made at once both take effect.
"""

import asyncio
import math
from collections.abc import Awaitable, Callable
from typing import Any

import msgspec
from msgspec.structs import replace

from evoring.model import views
from evoring.model.checks import check_settings, convert
from evoring.model.errors import Conflict, InvalidInput, Unsure
from evoring.model.search import StopRules
from evoring.peer.archive.losses import LossCounter
from evoring.peer.archive.room import Room
from evoring.peer.consensus.reconfigure import Propose, Reconfigurer
from evoring.peer.consensus.register import BRING_BACK, Committed, Register, Votes
from evoring.peer.consensus.run_state import RunState
from evoring.peer.context import Context
from evoring.peer.membership import peerset
from evoring.peer.membership.config import Config, Leaving, Phase
from evoring.peer.membership.failure_detector import FOUND_WITHIN_S, FailureDetector
from evoring.peer.membership.peerset import PeerSet
from evoring.peer.reconfiguration.command import Command
from evoring.peer.reconfiguration.coordinator import Coordinator
from evoring.peer.reconfiguration.next_config import LEAST_VOTERS, can_vote_alone, removing
from evoring.peer.rpc.scatter_gather import Replies
from evoring.peer.waiting import now, within

ASK_AGAIN_S = 0.1
CATCH_UP_S = 3.0
TRIES_APART_S = 60.0  # a `recover` that comes later than this after the last is a new one

RulesPatch = dict[str, float | None]  # None removes a rule


class Operator:
    def __init__(
        self,
        ctx: Context,
        register: Register,
        reconfigurer: Reconfigurer,
        coordinator: Coordinator,
        detector: FailureDetector,
        losses: LossCounter,
        room: Room,
        rule_met: Callable[[StopRules], str | None],
        require_fresh_counts: Callable[[], Awaitable[None]],
    ) -> None:
        self._ctx = ctx
        self._register = register
        self._reconfigurer = reconfigurer
        self._coordinator = coordinator
        self._detector = detector
        self._losses = losses
        self._room = room
        self._rule_met = rule_met
        self._require_fresh_counts = require_fresh_counts
        self._recovering = -math.inf, -math.inf  # the first and the last of the latest tries of `recover`

    async def stop(self, command: Command) -> None:
        """It takes effect before any disk has synced, since a client may not wait for slow ones."""
        register = self._register
        await register.exchange_with_a_quorum(synced=False)
        if command.is_in(self._ctx.config):
            return
        if register.finished:  # a `continue` may still be on its way
            await self._revise(command, lambda committed: committed.config)
        else:
            command.check(self._ctx.config)
        continuation = register.run_state.continuation
        register.merge(RunState(continuation=continuation, stop_asked=True, stop_ids=command.ids))
        await register.exchange_with_a_quorum(synced=True)

    async def change_rules(self, command: Command, patch: RulesPatch, confirmed: bool) -> None:
        """Peers that are done by now stay done."""

        def propose(committed: Committed) -> Config:
            config, run_state = committed.config, committed.run_state
            if run_state.stop_reason or not run_state.awaited(config):
                reason = run_state.stop_reason or "every peer is done"
                raise Conflict(f"the run has already ended: {reason}. Once it has finished, `continue` takes it up")
            if (rules := self._patched(config, patch)) == (config.stop or self._ctx.run_file.stop):
                return config
            if not confirmed and (met := self._rule_met(rules)):
                raise Conflict(f"these rules would end the run at once, since {met}; if you mean it, add --confirm")
            return replace(config, stop=rules, rules_version=run_state.rules_version + 1, done=run_state.done)

        self._patched(self._ctx.config, patch)
        if not confirmed:
            await self._update_the_counts()
        await self._revise(command, propose)

    async def _update_the_counts(self) -> None:
        """This peer may have just woken, or come back from a cut. Raises Unsure."""
        await self._register.exchange_with_a_quorum(synced=False)
        await self._require_fresh_counts()

    async def resume(self, command: Command, patch: RulesPatch) -> None:
        def propose(committed: Committed) -> Config:
            config, run_state = committed.config, committed.run_state
            rules = self._patched(config, patch)
            if config.phase != Phase.FINISHED:
                if config.continuation and not run_state.stop_reason and rules == config.stop:
                    return config
                raise Conflict("the run has not finished; until it has, `stop-rules` changes when it will")
            if reason := self._rule_met(rules):
                raise Conflict(f"the run would end again at once, since {reason}; raise or remove that rule")
            self._room.require_for_more_leaders(fullest_bytes)
            going_on = replace(config, phase=Phase.RUNNING, stop=rules, done=b"")
            going_on = replace(going_on, command_ids=config.command_ids + run_state.stop_ids)
            return replace(going_on, rules_version=run_state.rules_version + 1, continuation=run_state.continuation + 1)

        fullest_bytes = await self._room.fullest_bytes()
        await self._revise(command, propose)

    async def configure(self, command: Command, settings: dict[str, Any]) -> None:
        def propose(committed: Committed) -> Config:
            check_settings(self._ctx.run_file, merged := committed.config.settings | settings)
            if "members.retire_after_s" in settings:  # a new order
                return replace(committed.config, settings=merged, lost_zone=None, worn=())
            return replace(committed.config, settings=merged)

        await self._revise(command, propose)

    async def drain(self, command: Command, peers: list[int]) -> None:
        """Those that stay need not vote yet, since nobody is removed before they do.

        A client tells the retired from those that have left by the status. For any that it no longer lists, this fails.
        """

        def propose(committed: Committed) -> Config:
            command.check(config := committed.config)
            leaving = [peer for peer in self._members_among(peers) if config.by_id[peer].leaving != Leaving.DRAINED]
            if down := [peer for peer in leaving if not self._ctx.members.is_alive(peer)]:
                raise Conflict(f"peers {_listed(down)} are down; start them, or give them up with `retire`")
            remaining = config.staying - peerset.of(leaving) - committed.run_state.given_up
            up = remaining & committed.votes.voters(caught_up=False) - peerset.unpack(committed.votes.exiting)
            if leaving and not (len(up) >= LEAST_VOTERS and peerset.is_majority(up, (remaining,))):
                staying = f"at least {LEAST_VOTERS} members, and most of those that remain,"
                raise Conflict(f"{staying} must be up and stay, with disks that can be written; add machines first")
            if leaving and can_vote_alone(config.voters & remaining, up & committed.votes.voters(caught_up=True)):
                config = config.changed(leaving, voter=False)
            return config.changed(leaving, leaving=Leaving.DRAINED) if leaving else config

        await self._reconfigurer.change(propose)
        if retired := list(peerset.of(peers) & peerset.unpack(self._ctx.config.retired_earlier)):
            raise Conflict(
                f"peers {_listed(retired)} were retired long ago, and may not have handed everything over; keep their "
                "folders. Any others are leaving"
            )

    async def retire(self, command: Command, peers: list[int]) -> None:
        """The ring may be waiting to hear from these very peers, so this goes into the run state before any config."""
        ctx, register = self._ctx, self._register
        await register.decide()
        peers = [peer for peer in self._members_among(peers) if peer in register.unretired]
        reached = await asyncio.gather(*map(self._detector.anyone_reaches, peers))
        if up := [peer for peer, is_up in zip(peers, reached, strict=True) if is_up]:
            raise Conflict(
                f"peer {_listed(up)} is up; only a peer that is down can be retired, and `drain` takes others"
            )
        await register.decide()
        if not ctx.config.may_retire_others(answered := (await self._call_the_roll()).answered):
            count = f"{len(answered)} of {len(ctx.config.members)}"
            raise Unsure(f"this peer reaches {count} members, and a smaller side can retire nobody. {BRING_BACK}")
        if not ctx.members.is_majority(register.required_voters - peerset.of(peers)):
            raise Conflict(f"with those that were retired before, no majority would be left. {BRING_BACK}")
        command.check(ctx.config)
        for peer in peers:
            ctx.log("retired", peer=peer)
        await register.decide(RunState(retired=peerset.pack(peerset.of(peers))))
        await within(CATCH_UP_S, self._remove_the_retired())

    async def recover(self, command: Command, confirmed: bool) -> views.Recovery:
        """Gives up the members that are out of reach, in a ring that cannot agree on anything without them.

        An empty disk under an absent id would agree to every round and add nothing to it. So its vote is taken as
        given, and the change is an ordinary one. Like an empty disk, that can lose what only the absent knew. If they
        are in fact alive the ring has forked, and is one again once the sides meet. It also accepts that most of the
        disks which are here are lost.

        Either way it begins a new generation, so that disks which turn up later undo nothing (`consensus.generations`).
        """
        ctx, register = self._ctx, self._register
        works = await register.read_with_writeback(caught_up=True)
        present = (await self._call_the_roll()).answered
        if works and ctx.config.is_larger_side(present):
            return views.Recovery([], list(ctx.config.everyone), confirmed)
        config, absent = ctx.config, list(ctx.config.everyone - present)
        if any(await asyncio.gather(*map(self._detector.anyone_reaches, absent))):
            raise Unsure("some members are up that did not answer this peer; try again, or ask another peer")
        self._wait_to_be_found_by(absent)
        if ctx.rpc.hears_a_rival:
            raise Unsure("this peer is in touch with a ring that went on without it, and will join that; try again")
        lost_disks = list(register.lost_disks & present) if register.has_lost_a_majority else []
        lost = await self._losses.without(present, config)
        if confirmed:
            if not peerset.is_majority(present - register.failing_disks, (present,)):
                ids = ",".join(map(str, present & register.failing_disks))
                raise Unsure(f"the disks of peers {ids} are full or failing; free some space there, or mend them")
            await self._coordinator.fetch_totals(peerset.of(absent))
            command.check(ctx.config)
            generation = ctx.rng.randrange(1, 1 << 32) if absent or lost_disks else config.generation
            await self._reconfigurer.change(lambda agreed: self._only(present, config, generation, agreed), present)
            ctx.log("recovered", given_up=absent, epoch=ctx.config.epoch)
        return views.Recovery(absent, list(config.everyone & present), confirmed, lost, lost_disks)

    def _wait_to_be_found_by(self, absent: list[int]) -> None:
        """The silence of a member whose address this peer lacks shows nothing, until it has had time to find this one.

        That time counts from the operator's first try, since the network may have been cut until then.
        """
        first, last = self._recovering
        self._recovering = (first := first if now() - last < TRIES_APART_S else now()), now()
        is_early = now() - first < FOUND_WITHIN_S * (1 + self._ctx.health.slack_s)
        if is_early and any(peer not in self._ctx.members.rows for peer in absent):
            raise Unsure("this peer lacks the addresses of some members, and gives them time to find it; try again")

    async def _call_the_roll(self) -> Replies[Votes]:
        """A round ends at the first answer with a later config, and then does not show who is in reach."""
        while True:
            version = self._ctx.config.version
            replies = await self._register.quorum_round(thorough=True, retry=True)
            if self._ctx.config.version == version:
                return replies

    async def _revise(self, command: Command, propose: Propose) -> None:
        """For a change that another can undo. A member that leaves never comes back, so that is none."""

        def revised(committed: Committed) -> Config:
            if command.is_in(committed.config):
                return committed.config
            command.check(committed.config)
            return command.noted_in(propose(committed))

        await self._reconfigurer.change(revised)

    def _only(self, present: PeerSet, planned: Config, generation: int, committed: Committed) -> Config:
        """All that remain have just synced the run state, so all can vote. Somebody must stay."""
        config, absent = committed.config, list(committed.config.everyone - present)
        is_done_already = config.generation != planned.generation and not absent  # by another `recover`
        if generation not in (planned.generation, config.generation) and not is_done_already:
            config = config.in_generation(generation)
        if not absent:
            return config
        if config.everyone - planned.everyone:
            raise Unsure("members have joined meanwhile, so the ring may be working; try again")
        if not config.staying & present:
            config = config.changed(config.by_id, leaving=Leaving.NO)
        return removing(config.changed(config.by_id, voter=True), absent, absent, self._coordinator.totals())

    async def _remove_the_retired(self) -> None:
        """Otherwise the token's holder does, once the ring has caught up."""
        while self._register.unretired != self._ctx.config.everyone:
            await self._coordinator.ask()
            await asyncio.sleep(ASK_AGAIN_S)

    def _members_among(self, peers: list[int]) -> list[int]:
        config = self._ctx.config
        for peer in [peer for peer in peers if not 0 <= peer < config.next_id]:
            raise InvalidInput(f"there is no peer {peer}; this ring has had peers 0 to {config.next_id - 1}")
        return [peer for peer in dict.fromkeys(peers) if peer in config.by_id]

    def _patched(self, config: Config, patch: RulesPatch) -> StopRules:
        rules = msgspec.to_builtins(config.stop or self._ctx.run_file.stop)
        return convert(rules | patch, StopRules, "stop rules")


def _listed(peers: list[int]) -> str:
    return ",".join(map(str, peers))
