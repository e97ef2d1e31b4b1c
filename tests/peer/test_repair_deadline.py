"""Copies keep their deadlines on far links and beside one narrow link, whatever else is sent (P1, P2)."""

import asyncio
import itertools

import pytest
from msgspec.structs import replace

from evoring.model.candidate import Result, structure_id
from evoring.model.record import Bundle, seal
from evoring.model.search import ArchiveSettings, IslandSettings
from evoring.peer.membership.placement import ring_order
from evoring.peer.rpc.health import Health
from evoring.peer.storage.archive import Retention
from evoring.proving.faults import Stop
from evoring.proving.history import Evaluation
from evoring.proving.scenario import Link
from evoring.proving.sim.bundles import Bundles
from evoring.proving.sim.files import File
from evoring.proving.sim.stage import Stage
from evoring.proving.workload import Shape
from tests.peer.fixtures.bundles import MB, heavy
from tests.peer.fixtures.configure import follow
from tests.peer.fixtures.poor_links import acknowledged
from tests.peer.fixtures.submits import Inheriting, submit_all
from tests.peer.watched import calm, evolving

ORDER = ring_order(6)
FEW = IslandSettings(count=1, population=3, founders=3)


def narrow(stage, peer, up_mb_s, down_mb_s):
    stage.network.machines = replace(
        stage.network.machines, links=(Link(peer=peer, up_mb_s=up_mb_s, down_mb_s=down_mb_s),)
    )


def of_the_first_segment(machines, count, **more):
    """Structures whose holders are the first three in ORDER."""
    members = evolving(machines)[0].ctx.members
    structures = ({"f": -1 - n, **more} for n in range(100 * count))
    return list(
        itertools.islice((each for each in structures if members.owner_of(structure_id(each)) == ORDER[0]), count)
    )


async def fill_a_segment(machines, count, **more):
    structures = of_the_first_segment(machines, count, **more)
    for some in (structures[start : start + 30] for start in range(0, count, 30)):
        while set(await submit_all(machines, some)) != {"Acknowledged"}:
            await asyncio.sleep(1)
    return set(map(structure_id, structures))


def plant(machine, node, ids, size):
    """Acknowledged entries with bundles, on this peer alone."""
    machine.medium.files.update({id: File(size, is_synced=True) for id in ids})
    node.ctx.bundles.port._had.update(ids)
    records = [seal(id, b"1", (), Result(-1.0), bundle=Bundle(id, size, is_folder=True)) for id in ids]
    node.ctx.spawn(node.archive.put(records, dict.fromkeys(ids, Retention.ARCHIVED)))


def on_no_other_disk(machines, ids):
    others = (node for id, node in evolving(machines).items() if id not in ORDER[:3])
    return ids.difference(*map(acknowledged, others))


def quiet_ring(bundle_bytes, duration_s=36):
    shape = Shape(cost_s=0.05, fill_cost_s=0.05, weights_bytes=40, bundle_bytes=bundle_bytes)
    return calm(6, FEW, ArchiveSettings(size=1), workload=shape, warm_up=0, duration_s=duration_s, settle_s=0)


async def rest(machines):
    await asyncio.sleep(1)
    for node in evolving(machines).values():
        node.breeder.rest(True)
        node.breeder.rest = lambda _: None


@pytest.mark.parametrize("is_crowded", [False, True])
def test_a_narrow_new_holder_of_large_weights_gets_a_stand_in(monkeypatch, is_crowded):
    async def script(stage, machines):
        await rest(machines)
        ids = await fill_a_segment(machines, 25)
        narrow(stage, ORDER[3], 1, 1)
        monkeypatch.setattr(Health, "is_crowded", is_crowded)
        machines[ORDER[0]].take_down("kill")
        await asyncio.sleep(20)
        return on_no_other_disk(machines, ids)

    assert not follow(quiet_ring(2 * MB), script, Inheriting())[1]


def test_the_last_holders_own_narrow_link_is_not_shared_with_stand_ins():
    async def script(stage, machines):
        await rest(machines)
        ids = await fill_a_segment(machines, 25)
        narrow(stage, ORDER[2], 2.4, 100)
        for peer in ORDER[:2]:
            machines[peer].take_down("kill")
        await asyncio.sleep(28)
        return on_no_other_disk(machines, ids)

    assert not follow(quiet_ring(2 * MB), script, Inheriting())[1]


def test_far_holders_repair_many_weights_of_middling_size_in_time():
    async def script(stage, machines):
        await rest(machines)
        await asyncio.sleep(5)
        ids = list(map(structure_id, of_the_first_segment(machines, 240)))
        for peer in ORDER[:2]:
            machines[peer].take_down("kill")
        plant(machines[ORDER[2]], evolving(machines)[ORDER[2]], ids, 270_000)
        await asyncio.sleep(25)
        return on_no_other_disk(machines, set(ids))

    scenario = quiet_ring(270_000, duration_s=45)
    far = replace(scenario.machines, latency_s=0.15, tcp_window=True)
    assert not follow(replace(scenario, machines=far), script, Inheriting())[1]


def climbing_ring(duration_s):
    """One peer has one evaluator and a narrow uplink. The others make 50 ever better results of 25 KB a second."""
    shape = Shape(cost_s=1, fill_cost_s=1, weights_bytes=25_000, enter_share=1, trend=50, rediscover_share=0)
    islands = IslandSettings(count=1, population=100, founders=8)
    scenario = calm(6, islands, ArchiveSettings(size=300), workload=shape, warm_up=0, duration_s=duration_s)
    widths = tuple((1, 1 if peer == ORDER[2] else 10) for peer in range(6))
    machines = replace(scenario.machines, links=(Link(peer=ORDER[2], up_mb_s=0.4, down_mb_s=6),))
    return replace(scenario, ring=replace(scenario.ring, evaluators=widths), machines=machines, settle_s=0)


def test_the_last_holder_repairs_before_it_forwards_the_leaders_of_others():
    async def script(stage, machines):
        await rest(machines)
        ids = await fill_a_segment(machines, 120, size=25_000)
        for node in evolving(machines).values():
            del node.breeder.rest
            node.breeder.rest(False)
        await asyncio.sleep(8)
        for peer in ORDER[:2]:
            machines[peer].take_down("kill")
        await asyncio.sleep(20)
        return on_no_other_disk(machines, ids)

    assert not follow(climbing_ring(60), script, Inheriting(25_000, rise=0.01))[1]


def test_migrants_leave_a_narrow_peer_room_for_its_own_results():
    async def script(stage, machines):
        ages_s = []
        await asyncio.sleep(5)
        for _ in range(25):
            await asyncio.sleep(1)
            nodes = evolving(machines)
            times = [each.head.stamp.time for id in nodes.keys() - {peer} for each in nodes[id].snapshots.of(peer)]
            ages_s.append(nodes[peer].ctx.wall_clock() - max(times))
        return max(ages_s)

    peer = ORDER[2]
    run, age_s = follow(climbing_ring(33), script)
    made = sum(each.peer == peer and 15 < each.end < 30 for each in run.history.all(Evaluation))
    assert age_s < 15 and made > 10


@pytest.mark.parametrize(("mb_s", "least_made"), [(6.25, 1), (100, 20)])
def test_a_wide_peer_begins_its_first_evaluations_at_the_pace_of_its_link(monkeypatch, mb_s, least_made):
    def know_the_size(stage, *arguments, **more):
        make(stage, *arguments, **more)
        stage.run = replace(stage.run, candidate_bytes=10 * MB)

    async def script(stage, machines):
        await asyncio.sleep(12)
        made = evolving(machines)[0].state.evaluations
        await asyncio.sleep(15)
        others = (node for id, node in evolving(machines).items() if id)
        return made, max(each.version.evaluations for node in others for each in node.snapshots.of(0))

    make = Stage.__init__
    monkeypatch.setattr(Stage, "__init__", know_the_size)
    shape = Shape(cost_s=6, fill_cost_s=6, weights_bytes=40, bundle_bytes=10 * MB)
    islands = IslandSettings(count=1, population=50, founders=50)
    scenario = calm(4, islands, ArchiveSettings(size=1), workload=shape, warm_up=0, duration_s=30, settle_s=0)
    ring = replace(scenario.ring, evaluators=((1, 24), (3, 1)))
    link = replace(scenario.machines, links=(Link(peer=0, up_mb_s=mb_s, down_mb_s=mb_s),))
    made, copied = follow(replace(scenario, ring=ring, machines=link), script)[1]
    assert least_made <= made <= copied


@pytest.mark.parametrize("size", [100_000, MB])
def test_what_has_arrived_outlasts_an_overdue_sync_and_the_loss_of_its_source(monkeypatch, size):
    async def sync_late(port, *arguments):
        await asyncio.sleep(40)
        await sync(port, *arguments)

    async def script(stage, machines):
        await asyncio.sleep(8)
        monkeypatch.setattr(Bundles, "_sync", sync_late)
        plant(machines[0], evolving(machines)[0], [id], size)
        await asyncio.sleep(10)
        machines[0].take_down("kill")
        await asyncio.sleep(40)
        taker = evolving(machines)[1]
        return id in acknowledged(taker), taker.ctx.bundles.has(id)

    sync, id = Bundles._sync, structure_id(0)
    assert follow(heavy(2, size=130_000, duration_s=62, faults=(Stop(at_s=1),)), script)[1] == (True, True)


def test_a_commit_waits_for_its_rows_of_the_history():
    async def script(stage, machines):
        node, may_end = evolving(machines)[0], asyncio.Event()
        await asyncio.sleep(2)
        node.ctx.history.written = may_end.wait
        await asyncio.wait([commit := node.replicator.commit()], timeout=1)
        was_done = commit.done()
        may_end.set()
        return was_done, await commit

    assert follow(quiet_ring(0, duration_s=6), script)[1] == (False, True)
