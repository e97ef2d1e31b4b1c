"""Reads a segment's entries before this peer confirms them to one that is about to give up its own (P1).

A label does not show that its entry can still be read. That matters where so few copies will remain that repair could
not mend one from another.
"""

import itertools
import math

from evoring.peer.archive.store import SCRUB_BATCH, ArchiveStore
from evoring.peer.membership.config import Span
from evoring.peer.waiting import now

READ_TURN_S = 1.0
READ_HOLDS_S = 30.0  # after the last request


class ReadBack:
    def __init__(self, archive: ArchiveStore) -> None:
        self._archive = archive
        self._read: set[bytes] = set()
        self._asked_at = -math.inf

    async def has_read(self, span: Span) -> bool:
        """Reads on for one turn. What is damaged is then no longer in the segment."""
        if now() - self._asked_at > READ_HOLDS_S:
            self._read = set()
        self._asked_at = began = now()
        segment = self._archive.segments.get(span)
        unread = (id for id in list(segment.entries if segment else ()) if id not in self._read)
        while batch := list(itertools.islice(unread, SCRUB_BATCH)):
            if now() - began > READ_TURN_S:
                return False
            await self._archive.get(batch)
            self._read.update(batch)
        return True
