"""Drives `agreement` to the next config. Any peer may, and it first completes whatever change another has begun."""

import asyncio
from collections.abc import Callable

from msgspec.structs import replace

from evoring.model.errors import Unsure
from evoring.peer.consensus.agreement import Number
from evoring.peer.consensus.register import Committed, Register
from evoring.peer.consensus.run_state import RunState
from evoring.peer.context import Context
from evoring.peer.membership import peerset
from evoring.peer.membership.config import Config, Version
from evoring.peer.membership.peerset import NOBODY, PeerSet
from evoring.peer.waiting import now, until, within

CHANGE_S = 12.0
CHANGE_WRITES = 4  # one after another
BACK_OFF_S = 0.1
ABANDONED_S = 2.0
SLOW_DISK_S = 1.0

Propose = Callable[[Committed], Config]


def has_slow_disks(ctx: Context) -> bool:
    """On a full core, writes are late like all else. The rounds that would save a sync cost more than it does."""
    return ctx.store.patience_s > SLOW_DISK_S + ctx.health.slack_s * ctx.health.is_crowded


class Reconfigurer:
    def __init__(self, ctx: Context, register: Register) -> None:
        self.last_decided: Version | None = None  # by this peer
        self._ctx = ctx
        self._register = register
        self._turn = asyncio.Lock()
        self._had_a_quorum = True  # in its last round
        self._ahead: RunState | None = None  # as it was when this peer promised ahead of its next change
        self._promised: Number = (0, 0)
        self._promised_at = self._promised_since = now()  # the latest promise, and the first since a pause
        register.listeners.append(self._note_a_promise)

    def _note_a_promise(self) -> None:
        if (promised := self._register.run_state.agreement.promised) != self._promised:
            if self._promised == (0, 0) or promised < self._promised or now() - self._promised_at > CHANGE_S:
                self._promised_since = now()
            self._promised, self._promised_at = promised, now()

    @property
    def promises_lead_nowhere(self) -> bool:
        """Whether promises have kept coming for longer than a change takes, and no proposal has.

        A change that is refused leaves only its promise, so a stream of those would hold up the others for ever.
        """
        longest_s = CHANGE_S + CHANGE_WRITES * self._ctx.store.patience_s
        return self._register.run_state.agreement.is_at_rest and self._promised_at - self._promised_since > longest_s

    @property
    def is_under_way(self) -> bool:
        """Here or elsewhere. A change that can wait should not outbid it."""
        quiet_s = now() - self._register.agreement_changed_at
        return self._turn.locked() or (self._has_begun and quiet_s < ABANDONED_S + self.next_step_s)

    @property
    def next_step_s(self) -> float:
        """How long load and slow disks may put off the next step of a change. It is 0 if none has begun."""
        return 2 * self._delay_s if self._has_begun else 0.0

    @property
    def has_slow_disks(self) -> bool:
        return has_slow_disks(self._ctx)

    @property
    def holds_a_promise(self) -> bool:
        return self._ahead is not None and self._ahead.agreement == self._register.run_state.agreement

    @property
    def _has_begun(self) -> bool:
        agreement = self._register.run_state.agreement
        if self.holds_a_promise:
            return False
        return not agreement.is_at_rest or (agreement.promised > (0, 0) and not self.promises_lead_nowhere)

    @property
    def _delay_s(self) -> float:
        """What a step may take beyond the usual. This peer's disk stands for the others'."""
        return self._ctx.health.slack_s + 2 * self._ctx.store.write_s

    def promise_ahead(self) -> None:
        """Has the first round of this peer's next change synced before that is due, as in Multi-Paxos.

        To the voters it is a change that pauses after its promise. Only one change takes the number.
        """
        if self._turn.locked() or not self._register.run_state.agreement.transferred:
            self._promise_if_idle()  # it goes with the last round of the change that is ending
        elif not (self._register.awaited or self._register.finished) and self._ctx.members.margin >= 0:
            self._promise_if_idle()  # it goes with the last done reports
        self._ctx.spawn(self._spread_a_promise())

    def _promise_if_idle(self) -> None:
        agreement = self._register.run_state.agreement
        if agreement.accepted is None and agreement.promised == (0, 0):
            self._promise()
            promised = self._register.run_state
            self._ahead = replace(promised, agreement=replace(promised.agreement, transferred=True))

    async def _spread_a_promise(self) -> None:
        """The first round keeps it out of the last proposer's, who would have to write it back."""
        is_busy = self._turn.locked
        if not is_busy() and await self._register.read_with_writeback(with_scores=False) and not is_busy():
            self._promise_if_idle()
            await self._register.quorum_round()

    async def change(self, propose: Propose, present: PeerSet = NOBODY) -> Config:
        """Gives a config that has the change, and that the previous voters are not needed for any more.

        `propose` derives it from the agreed one, and gives that back if it has the change already. It may be called
        again, and may raise. This raises Unsure, and the change may then still take effect. For `present`, see
        `Operator.recover`.
        """
        register, deadline = self._register, now() + CHANGE_S
        async with self._turn:
            mine: Config | None = None
            ahead, self._ahead = self._ahead if self.holds_a_promise else None, None
            number = ahead.agreement.promised if ahead else self._promise()
            back_off_s = BACK_OFF_S * (1 + self._ctx.members.size / 100)
            while now() < deadline + CHANGE_WRITES * (self._ctx.store.patience_s + 2 * self._ctx.health.slack_s):
                is_decided = mine is not None and self._ctx.config.descends_from(mine)
                thorough = bool(present) or (register.run_state.agreement.is_at_rest and not is_decided)
                began, with_scores = now(), self._needs_scores(present)
                scores_of, ahead = None if with_scores else ahead, None
                committed = await register.read_with_writeback(thorough, True, present, with_scores, scores_of)
                self._had_a_quorum = committed is not None
                if committed is None:
                    raise register.no_majority()
                state, config = committed.run_state.agreement, committed.config
                if state.transferred and mine is not None and config.descends_from(mine):
                    return config
                if state.is_at_rest and state.promised == number:
                    if (wanted := propose(committed)) == config:
                        return config
                    mine = _viable(wanted.succeeding(config), committed)
                if following := state.advance(number, config, lambda mine=mine: mine):  # type: ignore[misc]
                    if state.accepted and following.version != state.version:
                        self.last_decided, config = following.version, state.accepted.difference.applied_to(config)
                        self._ctx.log("decided", config=config)
                    agreed = RunState(following, floor=register.run_state.floor)  # which new settings do not lower
                    register.merge(agreed, config)
                else:
                    rest_s = max(2 * self._delay_s, (CHANGE_WRITES - 1) * min(now() - began, CHANGE_S))
                    await self._give_way((back_off_s + rest_s) * (1 + self._ctx.rng.random()))
                    number, back_off_s = self._promise(), min(1.5 * back_off_s, ABANDONED_S)
        raise Unsure("other changes kept coming first; try again")

    def _needs_scores(self, present: PeerSet) -> bool:
        """A recovery and the finish must have the latest best. New voters get it with `transferred`."""
        return bool(present) or not self._register.awaited

    async def _give_way(self, longest_s: float) -> None:
        """To the proposer that has outbid this one, whose remaining steps take as long as this one's did."""
        await within(longest_s, until(self._register.listeners, lambda: not self._has_begun))

    def _promise(self) -> Number:
        """Without a quorum it is written only after a round has had one, or each vain try would outbid a `recover`."""
        agreement = self._register.run_state.agreement
        number = (agreement.promised[0] + 1, self._ctx.rng.getrandbits(62))
        if self._had_a_quorum:
            self._register.merge(RunState(replace(agreement, promised=number)))
        return number


def _viable(config: Config, committed: Committed) -> Config:
    if not peerset.is_majority(committed.votes.voters(caught_up=True), (config.voters,)):
        raise Unsure("too few of the peers that would remain are up")
    return config
