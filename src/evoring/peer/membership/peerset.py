"""Sets of peers. Ids are never reused, so they can grow far beyond the size of the ring.

A set is therefore a bit mask for each block of ids that it has members in. Its size and speed follow its members, and
not the ids that were ever given. On the wire and on disk it is *packed*, and equal sets pack to equal bytes.
"""

import functools
import struct
from collections.abc import Iterable, Iterator

_BLOCK_IDS = 1024
_ID_BYTES = 3
_LISTED = b"\0"  # and then each id
_BLOCKS = b"\0\xff"  # and then each block
_BLOCK = struct.Struct(f">H{_BLOCK_IDS // 8}s")


class PeerSet:
    """Immutable, and iterated in order."""

    __slots__ = ("_masks",)

    def __init__(self, masks: dict[int, int]) -> None:
        self._masks = masks  # by block; none is 0

    def __contains__(self, peer: int) -> bool:
        return bool(self._masks.get(peer // _BLOCK_IDS, 0) >> peer % _BLOCK_IDS & 1)

    def __iter__(self) -> Iterator[int]:
        for block, mask in sorted(self._masks.items()):
            while mask:
                yield block * _BLOCK_IDS + (mask & -mask).bit_length() - 1
                mask &= mask - 1

    def __len__(self) -> int:
        return sum(map(int.bit_count, self._masks.values()))

    def __bool__(self) -> bool:
        return bool(self._masks)

    def __and__(self, other: "PeerSet") -> "PeerSet":
        return PeerSet({at: both for at, mask in self._masks.items() if (both := mask & other._masks.get(at, 0))})

    def __sub__(self, other: "PeerSet") -> "PeerSet":
        return PeerSet({at: rest for at, mask in self._masks.items() if (rest := mask & ~other._masks.get(at, 0))})

    def __or__(self, other: "PeerSet") -> "PeerSet":
        return PeerSet(self._masks | {at: mask | self._masks.get(at, 0) for at, mask in other._masks.items()})

    def __xor__(self, other: "PeerSet") -> "PeerSet":
        return self - other | other - self

    def __eq__(self, other: object) -> bool:
        return isinstance(other, PeerSet) and self._masks == other._masks

    def __hash__(self) -> int:
        return sum(self._masks.values())

    def __repr__(self) -> str:
        return f"peerset.of({list(self)})"


NOBODY = PeerSet({})


def of(peers: Iterable[int]) -> PeerSet:
    masks: dict[int, int] = {}
    for peer in peers:
        masks[peer // _BLOCK_IDS] = masks.get(peer // _BLOCK_IDS, 0) | 1 << peer % _BLOCK_IDS
    return PeerSet(masks)


def pack(peers: PeerSet) -> bytes:
    """In whichever form is shortest. A ring's first ids are a plain mask."""
    masks, listed_bytes = peers._masks, 1 + _ID_BYTES * len(peers)
    if masks.keys() <= {0} and (size := (masks.get(0, 0).bit_length() + 7) // 8) <= listed_bytes:
        return masks.get(0, 0).to_bytes(size)
    if listed_bytes <= _BLOCK.size * len(masks):
        return _LISTED + b"".join(peer.to_bytes(_ID_BYTES) for peer in peers)
    return _BLOCKS + b"".join(_BLOCK.pack(at, masks[at].to_bytes(_BLOCK_IDS // 8)) for at in sorted(masks))


@functools.lru_cache(maxsize=256)
def unpack(packed: bytes) -> PeerSet:
    if packed.startswith(_BLOCKS):
        return PeerSet({at: int.from_bytes(mask) for at, mask in _BLOCK.iter_unpack(packed[len(_BLOCKS) :])})
    if packed.startswith(_LISTED):
        return of(int.from_bytes(packed[at : at + _ID_BYTES]) for at in range(1, len(packed), _ID_BYTES))
    whole = int.from_bytes(packed)  # a plain mask, of any length
    blocks = range(0, whole.bit_length(), _BLOCK_IDS)
    return PeerSet({at // _BLOCK_IDS: mask for at in blocks if (mask := whole >> at & (1 << _BLOCK_IDS) - 1)})


def union(packed: Iterable[bytes]) -> bytes:
    if len(parts := set(packed) - {b""}) < 2:
        return b"".join(parts)
    peers = NOBODY
    for part in parts:
        peers |= unpack(part)
    return pack(peers)


def is_majority(peers: PeerSet, electorates: Iterable[PeerSet]) -> bool:
    """Of each of these sets. An exact half is too few."""
    return all(2 * len(peers & voters) > len(voters) for voters in electorates)
