"""A peer that wakes calls no old list exact, though no process is left that has counted the time (P8)."""

import asyncio

import pytest
from msgspec.structs import replace

from evoring.model.errors import Unsure
from evoring.proving.faults import Kill
from tests.peer.fixtures.configure import follow
from tests.peer.fixtures.exact_ranks import spawn
from tests.peer.fixtures.old_answers import SIZE, five, lacking
from tests.peer.fixtures.recover import insist
from tests.peer.watched import evolving

ASLEEP_S = 26


@pytest.mark.parametrize("is_retired", [False, True])
@pytest.mark.parametrize("earlier_power_cuts", [0, 2])
def test_a_peer_that_wakes_among_restarted_peers_calls_no_old_list_exact(earlier_power_cuts, is_retired):
    """The others catch up without one that is retired, and so have not heard its clock."""

    async def script(stage, machines):
        await asyncio.sleep(46.5 - stage.now())
        spawn(stage, machines[0], evolving(machines)[0].leader_poll.poll())
        await asyncio.sleep(0.2)
        machines[0].pause()
        wakes_at = stage.now() + ASLEEP_S
        await asyncio.sleep(17)
        if is_retired:
            await insist(machines[2], "retire", 0)
        earlier = await insist(machines[2], "top", (SIZE, True))
        await asyncio.sleep(wakes_at - stage.now())
        machines[0].processes[0].loop.offset_s -= ASLEEP_S
        machines[0].clock_error_s -= ASLEEP_S
        machines[0].resume()
        tops = []
        for _ in range(20):
            try:
                tops.append(await machines[0].request("top", (SIZE, True)))
            except Unsure as refusal:  # a retired peer refuses reads for a moment, as it takes its new id
                assert is_retired and ("has not read its disk yet" in str(refusal) or "is stopping" in str(refusal))
            await asyncio.sleep(0.1)
        await asyncio.sleep(5)
        return earlier, tops, await insist(machines[0], "top", SIZE)

    cuts = (Kill(at_s=2 + 8 * cut, for_s=1, victims="everyone") for cut in range(earlier_power_cuts))
    faults = *cuts, Kill(at_s=47, for_s=1, victims=(1, 2, 3, 4))
    _, (earlier, tops, later) = follow(replace(five(), warm_up=0, duration_s=85, faults=faults), script)
    assert len(tops) >= 20 - is_retired
    assert not [top for top in tops if lacking(top, earlier)]
    assert later.exact_to == SIZE
