"""A fetch keeps its turn until it has something to show for it (P1)."""

import asyncio

from evoring.model.record import Bundle
from evoring.peer.replication.bundles import Got
from evoring.peer.replication.priority import Priority
from evoring.proving.sim import bundles
from evoring.proving.sim.files import File
from tests.peer.fixtures.bundles import heavy, rest
from tests.peer.fixtures.configure import follow
from tests.peer.fixtures.narrow_uplinks import narrow


def test_two_borrowers_get_their_bundles_though_none_crosses_the_link_in_a_quantum(monkeypatch):
    fetch = bundles.Bundles.fetch

    async def keep_only_whole_chunks(port, bundle, *arguments):
        if not port.has(bundle.name):
            port._files.pop(bundle.name, None)
        return await fetch(port, bundle, *arguments)

    async def script(stage, machines):
        nodes = await rest(machines, 0)
        some = [Bundle(bytes([at]) * 16, 500_000, is_folder=False) for at in range(12)]
        lender, *borrowers = (nodes[peer].ctx for peer in range(3))
        with lender.bundles.holding(some):
            for each in some:
                machines[0].medium.files[each.name] = File(each.size)
                await lender.bundles.adopt(each)
            narrow(machines, 0.5)  # 24 s for all
            fetches = [ctx.spawn(ctx.bundles.obtain_all(some, 0, Priority.ENTRIES)) for ctx in borrowers]
            await asyncio.sleep(30)
        return [each.done() and each.result() == Got.HERE for each in fetches]

    monkeypatch.setattr(bundles.Bundles, "fetch", keep_only_whole_chunks)
    assert follow(heavy(size=300_000, duration_s=50), script)[1] == [True, True]
