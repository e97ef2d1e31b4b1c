"""What a fork or a restored run owes the run before it. It is part of the run state, so it outlasts every peer.

The old run comes in *parts*, which are the folders of its ids, or else fixed shares of a backup. Each part has a
seal, which names the members of its day. The ring owes the parts of the latest members that any seal has named, and any
other part that a peer has seen. A part is owed until a peer has imported it or an operator gives it up, so one that is
missing never passes for one that is done.

An id may have had several folders. Every one that is found is imported, but the id is settled only by the folder in
which the other old peers last saw it run.
"""

import enum

from evoring.model.search import Fork
from evoring.peer.membership import peerset
from evoring.peer.membership.peerset import PeerSet
from evoring.peer.rpc.calls import Message

FAILED_NAMED = 5

Start = tuple[int, int, int, int]  # a `Trace` of `island_replication/manifest.py`; the last number names a folder


class Earlier(enum.IntEnum):
    """What the seals say of the old run's own import. A former member's folder may be from before that ended."""

    UNKNOWN = 0
    HALF = 1
    WHOLE = 2


class Imports(Message, frozen=True):
    """How far the import of the old run has come. It merges in any order. The sets are of the old run's ids."""

    members: tuple[int, bytes] = (0, b"")  # with their epoch
    seen: bytes = b""
    read: bytes = b""
    sampled: bytes = b""  # their seals have been noted here, and their samples scored again
    differs: bool = False  # one of those has shown another fitness
    keeps: bool = False  # some peer has begun to keep old scores
    starts: tuple[tuple[int, Start], ...] = ()  # of each id, the latest that another id's folder knows of
    folders: tuple[tuple[int, int], ...] = ()  # the id and the name of each folder that has been read
    is_settled: bool = False  # every id's last folder has been read, so the two tables are dropped
    largest: int = 0  # the results of the largest part so far
    earlier: Earlier = Earlier.UNKNOWN
    # The latest members after the most recoveries. A disk that a `recover` gave up may have a higher epoch than those.
    recovered: tuple[int, int, bytes] = (0, 0, b"")
    failed: tuple[
        tuple[float, bytes], ...
    ] = ()  # the old score and the id of the best entries that no machine could score

    def merge(self, other: "Imports") -> "Imports":
        is_settled = self.is_settled or other.is_settled
        return Imports(
            max(self.members, other.members),
            peerset.union((self.seen, other.seen)),
            peerset.union((self.read, other.read)),
            peerset.union((self.sampled, other.sampled)),
            self.differs or other.differs,
            self.keeps or other.keeps,
            () if is_settled else tuple(dict(sorted(self.starts + other.starts)).items()),
            () if is_settled else tuple(sorted({*self.folders, *other.folders})),
            is_settled,
            max(self.largest, other.largest),
            max(self.earlier, other.earlier),
            max(self.recovered, other.recovered),
            tuple(sorted({*self.failed, *other.failed}, reverse=True)[:FAILED_NAMED]),
        )

    @property
    def has_mixed_scores(self) -> bool:
        """A part that was read late has shown what the first samples missed."""
        return self.differs and self.keeps

    @property
    def moved(self) -> PeerSet:
        """The ids of which only an earlier folder has been read."""
        found, ids = set(self.folders), dict(self.folders)
        return peerset.of(id for id, start in self.starts if id in ids and (id, start[-1]) not in found)

    def owed(self, fork: Fork) -> PeerSet:
        """A ring that has read parts without noting their members owes those that the old run file named."""
        members = peerset.unpack(self.members[1]) or peerset.of(range(fork.peers if self.read else 0))
        settled = (peerset.unpack(self.read) - self.moved) | _given_up(fork)
        return (members | peerset.unpack(self.recovered[2]) | peerset.unpack(self.seen)) - settled

    def is_open(self, fork: Fork) -> bool:
        """An operator who gives up any part also accepts what cannot be known without it."""
        knows_the_members = self.members[1] or (self.read and fork.peers)
        is_unsure = not knows_the_members or self.earlier == Earlier.HALF
        return bool(fork.run_id) and (bool(self.owed(fork)) or (is_unsure and not _given_up(fork)))


def _given_up(fork: Fork) -> PeerSet:
    """A restore cannot do without a part, since no other has copies of it."""
    return peerset.of(() if fork.restores else fork.without)
