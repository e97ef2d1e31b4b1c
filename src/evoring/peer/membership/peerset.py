"""Sets of peers as bit masks: an int in memory, bytes on the wire. A union never counts a peer twice.

Ids are never reused, so they can grow far beyond the size of the ring. A sparse set is therefore packed as a zero byte
and its ids.
"""

from collections.abc import Iterable

_ID_BYTES = 3


def pack(mask: int) -> bytes:
    size = (mask.bit_length() + 7) // 8
    if size > 1 + _ID_BYTES * mask.bit_count():
        return b"\0" + b"".join(peer.to_bytes(_ID_BYTES) for peer in ids(mask))
    return mask.to_bytes(size)


def unpack(packed: bytes) -> int:
    if packed[:1] == b"\0":
        return of(int.from_bytes(packed[at : at + _ID_BYTES]) for at in range(1, len(packed), _ID_BYTES))
    return int.from_bytes(packed)


def union(packed: Iterable[bytes]) -> bytes:
    mask = 0
    for each in filter(None, packed):
        mask |= unpack(each)
    return pack(mask)


def has(mask: int, peer: int) -> bool:
    return peer >= 0 and bool(mask >> peer & 1)


def ids(mask: int) -> list[int]:
    found = []
    while mask:
        found.append(peer := mask.bit_length() - 1)
        mask ^= 1 << peer
    return found[::-1]


def of(peers: Iterable[int]) -> int:
    """`peers` must be distinct."""
    return sum(1 << peer for peer in peers)


def is_majority(peers: int, electorates: Iterable[int]) -> bool:
    """Of each of these sets. An exact half is too few."""
    return all(2 * (peers & voters).bit_count() > voters.bit_count() for voters in electorates)
