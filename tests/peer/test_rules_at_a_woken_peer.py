"""Whether new stop rules are met already is never judged by old counts."""

import asyncio

import pytest

from evoring.model.errors import Conflict, Unsure
from evoring.model.search import StopRules
from evoring.peer.api import PeerApi
from tests.peer.watched import calm, evolving, watch


@pytest.mark.parametrize("seed", range(3))
def test_a_peer_that_has_just_woken_asks_for_confirmation_of_rules_that_are_met(seed):
    tasks = []

    async def script(machines):
        machines[0].pause()
        await asyncio.sleep(20)
        made = sum(node.state.evaluations for node in evolving(machines).values())
        process = machines[0].processes[0]
        asked = process.loop.create_task(PeerApi(process.peer).change_stop_rules({"evaluations": made - 20}, False))
        machines[0].resume()
        await asyncio.sleep(10)
        assert isinstance(asked.exception(), (Conflict, Unsure))

    def look(stage, machines):
        if stage.now() > 6 and not tasks:
            tasks.append(stage.loop.create_task(script(machines)))

    scenario = calm(5, stop=StopRules(evaluations=10**6), warm_up=5, duration_s=40, seed=seed)
    watch(scenario, look, must_pass=False)  # the checker does not know of this pause
    tasks[0].result()
