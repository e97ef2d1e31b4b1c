"""How this peer's entries stand to its index: which leaders it holds, and which entries the index lacks.

Every poll asks for both. A peer may hold 100,000 leaders, and to look at each would stop its loop for long enough to
pass for a crash. So only those are looked at that have changed since, here or there.
"""

import bisect

from evoring.peer.archive.index import Index
from evoring.peer.archive.store import ArchiveStore, Label, Rank
from evoring.peer.storage.leaders import LOWEST


class Holdings:
    def __init__(self, index: Index, archive: ArchiveStore) -> None:
        self._index = index
        self._archive = archive
        self._changed: set[bytes] = set()
        self._unindexed: dict[bytes, Label] = {}
        self._floor = LOWEST
        index.listeners.append(self._changed.add)
        archive.listeners.append(self._changed.add)

    def compare(self, floor: Rank) -> tuple[int, list[Label]]:
        """A bit for each leader in the index, set if it is here. And the settled entries that are news, worst first."""
        if floor < self._floor:  # it was a fork's
            self._changed.update(label.id for label in self._archive.ranking)
        self._floor = floor
        for id in self._changed:
            self._look_at(id)
        misnamed = [id for id in sorted(self._changed) if not self._archive.follow_the_name(id)]
        self._changed.clear()
        self._changed.update(misnamed)
        outdone = [label for label in self._unindexed.values() if not self._index.would_keep(label)]
        for label in outdone:
            del self._unindexed[label.id]
        self._archive.follow_the_elites(outdone)
        return int(self._index.is_held or b"0", 2), self._archive.settled(sorted(self._unindexed.values()))

    def _look_at(self, id: bytes) -> None:
        own, known = self._archive.label(id), self._index.get(id)
        if known:
            is_repeat = known.is_a_repeat_beside(own) and self._archive.label(known.as_repeat().id)
            digit = "1" if is_repeat or (own and known.score <= own.score and known.traits == own.traits) else "0"
            self._index.is_held[bisect.bisect_left(self._index.labels, known)] = ord(digit)
        if own and self._index.is_news(own):
            self._unindexed[id] = own
        else:
            self._unindexed.pop(id, None)
