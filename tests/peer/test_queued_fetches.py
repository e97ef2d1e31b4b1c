"""A long queue of fetches must not wait for each in turn, be it for a source that is gone or for round trips."""

import asyncio

import pytest
from msgspec.structs import replace

from evoring.model.record import Bundle
from evoring.peer.replication.bundles import Got
from evoring.peer.replication.lending import Turn
from evoring.peer.replication.priority import Priority
from evoring.peer.replication.scheduler import Scheduler
from evoring.proving.elastic import generate_elastic
from evoring.proving.faults import Partition
from evoring.proving.generate import LAB_CHURN
from evoring.proving.history import Fault
from evoring.proving.sim.files import File
from evoring.proving.work_shapes import with_traits
from evoring.proving.zoned import with_zones
from tests.peer.fixtures.bundles import heavy, rest
from tests.peer.fixtures.configure import follow
from tests.peer.watched import evolving, watch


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


def test_small_bundles_do_not_wait_for_each_others_round_trips():
    """Six at a time would take 7 s."""
    bundles = [Bundle(number.to_bytes(16), 5000, is_folder=True) for number in range(1, 201)]

    async def script(stage, machines):
        node, lender = (await rest(machines, 0))[0], evolving(machines)[1].ctx.bundles
        with lender.holding(bundles), node.ctx.bundles.holding(bundles):
            machines[1].medium.files.update({each.name: File(each.size) for each in bundles})
            await asyncio.gather(*map(lender.adopt, bundles))
            for each in bundles:
                node.ctx.spawn(node.ctx.bundles.obtain(each, [1], Priority.LEADERS))
            await asyncio.sleep(3)
            return sum(node.ctx.bundles.has(each.name) for each in bundles)

    scenario = heavy(3, 5000, duration_s=15)
    assert follow(replace(scenario, machines=replace(scenario.machines, latency_s=0.03)), script)[1] == len(bundles)


def test_a_calm_ring_calls_its_niches_complete_soon_after_a_burst_of_first_results():
    scenario = with_zones(with_traits(generate_elastic(600487726339, 4, 24, LAB_CHURN)))
    run = watch(replace(scenario, faults=(), duration_s=22 - scenario.warm_up_s, settle_s=0))
    assert run.report["elites"].outcome == "kept"


def test_fetches_that_wait_for_a_busy_lender_hold_up_none_from_another(monkeypatch):
    *queued, other = (Bundle(number.to_bytes(16), 5_000_000, is_folder=True) for number in range(1, 22))
    on_borrow = Scheduler._on_borrow

    async def keep_waiting(scheduler, request, borrower):
        if request.bundle not in queued:
            return await on_borrow(scheduler, request, borrower)
        await asyncio.sleep(0.4)
        return Turn.WAIT

    async def script(stage, machines):
        nodes = await rest(machines, 3)
        ctx, lender = nodes[0].ctx, nodes[2].ctx.bundles
        with lender.holding([other]), ctx.bundles.holding([other]):
            machines[2].medium.files[other.name] = File(other.size)
            await lender.adopt(other)
            until = stage.now() + 5
            for each in queued:
                ctx.spawn(ctx.bundles.obtain(each, [1], Priority.ENTRIES, lambda: stage.now() < until))
            await asyncio.sleep(2)
            ctx.spawn(ctx.bundles.obtain(other, [2], Priority.ENTRIES))
            await asyncio.sleep(1)
            return ctx.bundles.has(other.name)

    monkeypatch.setattr(Scheduler, "_on_borrow", keep_waiting)
    assert follow(heavy(3, duration_s=25), script)[1]
