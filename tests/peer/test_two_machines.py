"""Copies are on two machines, also when the usual holder on the second has a full disk."""

import pytest
from msgspec.structs import replace

from evoring.proving.faults import FullDisk
from evoring.proving.generate import generate
from evoring.proving.history import Call
from tests.peer.test_poor_links import SMALL, acknowledged, with_submits
from tests.peer.watched import calm, evolving, watch

BIG = set(range(9))


@pytest.mark.parametrize("full", [9, 10, 11])
def test_another_machine_stands_in(full):
    seen = {}

    def look(stage, machines):
        if stage.now() < 50 and len(nodes := evolving(machines)) == 12:
            others = [nodes[peer] for peer in nodes.keys() - BIG - {full}]
            seen["entries"] = set().union(*(acknowledged(nodes[peer]) for peer in BIG))
            seen["elsewhere"] = {label.id for node in (*others, nodes[full]) for label in node.archive.ranking}
            seen["islands"] = {peer for peer in BIG if set(nodes[peer].replicator.holders()) - BIG - {full}}

    scenario = calm(12, SMALL, duration_s=50, faults=(FullDisk(at_s=0, for_s=50, victims=(full,)),))
    run = watch(with_submits(replace(scenario, ring=replace(scenario.ring, hosts=(9, 1, 1, 1)))), look)
    assert len(seen["entries"]) > 40 and seen["entries"] <= seen["elsewhere"]
    assert seen["islands"] == BIG
    submits = [call for call in run.history.all(Call) if call.operation == "submit" and call.holders]
    assert len(submits) > 40 and [call.holders for call in submits if set(call.holders) <= BIG] == []


def test_a_peer_beside_a_machine_with_31_of_35_holds_under_three_shares_of_the_keys():
    watch(generate(130001357))
