"""Sets of peers as bit masks: an int in memory, bytes on the wire. A union never counts a peer twice."""

from collections.abc import Iterable


def pack(mask: int) -> bytes:
    return mask.to_bytes((mask.bit_length() + 7) // 8)


def unpack(packed: bytes) -> int:
    return int.from_bytes(packed)


def union(packed: Iterable[bytes]) -> bytes:
    mask = 0
    for each in packed:
        mask |= int.from_bytes(each)
    return pack(mask)


def everyone(peers: int) -> int:
    return (1 << peers) - 1


def has(mask: int, peer: int) -> bool:
    return bool(mask >> peer & 1)


def ids(mask: int) -> list[int]:
    return [peer for peer, bit in enumerate(reversed(f"{mask:b}")) if bit == "1"]


def of(peers: Iterable[int]) -> int:
    """`peers` must be distinct."""
    return sum(1 << peer for peer in peers)
