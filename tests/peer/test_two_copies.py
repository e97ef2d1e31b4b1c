"""With 2 copies, every segment needs its only other one on a small machine."""

from collections import Counter
from itertools import islice
from random import Random

import pytest

from evoring.peer.membership import placement
from tests.peer.fixtures.placement import view_of


@pytest.mark.parametrize("sizes", [(8, 1, 1), (11, 2, 1), (8, 2), (16, 1, 1, 1, 1), (48, 6, 6)])
def test_two_copies_are_on_two_hosts_unless_one_has_over_four_fifths(sizes):
    hosts, rng = [f"host {host}" for host, size in enumerate(sizes) for _ in range(size)], Random(0)
    for _ in range(30):
        members = view_of(hosts, copies=2)
        holders = [list(islice(members.holders(segment), 2)) for segment in range(len(hosts))]
        assert all(hosts[first] != hosts[second] for first, second in holders)
        assert max(Counter(peer for pair in holders for peer in pair).values()) <= placement.MOST_SHARES_FOR_A_HOST * 2
        rng.shuffle(hosts)
