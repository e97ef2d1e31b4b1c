"""Repair of many megabytes where 40% of the packets are lost."""

import asyncio

from evoring.model.candidate import structure_id
from evoring.model.search import ArchiveSettings
from evoring.proving.faults import BadNetwork, Leave
from tests.peer.fixtures.configure import follow
from tests.peer.fixtures.poor_links import acknowledged
from tests.peer.fixtures.submits import ISLANDS, QUICK, Inheriting, poor, submit_all
from tests.peer.watched import calm, evolving


def test_large_entries_get_their_copies_within_30_s_at_40_percent_loss():
    """Each peer has about 30 MB to fetch."""
    large = poor(40, size=3_000_000)

    async def script(stage, machines):
        for structure in large:
            assert await submit_all(machines, [structure]) == {"Acknowledged": 1}
        owed = {structure_id(each) for each in large}
        assert len(evolving(machines)) == 4
        while len(evolving(machines)) == 4:
            await asyncio.sleep(0.1)
        await asyncio.sleep(30)
        return [len(owed - acknowledged(node)) for node in evolving(machines).values()]

    faults = BadNetwork(at_s=20, for_s=30, loss=0.4), Leave(at_s=20, victims=(3,))
    scenario = calm(4, ISLANDS, ArchiveSettings(size=5), workload=QUICK, warm_up=0, duration_s=52, faults=faults)
    _, missing = follow(scenario, script, Inheriting())
    assert missing == [0, 0, 0]
