"""Peers that are done stay done when their limit is raised. The ring says so, and how to put them back to work."""

import asyncio

import pytest

from evoring.model.search import StopRules
from evoring.proving.faults import ChangeRules, Continue, Kill, Stop
from evoring.proving.history import Evaluation
from evoring.proving.scenario import Shape
from tests.peer.fixtures.imports import obstacles
from tests.peer.fixtures.recover import insist
from tests.peer.watched import calm, watch


def raised(*faults, at_s, to):
    """Peer 0 is away while the others make their 30, and the limit is changed before it is back."""
    faults = (Kill(at_s=1.5, for_s=25, victims=(0,)), ChangeRules(at_s=20, to={"evaluations_per_peer": to}), *faults)
    slow, tasks = Shape(cost_s=0.8, weights_bytes=2000), []

    async def ask(machine):
        await asyncio.sleep(at_s)
        return await insist(machine, "status"), await obstacles(machine)

    def look(stage, machines):
        tasks.extend([] if tasks else [stage.loop.create_task(ask(machines[1]))])

    stop = StopRules(evaluations_per_peer=30)
    run = watch(calm(4, stop=stop, workload=slow, warm_up=0, duration_s=130, faults=faults), look)
    return run, *tasks[0].result()


@pytest.mark.parametrize("limit", [90, None])
def test_status_names_them_and_its_remedy_works(limit):
    run, _, found = raised(Stop(at_s=45), Continue(at_s=60), at_s=35, to=limit)
    assert found["done_early"].peers == [1, 2, 3]
    assert min(sum(each.peer == peer for each in run.history.all(Evaluation)) for peer in range(4)) > 60


def test_the_reason_for_the_finish_is_true():
    _, status, _ = raised(at_s=120, to=60)
    assert (status.state, status.stop_reason) == ("finished", "every peer is done, some under earlier rules")
