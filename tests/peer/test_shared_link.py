"""Islands stay current in the other zone when the link between the zones narrows (P2, P9)."""

import asyncio

import pytest
from msgspec.structs import replace

from evoring.model.search import ArchiveSettings, IslandSettings
from evoring.peer.replication.crossing import Crossing
from evoring.proving.history import Evaluation
from evoring.proving.workload import Shape
from tests.peer.shared_link import narrow_the_link
from tests.peer.test_configure import follow
from tests.peer.watched import calm, evolving, watch

NARROW_FROM_S, DURATION_S = 8, 55


def narrowed(monkeypatch, mb_s, weights_bytes, seed, look, duration_s):
    narrow_the_link(monkeypatch, mb_s, NARROW_FROM_S)
    shape = Shape(cost_s=0.4, fill_cost_s=0.4, weights_bytes=weights_bytes, enter_share=1, trend=50, rediscover_share=0)
    islands, archive = IslandSettings(count=1, population=8, founders=8), ArchiveSettings(disk_mb=1000)
    scenario = calm(7, islands, archive, workload=shape, warm_up=0, duration_s=duration_s, settle_s=1, seed=seed)
    return watch(replace(scenario, ring=replace(scenario.ring, sites=(3, 4), zones=True)), look, must_pass=False)


def ages_and_evaluations(monkeypatch, mb_s, weights_bytes, seed=0):
    """For each second, the age of the oldest result that the other zone lacks. Then each peer's late evaluations."""
    ages, made = [], []

    def look(stage, machines):
        nodes, sites = evolving(machines), stage.network.sites
        if NARROW_FROM_S <= stage.now() < DURATION_S:
            made.append({peer: node.state.evaluations for peer, node in nodes.items()})
            lacked_s = 0
            for peer in nodes:
                copies = (each for id in nodes if sites[id] != sites[peer] for each in nodes[id].snapshots.of(peer))
                copied = max((each.version.evaluations for each in copies), default=0)
                lacked_s = max(lacked_s, sum(then[peer] > copied for then in made))
            ages.append(lacked_s)

    run = narrowed(monkeypatch, mb_s, weights_bytes, seed, look, DURATION_S)
    late = [each.peer for each in run.history.all(Evaluation) if DURATION_S - 30 < each.end < DURATION_S]
    return ages, [late.count(peer) for peer in range(7)]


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
