"""What an operator asks of the ring. Each is durable once answered, and harmless to repeat.

A change is a function of the agreed config, never of one peer's view, so two that are made at once both take effect.
"""

import asyncio
import contextlib
from collections.abc import Callable
from typing import Any

import msgspec
from msgspec.structs import replace

from evoring.model.checks import check_settings, convert
from evoring.model.errors import Conflict, InvalidInput, Unsure
from evoring.model.search import StopRules
from evoring.peer.change.admission import LEAST_MEMBERS, Admission, can_stay_behind
from evoring.peer.change.lobby import Lobby
from evoring.peer.context import Context
from evoring.peer.membership import peerset
from evoring.peer.membership.config import Config, Leaving, Phase
from evoring.peer.membership.failure_detector import FailureDetector
from evoring.peer.quorum.reconfigure import Reconfigurer
from evoring.peer.quorum.register import Committed, Register
from evoring.peer.quorum.run_state import RunState
from evoring.peer.waiting import now, within

STRAGGLERS_S = 5.0
ASK_AGAIN_S = 0.1
CATCH_UP_S = 3.0

RulesPatch = dict[str, float | None]  # None removes a rule


class Operator:
    def __init__(
        self,
        ctx: Context,
        register: Register,
        reconfigurer: Reconfigurer,
        admission: Admission,
        lobby: Lobby,
        detector: FailureDetector,
        rule_met: Callable[[StopRules], str | None],
    ) -> None:
        self._ctx = ctx
        self._register = register
        self._reconfigurer = reconfigurer
        self._admission = admission
        self._lobby = lobby
        self._detector = detector
        self._rule_met = rule_met

    async def start(self, least_peers: int | None) -> None:
        """A ring that has lost all but one of its disks looks as if it were waiting, so a roster must all be heard."""
        ctx = self._ctx
        if ctx.config.is_started:
            return
        if not ctx.config.epoch and (least_peers is not None or ctx.me not in ctx.config.by_id):
            await self._lobby.start(least_peers or max(ctx.run.peers, 1))
            return
        await self._register.decide()
        await self._await_everyone()
        await self._reconfigurer.change(_started)

    def has_its_first_voters(self, all_that_are_up: bool) -> bool:
        """A founded ring begins with one voter, and so would not outlast that peer."""
        config = self._ctx.config
        awaited = config.staying & ~config.voters & self._ctx.members.up if all_that_are_up else 0
        is_enough = config.voters.bit_count() >= min(LEAST_MEMBERS, len(config.members))
        return bool(config.is_started and is_enough and not awaited and self._register.run_state.agreement.carried)

    async def stop(self) -> None:
        register = self._register
        await self._require_started()
        await register.decide(RunState(period=register.run_state.period, stop_asked=True))

    async def change_rules(self, patch: RulesPatch, confirmed: bool) -> None:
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
            return replace(config, stop=rules, term=run_state.term + 1, done=run_state.done)

        self._patched(self._ctx.config, patch)
        if not self._ctx.config.members:
            raise Conflict("the run has not been started; until it is, the run file has the stop rules")
        await self._reconfigurer.change(propose)

    async def resume(self, patch: RulesPatch) -> None:
        def propose(committed: Committed) -> Config:
            config, run_state = committed.config, committed.run_state
            rules = self._patched(config, patch)
            if config.phase != Phase.FINISHED:
                if config.period and not run_state.stop_reason and rules == config.stop:
                    return config
                raise Conflict("the run has not finished; until it has, `stop-rules` changes when it will")
            if reason := self._rule_met(rules):
                raise Conflict(f"the run would end again at once, since {reason}; raise or remove that rule")
            going_on = replace(config, phase=Phase.RUNNING, stop=rules, done=b"")
            return replace(going_on, term=run_state.term + 1, period=run_state.period + 1)

        await self._require_started()
        await self._reconfigurer.change(propose)

    async def configure(self, settings: dict[str, Any]) -> None:
        def propose(committed: Committed) -> Config:
            check_settings(self._ctx.run_file, merged := committed.config.settings | settings)
            return replace(committed.config, settings=merged)

        await self._require_started()
        await self._reconfigurer.change(propose)

    async def drain(self, peers: list[int]) -> None:
        def propose(committed: Committed) -> Config:
            config = committed.config
            leaving = [peer for peer in self._members_among(peers) if config.by_id[peer].leaving != Leaving.DRAINED]
            if down := [peer for peer in leaving if not self._ctx.members.is_alive(peer)]:
                raise Conflict(f"peers {_listed(down)} are down; start them, or give them up with `retire`")
            if leaving and not can_stay_behind(config, committed, leaving):
                staying = f"at least {LEAST_MEMBERS} voters, and most of those that remain,"
                raise Conflict(f"{staying} must be up and stay, with disks that can be written")
            return config.changed(leaving, leaving=Leaving.DRAINED) if leaving else config

        await self._require_started()
        await self._reconfigurer.change(propose)

    async def retire(self, peers: list[int]) -> None:
        """The ring may be waiting to hear from these very peers, so this goes into the run state before any config."""
        ctx, register = self._ctx, self._register
        await register.decide()
        peers = [peer for peer in self._members_among(peers) if peerset.has(register.unretired, peer)]
        reached = await asyncio.gather(*map(self._detector.anyone_reaches, peers))
        if up := [peer for peer, is_up in zip(peers, reached, strict=True) if is_up]:
            raise Conflict(
                f"peer {_listed(up)} is up; only a peer that is down can be retired, and `drain` takes others"
            )
        await register.decide()
        if not ctx.config.is_larger_side(answered := (await register.quorum_round(thorough=True)).answered):
            count = f"{answered.bit_count()} of {len(ctx.config.members)}"
            raise Unsure(f"this peer reaches {count} members, and a smaller side can retire nobody")
        if not ctx.members.is_majority(register.required_voters & ~peerset.of(peers)):
            raise Conflict("no majority would be left; wait until the peers retired before have been removed")
        for peer in peers:
            ctx.log("retired", peer=peer)
        await register.decide(RunState(retired=peerset.pack(peerset.of(peers))))
        await within(CATCH_UP_S, self._remove_the_retired())

    async def _remove_the_retired(self) -> None:
        """Otherwise the token's holder does, once the ring has caught up."""
        while self._ctx.config.is_started and self._register.unretired != self._ctx.config.everyone:
            with contextlib.suppress(Unsure):
                await self._admission.complete()
            await asyncio.sleep(ASK_AGAIN_S)

    def _members_among(self, peers: list[int]) -> list[int]:
        config = self._ctx.config
        for peer in [peer for peer in peers if not 0 <= peer < config.next_id]:
            raise InvalidInput(f"there is no peer {peer}; this ring has had peers 0 to {config.next_id - 1}")
        return [peer for peer in dict.fromkeys(peers) if peer in config.by_id]

    def _patched(self, config: Config, patch: RulesPatch) -> StopRules:
        rules = msgspec.to_builtins(config.stop or self._ctx.run_file.stop)
        return convert(rules | patch, StopRules, "stop rules")

    async def _require_started(self) -> None:
        await self._register.decide()
        if not self._ctx.config.is_started:
            raise Conflict("the run has not been started") if self._register.caught_up else self._register.no_majority()

    async def _await_everyone(self) -> None:
        """A peer that is up should see the run waiting, or it would have to report its state as lost.

        Stragglers are given up only when none has caught up for a while, since a crowded launch takes long.
        """
        register, ready, ends = self._register, 0, now() + STRAGGLERS_S
        while not self._ctx.config.is_started:
            replies = await register.quorum_round(thorough=True, retry=True)
            if (caught_up := replies.answer.voters(caught_up=True)) & ~ready:
                ready, ends = ready | caught_up, now() + STRAGGLERS_S + self._ctx.health.slack_s
            is_caught_up, is_late = register.has_quorum(replies, caught_up=True), now() > ends
            if is_caught_up and (is_late or not self._ctx.members.up & ~ready):
                return
            if not is_caught_up and (is_late or register.absent()):
                raise register.no_majority()
            await asyncio.sleep(ASK_AGAIN_S)


def _started(committed: Committed) -> Config:
    return committed.config if committed.config.is_started else replace(committed.config, phase=Phase.RUNNING)


def _listed(peers: list[int]) -> str:
    return ",".join(map(str, peers))
