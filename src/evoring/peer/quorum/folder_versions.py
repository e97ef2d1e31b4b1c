"""How an old peer's folder compares with the copies of its islands in other folders. Part of `imports`.

A folder is *stale* if a copy has more of its peer's work: the disk was full, say. It is *abandoned* if a copy comes
from a later move of its id (`saved/residence.py`), whichever of the two was started last. The folder that it moved
to holds entries too, and is owed in its place.
"""

from collections.abc import Mapping
from typing import NamedTuple

from evoring.peer.membership import peerset
from evoring.peer.membership.peerset import PeerSet
from evoring.peer.rpc.calls import Message


class Version(NamedTuple):
    moved_in: int = 0
    started: int = 0  # Unix seconds, of the latest start that the islands descend from
    evaluations: int = 0


ByOwner = tuple[tuple[int, Version], ...]


class FolderVersions(Message, frozen=True):
    own: ByOwner = ()  # the oldest folder of each that has been opened
    copies: ByOwner = ()  # the newest
    read: ByOwner = ()  # the newest that has been read to its end

    def merge(self, other: "FolderVersions") -> "FolderVersions":
        own = dict(sorted(self.own + other.own, reverse=True))
        copies, read = dict(sorted(self.copies + other.copies)), dict(sorted(self.read + other.read))
        return FolderVersions(tuple(own.items()), tuple(copies.items()), tuple(read.items()))

    def of_the_abandoned(self) -> "FolderVersions":
        """All that matters once every folder has been read."""
        kept = self._later_moves()
        own, copies, read = (
            tuple(each for each in table if each[0] in kept) for table in (self.own, self.copies, self.read)
        )
        return FolderVersions(own, copies, read)

    @property
    def stale(self) -> PeerSet:
        copies = dict(self.copies)
        pairs = ((owner, own, copies.get(owner, own)) for owner, own in self.own)
        return peerset.of(owner for owner, own, copy in pairs if copy > own or copy.evaluations > own.evaluations)

    @property
    def awaited(self) -> Mapping[int, int]:
        """The owners of abandoned folders, each with the move that a folder must have to settle it."""
        read = dict(self.read)
        return {id: at for id, at in self._later_moves().items() if read.get(id, Version()).moved_in < at}

    def _later_moves(self) -> dict[int, int]:
        """A folder without islands is damaged, and shows nothing."""
        copies = dict(self.copies)
        pairs = ((id, own, copies.get(id, own)) for id, own in self.own if any(own))
        return {id: copy.moved_in for id, own, copy in pairs if own.moved_in < copy.moved_in}
