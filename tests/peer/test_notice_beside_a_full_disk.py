"""Notice, while a member that stays can store nothing."""

import pytest

from evoring.proving.faults import FullDisk, StalledDisk
from tests.peer.fixtures.lost_work import SMALL
from tests.peer.fixtures.notice import notice
from tests.peer.watched import calm, events, evolving, watch


@pytest.mark.parametrize(("peers", "fault"), [(3, FullDisk), (4, FullDisk), (3, StalledDisk)])
def test_a_peer_leaves_on_the_word_of_those_that_can_store(peers, fault):
    leaver, held, lacking = peers - 1, set(), []

    def look(stage, machines):
        nodes = evolving(machines)
        if leaver in nodes and not lacking:
            held.update(label.id for label in nodes[leaver].archive.ranking)
        elif held and not lacking:
            needed = (id for id in held if nodes[1].index.get(id))
            lacking.append([id for id in needed if nodes[1].archive.score(id) is None])

    faults = fault(at_s=1, for_s=40, victims=(0,)), notice([leaver], at_s=20)
    run = watch(calm(peers, SMALL, duration_s=46, faults=faults), look)
    assert events(run, "left", leaver) and not events(run, "not_left") and lacking == [[]]
    assert [each.fields["holders"] for each in events(run, "few_copies", leaver)] == [peers - 2]


def test_a_peer_does_not_leave_if_nobody_can_store():
    faults = FullDisk(at_s=1, for_s=25, victims=(0, 1)), notice([2], at_s=6)
    run = watch(calm(3, SMALL, duration_s=32, faults=faults))
    assert not events(run, "left")
    assert ["disk" in each.fields["message"] for each in events(run, "not_left", 2)] == [True]
