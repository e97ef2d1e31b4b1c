"""What an index has gained lately, so that two which were equal a while ago exchange only that.

An index only grows, but for what has ceased to lead. So a peer that once had some digest still has all that matters of
that index, and lacks at most what the other has added since it had the same digest.
"""

import itertools
from collections import deque
from collections.abc import Iterable

IDS_KEPT = 20_000
DIGESTS_KEPT = 1024
SHARED_KEPT = 32


class IndexLog:
    def __init__(self) -> None:
        self.shared: deque[int] = deque(maxlen=SHARED_KEPT)  # digests of this index that others have had too
        self._ids: deque[bytes] = deque(maxlen=IDS_KEPT)
        self._count = 0  # of all the ids that were ever added
        self._counts: dict[int, int] = {}  # by digest, oldest first

    def note_change(self, digest: int, added: Iterable[bytes] = ()) -> None:
        for id in added:
            self._ids.append(id)
            self._count += 1
        self._counts.pop(digest, None)
        self._counts[digest] = self._count
        if len(self._counts) > DIGESTS_KEPT:
            del self._counts[next(iter(self._counts))]

    def note_shared(self, digest: int) -> None:
        if digest not in self.shared:
            self.shared.append(digest)

    def since(self, digests: Iterable[int]) -> set[bytes] | None:
        """The ids that were added after the latest of these. None if that is not known."""
        counts = [self._counts[digest] for digest in digests if digest in self._counts]
        if not counts or self._count - max(counts) > len(self._ids):
            return None
        return set(itertools.islice(reversed(self._ids), self._count - max(counts)))
