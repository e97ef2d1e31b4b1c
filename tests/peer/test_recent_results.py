"""A result that was saved is not evaluated again after a restart, even if every peer goes down at once."""

import pytest

from evoring.proving.faults import Kill, Terminate
from tests.peer.fixtures.true_reasons import SMALL, TENTH, Grid, made
from tests.peer.watched import calm, watch


@pytest.mark.parametrize("peers", [1, 3, 6])
def test_an_orderly_restart_of_the_ring_repeats_nothing(peers):
    faults = (Terminate(at_s=1, repeat=2, every_s=5, for_s=2, victims="everyone"),)
    counts = made(watch(calm(peers, SMALL, workload=TENTH, faults=faults), problem=Grid(100 * peers)))
    assert (len(counts), counts.total()) == (100 * peers, 100 * peers)


def test_a_crash_of_the_ring_repeats_only_the_last_seconds():
    faults = (Kill(at_s=20, for_s=2, victims="everyone"),)
    counts = made(watch(calm(3, SMALL, workload=TENTH, faults=faults, duration_s=45), problem=Grid(800)))
    assert counts.total() - len(counts) < 3 * 30
