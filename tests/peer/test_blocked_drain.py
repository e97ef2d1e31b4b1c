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


def test_a_leaver_that_is_down_is_not_said_to_be_handing_over():
    """It will not exit by itself, so nobody should be told to wait."""

    async def script(stage, machines):
        await asyncio.sleep(25)
        return await machines[1].request("status", None)

    faults = Drain(at_s=12, victims=(3,)), Leave(at_s=12.05, victims=(0,)), Retire(at_s=30, victims=(0,))
    faults += Leave(at_s=18, victims=(3,)), Retire(at_s=31, victims=(3,))
    _, status = follow(calm(4, SMALL, warm_up=0, duration_s=50, faults=faults), script)
    assert 3 in status.leaving and 3 in status.down
    assert "leaving" not in [each.kind for each in status.obstacles]
