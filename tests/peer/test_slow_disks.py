"""Disks that take seconds for each sync slow a ring down, but stop nothing."""

import pytest

from evoring.proving.faults import SlowDisk, StalledDisk, Stop, Terminate
from evoring.proving.history import Exit
from tests.peer.fixtures.lost_work import SMALL
from tests.peer.watched import calm, events, watch


@pytest.mark.parametrize(("peers", "sync_s"), [(3, 3.0), (5, 3.0), (3, 5.0)])
def test_a_ring_finishes_though_every_sync_takes_seconds(peers, sync_s):
    faults = Stop(at_s=1), SlowDisk(at_s=1.2, sync_s=sync_s, victims="everyone")
    run = watch(calm(peers=peers, islands=SMALL, duration_s=130, faults=faults))
    assert events(run, "finished")[0].time < run.zero_s + 120


def test_a_peer_that_is_told_to_exit_waits_for_a_disk_that_is_only_slow():
    faults = StalledDisk(at_s=2, for_s=12, victims=(0,)), Terminate(at_s=5, for_s=20, victims=(0,))
    run = watch(calm(peers=1, islands=SMALL, duration_s=40, faults=faults))
    assert [(each.how, bool(each.error)) for each in run.history.all(Exit)] == [("term", False)]
