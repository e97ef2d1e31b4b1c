"""Work that is cheaper done once for many is sent to the owner of a fixed key, its hub.

A hub has no authority and no state that matters. If it is slow the next peer is asked, and at last the caller
does the work itself.
"""

import enum
import itertools
from collections.abc import Iterator

from evoring.peer.context import Context
from evoring.peer.ring.rpc import Reply, Request
from evoring.peer.waiting import first_successes


class Hub(enum.IntEnum):
    BEST = 0
    TOP = 1
    NEWS = 2
    CATCH_UP = 3
    COPIES = 4


def hub_of(ctx: Context, hub: Hub) -> int:
    return next(_trusted(ctx, hub), ctx.me)


async def ask_hub(ctx: Context, hub: Hub, request: Request[Reply], hedge_s: float, timeout_s: float) -> Reply | None:
    peers = dict.fromkeys([*itertools.islice(_trusted(ctx, hub), 2), ctx.me])
    replies = await first_successes((ctx.rpc.call(peer, request, timeout_s) for peer in peers), 1, hedge_s)
    return replies[0] if replies else None


def _trusted(ctx: Context, hub: Hub) -> Iterator[int]:
    members = ctx.members
    return (peer for peer in members.clockwise(hub * members.size // len(Hub)) if peer not in members.suspects)
