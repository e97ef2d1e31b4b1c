"""A peer that is far slower than the rest says so, and is then passed over like a dead one.

Others cannot tell whose fault a late answer is, but the peer itself sees its loop lag, its disk crawl, or every round
trip take long. Meanwhile it asks others how they fare, since a load that all share is nobody's fault.
Its word is a flag in its row. It then holds no copies and has no turn as an owner, a hub or the token's holder, unless
nobody else can, and no list waits for it. It stays a member, keeps any vote, searches on, and must report done.
"""

import functools
import math
import statistics
from collections import deque

from evoring.peer.context import Context
from evoring.peer.membership.gossip import Gossip
from evoring.peer.rpc.calls import Request
from evoring.peer.waiting import now

LATE_S = 0.5  # as long as a write waits before it turns to another peer
SYNCS_WEIGHT = 1 / 3  # disks are allowed longer
LASTS_S = 4.0  # so that one pause does not count
WELL_LOOKS = 3  # in a row
TIMES_SLOWER = 4
ANSWERS = 4
ASK_S = 60.0  # a starved peer may be long in reading its answers
PROBATION_S = 15.0  # for which it must be well again


class AskDelay(Request[float], frozen=True):
    pass


class Slowness:
    def __init__(self, ctx: Context, gossip: Gossip) -> None:
        self._ctx = ctx
        self._gossip = gossip
        self._late_since = math.inf
        self._answers: deque[tuple[float, float]] = deque(maxlen=2 * ANSWERS)  # the round trip, and the other's delay
        self._well_looks = self._asking = 0
        self._was_shared = False  # by the last peer that answered
        self._last_late_at = self._shared_until = self._asks_again_at = -math.inf
        ctx.rpc.serve(AskDelay, self._on_ask)

    def look(self) -> None:
        """Call after each measurement of the loop's lag."""
        ctx, members = self._ctx, self._ctx.members
        is_late = max(self._delays_s(ctx.health.round_trips_s).values()) > LATE_S
        self._well_looks = 0 if is_late else self._well_looks + 1
        if is_late:
            self._last_late_at = now()
        if members.mine.is_slow:
            if ctx.me not in members.slow or now() - self._last_late_at > PROBATION_S:
                self._declare(None)
        elif is_late and self._may_be_spared():
            self._late_since = min(self._late_since, now())
            if now() - self._late_since >= LASTS_S and (cause := self._cause()):
                self._declare(cause)
            at_once = 1 if self._was_shared else 2 * ANSWERS
            may_ask = max(0, at_once - self._asking) if now() > self._asks_again_at else 0
            for peer in members.others(min(max(1, ANSWERS - len(self._answers)), may_ask)):
                self._asking += 1
                ctx.rpc.ask(peer, AskDelay(), ASK_S, functools.partial(self._note_answer, now()))
        if self._well_looks >= WELL_LOOKS or members.mine.is_slow:
            self._late_since = math.inf
            self._answers.clear()

    def _on_ask(self, request: AskDelay, sender: int) -> float:
        """A peer whose own core is full has no time for another's work, so nobody is slow beside it."""
        health = self._ctx.health
        return math.inf if health.is_crowded else max(self._delays_s(health.round_trips_s).values())

    def _note_answer(self, asked_at: float, delay_s: float | None) -> None:
        self._asking -= 1
        self._was_shared = delay_s == math.inf
        if self._was_shared:  # asking would add to the load
            self._asks_again_at = now() + min(max(LASTS_S, now() - self._late_since), PROBATION_S)
        if delay_s is not None and asked_at >= self._late_since:
            self._answers.append((now() - asked_at, delay_s))

    def _delays_s(self, round_trip_s: float) -> dict[str, float]:
        ctx = self._ctx
        return {"processor": ctx.health.lag_s, "disk": SYNCS_WEIGHT * ctx.store.delay_s, "link": round_trip_s}

    def _cause(self) -> str | None:
        """The link is judged by these small calls, since large ones also wait behind the weights on a sound link."""
        if len(self._answers) < ANSWERS:
            return None
        round_trip_s, usual_s = map(statistics.median, zip(*self._answers, strict=True))
        delays_s = self._delays_s(round_trip_s)
        if max(delays_s.values()) <= TIMES_SLOWER * usual_s:  # when that ends, some peer is the last to get over it
            self._shared_until = now() + LASTS_S + self._ctx.store.delay_s
        late = (cause for cause, delay_s in delays_s.items() if delay_s > LATE_S)
        return next(late, None) if now() > self._shared_until else None

    def _may_be_spared(self) -> bool:
        """A newcomer is busy with its share, and would never get that."""
        ctx, members = self._ctx, self._ctx.members
        return not ctx.config.is_newcomer(ctx.me) and members.stays(ctx.me) and len(members.slow) < members.most_slow

    def _declare(self, cause: str | None) -> None:
        self._ctx.members.declare_slow(cause is not None)
        self._gossip.announce(self._ctx.members.mine)
        if cause:
            self._ctx.log("slow", cause=cause)
        else:
            self._ctx.log("not_slow")
