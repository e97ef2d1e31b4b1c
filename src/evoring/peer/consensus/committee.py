"""Small read quorums (Howard, Malkhi and Spiegelman's flexible quorums): a read costs the same in a ring of any size.

The *committee* is a few of the voters. Any `read_quorum` of them can confirm that the run state has not changed, since
a round has a quorum only if fewer than that many of them are missing from it. The committee follows from the config,
so it changes only with the epoch. The epoch's first round must meet both committees: the old one then confirms nothing
any more, and the new one has all that was read before.

In a large ring each zone has its share of the seats, so that no one zone has nearly all. When so many of the committee
are down that every read would poll the ring, the next config names one that *passes over* the voters that are down.
The usual committee is restored once it is back, because it is spread best over the ring.

Every majority of up to 40 voters is such a quorum. In a larger ring one that lacks 20 of the committee's 24 is not. No
protocol without clocks avoids that: those 20 may be answering reads on the other side of a partition.
"""

import functools
import zlib
from collections.abc import Callable

from evoring.peer.membership import peerset
from evoring.peer.membership.peerset import NOBODY, PeerSet

READ_QUORUM = 20
SPARE = 4
LEAST_SHARE = 0.6  # of the voters. Too many majorities would miss a committee that is drawn from fewer


def read_quorum(voters: PeerSet) -> int:
    return min(READ_QUORUM, len(voters) // 2 + 1)


@functools.lru_cache(maxsize=8)
def committee(voters: PeerSet, named: PeerSet = NOBODY) -> PeerSet:
    """The one that the config names, unless it names none that these voters could form."""
    return named if _is_valid(voters, named) else _drawn(list(voters), _seats(voters))


def meets_every_read_quorum(peers: PeerSet, voters: PeerSet, named: PeerSet = NOBODY) -> bool:
    return len(committee(voters, named) - peers) < read_quorum(voters)


def next_committee(
    voters: PeerSet, named: PeerSet, down: PeerSet, long_down: PeerSet, zone_of: Callable[[int], str]
) -> PeerSet:
    """What the next config names. The two thresholds differ, so a peer that comes and goes causes no epochs."""
    if len(voters) <= 2 * READ_QUORUM:  # a poll asks hardly more peers than the committee has
        return NOBODY
    by_zone = sorted(voters, key=zone_of)
    chosen = _drawn(by_zone, _seats(voters))
    if len(chosen & down) > SPARE // 2:
        is_outdated = bool(named) and not _is_valid(voters, named)
        is_due = is_outdated or len(committee(voters, named) & long_down) > SPARE
        if is_due and len(voters - down) >= max(LEAST_SHARE * len(voters), _seats(voters)):
            chosen = _drawn([id for id in by_zone if id not in down], _seats(voters))
        elif not is_outdated:
            return named
    return NOBODY if chosen == committee(voters) else chosen


def _seats(voters: PeerSet) -> int:
    return min(len(voters), read_quorum(voters) + SPARE)


def _is_valid(voters: PeerSet, named: PeerSet) -> bool:
    return len(named) == _seats(voters) and not named - voters


def _drawn(ids: list[int], seats: int) -> PeerSet:
    """One from each of equal ranges of these ids, since neighbouring ids tend to share a machine or a rack."""
    ranges = (ids[part * len(ids) // seats : (part + 1) * len(ids) // seats] for part in range(seats))
    return peerset.of(max(among, key=lambda id: zlib.crc32(b"%d" % id)) for among in ranges)
