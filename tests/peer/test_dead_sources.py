"""Fetches of weights wait once for a source that is gone, and not once each (P1, P7)."""

import asyncio

import pytest

from evoring.model.record import Bundle
from evoring.peer.copies.bundles import Got
from evoring.peer.copies.priority import Priority
from evoring.proving.faults import Partition
from evoring.proving.history import Fault
from evoring.proving.sim.files import File
from tests.peer.test_bundles import heavy
from tests.peer.test_configure import follow
from tests.peer.watched import evolving


@pytest.mark.parametrize("after_the_cut_s", [0.1, 10], ids=["named while up", "named while down"])
def test_fetches_soon_turn_from_sources_that_are_cut_off_to_one_in_reach(after_the_cut_s):
    bundles = [Bundle(number.to_bytes(16), 1000, is_folder=True) for number in range(1, 61)]

    async def script(stage, machines):
        while not stage.history.all(Fault):
            await asyncio.sleep(0.1)
        await asyncio.sleep(after_the_cut_s)
        fetcher, lender = (evolving(machines)[peer].ctx.bundles for peer in (0, 1))
        with lender.holding(bundles), fetcher.holding(bundles):
            machines[1].medium.files.update({each.name: File(each.size) for each in bundles})
            await asyncio.gather(*map(lender.adopt, bundles))
            spawn = evolving(machines)[0].ctx.spawn
            fetches = [spawn(fetcher.obtain(each, [2, 3, 4], Priority.ENTRIES)) for each in bundles]
            await asyncio.sleep(10)
            return sum(each.done() and each.result() == Got.HERE for each in fetches)

    cut = Partition(at_s=6, for_s=200, victims=(0, 1))
    assert follow(heavy(5, duration_s=30, faults=(cut,)), script)[1] == len(bundles)
