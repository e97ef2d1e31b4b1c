"""The token, which goes round the ring, and whose holder polls the peers and may finish the run (P6).

The token only decides *who does the work*; every decision still needs a majority. So a second token is harmless, and
a lost one can be replaced eagerly:

- A peer that passed the token sends it again when its successor goes down. A copy that is behind is dropped by the
  first peer that has seen the token travel further.
- Each holder polls all peers once, which is the heartbeat, and passes the token on. When heartbeats stop, a peer makes
  a token with a higher serial number, unless one that sits before it on the ring answers and so takes that on (the
  bully rule). Each asks only a few, so silence costs a peer a few calls, where a token of its own would cost a poll.
  The highest identity wins.
- On a full core, answers are as late as the heartbeat, and each new token would add a poll to the load. There a peer
  asks those before it one at a time, and waits for their answers for as long as P6 allows.

The token fits in any datagram. The counts go through the `census`, and done reports through the register.
"""

import asyncio
import itertools
from collections.abc import Callable

from msgspec.structs import replace

from evoring.peer.consensus.register import Register
from evoring.peer.context import Context
from evoring.peer.membership.peerset import NOBODY
from evoring.peer.ports import BEAT_S, TICK_S
from evoring.peer.rpc.calls import Request
from evoring.peer.rpc.heartbeat import Heartbeat, Identity, Mark
from evoring.peer.rpc.hubs import Duty
from evoring.peer.termination.clock import RunClock
from evoring.peer.waiting import AutoResetEvent, first_successes, now, within

PASS_S = 0.5
HEARTBEAT_S = 1.4  # at least. Among peers that are at ease, heartbeats settle halfway between the beats
OVERDUE_S = 0.5
EARLY_S = 0.1  # a timer may end early, and the slack may have grown meanwhile
CROWDED_SLACK_S = 1.0
SILENCE_S = 4.5
DEFER_S = 0.35
DEFER_HEDGE_S = 0.1
DEFER_TO_PEERS = 8
DEFER_WITHIN_S = 6.0
CROWDED_DEFER_S = 10.0  # with the silence and the largest slack, under 20 s
MAX_PASS_S = 2.0
LAST_REPORTS = 32  # so many peers, the last to be done, report to the holder without waiting for its poll
LAP = 1 << 16  # more positions than a ring has
VOID = Mark((0, 0, 0), 0, 0, 0)


class Token(Request[bool], frozen=True):
    mark: Mark
    best_score: float | None  # the last that a majority is known to have, so that the next holder need not find out


class BestCommitted(Request[None], frozen=True):
    """From the last holder, whose quorum round has ended after it passed the token on."""

    best_score: float | None


class HoldARound(Request[bool], frozen=True):
    pass


class Defer(Request[bool], frozen=True):
    """Will you see to it that there is a token, and one that is no lower than this?"""

    identity: Identity


class TokenRing:
    def __init__(
        self, ctx: Context, register: Register, clock: RunClock, on_heartbeat: Callable[[Heartbeat | None], None]
    ) -> None:
        self.on_heartbeat = on_heartbeat  # the holder's duty
        self.seen = VOID  # the newest sign of the highest token
        self.last_holder: int | None = None
        self.last_seen: float | None = None  # wall clock
        self.held: Mark | None = None
        self._ctx = ctx
        self._register = register
        self._clock = clock
        self._heard_awake_s = 0.0
        self._visited = self.seen  # the token when it was last here
        self._best_score: float | None = None
        self._passed_to: int | None = None
        self._heard_at = self._heartbeat_at = now()
        self._arrived = AutoResetEvent()
        self._heard = AutoResetEvent()
        self._awaited = NOBODY
        self.hold_a_round = Duty(ctx, HoldARound, self._hold_a_round).see_to
        register.listeners.append(self._on_run_state)
        ctx.members.listeners.append(self._on_change)
        ctx.rpc.serve(Token, self._on_token)
        ctx.rpc.serve(BestCommitted, self._note_the_best)

    @property
    def silence_s(self) -> float:
        return now() - self._heard_at

    @property
    def unheard_s(self) -> float:
        """The part of the silence for which this peer was awake, and so could have heard of a token."""
        return self._clock.awake_s - self._heard_awake_s

    @property
    def best_score(self) -> float | None:
        best = self._register.last_committed.best
        return _higher(self._best_score, best.score if best else None)

    async def run(self) -> None:
        self._ctx.rpc.serve(Defer, self._on_defer)
        self._ctx.spawn(self._watch())
        while True:
            await self._arrived.wait(3600)
            if (arrived := self.held) is None:
                continue
            await asyncio.sleep(max(0.0, self._heartbeat_in_s))
            if self.held is arrived and self._is_ahead(arrived):
                self.held = None  # before its own heartbeat, which would hide that another copy has gone further
            elif self.held is arrived:
                await self._pass(await self._heartbeat_if_due(arrived), arrived)

    async def _pass(self, mark: Mark, arrived: Mark) -> None:
        """Gives way if another token arrives meanwhile, or if this one turns out to have gone on."""
        members = self._ctx.members
        tried = set[int]()
        while self.held is arrived and mark.identity == self.seen.identity and not (tried and self._is_ahead(mark)):
            here = members.positions[self._ctx.me]
            willing = (p for p in members.prompt(here + 1) if p not in tried and p not in members.suspects)
            peer = next(willing, self._ctx.me)
            there = members.positions[peer]
            laps = mark.travel // LAP + (there <= mark.travel % LAP)
            onward = Mark(mark.identity, laps * LAP + there, mark.hops + 1, mark.heartbeats)
            if await self._ctx.rpc.call(
                peer, Token(onward, self.best_score), min(PASS_S * (1 + len(tried)), MAX_PASS_S)
            ):
                self._passed_to, self._visited = peer, max(self._visited, mark, key=_progress)
                if self._is_offbeat:
                    self._ctx.spawn(self._await_the_heartbeat_of(peer))
                break
            tried.add(peer)
            mark = await self._heartbeat_if_due(mark)
        if self.held is arrived:
            self.held = None

    async def _await_the_heartbeat_of(self, holder: int) -> None:
        """The poll is also a probe of every peer but the holder, which is therefore watched from here."""
        self._heard = heard = AutoResetEvent()
        if not await heard.wait(max(self._heartbeat_in_s, 0.0) + OVERDUE_S + self._ctx.health.slack_s):
            self._ctx.rpc.doubt(holder)

    def _is_ahead(self, mark: Mark) -> bool:
        return _progress(self.seen) > _progress(mark)

    @property
    def _heartbeat_in_s(self) -> float:
        """A list of leaders is exact only for a while after one, so a full core alone does not space them apart."""
        health = self._ctx.health
        spacing_s = HEARTBEAT_S + max(0.0, health.slack_s - CROWDED_SLACK_S * health.is_crowded) / 2
        since_s = now() - self._heartbeat_at
        if not self._is_offbeat:
            return spacing_s - since_s
        latest_s = max(BEAT_S + EARLY_S - since_s, 0.0)
        offbeat_s = latest_s - (self._ctx.wall_clock() + latest_s + BEAT_S / 2) % BEAT_S
        return max(spacing_s + TICK_S - since_s, offbeat_s)

    @property
    def _is_offbeat(self) -> bool:
        return self._ctx.round_s == BEAT_S and bool(self._register.awaited)

    async def _heartbeat_if_due(self, mark: Mark) -> Mark:
        if self._heartbeat_in_s > EARLY_S or mark.identity != self.seen.identity:
            return mark
        mark = Mark(mark.identity, mark.travel, mark.hops, max(mark.heartbeats, self.seen.heartbeats) + 1)
        self._see(mark, self._ctx.me)
        self._ctx.log("token_pulse", generation=mark.identity[0], hops=mark.hops)
        await asyncio.sleep(self._ctx.tick_in(0.0) if self._register.awaited and not self._is_offbeat else 0.0)
        self.on_heartbeat(Heartbeat(mark, self._ctx.me, self.best_score, self._register.run_state.digest()))
        return mark

    async def _hold_a_round(self) -> None:
        """For the holder whose heartbeat has shown that a quorum round is due."""
        await self._register.read_with_writeback(thorough=True)
        self._ctx.rpc.tell([self._likely_holder()], BestCommitted(self.best_score))

    def _likely_holder(self) -> int:
        return next(self._ctx.members.prompt(self.seen.travel % LAP + 1), self._ctx.me)

    def _note_the_best(self, news: Token | BestCommitted, sender: int) -> None:
        self._best_score = _higher(self._best_score, news.best_score)

    def _on_token(self, token: Token, sender: int) -> bool:
        self._note_the_best(token, sender)
        if token.mark.identity >= self.seen.identity and _progress(token.mark) > _progress(self._visited):
            self._take(token.mark)
        return True

    def _take(self, mark: Mark) -> None:
        self._see(mark, self._ctx.me)
        self.held = self._visited = mark
        self._passed_to = None
        self._arrived.set()

    def hear(self, heartbeat: Heartbeat) -> bool:
        """Whether a quorum round is due: this peer has saved another run state, or a best that is not committed."""
        best, self._best_score = self._register.run_state.best, _higher(self._best_score, heartbeat.best_score)
        if heartbeat.mark.identity >= self.seen.identity:
            self._see(heartbeat.mark, heartbeat.holder)
        return not self._register.has_saved(heartbeat.run_state) or bool(best and best.score != self._best_score)

    def _see(self, mark: Mark, holder: int) -> None:
        if mark.identity == self.seen.identity:  # a copy that has counted fewer must not make an old one seem new
            mark = replace(mark, heartbeats=max(mark.heartbeats, self.seen.heartbeats))
        if (mark.identity, mark.heartbeats) > (self.seen.identity, self.seen.heartbeats):
            self._heartbeat_at = now()
            self._heard.set()
        elif _progress(mark) <= _progress(self.seen):
            return
        self.seen, self.last_holder, self.last_seen = mark, holder, self._ctx.wall_clock()
        self._heard_at, self._heard_awake_s = now(), self._clock.awake_s

    def _on_run_state(self) -> None:
        """A holder that learns of the last done report need not wait for its next heartbeat."""
        ctx, register = self._ctx, self._register
        before, self._awaited = self._awaited, register.awaited
        if register.finished or before == self._awaited:
            return
        if self.held and not self._awaited:
            self.on_heartbeat(None)
        elif not self.held and ctx.me in before - self._awaited and len(self._awaited) < LAST_REPORTS:
            ctx.spawn(register.exchange_with(self._likely_holder(), tries=1))

    def _on_change(self, peer: int) -> None:
        if peer == self._passed_to and self.held is None and _progress(self.seen) <= _progress(self._visited):
            self.held, self._passed_to = self._visited, None
            self._arrived.set()

    async def _watch(self) -> None:
        while True:
            await asyncio.sleep(max(HEARTBEAT_S, SILENCE_S - self.silence_s))
            heard_at = self._heard_at
            if self.silence_s >= SILENCE_S - 1e-3 and self._ctx.config.is_started:
                # Also lets a peer that was paused read the heartbeats that are waiting for it.
                await asyncio.sleep(DEFER_HEDGE_S + self._ctx.health.slack_s)
                if self._heard_at == heard_at and not await self._defer() and self._heard_at == heard_at:
                    self._make("token_replaced")

    async def _defer(self) -> bool:
        ctx = self._ctx
        before = list(itertools.takewhile(lambda peer: peer != ctx.me, ctx.members.prompt(0)))
        peers = dict.fromkeys([*before[-1:], *ctx.rng.sample(before, min(len(before), DEFER_TO_PEERS))])
        timeout_s, hedge_s, within_s = DEFER_S, DEFER_HEDGE_S, DEFER_WITHIN_S
        if ctx.health.is_crowded:
            timeout_s, hedge_s, within_s = CROWDED_DEFER_S / 2, CROWDED_DEFER_S / DEFER_TO_PEERS, CROWDED_DEFER_S

        async def ask(peer: int) -> bool | None:
            return await ctx.rpc.call(peer, Defer(self.seen.identity), timeout_s, ctx.health.tries(2)) or None

        return bool(await within(within_s, first_successes(map(ctx.spawn, map(ask, peers)), 1, hedge_s)))

    def _on_defer(self, request: Defer, sender: int) -> bool:
        return self._ctx.config.is_started and self.seen.identity >= request.identity

    def make_first(self) -> None:
        """For the peer that starts the run, so that the first census need not wait for a timer."""
        if self.last_holder is None:
            self._make("token_made")

    def _make(self, event: str) -> None:
        serial = self.seen.identity[0] + 1
        identity = (serial, self._ctx.me, self._ctx.members.mine.incarnation)
        self._take(Mark(identity, self._ctx.members.positions[self._ctx.me], 0, 0))
        self._heartbeat_at = float("-inf")
        self._ctx.log(event, generation=serial)


def _progress(mark: Mark) -> tuple[Identity, int]:
    return mark.identity, mark.travel


def _higher(one: float | None, other: float | None) -> float | None:
    return max((each for each in (one, other) if each is not None), default=None)
