"""The token, which carries the progress table round the ring and whose holder may finish the run (P6).

The token only decides *who does the work*; every decision still needs a majority. So a second token is harmless, and
a lost one can be replaced eagerly:

- A peer that passed the token sends it again when its successor goes down. A copy that is behind is dropped by the
  first peer that has seen the token travel further.
- The holder polls all peers, and that is its heartbeat. When heartbeats stop, a peer makes a new generation, unless one
  that sits before it on the ring answers and so takes that on (the bully rule). Each asks only a few, so silence costs
  a peer a few calls, where a token of its own would cost a poll. The highest identity wins, and a lower token is merged
  into the progress table of the peer that stops it.
- The token with its table needs a stream. So a peer that does not take it is also sent a bare copy, as a datagram, and
  the table goes to the next that takes it. Where only streams are cut, each side so keeps the token and its counts.
- The token is alive only while it moves. A holder that cannot pass it to any live peer drops it. That peer is *mute*
  until a void token of its own has got through: it takes no token, and makes one only if nobody else does.
"""

import asyncio
import itertools
from collections.abc import Callable, Iterable

from msgspec.structs import replace

from evoring.peer.context import Context
from evoring.peer.quorum.register import Register
from evoring.peer.quorum.run_state import RunState
from evoring.peer.rpc.calls import Request
from evoring.peer.rpc.heartbeat import Heartbeat, Identity, Mark
from evoring.peer.termination.progress import ProgressSnapshot, ProgressTable
from evoring.peer.waiting import AutoResetEvent, first_successes, now, within

LAP_S = (1.5, 3.0)  # of a small ring, between which each hop takes:
USUAL_HOP_S = 0.25
HOP_S = 0.01  # at least, so that in a large ring a lap is longer and each peer's share of the bytes stays the same
PASS_S = 0.5
HEARTBEAT_S = 1.4  # with the wait for a hop and a tick, under 2 s
CROWDED_SLACK_S = 1.0
SILENCE_S = 4.5
DEFER_S = 0.35
DEFER_HEDGE_S = 0.1
DEFER_TO_PEERS = 8
DEFER_WITHIN_S = 6.0
MAX_PASS_S = 2.0
TRAPPED_S = 6.0  # with the last try and the silence, well under 20 s
LAP = 1 << 16  # more positions than a ring has
VOID = Mark((0, 0, 0), 0, 0, 0)


class Token(Request[bool], frozen=True):
    mark: Mark
    snapshot: ProgressSnapshot
    run_state: RunState
    best_score: float | None


class BareToken(Request[None], frozen=True):
    mark: Mark


class Defer(Request[bool], frozen=True):
    """Will you see to it that there is a token, and one that is no lower than this?"""

    identity: Identity


class Exchange(Request[ProgressSnapshot], frozen=True):
    """For a peer that the token has not visited: it has just started, or sits behind a bad link."""

    snapshot: ProgressSnapshot


def lap_s(peers: int) -> float:
    return max(min(max(USUAL_HOP_S * peers, LAP_S[0]), LAP_S[1]), HOP_S * peers)


class TokenRing:
    def __init__(
        self,
        ctx: Context,
        progress: ProgressTable,
        register: Register,
        on_heartbeat: Callable[[Heartbeat | None], None],
    ) -> None:
        self.on_heartbeat = on_heartbeat  # the holder's duty
        self.seen = VOID  # the newest sign of the highest token
        self.last_holder: int | None = None
        self.last_seen: float | None = None  # wall clock
        self.held: Mark | None = None
        self._ctx = ctx
        self._progress = progress
        self._register = register
        self._visited = self.seen  # the token when it was last here
        self._best_score: float | None = None
        self._passed_to: int | None = None
        self._table_pass: asyncio.Task[None] | None = None
        self._heard_at = self._heartbeat_at = self._table_at = now()
        self._moved_s = 0.0  # of time awake, when the token came from another peer or was made
        self._arrived = AutoResetEvent()
        self._is_mute = self._all_done = False
        self._fast_laps = 0  # once all are done, so that every peer has the final counts at once
        register.listeners.append(self._on_run_state)
        ctx.members.listeners.append(self._on_change)
        ctx.rpc.serve(Token, self._on_token)
        ctx.rpc.serve(BareToken, lambda token, sender: None if self._is_mute else self._take_if_new(token.mark, sender))
        ctx.rpc.serve(Exchange, self._on_exchange)

    @property
    def silence_s(self) -> float:
        return now() - self._heard_at

    @property
    def best_score(self) -> float | None:
        best = self._register.last_committed.best
        return _higher(self._best_score, best.score if best else None)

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
            hold_ends = now() + (HOP_S if self._fast_laps else self._lap_s / len(self._ctx.members.alive()))
            self._fast_laps = max(0, self._fast_laps - 1)
            mark = self._heartbeat_if_due(arrived)
            await asyncio.sleep(hold_ends - now())
            await self._pass(mark, arrived)

    async def _pass(self, mark: Mark, arrived: Mark) -> None:
        """Gives way if another token arrives meanwhile, or if this one turns out to have gone on."""
        members = self._ctx.members
        tried, refused = set[int](), set[int]()
        while self.held is arrived and mark.identity == self.seen.identity and not (tried and self._is_ahead(mark)):
            if self._is_trapped(refused):
                self._is_mute = True
                break
            here = members.positions[self._ctx.me]
            willing = (p for p in members.clockwise(here + 1) if p not in tried and p not in members.suspects)
            peer = next(willing, self._ctx.me)
            there = members.positions[peer]
            laps = mark.travel // LAP + (there <= mark.travel % LAP)
            onward = Mark(mark.identity, laps * LAP + there, mark.hops + 1, mark.heartbeats)
            token = self._token(onward)
            if is_taken := await self._ctx.rpc.call(peer, token, min(PASS_S * (1 + len(tried - refused)), MAX_PASS_S)):
                self._passed_to, self._visited = peer, max(self._visited, mark, key=_progress)
                break
            tried.add(peer)
            if is_taken is False:
                refused.add(peer)
            else:
                self._ctx.rpc.tell([peer], BareToken(onward))
            mark = self._heartbeat_if_due(mark)
        else:
            if tried and (self._table_pass is None or self._table_pass.done()):
                self._table_pass = self._ctx.spawn(self._pass_the_table(tried))
        if self.held is arrived:
            self.held = None

    async def _pass_the_table(self, tried: set[int]) -> None:
        """The token has gone on, perhaps without it."""
        ctx = self._ctx
        for peer in list(ctx.members.clockwise(ctx.members.positions[ctx.me] + 1)):
            if peer not in tried and await ctx.rpc.call(peer, self._token(VOID), MAX_PASS_S) is not None:
                return

    def _token(self, mark: Mark) -> Token:
        return Token(mark, self._progress.snapshot(), self._register.run_state, self.best_score)

    def _is_trapped(self, refused: set[int]) -> bool:
        """A holder that finds nobody to take it passes it to itself, so this goes by the time since it came."""
        members, awake_s = self._ctx.members, self._progress.clock.awake_s
        if len(members.alive()) <= len(refused) + 1:
            self._moved_s = awake_s
        return awake_s - self._moved_s > TRAPPED_S + 4 * self._ctx.health.slack_s

    def _is_ahead(self, mark: Mark) -> bool:
        return _progress(self.seen) > _progress(mark)

    def _heartbeat_if_due(self, mark: Mark) -> Mark:
        """A list of leaders is exact only for a while after one, so a full core alone does not space them apart."""
        health = self._ctx.health
        spacing_s = HEARTBEAT_S + max(0.0, health.slack_s - CROWDED_SLACK_S * health.is_crowded) / 2
        if now() - self._heartbeat_at < spacing_s or mark.identity != self.seen.identity:
            return mark
        mark = Mark(mark.identity, mark.travel, mark.hops, max(mark.heartbeats, self.seen.heartbeats) + 1)
        self._see(mark, self._ctx.me)
        self._ctx.log("token_pulse", generation=mark.identity[0], hops=mark.hops)
        self._ctx.spawn(self._heartbeat(mark))
        return mark

    async def _heartbeat(self, mark: Mark) -> None:
        await asyncio.sleep(self._ctx.tick_in(0.0) if self._register.awaited else 0.0)
        self.on_heartbeat(Heartbeat(mark, self._ctx.me, self.best_score, self._register.run_state.digest()))

    def _on_token(self, token: Token, sender: int) -> bool:
        self._register.merge(token.run_state)
        self._progress.merge(token.snapshot)
        self._best_score = _higher(self._best_score, token.best_score)
        if self._is_mute and sender != self._ctx.me:
            return False
        self._table_at = now()
        self._take_if_new(token.mark, sender)
        return True

    def _take_if_new(self, mark: Mark, sender: int) -> None:
        if mark.identity >= self.seen.identity and _progress(mark) > _progress(self._visited):
            self._take(mark, has_moved=sender != self._ctx.me)

    def _take(self, mark: Mark, has_moved: bool = True) -> None:
        self._moved_s = self._progress.clock.awake_s if has_moved else self._moved_s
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
        elif _progress(mark) <= _progress(self.seen):
            return
        self.seen, self.last_holder, self.last_seen = mark, holder, self._ctx.wall_clock()
        self._heard_at = now()

    def _on_run_state(self) -> None:
        """A holder that learns of the last done report need not wait for its next heartbeat."""
        run_state, was_done = self._register.run_state, self._all_done
        self._all_done = not run_state.awaited(self._ctx.config)
        if self._all_done and not was_done:
            self._fast_laps = 2
            if self.held and not self._register.finished:
                self.on_heartbeat(None)

    def _on_change(self, peer: int) -> None:
        if peer == self._passed_to and self.held is None and _progress(self.seen) <= _progress(self._visited):
            self.held, self._passed_to, self._moved_s = self._visited, None, self._progress.clock.awake_s
            self._arrived.set()

    async def _watch(self) -> None:
        while True:
            await asyncio.sleep(max(HEARTBEAT_S, SILENCE_S - self.silence_s))
            heard_at = self._heard_at
            if self.silence_s >= SILENCE_S - 1e-3 and self._ctx.config.is_started:
                # Also lets a peer that was paused read the heartbeats that are waiting for it.
                await asyncio.sleep(DEFER_HEDGE_S + self._ctx.health.slack_s + SILENCE_S * self._is_mute)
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
        return self._ctx.config.is_started and self.seen.identity >= request.identity and not self._is_mute

    def make_first(self) -> None:
        """For the peer that starts the run, so that the progress table need not wait for a timer."""
        if self.last_holder is None:
            self._make("token_made")

    def _make(self, event: str) -> None:
        generation = self.seen.identity[0] + 1
        identity = (generation, self._ctx.me, self._ctx.members.mine.incarnation)
        self._take(Mark(identity, self._ctx.members.positions[self._ctx.me], 0, 0))
        self._heartbeat_at = float("-inf")
        self._ctx.log(event, generation=generation)

    def tell_everyone(self) -> None:
        """This peer's last row, before it leaves, so that whoever removes it credits it in full."""
        self.tell(self._ctx.members.alive())

    def tell(self, peers: Iterable[int]) -> None:
        """This peer's row."""
        snapshot = self._progress.snapshot()
        own = [row for row in snapshot.rows if row.peer == self._ctx.me]
        self._ctx.rpc.tell(peers, Exchange(replace(snapshot, rows=own)))

    async def exchange(self, peers: Iterable[int]) -> bool:
        """Of the progress tables. Whether any answered."""
        request = Exchange(self._progress.snapshot())
        snapshots = await asyncio.gather(*(self._ctx.rpc.call(peer, request, 2.0) for peer in peers))
        for snapshot in filter(None, snapshots):
            self._progress.merge(snapshot)
        return any(snapshots)

    async def _keep_in_touch(self) -> None:
        has_history = False
        while True:
            for peer in self._ctx.members.others(1) if self._is_mute else ():
                self._is_mute = await self._ctx.rpc.call(peer, self._token(VOID), MAX_PASS_S) is None
            if not has_history or now() - self._table_at > 3 * self._lap_s:
                has_history |= await self.exchange(self._ctx.members.others(1))
            await asyncio.sleep(self._ctx.tick_in(2 * self._lap_s if has_history else 1 + self._ctx.health.slack_s))

    def _on_exchange(self, request: Exchange, sender: int) -> ProgressSnapshot:
        self._progress.merge(request.snapshot)
        return self._progress.snapshot(with_history=True)


def _progress(mark: Mark) -> tuple[Identity, int]:
    return mark.identity, mark.travel


def _higher(one: float | None, other: float | None) -> float | None:
    return max((each for each in (one, other) if each is not None), default=None)
