import asyncio

import pytest

from evoring.model.candidate import structure_id
from evoring.model.search import ArchiveSettings
from evoring.peer.membership.holders import FALLBACKS, Holders, Rule
from evoring.peer.membership.place import Place
from evoring.peer.membership.placement import Placement, ring_order
from evoring.proving.faults import FullDisk
from tests.peer.fixtures.configure import follow
from tests.peer.fixtures.submits import ISLANDS, Inheriting, poor, submit_all
from tests.peer.watched import calm, evolving


@pytest.mark.parametrize("zones", [1, 2])
def test_the_few_peers_with_room_are_found_behind_any_number_of_full_disks(zones):
    placement = Placement([(id, 1, Place(zone=str(id % zones))) for id in range(60)], 3)
    roomy = {40, 42, 44, 57}
    chosen = Holders(placement, range(60)).of(Rule(0, 3), set(range(60)) - roomy)
    assert len(roomy.intersection(chosen)) >= 3 and len({id % zones for id in roomy.intersection(chosen)}) == zones
    assert len(chosen) <= 7 + 2 * FALLBACKS


def test_a_submit_is_archived_behind_fifteen_full_neighbours():
    order = ring_order(32)

    async def script(stage, machines):
        await asyncio.sleep(12)
        members = evolving(machines)[0].ctx.members
        structure = next(each for each in poor(999) if members.owner_of(structure_id(each)) == order[0])
        return await submit_all([machines[order[20]]], [structure])

    full = FullDisk(at_s=2, for_s=24, victims=tuple(order[:15]))
    scenario = calm(32, ISLANDS, ArchiveSettings(size=5), warm_up=0, duration_s=26, settle_s=5, faults=(full,))
    assert follow(scenario, script, Inheriting())[1] == {"Acknowledged": 1}
