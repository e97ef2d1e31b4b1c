"""Where peers and keys sit on the ring. It depends on the size of the roster alone.

The key space is cut into one equal segment for each position. A segment's usual owner is the peer at that
position; while it is down, the next live peer clockwise stands in.
"""

import functools
import itertools
import math
from collections.abc import Container, Iterator

STAND_INS = 6


@functools.cache
def positions(peers: int) -> list[int]:
    """Each peer's position. A stride near the golden section keeps any run of ids, such as a host's, far apart."""
    stride = next(s for s in itertools.count(max(1, round(peers * 0.382))) if math.gcd(s, peers) == 1)
    return [peer * stride % peers for peer in range(peers)]


@functools.cache
def ring_order(peers: int) -> list[int]:
    """The peers, clockwise."""
    return sorted(range(peers), key=positions(peers).__getitem__)


def segment_of(id: bytes, peers: int) -> int:
    return int.from_bytes(id[:8]) * peers >> 64


def with_stand_ins(peers: Iterator[int], count: int, refusing: Container[int]) -> list[int]:
    """The first `count`, and one more for each whose disk refuses. Those stay, so that their recovery is noticed."""
    chosen: list[int] = []
    for peer in peers:
        chosen.append(peer)
        if sum(each not in refusing for each in chosen) == count or len(chosen) == count + STAND_INS:
            break
    return chosen


def majority(peers: int) -> int:
    """Of the whole roster, so an exact half is too few."""
    return peers // 2 + 1
