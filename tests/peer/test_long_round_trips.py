"""A wide peer's link is fast, but its round trips take over a second: journal/falcon-on-real-machines.md."""

from msgspec.structs import replace

from evoring.model.search import ArchiveSettings, IslandSettings
from evoring.proving.faults import BadNetwork
from evoring.proving.workload import Shape
from tests.peer.fixtures.shared_link import noting_ages
from tests.peer.watched import calm, watch


def test_the_other_zones_catch_up_though_a_round_trip_takes_over_a_second():
    shape = Shape(cost_s=0.8, fill_cost_s=0.8, weights_bytes=25_000, enter_share=1, trend=50, rediscover_share=0)
    islands = IslandSettings(count=2, population=200, founders=8)
    delay = BadNetwork(at_s=8, victims=(0,), delay_s=1.2, for_s=42)
    times = {"warm_up": 0, "duration_s": 50, "settle_s": 1}
    scenario = calm(6, islands, ArchiveSettings(size=20), workload=shape, faults=(delay,), **times)
    ring = replace(scenario.ring, sites=3, zones=True, evaluators=((1, 64), (5, 1)))
    run = watch(replace(scenario, ring=ring), noting_ages(ages := [], 5, 50), must_pass=False)
    assert not run.errors and max(ages[:5]) < 3
    assert max(ages) < 15, ages
