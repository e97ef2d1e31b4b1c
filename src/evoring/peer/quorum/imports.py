"""What a fork owes the old run. It is part of the run state, so it outlasts the peers and the folders.

A fork owes the folder of every old member, and every other old folder that a peer has seen. It learns who the members
were from the first folder that it opens. A folder is owed until a peer has read all of it or an operator gives it up,
so one that is missing never passes for one that is done.
"""

from evoring.model.search import Fork
from evoring.peer.membership import peerset
from evoring.peer.membership.peerset import PeerSet
from evoring.peer.rpc.calls import Message


class Imports(Message, frozen=True):
    """The sets are of the old run's ids."""

    members: tuple[int, bytes] = (0, b"")  # with their epoch: the latest that a folder has named
    seen: bytes = b""
    read: bytes = b""
    damaged: bytes = b""  # so the copies of their islands are imported too

    def merge(self, other: "Imports") -> "Imports":
        seen, read = peerset.union((self.seen, other.seen)), peerset.union((self.read, other.read))
        return Imports(max(self.members, other.members), seen, read, peerset.union((self.damaged, other.damaged)))

    def settled(self, fork: Fork) -> PeerSet:
        return peerset.unpack(self.read) | peerset.of(fork.without)

    def owed(self, fork: Fork) -> PeerSet:
        return (peerset.unpack(self.members[1]) | peerset.unpack(self.seen)) - self.settled(fork)

    def is_open(self, fork: Fork) -> bool:
        """Before any folder has been seen, all are owed."""
        return bool(fork.run_id) and (bool(self.owed(fork)) or not self.settled(fork))


class Reach(Message, frozen=True):
    """The owed folders that one peer can read. It travels in that peer's row of the progress table."""

    folders: bytes = b""
    taken: bytes = b""  # its own, and those that it has begun
    needs_disk_mb: int = 0  # while it waits for room for the old archive
