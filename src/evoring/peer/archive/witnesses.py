"""The peers that hear of an acknowledgement at once, and so can tell of the entry if all its holders fail.

Machines fail with their neighbours and with their zone, so the witnesses divide the rest of the ring evenly, and share
as little as they can with the holders. They follow from the config alone, so survivors can tell if none is left.
"""

import itertools
from collections.abc import Collection

from evoring.peer.membership.members import Members
from evoring.peer.membership.placement import NEARBY, Placement

WITNESSES = 2
STAND_INS = 8


def usual(placement: Placement, position: int) -> list[int]:
    """A segment's usual holders, and then its witnesses, whether they are up or not."""
    ids, copies = placement.ids, placement.copies
    peers = list(placement.entries[position][:copies])
    for number in range(1, WITNESSES + 1):
        far = position + copies + (len(ids) - copies) * number // (WITNESSES + 1)
        near = (ids[(far + step) % len(ids)] for step in range(NEARBY))
        if others := [peer for peer in near if peer not in peers]:
            peers.append(min(others, key=lambda peer: placement.shared(peer, peers)))
    return peers


def to_tell(members: Members, position: int, holders: Collection[int]) -> list[int]:
    """The usual ones that are up, and the next peer for each witness that is down or has become a holder."""
    peers = usual(members.placement, position)
    told = [peer for peer in peers if members.is_prompt(peer)]
    for witness in peers[members.placement.copies :]:
        if witness not in told or witness in holders:
            following = members.prompt(members.positions[witness])
            told += next(([peer] for peer in following if peer not in told and peer not in holders), [])
    return told


def stand_ins(members: Members, position: int, asked: Collection[int]) -> list[int]:
    """For witnesses that do not answer: the peers that follow each of them, in turn."""
    peers = usual(members.placement, position)
    following = (members.prompt(members.positions[each]) for each in peers[members.placement.copies :])
    near = itertools.islice(itertools.chain.from_iterable(zip(*following, strict=False)), 4 * STAND_INS)
    return [peer for peer in dict.fromkeys(near) if peer not in peers and peer not in asked][:STAND_INS]
