"""More is acknowledged than a link sends in 30 s: journal/bugs/more-is-acknowledged-than-a-link-can-repair.md."""

import asyncio

from evoring.model.candidate import structure_id
from evoring.model.search import ArchiveSettings
from tests.known_issues.verdict import demand, known
from tests.peer.test_configure import follow
from tests.peer.test_narrow_uplinks import narrow
from tests.peer.test_poor_links import acknowledged
from tests.peer.test_submits import ISLANDS, QUICK, Inheriting, poor, submit_all
from tests.peer.watched import calm, evolving


@known("a holder's first 3 MB are not measured")
def test_no_more_is_acknowledged_than_a_very_narrow_link_sends_in_30_s():
    mb_s, size_bytes = 0.05, 20_000

    async def script(stage, machines):
        await asyncio.sleep(2)
        narrow(machines, mb_s)
        for structure in (structures := poor(110, size=size_bytes)):
            await submit_all(machines, [structure])
        return len(acknowledged(evolving(machines)[0]) & set(map(structure_id, structures)))

    scenario = calm(3, ISLANDS, ArchiveSettings(size=5), workload=QUICK, warm_up=0, duration_s=300)
    count = follow(scenario, script, Inheriting())[1]
    demand(count * size_bytes <= 30 * mb_s * 1e6, count)
