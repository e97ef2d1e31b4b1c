"""Small read quorums (Howard, Malkhi and Spiegelman's flexible quorums): a read costs the same in a ring of any size.

The *committee* is a few of the voters. Any `read_quorum` of them can confirm that the run state has not changed, since
a round has a quorum only if fewer than that many of them are missing from it. The committee follows from the voters,
so it changes with them, under the joint quorum of an epoch's first round, and needs no agreement of its own.

Every majority of up to 40 voters is such a quorum. In a larger ring one that lacks 20 of the committee's 24 is not. No
protocol without clocks avoids that: those 20 may be answering reads on the other side of a partition.
"""

import functools
import zlib

from evoring.peer.membership import peerset
from evoring.peer.membership.peerset import PeerSet

READ_QUORUM = 20
SPARE = 4


def read_quorum(voters: PeerSet) -> int:
    return min(READ_QUORUM, len(voters) // 2 + 1)


@functools.lru_cache(maxsize=8)
def committee(voters: PeerSet) -> PeerSet:
    """One from each of equal ranges of ids, since neighbouring ids tend to share a machine or a rack."""
    ids = list(voters)
    size = min(len(ids), read_quorum(voters) + SPARE)
    ranges = (ids[part * len(ids) // size : (part + 1) * len(ids) // size] for part in range(size))
    return peerset.of(max(among, key=lambda id: zlib.crc32(b"%d" % id)) for among in ranges)


def meets_every_read_quorum(peers: PeerSet, voters: PeerSet) -> bool:
    return len(committee(voters) - peers) < read_quorum(voters)
