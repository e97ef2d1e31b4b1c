import pytest

from evoring.peer.membership.holders import FALLBACKS, Holders, Rule
from evoring.peer.membership.place import Place
from evoring.peer.membership.placement import Placement


@pytest.mark.parametrize("zones", [1, 2])
def test_the_few_peers_with_room_are_found_behind_any_number_of_full_disks(zones):
    placement = Placement([(id, 1, Place(zone=str(id % zones))) for id in range(60)], 3)
    roomy = {40, 42, 44, 57}
    chosen = Holders(placement, range(60)).of(Rule(0, 3), set(range(60)) - roomy)
    assert len(roomy.intersection(chosen)) >= 3 and len({id % zones for id in roomy.intersection(chosen)}) == zones
    assert len(chosen) <= 7 + 2 * FALLBACKS
