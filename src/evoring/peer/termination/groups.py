"""Cuts the members into the groups whose peers keep each other's rows of progress.

A peer's group follows from a hash of its id, so the peers of one machine or zone are spread over all groups, and a join
or a leave moves nobody else. The number of groups is a power of two. When it doubles, each group splits in two, and
every peer already has the rows of its new group.
"""

import functools
import hashlib

from evoring.peer.membership import peerset
from evoring.peer.membership.peerset import PeerSet

GROUP_PEERS = 32  # the mean size of a group is between half of this and this


@functools.lru_cache(maxsize=8192)
def _hashed(peer: int) -> int:
    return int.from_bytes(hashlib.blake2b(peer.to_bytes(4, signed=True), digest_size=2).digest())


def index_of(peer: int, groups: int) -> int:
    return _hashed(peer) % groups


def groups_of(members: PeerSet) -> tuple[PeerSet, ...]:
    return cut(members, 1 << (max(0, len(members) - 1) // GROUP_PEERS).bit_length())


@functools.lru_cache(maxsize=8)
def cut(members: PeerSet, count: int) -> tuple[PeerSet, ...]:
    groups: list[list[int]] = [[] for _ in range(count)]
    for peer in members:
        groups[index_of(peer, count)].append(peer)
    return tuple(map(peerset.of, groups))
