"""After a bad network a peer is slow to give up on others, and goes on evolving all the same (P7)."""

import itertools

import pytest

from evoring.peer.island_replication.admission import Admission
from evoring.peer.rpc.health import Health
from evoring.peer.search.migration import Migration
from evoring.proving.faults import BadNetwork, Partition
from evoring.proving.generate import generate
from evoring.proving.history import Evaluation
from evoring.proving.zoned import with_zones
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


def test_a_smaller_side_with_large_weights_never_idles_for_ten_seconds():
    assert watch(with_zones(generate(440200624))).passed


def test_a_peer_that_waits_for_its_link_goes_on_when_a_holder_falls_mute_though_it_still_counts_a_majority(monkeypatch):
    def look(stage, machines):
        if stage.now() > 10:
            monkeypatch.setattr(Admission, "room", lambda *_: 0)
            monkeypatch.setattr(Health, "is_mute", lambda _, peer: peer == 1)

    run = watch(calm(4, warm_up=0, duration_s=35, settle_s=1), look, must_pass=False)
    assert {each.peer for each in run.history.all(Evaluation) if 25 < each.end < 35} == {0, 2, 3}


def test_so_does_one_that_waits_for_its_leaders_to_be_delivered(monkeypatch):
    def look(stage, machines):
        if stage.now() > 10:
            monkeypatch.setattr(Migration, "is_behind", True)
            monkeypatch.setattr(Health, "is_mute", lambda _, peer: peer == 1)

    run = watch(calm(4, warm_up=0, duration_s=35, settle_s=1), look, must_pass=False)
    assert {each.peer for each in run.history.all(Evaluation) if 25 < each.end < 35} == {0, 2, 3}
