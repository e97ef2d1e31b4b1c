"""A peer saves that it has lost an elite, so its restart makes no incomplete list complete."""

import asyncio

from msgspec.structs import replace

from evoring.proving.faults import Kill
from tests.peer.fixtures.bundles import MB, heavy, rest
from tests.peer.fixtures.configure import follow
from tests.peer.fixtures.two_results import made


def test_a_list_that_lacks_a_lost_elite_stays_incomplete_after_its_finder_restarts():
    async def script(stage, machines):
        nodes, seen = await rest(machines, 3), []
        nodes[0].outbox.post(lost := await made(machines[0], 50.0, 999))
        nodes[0].ctx.bundles.port.discard([lost.bundle.name])
        nodes[0].state.give_up(lost, for_good=True)
        for wait_s in 5, 20:
            await asyncio.sleep(wait_s)
            seen.append((await nodes[1].elite_lists.read("niches", partial=False)).complete)
        return seen

    scenario = replace(heavy(5, size=MB, duration_s=45), faults=(Kill(at_s=18, for_s=1, victims=(0,)),))
    search = replace(scenario.search, problem=replace(scenario.search.problem, niches=(1000,)))
    before, after = follow(replace(scenario, search=search), script)[1]
    assert not before
    assert not after
