"""After a bad network a peer is slow to give up on others, and goes on evolving all the same (P7)."""

import itertools

import pytest

from evoring.proving.faults import BadNetwork, Partition
from evoring.proving.generate import generate
from evoring.proving.history import Evaluation
from tests.peer.watched import calm, watch


@pytest.mark.parametrize("seed", [1, 6, 7, 178])
def test_a_smaller_side_waits_for_neither_holders_nor_owners_that_are_cut_off(seed):
    bad = BadNetwork(at_s=1, for_s=24, loss=0.15, reorder=0.4, reorder_s=5)
    faults = bad, Partition(at_s=14, for_s=28, victims=(1, 3))
    run = watch(calm(5, faults=faults, duration_s=43, settle_s=10, seed=seed))
    for peer in (1, 3):
        ends = (each.end - run.zero_s for each in run.history.all(Evaluation) if each.peer == peer)
        times = sorted([25, 42, *(end for end in ends if 25 < end < 42)])
        assert max(later - earlier for earlier, later in itertools.pairwise(times)) < 10


def test_a_smaller_side_goes_on_soon_after_a_bad_network():
    assert watch(generate(8830074)).passed
