"""Large weights are copied, repaired and collected with the records that name them (P1, P2, P4, P8)."""

import asyncio
from collections import Counter

import pytest
from msgspec.structs import replace

from evoring.model.record import Bundle
from evoring.peer.replication.bundles import RESERVE_BYTES, Fetcher, Got
from evoring.peer.replication.priority import Priority
from evoring.peer.replication.stock import at_hand
from evoring.peer.search.weights import Weights
from evoring.proving.faults import FullDisk, Partition, Pause, PowerLoss, SlowDisk, StalledDisk, Stop, Terminate, Twin
from evoring.proving.generate import generate
from evoring.proving.sim import bundles
from evoring.proving.sim.disk import Medium
from evoring.proving.sim.files import File
from evoring.proving.work_shapes import FIRST_VARIED_SEED
from evoring.proving.workload import submission
from tests.peer.fixtures.bundles import MB, heavy, obstacles, rest
from tests.peer.fixtures.configure import follow
from tests.peer.fixtures.founding import play
from tests.peer.fixtures.narrow_uplinks import narrow
from tests.peer.watched import events, evolving, watch


def test_random_scenarios_with_bundles_pass():
    drawn = (generate(FIRST_VARIED_SEED + each, 3, 5) for each in range(40))
    for scenario in [each for each in drawn if each.workload.bundle_bytes][:3]:
        assert watch(scenario).passed


def test_the_checker_catches_a_holder_that_confirms_islands_without_their_bundles(monkeypatch):
    async def pretend(*_):
        return Got.HERE

    monkeypatch.setattr(Fetcher, "obtain_all", pretend)
    assert "bundles that it lacks" in watch(heavy(duration_s=8), must_pass=False).failure


def test_the_checker_catches_bundles_that_are_never_deleted(monkeypatch):
    monkeypatch.setattr(bundles.Bundles, "discard", lambda *_: None)
    assert "unnamed bundles" in watch(heavy(), must_pass=False).failure


def test_the_checker_catches_a_peer_that_gives_up_what_its_holders_have(monkeypatch):
    scenario = heavy(duration_s=45, faults=(PowerLoss(at_s=10, for_s=1, victims=(0,), disk="empty"),))
    assert not events(watch(scenario), "weights_lost")

    async def give_up(self, record, bundle):
        await asyncio.sleep(25)
        self._ctx.log("weights_lost", id=record.id.hex(), bundle=bundle.name.hex())

    monkeypatch.setattr(Weights, "_mend", give_up)
    monkeypatch.setattr(bundles.Bundles, "discard", lambda *_: None)
    assert "had its bundle" in watch(scenario, must_pass=False).failure


def test_a_submit_is_acknowledged_only_once_three_disks_have_its_bytes():
    async def script(stage, machines):
        await rest(machines, 0)
        answer = await machines[0].request("submit", submission(1))
        nodes = evolving(machines)
        names = [nodes[peer].archive.bundles[bytes.fromhex(answer.id)].name for peer in answer.holders]
        return [machines[peer].medium.files.is_whole(name) for peer, name in zip(answer.holders, names, strict=True)]

    assert follow(heavy(5, size=1000 * MB, duration_s=120), script)[1] == [True] * 3


def test_many_bundles_share_the_time_of_one_slow_sync_and_outlast_their_source():
    async def script(stage, machines):
        nodes = await rest(machines, 0)
        some = [Bundle(bytes([at]) * 16, MB // 2, is_folder=True) for at in range(30)]
        with nodes[0].ctx.bundles.holding(some), nodes[1].ctx.bundles.holding(some):
            for each in some:
                machines[1].medium.files[each.name] = File(each.size)
                await nodes[1].ctx.bundles.adopt(each)
            began = stage.now()
            stage.loop.call_later(3, machines[1].take_down, "kill")
            got = await nodes[0].ctx.bundles.obtain_all(some, 1, Priority.ENTRIES)
        machines[1].launch([machines[0].address], "intact")
        return got, stage.now() - began < 16

    slow = SlowDisk(at_s=2, for_s=20, victims=(0,), sync_s=12)
    assert follow(heavy(duration_s=50, faults=(slow,)), script)[1] == (Got.HERE, True)


def test_a_holder_whose_disk_hangs_in_the_sync_of_a_bundle_stops_nobody_else(monkeypatch):
    fetch, stall = bundles.Bundles.fetch, StalledDisk(at_s=0, victims=(0,))

    async def script(stage, machines):
        async def fetch_and_stall(port, bundle, address, progress, arrived):
            def stall_on_arrival():
                if port._socket.peer == 0 and stall not in port._health.faults:
                    port._health.faults.append(stall)
                arrived()

            return await fetch(port, bundle, address, progress, stall_on_arrival)

        await asyncio.sleep(10)
        monkeypatch.setattr(bundles.Bundles, "fetch", fetch_and_stall)
        await asyncio.sleep(25)
        assert any(want.arrived.done() for want in evolving(machines)[0].ctx.bundles._wants.values())
        others = [node for id, node in evolving(machines).items() if id]
        made = [node.state.evaluations for node in others]
        await asyncio.sleep(20)
        return [node.state.evaluations - before for node, before in zip(others, made, strict=True)]

    assert min(play(heavy(5, duration_s=60), script, must_pass=False)[1]) >= 8


@pytest.mark.parametrize("has_vanished", [True, False])
def test_files_that_come_to_harm_under_intact_rows_are_fetched_again(has_vanished):
    async def script(stage, machines):
        await rest(machines, 10)
        await asyncio.sleep(6)
        files = machines[0].medium.files
        stage.harmed.update(names := list(files))
        if has_vanished:
            files.clear()
        else:
            for file in files.values():
                file.is_damaged = True
            machines[0].take_down("kill")
            machines[0].launch([machines[1].address], "intact")
            while 0 not in evolving(machines):
                await asyncio.sleep(0.01)
            evolving(machines)[0].breeder.pause()
        await asyncio.sleep(25)
        named = {each.name for each in evolving(machines)[0]._named_bundles() if each}
        return [files.is_whole(name) for name in named.intersection(names) - evolving(machines)[0].state.borrowed]

    run, are_whole = follow(heavy(duration_s=55), script)
    assert len(are_whole) > 6 and all(are_whole) and not events(run, "weights_lost")


def test_a_search_goes_on_and_says_so_when_every_copy_of_its_weights_is_gone():
    async def script(stage, machines):
        await asyncio.sleep(11)
        for machine in machines:
            stage.harmed.update(machine.medium.files)
            machine.medium.files.clear()
        before = evolving(machines)[0].state.evaluations
        await asyncio.sleep(20)
        return evolving(machines)[0].state.evaluations - before, await obstacles(machines[0])

    run, (made, kinds) = follow(heavy(duration_s=35), script)
    assert made >= 7 and "lost_weights" in kinds and events(run, "finished")


def test_no_peer_is_sent_a_bundle_twice(monkeypatch):
    arrived, fetch = Counter(), bundles.Bundles.fetch

    async def counted(self, bundle, address, progress, *rest):
        counts = arrived if self._stage.now() < 25 else Counter()  # the audit's downloads come later
        return await fetch(self, bundle, address, lambda n: (counts.update({(self, bundle): n}), progress(n)), *rest)

    monkeypatch.setattr(bundles.Bundles, "fetch", counted)
    watch(heavy(8))
    assert set(arrived.values()) == {10 * MB}


def a_member_and_a_peer_without_it(nodes):
    records = nodes[0].state.owed().values()
    return next(
        (each, node) for each in records for node in nodes.values() if not node.ctx.bundles.has(each.bundle.name)
    )


def test_a_migrant_costs_nothing_until_it_is_chosen():
    async def script(stage, machines):
        record, taker = a_member_and_a_peer_without_it(await rest(machines, 8))

        def holders():
            return {id for id, node in evolving(machines).items() if node.ctx.bundles.has(record.bundle.name)}

        before = holders()
        for member in taker.state.islands.members(0):
            taker.state.islands.drop(member)
        taker.state.add_migrant(record)
        await asyncio.sleep(6)
        assert holders() == before and record.ref in taker.replicator.committed.records
        taker.state.islands.lacks_founders = lambda island: False
        machines[taker.ctx.me].processes[0].loop.call_soon(taker.breeder.resume)
        earlier = set(taker.state.children)
        while taker.state.children.keys() <= earlier:  # these were bred before it came
            await asyncio.sleep(0.01)
        await asyncio.sleep(1)
        assert holders() == before | {taker.ctx.me}

    follow(heavy(8, duration_s=25), script)


def test_a_slow_download_outlasts_its_first_source():
    async def script(stage, machines):
        record, asker = a_member_and_a_peer_without_it(await rest(machines, 8))
        narrow(machines, 0.25)

        async def download():
            async with at_hand(asker.ctx, record):
                return stage.now()

        began, task = stage.now(), machines[asker.ctx.me].processes[0].loop.create_task(download())
        await asyncio.sleep(25)
        source = asker.ctx.bundles._wants[record.bundle.name].sources[0]
        machines[source].take_down("power_loss")
        narrow(machines, 100)
        await asyncio.sleep(10)
        return task.result() - began

    assert 25 < follow(heavy(8, duration_s=52), script)[1] < 32


@pytest.mark.parametrize("kind", ["slow_link", "slow_disk"])
def test_status_names_what_keeps_evaluators_idle_until_it_is_faster(monkeypatch, kind):
    seen, adopt = [], bundles.Bundles.adopt

    async def adopt_slowly(self, bundle):
        await asyncio.sleep(15 * (kind == "slow_disk" and not seen))
        return await adopt(self, bundle)

    async def script(stage, machines):
        monkeypatch.setattr(bundles.Bundles, "adopt", adopt_slowly)
        for mb_s in (4, 400):
            narrow(machines, mb_s if kind == "slow_link" else 400)
            await asyncio.sleep(50)
            seen.append(await obstacles(machines[0]) & {"slow_link", "slow_disk"})
        return seen

    scenario = heavy(3, duration_s=105)
    workload = replace(scenario.workload, trend=100.0, rediscover_share=0.0)
    scenario = replace(scenario, workload=workload, ring=replace(scenario.ring, evaluators=2))
    assert follow(scenario, script)[1] == [{kind}, set()]


def test_status_does_not_blame_a_disk_whose_syncs_leave_the_evaluators_busy(monkeypatch):
    """Several quick results then wait for their syncs at any time, but so do more orders for the evaluator."""
    adopt = bundles.Bundles.adopt

    async def adopt_slowly(self, bundle):
        await asyncio.sleep(0.2)
        return await adopt(self, bundle)

    async def script(stage, machines):
        await asyncio.sleep(15)
        return await machines[0].request("status", None)

    monkeypatch.setattr(bundles.Bundles, "adopt", adopt_slowly)
    scenario = heavy(3, size=1000, cost_s=0.05, duration_s=16)
    workload = replace(scenario.workload, trend=100.0, rediscover_share=0.0)
    status = follow(replace(scenario, workload=workload, ring=replace(scenario.ring, evaluators=1)), script)[1]
    assert status.goodput > 0.8 and "slow_disk" not in [each.kind for each in status.obstacles]


def test_a_replaced_process_hands_over_the_bytes_of_what_it_made_while_cut_off():
    faults = (
        Partition(at_s=4, for_s=20, victims=(0,)),
        Pause(at_s=23, for_s=20, victims=(0,)),
        Twin(at_s=25, victims=(0,)),
        Stop(at_s=26),
    )
    run = watch(heavy(size=100 * MB, cost_s=4.0, duration_s=70, faults=faults))
    assert events(run, "replaced") and not events(run, "weights_lost")


def test_a_holder_gets_back_the_bundles_of_a_peer_that_is_down():
    async def script(stage, machines):
        nodes = await rest(machines, 10)
        machines[0].take_down("power_loss")
        await asyncio.sleep(15)
        names = [each.name for each in nodes[1].snapshots.of(0)[0].head.bundles]
        stage.harmed.update(files := machines[1].medium.files)
        files.clear()
        await asyncio.sleep(15)
        return list(map(files.is_whole, names))

    are_whole = follow(heavy(duration_s=50), script)[1]
    assert are_whole and all(are_whole)


def test_fetches_that_begin_together_leave_the_database_its_room(monkeypatch):
    free, least = {}, []

    async def free_bytes(self):
        return free[self._socket.peer]() if self._socket.peer in free else 2**60

    async def script(stage, machines):
        await rest(machines, 10)
        stage.harmed.update(files := machines[0].medium.files)
        files.clear()
        free[0] = lambda: RESERVE_BYTES + 25 * MB - sum(file.size for file in files.values())
        for _ in range(100):
            await asyncio.sleep(0.1)
            least.append(free[0]())
        free.clear()

    monkeypatch.setattr(bundles.Bundles, "free_bytes", free_bytes)
    follow(heavy(duration_s=30), script)
    assert min(least) == RESERVE_BYTES + 5 * MB


def test_damaged_files_that_outlive_their_database_are_not_trusted_for_long():
    async def script(stage, machines):
        await rest(machines, 10)
        machine, files = machines[0], machines[0].medium.files
        machine.take_down("kill")
        stage.harmed.update(files)
        for file in files.values():
            file.is_damaged = True
        machine.medium = Medium()
        machine.medium.files = files
        machine.launch([machines[1].address], "empty")
        await asyncio.sleep(35)
        return [name for name, file in files.items() if file.is_damaged]

    assert not follow(heavy(cost_s=4.0, duration_s=55, faults=(Stop(at_s=10),)), script)[1]


def test_a_peer_that_exits_while_its_disk_refuses_a_results_bundle_says_so():
    faults = FullDisk(at_s=5, for_s=10, victims=(0,)), Terminate(at_s=10, for_s=8, victims=(0,))
    scenario = heavy(faults=faults)
    assert events(watch(replace(scenario, workload=replace(scenario.workload, trend=100.0))), "unsaved")


@pytest.mark.parametrize("before", [(), (FullDisk(at_s=4, for_s=16, victims=(0,)),)])
def test_so_does_one_that_exits_while_that_sync_hangs(before):
    faults = StalledDisk(at_s=8, for_s=25, victims=(0,)), Terminate(at_s=14, for_s=20, victims=(0,))
    scenario = heavy(size=MB, cost_s=0.5, duration_s=40, faults=(*before, *faults))
    assert events(watch(replace(scenario, workload=replace(scenario.workload, trend=100.0))), "unsaved")
