"""Work that is cheaper done once for many is sent to the owner of a fixed key, its hub.

A hub has no authority and no state that matters. If it is slow the next peers are asked. Only in a small ring does the
caller at last do the work itself: in a large one, all callers doing so would turn a slow hub into a swamped ring.
"""

import enum
import itertools
from collections.abc import Iterator

from evoring.peer.context import Context
from evoring.peer.rpc.calls import Reply, Request
from evoring.peer.waiting import first_successes

HUBS_ASKED = 3
SMALL_RING = 32


class Hub(enum.IntEnum):
    BEST = 0
    TOP = 1
    NEWS = 2
    RECOVERY = 3
    COPIES = 4
    MEMBERS = 5


def hub_of(ctx: Context, hub: Hub) -> int:
    return next(_trusted(ctx, hub), ctx.me)


async def ask_hub(ctx: Context, hub: Hub, request: Request[Reply], hedge_s: float, timeout_s: float) -> Reply | None:
    health = ctx.health
    peers = list(itertools.islice(_trusted(ctx, hub), HUBS_ASKED - health.is_overloaded))
    if ctx.me not in peers and ctx.members.size <= SMALL_RING and not health.is_overloaded:
        peers[-1:] = [ctx.me]
    tries = 1 if health.is_overloaded else health.tries(1)
    calls = (ctx.rpc.call(peer, request, timeout_s / tries, tries) for peer in peers)
    replies = await first_successes(calls, 1, hedge_s + 4 * health.slack_s)
    return replies[0] if replies else None


def _trusted(ctx: Context, hub: Hub) -> Iterator[int]:
    members = ctx.members
    return (peer for peer in members.staying(hub * members.size // len(Hub)) if peer not in members.suspects)
