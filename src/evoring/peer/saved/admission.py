"""How many more evaluations the link can be expected to copy in time (P2).

A copy is as old as the transfer that brought it and the one under way together. So what the holders lack, and what the
evaluations under way will add to that, must cross the link in well under half of the 15 s.

Evaluations that begin at the link's pace also end at about that pace. Each therefore counts only until the link could
have carried its result, as in a leaky bucket, and long evaluations keep any number of evaluators busy.
"""

import math

from evoring.peer.copies.credit import Uplink
from evoring.peer.saved.manifest import Manifest, SavedState
from evoring.peer.waiting import now

BACKLOG_S = 4.0
LEAST_BACKLOG_BYTES = 1_000_000  # small batches measure the round trip, and hardly the link
KEPT_SHARE = 0.7  # of the earlier results' weight in the estimate, at each version with new ones


class Admission:
    def __init__(self, uplink: Uplink) -> None:
        self._uplink = uplink
        self._latest: SavedState | None = None
        self._lacking: dict[int, tuple[Manifest, int]] = {}  # by holder: its version, and the bytes that it lacks
        self._results = self._result_bytes = 0.0  # sums in which the earlier ones fade
        self._admitted = 0  # made or under way, when last asked
        self._in_the_bucket = 0.0
        self._asked_at = now()

    def note_version(self, state: SavedState) -> None:
        """An evaluation adds one candidate at most. The others are migrants, which come whatever this peer does."""
        before, self._latest = self._latest, state
        self._lacking = {}
        if before and (results := state.manifest.version.evaluations - before.manifest.version.evaluations) > 0:
            self._results = KEPT_SHARE * self._results + results
            largest = sorted(_sizes_gained(before.manifest, state))[-results:]
            self._result_bytes = KEPT_SHARE * self._result_bytes + sum(largest)

    def room(self, admitted: int, copies: dict[int, Manifest]) -> float:
        """`copies` has the version of each holder that must keep up."""
        bytes_per_s, each_bytes = self._uplink.bytes_per_s, len(copies) * self._result_bytes / max(self._results, 1)
        coming = admitted - (self._latest.manifest.version.evaluations if self._latest else 0)
        carried = (now() - self._asked_at) * bytes_per_s / each_bytes if each_bytes else 0.0
        filled = self._in_the_bucket + admitted - self._admitted - carried
        self._in_the_bucket = min(max(filled, 0.0), coming)
        self._admitted, self._asked_at = admitted, now()
        if not each_bytes:
            return math.inf
        backlog_bytes = sum(self._lacking_bytes(*each) for each in copies.items()) + self._in_the_bucket * each_bytes
        return (max(BACKLOG_S * bytes_per_s, LEAST_BACKLOG_BYTES) - backlog_bytes) // each_bytes + 1

    def _lacking_bytes(self, holder: int, copy: Manifest) -> int:
        if holder not in self._lacking or self._lacking[holder][0] is not copy:
            self._lacking[holder] = copy, sum(_sizes_gained(copy, self._latest)) if self._latest else 0
        return self._lacking[holder][1]


def _sizes_gained(base: Manifest, state: SavedState) -> list[int]:
    return [len(state.records[ref].body) for ref in state.manifest.changes_since(base).gained]
