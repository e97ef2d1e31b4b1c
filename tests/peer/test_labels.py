"""Each member's place is in the agreed config."""

from msgspec.structs import replace

from evoring.peer.membership.place import Place
from evoring.proving.faults import Crash, Join
from tests.peer.watched import calm, evolving, watch


def test_founders_and_newcomers_bring_their_places_and_a_restart_changes_one():
    seen = {}

    def look(stage, machines):
        machines[1].zone = "moved/there"
        seen.update({id: node.ctx.config for id, node in evolving(machines).items()})

    scenario = calm(
        5, spare=1, duration_s=40, faults=(Join(at_s=5, victims=(5,)), Crash(at_s=15, for_s=2, victims=(1,)))
    )
    watch(replace(scenario, ring=replace(scenario.ring, sites=2, zones=True, racks=2, evaluators=2)), look, every_s=10)
    assert len(seen) == 6
    for config in seen.values():
        assert config.zones == {"moved": {1}, "zone0": {0, 2}, "zone1": {3, 4, 5}}
        assert config.place_of(1) == Place("moved", "there", "host1", 2)
        assert config.place_of(5) == Place("zone1", "rack1", "host5", 2)
