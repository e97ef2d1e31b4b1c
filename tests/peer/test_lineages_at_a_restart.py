import asyncio

from tests.peer.fixtures.configure import follow
from tests.peer.fixtures.history_copies import SMALL
from tests.peer.watched import calm, evolving


def test_a_peer_that_has_yet_to_restore_its_islands_counts_as_unreachable():
    async def script(stage, machines):
        await asyncio.sleep(5)
        state = evolving(machines)[2].state
        state.is_restored = False
        answer = await machines[0].request("lineages", 5)
        state.is_restored = True
        return answer.unreachable

    assert follow(calm(3, SMALL, warm_up=0, duration_s=15, settle_s=1), script)[1] == 1
