"""The token, which carries the ledger round the ring and whose holder may finish the run (P6).

The token only decides *who does the work*; every decision still needs a majority. So a second token is harmless, and
a lost one can be replaced eagerly:

- A peer that passed the token sends it again when its successor goes down. A copy that is behind is dropped by the
  first peer that has seen the token travel further.
- The holder broadcasts a pulse. When pulses stop, a peer makes a new generation, unless one that sits before it on the
  ring answers and so takes that on (the bully rule). Each asks only a few, so silence costs a peer a few calls, where
  a token of its own would cost a broadcast and a poll. The highest identity wins, and a lower token is merged into the
  ledger of the peer that stops it.
"""

import asyncio
import itertools
from collections.abc import Callable

from evoring.peer.context import Context
from evoring.peer.finish.ledger import Ledger, Sheet
from evoring.peer.quorum.facts import Facts
from evoring.peer.quorum.register import Register
from evoring.peer.ring.rpc import Message, Request
from evoring.peer.waiting import Bell, first_successes, now, within

LAP_S = 1.5
HOP_S = 0.01  # at least, so that in a large ring a lap is longer and each peer's share of the bytes stays the same
PASS_S = 0.5
PULSE_S = 1.5
SILENCE_S = 4.5
DEFER_S = 0.35
DEFER_HEDGE_S = 0.1
DEFER_TO_PEERS = 8
DEFER_WITHIN_S = 6.0
MAX_PASS_S = 2.0

Identity = tuple[int, int, int]  # generation, and the peer and boot that made it


class Mark(Message, frozen=True):
    identity: Identity
    travel: int  # ring positions, whether their peers were up or not
    hops: int
    pulses: int


class Token(Request[bool], frozen=True):
    mark: Mark
    sheet: Sheet
    facts: Facts


class Pulse(Request[None], frozen=True):
    mark: Mark
    best_score: float | None  # the last that was settled


class Defer(Request[bool], frozen=True):
    """Will you see to it that there is a token, and one that is no lower than this?"""

    identity: Identity


class Exchange(Request[Sheet], frozen=True):
    """For a peer that the token has not visited: it has just started, or sits behind a bad link."""

    sheet: Sheet


def lap_s(peers: int) -> float:
    return max(LAP_S, HOP_S * peers)


class TokenRing:
    def __init__(self, ctx: Context, ledger: Ledger, register: Register, on_pulse: Callable[[], None]) -> None:
        self.on_pulse = on_pulse  # the holder's duty
        self.seen = Mark((0, 0, 0), 0, 0, 0)  # the newest sign of the highest token
        self.last_holder: int | None = None
        self.last_seen: float | None = None  # wall clock
        self.best_score: float | None = None
        self.held: Mark | None = None
        self._ctx = ctx
        self._ledger = ledger
        self._register = register
        self._visited = self.seen  # the token when it was last here
        self._passed_to: int | None = None
        self._heard_at = self._pulsed_at = self._visited_at = now()
        self._arrived = Bell()
        self._all_done = False
        register.listeners.append(self._on_facts)
        ctx.members.listeners.append(self._on_change)
        ctx.rpc.serve(Token, self._on_token)
        ctx.rpc.serve(Pulse, self._on_pulse)
        ctx.rpc.serve(Exchange, self._on_exchange)

    @property
    def silence_s(self) -> float:
        return now() - self._heard_at

    @property
    def _lap_s(self) -> float:
        return lap_s(len(self._ctx.members.alive()))

    async def run(self) -> None:
        self._ctx.rpc.serve(Defer, self._on_defer)
        self._ctx.spawn(self._watch())
        self._ctx.spawn(self._keep_in_touch())
        while True:
            await self._arrived.wait(3600)
            if (arrived := self.held) is None:
                continue
            hold_ends = now() + self._lap_s / len(self._ctx.members.alive())
            mark = self._pulse_if_due(arrived)
            await asyncio.sleep(hold_ends - now())
            await self._pass(mark, arrived)

    async def _pass(self, mark: Mark, arrived: Mark) -> None:
        """Gives way if another token arrives meanwhile, or if this one turns out to have gone on."""
        members = self._ctx.members
        here, tried = members.positions[self._ctx.me], set[int]()
        while self.held is arrived and mark.identity == self.seen.identity and not (tried and self._is_ahead(mark)):
            willing = (p for p in members.clockwise(here + 1) if p not in tried and p not in members.suspects)
            peer = next(willing, self._ctx.me)
            distance = members.distance(here + 1, peer) + 1
            onward = Mark(mark.identity, mark.travel + distance, mark.hops + 1, mark.pulses)
            token = Token(onward, self._ledger.sheet(), self._register.facts)
            if await self._ctx.rpc.call(peer, token, min(PASS_S * (1 + len(tried)), MAX_PASS_S)):
                self._passed_to, self._visited = peer, max(self._visited, mark, key=_progress)
                break
            tried.add(peer)
            mark = self._pulse_if_due(mark)
        if self.held is arrived:
            self.held = None

    def _is_ahead(self, mark: Mark) -> bool:
        return _progress(self.seen) > _progress(mark)

    def _pulse_if_due(self, mark: Mark) -> Mark:
        if now() - self._pulsed_at < PULSE_S + self._ctx.health.slack_s / 2 or mark.identity != self.seen.identity:
            return mark
        mark = Mark(mark.identity, mark.travel, mark.hops, max(mark.pulses, self.seen.pulses) + 1)
        self._see(mark, self._ctx.me)
        self._ctx.log("token_pulse", generation=mark.identity[0], hops=mark.hops)
        self._ctx.spawn(self._pulse(mark))
        return mark

    async def _pulse(self, mark: Mark) -> None:
        await asyncio.sleep(self._ctx.beat_in(0.0))
        best = self._register.last_settled.best
        self._note_best(best.score if best else None)
        self._ctx.rpc.tell(self._ctx.members.alive(), Pulse(mark, self.best_score))
        self.on_pulse()

    def _on_token(self, token: Token, sender: int) -> bool:
        self._register.learn(token.facts)
        self._ledger.merge(token.sheet)
        self._visited_at = now()
        if token.mark.identity >= self.seen.identity and _progress(token.mark) > _progress(self._visited):
            self._take(token.mark)
        return True

    def _take(self, mark: Mark) -> None:
        self._see(mark, self._ctx.me)
        self.held = self._visited = mark
        self._passed_to = None
        self._arrived.ring()

    def _on_pulse(self, pulse: Pulse, sender: int) -> None:
        self._note_best(pulse.best_score)
        if pulse.mark.identity >= self.seen.identity:
            self._see(pulse.mark, sender)

    def _note_best(self, score: float | None) -> None:
        self.best_score = max((each for each in (score, self.best_score) if each is not None), default=None)

    def _see(self, mark: Mark, holder: int) -> None:
        if (mark.identity, mark.pulses) > (self.seen.identity, self.seen.pulses):
            self._pulsed_at = now()
        elif _progress(mark) <= _progress(self.seen):
            return
        self.seen, self.last_holder, self.last_seen = mark, holder, self._ctx.wall_clock()
        self._heard_at = now()

    def _on_facts(self) -> None:
        """A holder that learns of the last done report need not wait for its next pulse."""
        facts, was_done = self._register.facts, self._all_done
        self._all_done = not facts.awaited(self._ctx.config)
        if self._all_done and not was_done and self.held and not self._register.finished:
            self.on_pulse()

    def _on_change(self, peer: int) -> None:
        if peer == self._passed_to and self.held is None and _progress(self.seen) <= _progress(self._visited):
            self.held, self._passed_to = self._visited, None
            self._arrived.ring()

    async def _watch(self) -> None:
        while True:
            await asyncio.sleep(max(PULSE_S, SILENCE_S - self.silence_s))
            heard_at = self._heard_at
            if self.silence_s >= SILENCE_S - 1e-3 and self._ctx.config.is_started:
                # Also lets a peer that was paused read the pulses that are waiting for it.
                await asyncio.sleep(DEFER_HEDGE_S + self._ctx.health.slack_s)
                if self._heard_at == heard_at and not await self._defer() and self._heard_at == heard_at:
                    self._make("token_replaced")

    async def _defer(self) -> bool:
        ctx = self._ctx
        before = list(itertools.takewhile(lambda peer: peer != ctx.me, ctx.members.clockwise(0)))
        peers = dict.fromkeys([*before[-1:], *ctx.rng.sample(before, min(len(before), DEFER_TO_PEERS))])

        async def ask(peer: int) -> bool | None:
            return await ctx.rpc.call(peer, Defer(self.seen.identity), DEFER_S, ctx.health.tries(2)) or None

        return bool(await within(DEFER_WITHIN_S, first_successes(map(ctx.spawn, map(ask, peers)), 1, DEFER_HEDGE_S)))

    def _on_defer(self, request: Defer, sender: int) -> bool:
        return self._ctx.config.is_started and self.seen.identity >= request.identity

    def make_first(self) -> None:
        """For the peer that starts the run, so that the ledger need not wait for a timer."""
        if self.last_holder is None:
            self._make("token_made")

    def _make(self, event: str) -> None:
        generation = self.seen.identity[0] + 1
        identity = (generation, self._ctx.me, self._ctx.members.mine.boot)
        self._take(Mark(identity, self._ctx.members.positions[self._ctx.me], 0, 0))
        self._pulsed_at = float("-inf")
        self._ctx.log(event, generation=generation)

    async def _keep_in_touch(self) -> None:
        has_history = False
        while True:
            if not has_history or now() - self._visited_at > 3 * self._lap_s:
                for peer in self._ctx.members.others(1):
                    if sheet := await self._ctx.rpc.call(peer, Exchange(self._ledger.sheet()), 2.0):
                        self._ledger.merge(sheet)
                        has_history = True
            await asyncio.sleep(2 * self._lap_s if has_history else 1.0 + self._ctx.health.slack_s)

    def _on_exchange(self, request: Exchange, sender: int) -> Sheet:
        self._ledger.merge(request.sheet)
        return self._ledger.sheet(with_history=True)


def _progress(mark: Mark) -> tuple[Identity, int]:
    return mark.identity, mark.travel
