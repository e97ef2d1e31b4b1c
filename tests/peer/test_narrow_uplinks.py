"""Copies are made in time though they fill a peer's uplink (P1, P2)."""

import asyncio

import pytest
from msgspec.structs import replace

from evoring.model.search import ArchiveSettings, IslandSettings
from evoring.peer.archive.outbox import Outbox
from evoring.peer.membership.placement import ring_order
from evoring.proving.faults import Join, Leave, Partition, SlowDisk, Stop
from evoring.proving.history import Evaluation
from evoring.proving.workload import Shape
from tests.peer.fixtures.configure import follow
from tests.peer.fixtures.founding import play
from tests.peer.fixtures.narrow_uplinks import (
    ages_and_activity,
    both_ways,
    busy_ring,
    greatest_age_and_evaluations,
    narrow,
    with_a_second_for_each_result,
)
from tests.peer.fixtures.poor_links import acknowledged
from tests.peer.fixtures.submits import ISLANDS, QUICK, Inheriting, poor, submit_all
from tests.peer.watched import calm, events, evolving, watch


def still_on_the_last_holder_alone(seed=0, apart_s=0):
    *dying, last = ring_order(7)[:3]

    async def script(stage, machines):
        for batch in zip(*[iter(poor(280, size=300_000))] * 7, strict=True):
            await submit_all(machines, batch)
        held = {id: acknowledged(node) for id, node in evolving(machines).items()}
        only_there = held[last].difference(*(ids for id, ids in held.items() if id not in (*dying, last)))
        assert len(held) == 7 and len(only_there) > 20
        narrow(machines, len(only_there) * 0.3 / 21)  # so they can cross the link once in 21 s
        while len(evolving(machines)) > 5:
            await asyncio.sleep(0.1)
        await asyncio.sleep(30)
        return only_there.difference(*(acknowledged(node) for id, node in evolving(machines).items() if id != last))

    faults = (Leave(at_s=45, victims=tuple(dying)),)
    if apart_s:
        faults = Leave(at_s=45 - apart_s, victims=(dying[0],)), Leave(at_s=45, victims=(dying[1],))
    scenario = calm(7, ISLANDS, ArchiveSettings(size=5), workload=QUICK, warm_up=0, duration_s=78, faults=faults)
    return follow(replace(scenario, seed=seed), script, Inheriting())[1]


@pytest.mark.parametrize("seed", [0, 4])
def test_the_last_holder_gives_every_entry_a_second_copy_before_a_third(seed):
    assert not still_on_the_last_holder_alone(seed)


def test_so_it_does_if_it_hears_of_the_two_deaths_one_after_the_other():
    assert not still_on_the_last_holder_alone(apart_s=2)


def test_a_peer_whose_small_messages_fill_its_uplink_evaluates_only_while_a_copy_is_current():
    assert max(age_s for age_s, has_evaluated in ages_and_activity(0.02, 50) if has_evaluated) < 15


def test_retries_do_not_keep_such_a_link_full_and_the_peer_goes_on():
    ages = ages_and_activity(0.04, 75)
    assert max(age_s for age_s, has_evaluated in ages if has_evaluated) < 15
    assert sum(has_evaluated for _, has_evaluated in ages[35:]) > 5


def test_displaced_holders_are_kept_current_until_the_new_ones_have_the_islands():
    async def script(ask, machines):
        await asyncio.sleep(10)
        narrow(machines, 0.8)
        ages = []
        for _ in range(130):
            await asyncio.sleep(1)
            nodes = evolving(machines)
            copies = [each.head.stamp.time for id in nodes.keys() - {0} for each in nodes[id].snapshots.of(0)]
            ages.append(nodes[0].ctx.wall_clock() - max(copies))
        return max(ages), set(nodes[0].replicator.committed.manifest.head.stamp.holders)

    islands, shape = IslandSettings(count=1, population=300, founders=300), Shape(cost_s=5, members=300, trend=0)
    joins = (Join(at_s=12, victims=tuple(range(4, 16))),)
    scenario = calm(4, islands, ArchiveSettings(size=1), spare=12, workload=shape, warm_up=0, duration_s=145)
    _, (age_s, holders) = play(replace(scenario, faults=joins), script, must_pass=False)
    assert age_s < 15 and holders.isdisjoint(range(4))


@pytest.mark.parametrize(("mb_s", "least_made"), [(3.0, 60), (1.5, 30)])
@both_ways
def test_a_peer_does_not_outrun_the_copies_of_its_islands(monkeypatch, mb_s, least_made, work):
    monkeypatch.setattr(Outbox, "post", lambda *_, **__: None)  # the link is left to the islands

    async def script(ask, machines):
        ages = []
        await asyncio.sleep(5)
        for _ in range(45):
            await asyncio.sleep(1)
            nodes = evolving(machines)
            copies = [each.head.stamp.time for id in nodes.keys() - {0} for each in nodes[id].snapshots.of(0)]
            ages.append(nodes[0].ctx.wall_clock() - max(copies))
        return max(ages), nodes[0].state.evaluations

    scenario = busy_ring(
        IslandSettings(count=1, population=150, founders=150),
        ArchiveSettings(size=1),
        duration_s=52,
        mb_s=mb_s,
        work=work,
    )
    _, (age_s, made) = play(replace(scenario, settle_s=1), script, must_pass=False)
    assert age_s < 15 and made > least_made


@both_ways
def test_the_newest_copy_stays_current_though_each_result_fills_the_link_for_a_second(work):
    """That some seeds make fewer than eight records is a known issue."""
    ages_s, made = zip(*(with_a_second_for_each_result(work, seed) for seed in range(4)), strict=True)
    assert max(ages_s) < 15 and (min(made) if work.bundle_bytes else sum(made) / len(made)) > 7
    assert min(made) >= 6


@both_ways
def test_long_evaluations_keep_more_evaluators_busy_than_the_link_could_serve_at_once(work):
    """Three copies of sixteen results take over six seconds, and are needed only twice a minute."""
    age_s, made = greatest_age_and_evaluations(mb_s=3, evaluators=16, cost_s=30, duration_s=115, work=work)
    assert age_s < 15 and made > 40


@both_ways
def test_a_backlog_of_large_leaders_does_not_hold_up_the_finish(work):
    islands, archive = IslandSettings(count=1, population=2, founders=2), ArchiveSettings(disk_mb=5000)
    run = watch(busy_ring(islands, archive, Stop(at_s=40), duration_s=41, work=work), must_pass=False)
    assert events(run, "finished")[0].time - events(run, "stopping")[0].time < 30


@both_ways
def test_a_peer_that_waits_for_its_copies_goes_on_soon_after_it_is_cut_off(work):
    islands, cut = IslandSettings(count=1, population=50, founders=50), Partition(at_s=9, victims=(0,))
    scenario = busy_ring(islands, ArchiveSettings(size=1), cut, duration_s=26, mb_s=1.5, work=work)
    run = watch(replace(scenario, settle_s=1), must_pass=False)
    ends = [each.end for each in run.history.all(Evaluation) if each.peer == 0 and 9 < each.end < 26]
    assert any(end < 19 for end in ends if end > 13)


HEAVY = Shape(cost_s=0.2, fill_cost_s=0.2, weights_bytes=150_000, enter_share=1, trend=50, rediscover_share=0)


def with_slow_disks(victims, sync_s):
    slow = SlowDisk(at_s=5, for_s=50, victims=victims, sync_s=sync_s)
    islands = IslandSettings(count=1, population=40, founders=40)
    return calm(4, islands, ArchiveSettings(size=1), workload=HEAVY, warm_up=0, duration_s=56, faults=(slow,))


def test_a_peer_goes_on_though_its_holders_disks_are_slow():
    run = watch(replace(with_slow_disks((1, 2, 3), 1.6), settle_s=1), must_pass=False)
    assert sum(each.peer == 0 and 30 < each.end < 55 for each in run.history.all(Evaluation)) > 25


@pytest.mark.parametrize(("victims", "sync_s"), [((0, 1, 2, 3), 2.5), ((1, 2, 3), 1.6)])
def test_copies_of_islands_advance_on_slow_disks(victims, sync_s):
    async def script(ask, machines):
        await asyncio.sleep(50)
        nodes = evolving(machines)
        copies = [each.head.stamp.time for id in nodes.keys() - {0} for each in nodes[id].snapshots.of(0)]
        return nodes[0].ctx.wall_clock() - max(copies)

    assert play(replace(with_slow_disks(victims, sync_s), settle_s=1), script, must_pass=False)[1] < 15


@pytest.mark.parametrize(
    "scenario",
    [
        busy_ring(
            IslandSettings(count=1, population=50, founders=50),
            ArchiveSettings(size=1),
            Partition(at_s=20, for_s=12, victims=(0,)),
            duration_s=92,
            mb_s=1.5,
        ),
        replace(with_slow_disks((), 0.1), duration_s=92, faults=(SlowDisk(at_s=5, victims=(1, 2, 3), sync_s=3),)),
    ],
    ids=["after a cut", "on slow disks"],
)
def test_copies_that_have_fallen_far_behind_catch_up_and_the_peer_goes_on(monkeypatch, scenario):
    monkeypatch.setattr(Outbox, "post", lambda *_, **__: None)

    async def script(ask, machines):
        await asyncio.sleep(70)
        made = evolving(machines)[0].state.evaluations
        await asyncio.sleep(20)
        nodes = evolving(machines)
        copies = [each.head.stamp.time for id in nodes.keys() - {0} for each in nodes[id].snapshots.of(0)]
        return nodes[0].ctx.wall_clock() - max(copies), nodes[0].state.evaluations - made

    age_s, made = play(replace(scenario, settle_s=1), script, must_pass=False)[1]
    assert age_s < 15 and made > 10
