"""A command that its client has given up on never undoes a later one."""

import asyncio

import pytest

from evoring.model.errors import Outdated
from evoring.model.search import StopRules
from evoring.proving.workload import Shape
from tests.peer.fixtures.configure import SMALL, follow, sleep
from tests.peer.fixtures.stale_commands import finish
from tests.peer.watched import calm, evolving

RING = calm(3, SMALL, stop=StopRules(evaluations=50_000), workload=Shape(cost_s=0.2), duration_s=60)


async def revision(machine):
    """As a client learns it."""
    try:
        await machine.request("configure", ({}, 2**53))
    except Outdated as outdated:
        return outdated.revision


@pytest.mark.parametrize("later", [1_000_000, 50_000], ids=["another value", "the value that it had"])
@pytest.mark.parametrize("names_a_revision", [True, False])
def test_rules_that_reach_a_peer_late_do_not_replace_later_ones(later, names_a_revision):
    async def script(stage, machines):
        if names_a_revision:  # and its peer never hears that it has gone
            known = await revision(machines[0])
            await machines[1].request("change_stop_rules", {"evaluations": later})
            with pytest.raises(Outdated):
                await machines[0].request("change_stop_rules", ({"evaluations": 20_000}, False, known))
        else:
            turn = evolving(machines)[0].reconfigurer._turn
            await turn.acquire()
            request = stage.loop.create_task(machines[0].request("change_stop_rules", {"evaluations": 20_000}))
            await sleep(stage, 1)
            request.cancel()
            await asyncio.wait([request])
            await machines[1].request("change_stop_rules", {"evaluations": later})
            turn.release()
        await sleep(stage, 10)
        return [node.ctx.run.stop.evaluations for node in evolving(machines).values()]

    assert follow(RING, script)[1] == [later] * 3


def test_a_late_stop_does_not_end_a_continued_run_and_a_late_continue_does_not_undo_a_stop():
    async def script(stage, machines):
        running = await revision(machines[0])
        await finish(stage, machines[1])
        with pytest.raises(Outdated):
            await machines[0].request("resume", ({}, running))
        finished = await revision(machines[0])
        await machines[1].request("stop", None)
        with pytest.raises(Outdated):
            await machines[0].request("resume", ({}, finished))
        finished = await revision(machines[0])
        await machines[1].request("resume", ({}, finished))
        for command, arguments in [("stop", (finished,)), ("configure", ({"archive.size": 5}, finished))]:
            with pytest.raises(Outdated):
                await machines[0].request(command, arguments)
        await sleep(stage, 5)
        status = await machines[2].request("status", None)
        return status.state, status.stop_reason, status.settings

    assert follow(RING, script)[1] == ("running", None, {})
