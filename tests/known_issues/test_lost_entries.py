"""A peer keeps the best of each lineage beside its archive, and neither repair nor the count of losses looks there."""

import asyncio

from evoring.peer.storage.archive import Retention
from tests.known_issues.verdict import demand, known
from tests.peer.test_configure import follow
from tests.peer.test_lost_entries import holders_of, ring, said, wipe
from tests.peer.test_submits import Inheriting
from tests.peer.watched import evolving


@known("an entry is not archived again from the best of a lineage")
def test_an_entry_that_a_peer_still_serves_is_archived_again():
    async def script(stage, machines):
        await asyncio.sleep(20)
        nodes = evolving(machines)
        labels = sorted({each for node in nodes.values() for each in node.archive.ranking})
        id, keeper = next(
            (label.id, peer)
            for label in labels
            for peer, node in nodes.items()
            if label.retention == Retention.ARCHIVED
            if node.lineages.kept(label.id) and not node.archive.label(label.id)
        )
        await wipe(machines, holders_of(machines, id))
        await asyncio.sleep(30)
        assert (await machines[keeper].request("get", id.hex())).id == id.hex()
        return holders_of(machines, id), await said(stage, machines)

    holders, counts = follow(ring(size=30), script, Inheriting(rise=-0.1))[1]
    demand(holders, counts)
