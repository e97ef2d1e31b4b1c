"""Two results of one structure that differ only in their metrics and weights."""

import asyncio

from evoring.model.candidate import Result
from evoring.model.record import Traits, seal
from evoring.peer.archive.store import Retention
from tests.known_issues.verdict import demand, known
from tests.peer.test_bundles import rest
from tests.peer.test_two_results import ID, made, with_niches


@known("results with the same score and traits stand for each other, so each holder keeps its first")
def test_the_holders_of_an_entry_come_to_keep_the_same_weights():
    async def script(stage, machines):
        nodes = await rest(machines, 3)
        holders = list(nodes[0].writer.nearest(ID))
        for peer in holders:
            bundle = (await made(machines[peer], -5.0, peer)).bundle
            result = seal(ID, b'{"n":1}', (), Result(-5.0), traits=Traits(niche=(999,)), bundle=bundle)
            nodes[peer].ctx.spawn(nodes[peer].archive.put([result], {ID: Retention.ARCHIVED}))
        await asyncio.sleep(20)
        return {nodes[peer].archive.bundles[ID].name for peer in holders}

    demand(len(kept := with_niches(script)) == 1, kept)
