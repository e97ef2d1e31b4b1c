"""Islands stay current in the other zone when the link between the zones narrows (P2, P9)."""

import asyncio

import pytest
from msgspec.structs import replace

from evoring.peer.replication.crossing import Crossing
from tests.peer.fixtures import shared_link
from tests.peer.fixtures.configure import follow
from tests.peer.fixtures.shared_link import NARROW_FROM_S, ages_and_evaluations, narrowed
from tests.peer.watched import calm, evolving


@pytest.mark.parametrize(("mb_s", "weights_bytes"), [(5, 1_000_000), (0.5, 100_000)])
def test_the_other_zone_is_waited_for_and_every_peer_goes_on(monkeypatch, mb_s, weights_bytes):
    ages, made = ages_and_evaluations(monkeypatch, mb_s, weights_bytes)
    assert max(ages) < 15 and min(made) >= 3


def test_a_holder_is_not_given_up_though_the_first_batches_take_over_ten_seconds(monkeypatch):
    ages, _ = ages_and_evaluations(monkeypatch, 0.35, 100_000)
    assert max(ages[-20:]) < 15


@pytest.mark.parametrize("seed", range(12))
def test_the_other_zone_stays_current_though_the_link_narrows_to_a_third_of_the_new_results(monkeypatch, seed):
    ages, _ = ages_and_evaluations(monkeypatch, 0.35, 100_000, seed=seed)
    assert max(ages) < 15


def test_so_it_does_with_slower_evaluations_while_a_result_of_each_evaluator_crosses_in_a_second(monkeypatch):
    ages, _ = ages_and_evaluations(monkeypatch, 0.8, 200_000, cost_s=2)
    assert max(ages) < 15


@pytest.mark.parametrize("seed", range(3))
def test_the_other_zone_stays_current_if_the_results_under_way_need_six_seconds_to_cross(monkeypatch, seed):
    monkeypatch.setattr(shared_link, "NARROW_FROM_S", 14)
    assert max(ages_and_evaluations(monkeypatch, 0.14, 200_000, seed, cost_s=2)[0]) < 15


@pytest.mark.parametrize(("mb_s", "wide"), [(0.035, False), (0.05, True)])
def test_so_it_does_with_small_results_whose_writes_are_hedged(monkeypatch, mb_s, wide):
    monkeypatch.setattr(shared_link, "ISLANDS", replace(shared_link.ISLANDS, wide=wide))
    assert max(ages_and_evaluations(monkeypatch, mb_s, 10_000)[0]) < 15


@pytest.mark.parametrize("seed", [0, 1, 5, 9, 28])
def test_rings_of_all_kinds_stay_current_on_the_slowest_link_that_the_guarantees_allow(monkeypatch, seed):
    assert max(shared_link.ages_at_the_stated_limit(monkeypatch, seed)) < 15


def test_no_island_loses_members_to_a_congested_link(monkeypatch):
    sizes = {peer: [] for peer in range(7)}

    def look(stage, machines):
        for peer, node in evolving(machines).items():
            sizes[peer].append(len(node.state.islands.records))

    narrowed(monkeypatch, 0.35, 100_000, 0, look, NARROW_FROM_S + 5)
    assert all(each == sorted(each) and each[-1] == 8 for each in sizes.values()), sizes


def test_a_payload_whose_sending_was_cancelled_does_not_congest_the_link_for_good():
    congested = []

    def send_and_cancel(crossing):
        with pytest.raises(asyncio.CancelledError), crossing.carrying(3):
            raise asyncio.CancelledError
        asyncio.get_running_loop().call_later(2, lambda: congested.append(crossing.is_congested))

    async def script(stage, machines):
        crossing = Crossing(evolving(machines)[0].ctx)
        stage.clock.post(stage.now(), machines[0].processes[0].loop, lambda: send_and_cancel(crossing))
        await asyncio.sleep(3)

    scenario = calm(4, warm_up=0, duration_s=10)
    follow(replace(scenario, ring=replace(scenario.ring, sites=2, zones=True)), script)
    assert congested == [False]


def test_on_a_congested_link_the_window_follows_the_speed_that_a_large_payload_got():
    windows = []

    async def send(crossing, size_bytes):
        with crossing.carrying(3, size_bytes):
            await asyncio.sleep(1)
        await asyncio.sleep(2)
        windows.append(round(crossing.window_bytes(3), -3))

    async def script(stage, machines):
        ctx = evolving(machines)[0].ctx
        for size_bytes in (2_000_000, 50_000):
            stage.clock.post(stage.now(), machines[0].processes[0].loop, ctx.spawn, send(Crossing(ctx), size_bytes))
            await asyncio.sleep(4)

    scenario = calm(4, warm_up=0, duration_s=15)
    follow(replace(scenario, ring=replace(scenario.ring, sites=2, zones=True)), script)
    assert windows == [100_000, 8_000]
