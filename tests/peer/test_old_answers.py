"""What a peer remembers is not passed off as the present, whatever its own clocks say (P3, P8)."""

import asyncio

import pytest
from msgspec.structs import replace

from evoring.model.candidate import Result, canonical, structure_id
from evoring.model.record import seal
from evoring.peer.rpc.hubs import Hub, _trusted
from tests.peer.fixtures.configure import follow
from tests.peer.fixtures.exact_ranks import spawn
from tests.peer.fixtures.old_answers import SIZE, five, lacking
from tests.peer.watched import evolving


@pytest.mark.parametrize("is_the_hub", [False, True])
@pytest.mark.parametrize(("monotonic_lags_s", "wall_lags_s"), [(21, 0), (0, 60), (21, 60)])
def test_a_peer_that_wakes_calls_no_old_list_exact(monotonic_lags_s, wall_lags_s, is_the_hub):
    async def script(stage, machines):
        await asyncio.sleep(8)
        hub = next(_trusted(evolving(machines)[0].ctx, Hub.BEST))
        sleeper, other = machines[(hub + (not is_the_hub)) % 5], machines[(hub + 2) % 5]
        sleeper.pause()
        await asyncio.sleep(15)
        earlier = await other.request("top", SIZE)
        await asyncio.sleep(6)
        sleeper.processes[0].loop.offset_s -= monotonic_lags_s
        sleeper.clock_error_s -= wall_lags_s
        sleeper.resume()
        tops = []
        for _ in range(50):
            tops.append(await sleeper.request("top", (SIZE, True)))
            await asyncio.sleep(0.1)
        return earlier, tops

    _, (earlier, tops) = follow(five(), script)
    assert not [top for top in tops if lacking(top, earlier)]
    assert tops[-1].exact_to == SIZE


def test_a_poll_that_a_peers_twin_agreed_with_does_not_vouch_for_that_peers_index():
    async def script(stage, machines):
        await asyncio.sleep(8)
        machines[1].pause()
        await asyncio.sleep(10)
        old, outcome = evolving(machines)[1].leader_poll, evolving(machines)[0].leader_poll.outcome
        for machine in machines:
            machine.resume() if machine.id == 1 else machine.pause()
        spawn(stage, machines[1], old._take_in(replace(outcome, sources=(1,))))
        await asyncio.sleep(0.5)
        assert old._index.digest != outcome.digest != old.outcome.digest
        for machine in machines:
            machine.id == 1 or machine.resume()

    follow(five(), script)


@pytest.mark.parametrize("fitness", [-1000.0, 1000.0])
def test_get_shows_the_better_of_two_results_whether_or_not_it_is_a_leader(fitness):
    async def script(stage, machines):
        await asyncio.sleep(8)
        nodes, id, shown = evolving(machines), structure_id("twice"), []

        async def archive(node, result):
            node.outbox.post(seal(id, canonical("twice"), (), result), submitted=True)

        for peer in (0, 1):
            spawn(stage, machines[peer], archive(nodes[peer], Result(fitness + peer)))
            await asyncio.sleep(3)
            shown.append((await machines[2].request("get", id.hex())).fitness)
        return shown

    assert follow(five(), script)[1] == [fitness, fitness + 1]
