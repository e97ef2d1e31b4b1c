"""A full page lists its entries first, and reads them afterwards. Their holders may die in between."""

import asyncio

from msgspec.structs import replace

from evoring.model.errors import Unsure
from evoring.model.search import ArchiveSettings
from evoring.peer.api import PeerApi
from evoring.peer.archive.lookup import Lookup
from tests.peer.fixtures.lost_work import SMALL
from tests.peer.watched import calm, evolving, watch


def test_a_page_that_cannot_read_an_archived_entry_is_refused(monkeypatch):
    summaries, reads = Lookup.summaries, []

    async def read(machines, node):
        """An entry below the floor, whose holders are not three neighbours, since some share a machine."""
        members, floor = node.ctx.members, node.register.run_state.floor.rank
        for entry in (await node.listing.page(b""))[0]:
            first = members.position_of(entry.id)
            is_apart = set(entry.holders) != set((2 * members.order)[first:][:3])
            if entry.archived and entry[:2] < floor and is_apart and node.ctx.me not in entry.holders:
                break
        else:
            raise AssertionError("no such entry")

        async def after_a_crash(lookup, ranks):
            for peer in entry.holders:
                machines[peer].take_down("kill")
            await asyncio.sleep(2)
            return await summaries(lookup, ranks[:1])

        monkeypatch.setattr(Lookup, "summaries", after_a_crash)
        api = PeerApi(machines[0].processes[0].peer)
        try:
            return await api.full_page((int.from_bytes(entry.id) - 1).to_bytes(len(entry.id)).hex())
        except Unsure as error:
            return error

    def look(stage, machines):
        if stage.now() > 25 and not reads:
            node = evolving(machines)[0]
            reads.append(node.ctx.spawn(read(machines, node)))

    scenario = calm(9, SMALL, ArchiveSettings(size=3), warm_up=5, duration_s=35)
    clients = replace(scenario.clients, per_second=2, best=0, get=0, top=0, submit=1)
    watch(replace(scenario, ring=replace(scenario.ring, hosts=(5, 2, 2)), clients=clients), look, must_pass=False)
    assert isinstance(reads[0].result(), Unsure)
