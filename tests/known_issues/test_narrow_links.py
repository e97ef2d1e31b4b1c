"""A late copy stops the breeding, but the children that were bred ahead are evaluated all the same."""

import asyncio

from msgspec.structs import replace

from evoring.model.search import ArchiveSettings, IslandSettings
from tests.known_issues.verdict import demand, known
from tests.peer.test_founding import play
from tests.peer.test_narrow_uplinks import BUSY, busy_ring
from tests.peer.watched import evolving


@known("the first copy comes too late when single results fill the link")
def test_the_newest_copy_stays_current_though_each_result_fills_the_link_for_a_second():
    async def script(ask, machines):
        ages = []
        await asyncio.sleep(5)
        for _ in range(45):
            await asyncio.sleep(1)
            nodes = evolving(machines)
            copies = [each.head.stamp.time for id in nodes.keys() - {0} for each in nodes[id].snapshots.of(0)]
            ages.append(nodes[0].ctx.wall_clock() - max(copies))
        return max(ages)

    scenario = busy_ring(IslandSettings(population=2, founders=2), ArchiveSettings(size=12), duration_s=52, mb_s=0.4)
    ring, workload = replace(scenario.ring, evaluators=3), replace(BUSY, cost_s=1, fill_cost_s=1)
    _, age_s = play(replace(scenario, ring=ring, workload=workload, settle_s=1), script, must_pass=False)
    demand(age_s < 15, age_s)
