"""The audit waits for a newcomer's bundles, but not for ever."""

import asyncio

from evoring.peer.replication.bundles import Fetcher
from evoring.proving.faults import Join, Stop
from tests.peer.fixtures.bundles import heavy
from tests.peer.watched import watch


def test_a_newcomer_whose_fetches_never_end_is_caught(monkeypatch):
    scenario = heavy(peers=2, spare=1, faults=(Stop(at_s=6), Join(at_s=15, victims=(2,))))
    watch(scenario)
    take_room = Fetcher._take_room

    async def hang(fetcher, want):
        await (asyncio.Event().wait() if fetcher._members.me == 2 else take_room(fetcher, want))

    monkeypatch.setattr(Fetcher, "_take_room", hang)
    assert any("is no voter" in each.message for each in watch(scenario, must_pass=False).report["members"].breaches)
