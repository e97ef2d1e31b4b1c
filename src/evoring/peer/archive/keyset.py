"""A set of keys that only grows, at 8 bytes a key. A *key* is the first 8 bytes of an id: its place on the ring."""

import bisect
from array import array
from collections.abc import Iterable, Sequence

from evoring.peer.membership.config import KEYS, Span

Fingerprint = tuple[int, int]  # of some keys: their number and their sum. Keys are hashes, so the sum is one too


def key_of(id: bytes) -> int:
    return int.from_bytes(id[:8])


def fingerprint(keys: Sequence[int]) -> Fingerprint:
    return len(keys), sum(keys) % KEYS


class KeySet:
    def __init__(self, keys: Iterable[int] = ()) -> None:
        self._keys = array("Q")
        self.fingerprint: Fingerprint = 0, 0
        self.add(keys)

    def __len__(self) -> int:
        return len(self._keys)

    def __contains__(self, key: int) -> bool:
        at = bisect.bisect_left(self._keys, key)
        return at < len(self._keys) and self._keys[at] == key

    def within(self, span: Span) -> Sequence[int]:
        """Clockwise. A span that ends where it begins is the whole ring."""
        first, end = (bisect.bisect_left(self._keys, key) for key in span)
        return self._keys[first:end] if span[0] < span[1] else self._keys[first:] + self._keys[:end]

    def add(self, keys: Iterable[int]) -> list[int]:
        """Gives those that were new."""
        if not self._keys:  # a start loads them all
            new = sorted(set(keys))
            self._keys = array("Q", new)
        elif new := sorted({key for key in keys if key not in self}):
            merged, done = array("Q"), 0
            for key in new:
                merged += self._keys[done : (done := bisect.bisect(self._keys, key, done))]
                merged.append(key)
            self._keys = merged + self._keys[done:]
        self.fingerprint = len(self._keys), (self.fingerprint[1] + sum(new)) % KEYS
        return new
