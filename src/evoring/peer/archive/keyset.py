"""Sets of keys, at 8 bytes a key. A *key* is the first 8 bytes of an id: its place on the ring."""

import bisect
import math
from array import array
from collections.abc import Iterable, Mapping, Sequence

from evoring.peer.membership.config import KEYS, Span

Fingerprint = tuple[int, int]  # of some keys: their number and their sum. Keys are hashes, so the sum is one too
Scores = dict[int, float]  # by key
UNKNOWN = -math.inf  # the score of a key that was stored without one


def key_of(id: bytes) -> int:
    return int.from_bytes(id[:8])


def fingerprint(keys: Sequence[int]) -> Fingerprint:
    return len(keys), sum(keys) % KEYS


class KeySet:
    def __init__(self, keys: Iterable[int] = ()) -> None:
        self._keys = array("Q", sorted(set(keys)))
        self.fingerprint = fingerprint(self._keys)

    def __len__(self) -> int:
        return len(self._keys)

    def __contains__(self, key: int) -> bool:
        at = bisect.bisect_left(self._keys, key)
        return at < len(self._keys) and self._keys[at] == key

    def within(self, span: Span) -> Sequence[int]:
        return self._part(self._keys, span)

    def _part(self, column: "array[int]", span: Span) -> "array[int]":
        """Clockwise. A span that ends where it begins is the whole ring."""
        first, end = (bisect.bisect_left(self._keys, key) for key in span)
        return column[first:end] if span[0] < span[1] else column[first:] + column[:end]


class ScoredKeys(KeySet):
    """Keys are only added, and their scores only rise. Its own fingerprint covers both."""

    def __init__(self) -> None:
        super().__init__()
        self._scores = array("Q")  # the bits of each float, so that they can be summed exactly

    def covers(self, key: int, score: float) -> bool:
        """Whether it has the key, with at least this score."""
        at = bisect.bisect_left(self._keys, key)
        return at < len(self._keys) and self._keys[at] == key and _floats(self._scores[at : at + 1])[0] >= score

    def score_of(self, key: int) -> float:
        at = bisect.bisect_left(self._keys, key)
        return _floats(self._scores[at : at + 1])[0] if key in self else UNKNOWN

    def scores_within(self, span: Span) -> Scores:
        return dict(zip(self.within(span), _floats(self._part(self._scores, span)), strict=True))

    def fingerprint_within(self, span: Span) -> Fingerprint:
        count, total = fingerprint(self.within(span))
        return count, (total + sum(self._part(self._scores, span))) % KEYS

    def add(self, scores: Mapping[int, float]) -> Scores:
        """Gives those that were new, or have risen."""
        if not self._keys:  # a start loads them all
            self._keys = array("Q", sorted(scores))
            self._scores = _bits(map(scores.__getitem__, self._keys))
            self.fingerprint = self.fingerprint_within((0, 0))
            return dict(scores)
        if not (news := {key: scores[key] for key in sorted(scores) if not self.covers(key, scores[key])}):
            return news
        keys, bits, done, total = array("Q"), array("Q"), 0, self.fingerprint[1]
        for key, score in zip(news, _bits(news.values()), strict=True):
            at = bisect.bisect_left(self._keys, key, done)
            keys += self._keys[done:at]
            bits += self._scores[done:at]
            keys.append(key)
            bits.append(score)
            done = at + (at < len(self._keys) and self._keys[at] == key)
            total += score + (key if done == at else -self._scores[at])
        self._keys, self._scores = keys + self._keys[done:], bits + self._scores[done:]
        self.fingerprint = len(self._keys), total % KEYS
        return news


def _bits(scores: Iterable[float]) -> "array[int]":
    return array("Q", array("d", (each + 0.0 for each in scores)).tobytes())  # -0.0 equals 0.0, but has other bits


def _floats(bits: "array[int]") -> "array[float]":
    return array("d", bits.tobytes())
