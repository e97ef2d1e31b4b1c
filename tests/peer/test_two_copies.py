"""With 2 copies, every segment needs its only other one on a small machine."""

import asyncio
from collections import Counter
from itertools import islice
from random import Random

import pytest

from evoring.peer.membership import placement
from evoring.peer.membership.config import Config
from evoring.peer.membership.members import Members, MemberState


@pytest.mark.parametrize("sizes", [(8, 1, 1), (11, 2, 1), (8, 2), (16, 1, 1, 1, 1), (48, 6, 6)])
def test_two_copies_are_on_two_hosts_unless_one_has_over_four_fifths(sizes):
    hosts, rng = [f"host {host}" for host, size in enumerate(sizes) for _ in range(size)], Random(0)
    for _ in range(30):
        members = view(hosts)
        holders = [list(islice(members.holders(segment), 2)) for segment in range(len(hosts))]
        assert all(hosts[first] != hosts[second] for first, second in holders)
        assert max(Counter(peer for pair in holders for peer in pair).values()) <= placement.MAX_SHARES * 2
        rng.shuffle(hosts)


def view(hosts):
    async def hear():
        members = Members(Config.of_roster(len(hosts)), 0, "address", hosts[0], Random(0), copies=2)
        members.renumber(0)
        members.merge(MemberState(peer, 1, 0, "a", host) for peer, host in enumerate(hosts) if peer)
        return members

    return asyncio.run(hear())
