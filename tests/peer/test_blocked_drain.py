"""A drain waits for all the copies. If those cannot be made, `status` says what would let it end."""

import asyncio

from evoring.proving.faults import Drain, Leave, Retire
from tests.peer.fixtures.configure import follow
from tests.peer.fixtures.history_copies import SMALL
from tests.peer.watched import calm, events


def test_a_drain_names_the_member_that_it_waits_for_and_ends_once_that_is_retired():
    async def script(stage, machines):
        await asyncio.sleep(25)
        obstacles = (await machines[1].request("status", None)).obstacles
        return next(each.remedy for each in obstacles if each.kind == "leaving")

    faults = Drain(at_s=12, victims=(3,)), Leave(at_s=12.05, victims=(0,)), Retire(at_s=30, victims=(0,))
    run, remedy = follow(calm(4, SMALL, warm_up=0, duration_s=50, faults=faults), script)
    assert "peers [0] are down" in remedy and "evoring retire" in remedy
    assert [each.time < 50 for each in events(run, "left")] == [True]
