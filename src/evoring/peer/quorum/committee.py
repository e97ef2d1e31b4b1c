"""Small read quorums (Howard, Malkhi and Spiegelman's flexible quorums): a read costs the same in a ring of any size.

The *committee* is a few of the voters. Any `read_quorum` of them can confirm that the run state has not changed, since
a round has a quorum only if fewer than that many of them are missing from it. The committee follows from the config,
so it changes only with the epoch. The epoch's first round must meet both committees: the old one then confirms nothing
any more, and the new one has all that was read before.

When so many of the committee are down that every read would poll the ring, the next config *passes over* the voters
that are down. The usual committee is restored once it is back, because it is spread best over the ring.

Every majority of up to 40 voters is such a quorum. In a larger ring one that lacks 20 of the committee's 24 is not. No
protocol without clocks avoids that: those 20 may be answering reads on the other side of a partition.
"""

import functools
import zlib

from evoring.peer.membership import peerset
from evoring.peer.membership.peerset import NOBODY, PeerSet

READ_QUORUM = 20
SPARE = 4
LEAST_SHARE = 0.6  # of the voters. Too many majorities would miss a committee that is drawn from fewer


def read_quorum(voters: PeerSet) -> int:
    return min(READ_QUORUM, len(voters) // 2 + 1)


@functools.lru_cache(maxsize=8)
def committee(voters: PeerSet, passed_over: PeerSet = NOBODY) -> PeerSet:
    """One from each of equal ranges of ids, since neighbouring ids tend to share a machine or a rack."""
    size = min(len(voters), read_quorum(voters) + SPARE)
    ids = list(voters - passed_over if _may_pass_over(voters, passed_over) else voters)
    ranges = (ids[part * len(ids) // size : (part + 1) * len(ids) // size] for part in range(size))
    return peerset.of(max(among, key=lambda id: zlib.crc32(b"%d" % id)) for among in ranges)


def meets_every_read_quorum(peers: PeerSet, voters: PeerSet, passed_over: PeerSet = NOBODY) -> bool:
    return len(committee(voters, passed_over) - peers) < read_quorum(voters)


def next_passed_over(voters: PeerSet, passed_over: PeerSet, down: PeerSet, long_down: PeerSet) -> PeerSet:
    """Whom the next config passes over. The two thresholds differ, so a peer that comes and goes causes no epochs."""
    if len(committee(voters) & down) <= SPARE // 2:
        return NOBODY
    if len(committee(voters, passed_over) & long_down) > SPARE and _may_pass_over(voters, down):
        return voters & down
    return passed_over


def _may_pass_over(voters: PeerSet, peers: PeerSet) -> bool:
    """In a small ring a poll asks hardly more peers than the committee has."""
    enough = max(LEAST_SHARE * len(voters), READ_QUORUM + SPARE)
    return len(voters) > 2 * READ_QUORUM and len(voters - peers) >= enough
