"""Which peers hold a segment of the key space: its usual owner and the next ones, or live peers that stand in."""

import functools
import itertools
import math
from collections import Counter, defaultdict
from collections.abc import Callable, Container, Hashable, Iterator

FALLBACKS = 6
LOOK_AHEAD = 2  # peers beyond the usual holders, among which other hosts are preferred
MAX_SHARES = 3  # no peer holds more than this many times an equal share
ALWAYS_ROOM_FOR = 6  # segments: enough for a fifth of the peers to hold the second of 2 copies


@functools.cache
def positions(peers: int) -> list[int]:
    """Each peer's position. A stride near the golden section keeps any run of ids, such as a host's, far apart."""
    stride = next(s for s in itertools.count(max(1, round(peers * 0.382))) if math.gcd(s, peers) == 1)
    return [peer * stride % peers for peer in range(peers)]


@functools.cache
def ring_order(peers: int) -> list[int]:
    """The peers, clockwise."""
    return sorted(range(peers), key=positions(peers).__getitem__)


def hosts_first(peers: list[int], host_of: Callable[[int], Hashable]) -> list[int]:
    """The first peer of each host, and then the others."""
    first: dict[Hashable, int] = {}
    for peer in peers:
        first.setdefault(host_of(peer), peer)
    return list(dict.fromkeys([*first.values(), *peers]))


def distant_holders(ring: list[int], host_of: Callable[[int], str], copies: int) -> dict[int, int]:
    """For each peer whose look-ahead shows no other host: the next peer clockwise on another host that has room.

    Some go without only if one host has nearly all the peers, for the few others could not hold a copy of everything.
    """
    twice, width = ring * 2, min(copies + LOOK_AHEAD, len(ring))
    nearby = [hosts_first(twice[at : at + width], host_of) for at in range(len(ring))]
    load = Counter(peer for peers in nearby for peer in peers[:copies])
    waiting: defaultdict[str, list[int]] = defaultdict(list)
    chosen, most = {}, max(MAX_SHARES * copies - 1, ALWAYS_ROOM_FOR)
    for at, peer in enumerate(twice):
        if at < len(ring) and len(set(map(host_of, nearby[at]))) == 1:
            waiting[host_of(peer)].append(peer)
        for host, peers in waiting.items():
            while peers and host != host_of(peer) and load[peer] < most:
                chosen[peers.pop()] = peer
                load[peer] += 1
    return chosen


def with_fallbacks(peers: Iterator[int], count: int, refusing: Container[int]) -> list[int]:
    """The first `count`, and one more for each whose disk refuses. Those stay, so that their recovery is noticed."""
    chosen: list[int] = []
    for peer in peers:
        chosen.append(peer)
        if sum(each not in refusing for each in chosen) == count or len(chosen) == count + FALLBACKS:
            break
    return chosen
