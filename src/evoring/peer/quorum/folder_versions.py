"""How an old peer's folder compares with the copies of its islands in other folders. Part of `imports`.

A folder is *stale* if a copy has more of its peer's work: the disk was full, say. It is *abandoned* if a copy also
comes from a later start that did not resume, and so may have run in another folder. That one holds entries too, and is
owed in its place. A later start that resumed shows only that the folder is a backup.
"""

from collections.abc import Mapping
from typing import NamedTuple

from evoring.peer.membership import peerset
from evoring.peer.membership.peerset import PeerSet
from evoring.peer.rpc.calls import Message


class Version(NamedTuple):
    started: int = 0  # Unix seconds, of the latest start that the islands descend from
    evaluations: int = 0
    losses: int = 0  # starts that did not resume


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
        kept = self._later_starts()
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
        """The owners of abandoned folders, each with the start that a folder must have to settle it."""
        read = dict(self.read)
        return {id: at for id, at in self._later_starts().items() if read.get(id, Version()).started < at}

    def _later_starts(self) -> dict[int, int]:
        """A folder without islands is damaged, and shows nothing."""
        copies = dict(self.copies)
        pairs = ((id, own, copies.get(id, own)) for id, own in self.own if any(own))
        return {id: copy.started for id, own, copy in pairs if own.started < copy.started and own.losses < copy.losses}
