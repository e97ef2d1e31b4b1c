"""Work that is cheaper done once for many is sent to the first wide peer after a fixed key, its hub.

A hub has no authority and no state that matters. If it is slow the next peers are asked. Only in a small ring does the
caller at last do the work itself: in a large one, all callers doing so would turn a slow hub into a swamped ring.
There, a reader that finds the hub on a poor link goes on asking until it has two that are not.
"""

import asyncio
import enum
import itertools
import math
from collections.abc import Callable, Coroutine, Iterator

from evoring.peer.context import Context
from evoring.peer.membership.config import KEYS
from evoring.peer.rpc.calls import Reply, Request
from evoring.peer.waiting import first_successes

RETRY_S = 0.2  # where packets are lost. Asking the same hub again starts no more work, as a hedge would
TRIES_PER_HEDGE = 8  # at most
CROWDED_WAITS = 3  # timeouts. The hub's round may take that long, and a caller that has gone would ask for another
HUBS_ASKED = 3
MOST_HUBS_TRIED = 12
SMALL_RING = 32


class Hub(enum.IntEnum):
    BEST = 0
    TOP = 1
    NEWS = 2
    RECOVERY = 3
    COPIES = 4
    MEMBERS = 5
    SHARES = 6


class Duty:
    """Quorum rounds that the token's holder begins.

    On a full core they outlast its turn, and those of a dozen holders would run at once, each slowing the others. There
    a hub holds them, unless it is at that already. Nothing is lost by this, since each heartbeat asks again.
    """

    def __init__(
        self, ctx: Context, kind: type[Request[bool]], work: Callable[[], Coroutine[None, None, None]]
    ) -> None:
        self._ctx, self._kind, self._work = ctx, kind, work
        self._task: asyncio.Task[None] | None = None
        ctx.rpc.serve(kind, self._on_request)

    async def see_to(self) -> None:
        if not (self._ctx.health.is_crowded and await ask_hub(self._ctx, Hub.MEMBERS, self._kind(), 1.0, 2.0)):
            await self._work()

    def _on_request(self, request: Request[bool], sender: int) -> bool | None:
        if self._ctx.members.margin < 0:
            return None
        if self._task is None or self._task.done():
            self._task = self._ctx.spawn(self._work())
        return True


def usual_hub(ctx: Context, hub: Hub) -> int:
    return next(_trusted(ctx, hub), ctx.me)


async def ask_hub(ctx: Context, hub: Hub, request: Request[Reply], hedge_s: float, timeout_s: float) -> Reply | None:
    health, usual = ctx.health, usual_hub(ctx, hub)
    tries = round(timeout_s / max(RETRY_S, hedge_s / TRIES_PER_HEDGE)) if health.loss_s and not health.is_crowded else 1
    waits = CROWDED_WAITS if health.is_crowded else 1
    calls = (ctx.rpc.call(peer, request, timeout_s / tries, tries * waits) for peer in _in_turn(ctx, hub))

    def slack_s() -> float:
        if _minds_links(ctx, hub) and health.has_poor_link(usual):
            return 0.0
        is_hurried = hub in (Hub.BEST, Hub.TOP) and not health.is_crowded  # a client is waiting
        delay_s = (health.load_slack_for(usual) if is_hurried else health.slack_for(usual)) + health.loss_s
        return 4 * min(delay_s, health.prompt_s if hub == Hub.BEST else math.inf)

    replies = await first_successes(calls, 1, hedge_s, slack_s)
    return replies[0] if replies else None


def _minds_links(ctx: Context, hub: Hub) -> bool:
    return hub == Hub.BEST and ctx.members.size > SMALL_RING


def _in_turn(ctx: Context, hub: Hub) -> Iterator[int]:
    """The next is drawn when the last is slow. That one is then pinged, and counts as asked only if it answers."""
    members, health, peers = ctx.members, ctx.health, list(itertools.islice(_trusted(ctx, hub), MOST_HUBS_TRIED))

    def counts(peer: int) -> bool:
        is_prompt = not _minds_links(ctx, hub) or health.round_trip_s(peer) <= health.prompt_s
        return members.is_alive(peer) and peer not in members.suspects and is_prompt

    if health.is_crowded:
        yield from peers[: HUBS_ASKED - 1]
    elif members.size <= SMALL_RING:
        for peer in peers[:HUBS_ASKED] if ctx.me in peers[:HUBS_ASKED] else [*peers[: HUBS_ASKED - 1], ctx.me]:
            yield peer
            if hub == Hub.BEST:
                ctx.rpc.doubt(peer)
    else:
        for number, peer in enumerate(peers):
            if sum(map(counts, peers[:number])) < HUBS_ASKED - 1:
                yield peer
                ctx.rpc.doubt(peer)


def _trusted(ctx: Context, hub: Hub) -> Iterator[int]:
    members, key = ctx.members, hub * KEYS // len(Hub)
    doubted = () if ctx.health.is_crowded else members.suspects  # on a full core each would choose another hub
    return (peer for peer in members.widest_first(members.position_of(key.to_bytes(8))) if peer not in doubted)
