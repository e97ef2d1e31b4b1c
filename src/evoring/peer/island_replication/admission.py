"""How many more evaluations the link can be expected to copy in time (P2).

A copy is as old as the transfer that brought it and the one under way together. So what the holders lack, and what the
evaluations under way will add to that, must cross the link in well under half of the 15 s.

Evaluations that begin at the link's pace also end at about that pace. Each therefore counts only until the link could
have carried its result, as in a leaky bucket, and long evaluations keep any number of evaluators busy.
What the holders lack now does not count, as far as half of the link can carry it, beside the results under way, before
an evaluation that begins now has ended.

Until some results have had a copy, the link's speed is a guess, and only the least backlog is allowed.
"""

import itertools
import math

from evoring.peer.island_replication.manifest import Manifest, SavedState
from evoring.peer.replication.scheduler import Scheduler
from evoring.peer.waiting import now

BACKLOG_S = 4.0
LEAST_BACKLOG_BYTES = 1_000_000  # small batches measure the round trip, and hardly the link
KEPT_SHARE = 0.7  # of the earlier results' weight in the estimate, at each version with new ones


class Admission:
    is_proven = False  # the link's speed, by a copy of some results

    def __init__(self, uplink: Scheduler) -> None:
        self._uplink = uplink
        self._latest: SavedState | None = None
        self._gained: dict[bytes, tuple[int, int]] = {}  # by ref, oldest first: the step that brought it, and its size
        self._lacking: dict[int, int] = {}  # in bytes, by the step of a copy, until the next version
        self._results = self._result_bytes = 0.0  # sums in which the earlier ones fade
        self._admitted = 0  # made or under way, when last asked
        self._in_the_bucket = 0.0
        self._asked_at = now()

    @property
    def result_bytes(self) -> float:
        """What an evaluation has lately added."""
        return self._result_bytes / max(self._results, 1)

    def note_version(self, state: SavedState) -> None:
        """An evaluation adds one candidate at most. The others are migrants, which come whatever this peer does."""
        before, self._latest, self._lacking = self._latest, state, {}
        if before is None:
            return
        version, changes = state.manifest.version, state.manifest.changes_since(before.manifest)
        for ref in changes.lost | changes.gained:
            self._gained.pop(ref, None)
        sizes = {ref: len(state.records[ref].body) for ref in changes.gained}
        if owed := set(state.manifest.head.bundles):
            sizes |= {ref: state.records[ref].size for ref in sizes if state.records[ref].bundle in owed}
        self._gained |= {ref: (version.step, size) for ref, size in sizes.items()}
        if (results := version.evaluations - before.manifest.version.evaluations) > 0:
            self._results = KEPT_SHARE * self._results + results
            self._result_bytes = KEPT_SHARE * self._result_bytes + sum(sorted(sizes.values())[-results:])

    def expect(self, result_bytes: float) -> None:
        self._results, self._result_bytes = 1.0, result_bytes

    def room(self, admitted: int, copies: dict[int, Manifest], evaluation_s: float) -> float:
        """`copies` has the version of each holder that must keep up."""
        bytes_per_s, each_bytes = self._uplink.bytes_per_s, len(copies) * self.result_bytes
        carried = (now() - self._asked_at) * bytes_per_s / each_bytes if each_bytes else 0.0
        filled = self._in_the_bucket + admitted - self._admitted - carried
        self._in_the_bucket = min(max(filled, 0.0), self.coming(admitted))
        self._admitted, self._asked_at = admitted, now()
        if not each_bytes:
            return math.inf
        spare_bytes = max(0.0, (evaluation_s - BACKLOG_S) * bytes_per_s / 2 - self.coming(admitted) * each_bytes)
        lacking_bytes = max(0.0, sum(map(self._lacking_bytes, copies.values())) - spare_bytes * self.is_proven)
        backlog_bytes = lacking_bytes + self._in_the_bucket * each_bytes
        return (max(BACKLOG_S * bytes_per_s * self.is_proven, LEAST_BACKLOG_BYTES) - backlog_bytes) // each_bytes + 1

    def coming(self, admitted: int) -> int:
        return admitted - (self._latest.manifest.version.evaluations if self._latest else 0)

    def _lacking_bytes(self, copy: Manifest) -> int:
        if (copied := copy.version.step) not in self._lacking:
            later = itertools.takewhile(lambda each: each[0] > copied, reversed(self._gained.values()))
            self._lacking[copied] = sum([size_bytes for _, size_bytes in later])
        return self._lacking[copied]
