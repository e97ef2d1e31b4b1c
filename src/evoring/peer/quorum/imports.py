"""What a fork owes the old run. It is part of the run state, so it outlasts the peers and the folders.

A fork owes the folder of every old member, and every other old folder that a peer has seen. It learns who the members
were from the first folder that it opens. A folder is owed until a peer has read all of it or an operator gives it up,
so one that is missing never passes for one that is done. If an old peer's folder is damaged, given up, or older than a
copy of its islands, the folders that hold such copies are owed again, until one of those has been imported.

Whether old scores hold is one question for the whole ring. A sample from any folder that scores differently answers it.
"""

from evoring.model.search import Fork
from evoring.peer.membership import peerset
from evoring.peer.membership.peerset import PeerSet
from evoring.peer.quorum.folder_versions import FolderVersions
from evoring.peer.rpc.calls import Message


class Imports(Message, frozen=True):
    """The sets are of the old run's ids."""

    members: tuple[int, bytes] = (0, b"")  # with their epoch: the latest that a folder has named
    seen: bytes = b""
    read: bytes = b""
    damaged: bytes = b""  # or stale, so the copies of their islands are imported too
    copies: tuple[tuple[int, int], ...] = ()  # that may yet be needed: in which folder, and of whose islands
    copied: bytes = b""  # a copy of their islands has been imported
    sampled: bytes = b""  # their samples have been scored again
    differs: bool = False  # one of those has shown another fitness
    keeps: bool = False  # some peer has begun to keep old scores
    versions: FolderVersions = FolderVersions()
    heirs: tuple[tuple[int, int], ...] = ()  # by folder, the new peer that has its islands, and so gets their copies

    def merge(self, other: "Imports") -> "Imports":
        seen, read = peerset.union((self.seen, other.seen)), peerset.union((self.read, other.read))
        members, copied = max(self.members, other.members), peerset.union((self.copied, other.copied))
        versions = self.versions.merge(other.versions)
        damaged = peerset.union((self.damaged, other.damaged, peerset.pack(versions.stale)))
        unread = peerset.unpack(peerset.union((members[1], seen))) - peerset.unpack(read)
        versions = versions if unread else versions.of_the_abandoned()
        heirs = dict(sorted(each for each in self.heirs + other.heirs if unread or each[0] in peerset.unpack(damaged)))
        safe = (peerset.unpack(read) - peerset.unpack(damaged)) | peerset.unpack(copied)
        copies = sorted({(folder, owner) for folder, owner in self.copies + other.copies if owner not in safe})
        verdicts = (
            peerset.union((self.sampled, other.sampled)),
            self.differs or other.differs,
            self.keeps or other.keeps,
        )
        return Imports(members, seen, read, damaged, tuple(copies), copied, *verdicts, versions, tuple(heirs.items()))

    @property
    def has_mixed_scores(self) -> bool:
        """A folder that was read late has shown what the first samples missed."""
        return self.differs and self.keeps

    def needed_copies(self, fork: Fork) -> list[tuple[int, int]]:
        lost = peerset.unpack(self.damaged) | peerset.of(fork.without)
        return [(folder, owner) for folder, owner in self.copies if owner in lost and folder not in fork.without]

    def settled(self, fork: Fork) -> PeerSet:
        return (peerset.unpack(self.read) - peerset.of(self.versions.awaited)) | peerset.of(fork.without)

    def owed(self, fork: Fork) -> PeerSet:
        unread = (peerset.unpack(self.members[1]) | peerset.unpack(self.seen)) - self.settled(fork)
        return unread | peerset.of(folder for folder, _ in self.needed_copies(fork))

    def is_open(self, fork: Fork) -> bool:
        """Before any folder has been seen, all are owed."""
        return bool(fork.run_id) and (bool(self.owed(fork)) or not self.settled(fork))


class Reach(Message, frozen=True):
    """The owed folders that one peer can read. It travels in that peer's row of the progress table."""

    folders: bytes = b""
    taken: bytes = b""  # its own, and those that it has begun
    needs_disk_mb: int = 0  # while it waits for room for the old archive
    is_failing: bool = False  # while it waits for evaluations to work
