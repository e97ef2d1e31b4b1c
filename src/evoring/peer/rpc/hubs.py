"""Work that is cheaper done once for many is sent to the owner of a fixed key, its hub.

A hub has no authority and no state that matters. If it is slow the next peers are asked. Only in a small ring does the
caller at last do the work itself: in a large one, all callers doing so would turn a slow hub into a swamped ring.
"""

import enum
import itertools
import math
from collections.abc import Iterator

from evoring.peer.context import Context
from evoring.peer.membership.config import KEYS
from evoring.peer.rpc.calls import Reply, Request
from evoring.peer.waiting import first_successes

RETRY_S = 0.2  # where packets are lost. Asking the same hub again starts no more work, as a hedge would
HUBS_ASKED = 3
MOST_HUBS_TRIED = 12
SMALL_RING = 32
READERS_SLACK_S = 1.0


class Hub(enum.IntEnum):
    BEST = 0
    TOP = 1
    NEWS = 2
    RECOVERY = 3
    COPIES = 4
    MEMBERS = 5
    SHARES = 6


async def ask_hub(ctx: Context, hub: Hub, request: Request[Reply], hedge_s: float, timeout_s: float) -> Reply | None:
    health = ctx.health
    tries = round(timeout_s / RETRY_S) if health.loss_s and not health.is_overloaded else 1
    calls = (ctx.rpc.call(peer, request, timeout_s / tries, tries) for peer in _in_turn(ctx, hub))

    def slack_s() -> float:
        """Poor links to half of the others look like load. So clients of a small ring wait only for a real overload."""
        is_urgent = hub == Hub.BEST and ctx.members.size <= SMALL_RING and not health.is_overloaded
        return min(4 * (health.slack_s + health.loss_s), READERS_SLACK_S if is_urgent else math.inf)

    replies = await first_successes(calls, 1, hedge_s, slack_s)
    return replies[0] if replies else None


def _in_turn(ctx: Context, hub: Hub) -> Iterator[int]:
    """The next is drawn when the last is slow. That one is then pinged, and counts as asked only if it answers."""
    members, peers = ctx.members, list(itertools.islice(_trusted(ctx, hub), MOST_HUBS_TRIED))
    if ctx.health.is_overloaded:
        yield from peers[: HUBS_ASKED - 1]
    elif members.size <= SMALL_RING:
        yield from peers[:HUBS_ASKED] if ctx.me in peers[:HUBS_ASKED] else [*peers[: HUBS_ASKED - 1], ctx.me]
    else:
        for number, peer in enumerate(peers):
            if sum(members.is_alive(each) and each not in members.suspects for each in peers[:number]) < HUBS_ASKED - 1:
                yield peer
                ctx.rpc.doubt(peer)


def _trusted(ctx: Context, hub: Hub) -> Iterator[int]:
    members, key = ctx.members, hub * KEYS // len(Hub)
    return (peer for peer in members.staying(members.position_of(key.to_bytes(8))) if peer not in members.suspects)
