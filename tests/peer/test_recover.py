"""`recover` in virtual time: for any number of survivors, interrupted, at two peers at once, and by mistake."""

import asyncio

import pytest
from msgspec.structs import replace

from evoring.model.errors import EvoringError
from evoring.model.search import ArchiveSettings, IslandSettings
from evoring.peer.membership.config import Phase
from evoring.peer.membership.failure_detector import FOUND_WITHIN_S
from evoring.peer.membership.gossip import Gossip
from evoring.peer.membership.placement import ring_order
from evoring.proving.faults import Configure, FullDisk, Kill, Leave, Partition, Pause, Stop
from evoring.proving.history import Evaluation
from tests.peer.fixtures.configure import follow
from tests.peer.fixtures.founding import play
from tests.peer.fixtures.recover import held, insist
from tests.peer.watched import calm, events, evolving

PEERS = 8
SIDE = tuple(ring_order(PEERS)[4:])  # neighbours, so that some leaders are only there


def ring(*faults):
    islands, archive = IslandSettings(count=1, population=5), ArchiveSettings(size=60)
    return calm(PEERS, islands, archive, warm_up=0, duration_s=70, settle_s=1, finish_within_s=1, faults=faults)


@pytest.mark.parametrize("left", [1, 2, 4])
def test_the_rest_work_again_and_the_losses_are_counted(left):
    async def script(stage, machines):
        await asyncio.sleep(18)
        best = await insist(machines[0], "best")
        await asyncio.sleep(12)
        before = await held(machines[0]), await insist(machines[0], "top", (60, True))
        answers = await asyncio.gather(*(insist(machine, "recover", True) for machine in machines[:left]))
        told = [each for each in answers if each.given_up]  # one that comes second finds a ring that works
        assert (await insist(machines[left - 1], "best")).fitness >= best.fitness
        assert (await insist(machines[0], "status")).members == tuple(range(left))
        return told, *before, await insist(machines[0], "top", 60)

    run, (told, kept, partial, top) = follow(ring(Kill(at_s=20, for_s=100, victims=tuple(range(left, PEERS)))), script)
    lost = {event.fields["id"]: event.time - run.zero_s for event in events(run, "archived")[::-1]}
    lost = [time for id, time in lost.items() if id not in kept and time < 20.1]
    bare = [rank for rank, each in enumerate(partial.candidates, 1) if each.id not in kept]
    assert told
    for recovery in told:
        assert (recovery.given_up, recovery.members) == (list(range(left, PEERS)), list(range(left)))
        assert sum(time < 16 for time in lost) <= recovery.lost.acknowledged <= len(lost)
        assert recovery.lost.leaders == pytest.approx(len(bare), abs=2)  # the search goes on meanwhile
    assert left > 2 or (lost and partial.exact_to == 0 and top.exact_to < 60)


@pytest.mark.parametrize("steps", range(1, 5))
def test_another_peer_completes_it_wherever_the_first_is_killed(steps):
    async def script(stage, machines):
        await asyncio.sleep(15)
        register, seen = machines[0].processes[0].peer.node.register, set()
        asking = asyncio.ensure_future(machines[0].request("recover", True))
        while len(seen) <= steps:
            seen.add(repr(register.run_state.agreement))
            await asyncio.sleep(0.0002)
        machines[0].take_down("kill")
        await asyncio.gather(asking, return_exceptions=True)
        await asyncio.sleep(5)
        await insist(machines[1], "recover", True)
        await insist(machines[2], "stop")
        await insist(machines[2], "best")

    follow(ring(Kill(at_s=5, for_s=100, victims=(4, 5, 6, 7))), script)


@pytest.mark.parametrize("asked", [(0,), (0, SIDE[0])])
def test_a_side_that_was_given_up_by_mistake_brings_its_results_at_the_heal(asked):
    async def script(stage, machines):
        await asyncio.sleep(15)
        await asyncio.sleep(5)
        for peer in asked:
            assert len((await insist(machines[peer], "recover", True)).given_up) == 4
        await asyncio.sleep(3)
        assert "lost_leaders" in [each.kind for each in (await insist(machines[0], "status")).obstacles]
        await asyncio.sleep(42)
        results = sorted(
            (each.fitness, each.id) for each in stage.history.all(Evaluation) if each.end < stage.now() - 5
        )
        statuses = [await insist(machine, "status") for machine in machines]
        assert len({each.members for each in statuses}) == 1 and len(statuses[0].members) == PEERS
        top = await insist(machines[0], "top", 60)
        listed = {each.id for each in top.candidates}
        assert top.exact_to == 60 and "lost_leaders" not in [each.kind for each in statuses[0].obstacles]
        assert (
            {id for fitness, id in results if fitness > top.candidates[-1].fitness} <= listed <= await held(machines[0])
        )

    follow(ring(Partition(at_s=12, for_s=20, victims=SIDE)), script)


@pytest.mark.parametrize("changes", [(), (Configure(at_s=3, to={"archive.size": 70}),)])
def test_a_side_that_has_lost_says_so_under_its_new_ids_and_the_advice_restores_its_stop(changes):
    """Only the larger side hears the stop and the changes. The other is given the later epoch, so it wins."""

    async def script(stage, machines):
        await asyncio.sleep(15)
        await insist(machines[0], "recover", True)
        await insist(machines[0], "configure", {"archive.size": 50})
        await asyncio.sleep(22)
        return [await insist(machine, "status") for machine in machines[3:]]

    faults = Partition(at_s=2, for_s=20, victims=(0, 1, 2)), Pause(at_s=2, for_s=4, victims=(0, 1, 2)), Stop(at_s=4)
    run, statuses = follow(replace(ring(*faults, *changes), duration_s=40, settle_s=60, finish_within_s=30), script)
    assert all(each.peer >= PEERS and not each.stop_reason for each in statuses)
    assert all("forked" in [obstacle.kind for obstacle in each.obstacles] for each in statuses)
    assert events(run, "finished")[0].time < run.zero_s + 100, "only the scenario's last stop has ended the run"


def test_a_retire_that_meets_another_change_is_not_told_to_recover():
    async def script(stage, machines):
        async def retire(turn):
            await asyncio.sleep(15 + turn * 0.02)
            try:
                await machines[turn % 6].request("retire", (6 + turn // 20,))
            except EvoringError as refusal:
                return str(refusal)

        return await asyncio.gather(*map(retire, range(60)))

    scenario = calm(9, warm_up=0, duration_s=40, faults=(Leave(at_s=3, victims=(6, 7, 8)),))
    refusals = follow(replace(scenario, machines=replace(scenario.machines, latency_s=0.02)), script)[1]
    assert [each for each in refusals if each and "smaller side" in each] == []


@pytest.mark.parametrize("late_s", [0, 15])
def test_a_peer_that_has_lost_its_addresses_gives_the_others_time_to_find_it(monkeypatch, late_s):
    """Peer 0 has only its config and a dead join address. Peer 1 is up, and its first probes are lost."""

    async def load_no_table(gossip):
        return 0

    async def script(_, machines):
        await asyncio.sleep(12)
        machines[0].launch([machines[4].address], "intact")
        await asyncio.sleep(late_s)
        return await insist(machines[0], "recover", False)

    monkeypatch.setattr(Gossip, "load", load_no_table)
    faults = Leave(at_s=5, victims=(0, 2, 3, 4)), Partition(at_s=5, for_s=12 + late_s, victims=(1,))
    times = {"warm_up": 0, "duration_s": 30 + late_s, "settle_s": 1, "finish_within_s": 1}
    assert play(calm(5, faults=faults, **times), script, False)[1].given_up == [2, 3, 4]


def test_a_lone_member_of_a_large_ring_probes_every_other_within_that_time(monkeypatch):
    probed = set()

    async def script(_, machines):
        await asyncio.sleep(20)
        monkeypatch.setattr(evolving(machines)[0].detector, "probe", probed.add)
        await asyncio.sleep(FOUND_WITHIN_S / 2)
        return set(probed)

    faults = (Leave(at_s=3, victims=tuple(range(1, 60))),)
    scenario = calm(60, warm_up=0, duration_s=30, settle_s=1, finish_within_s=1, faults=faults)
    assert follow(scenario, script)[1] >= set(range(1, 60))


def test_a_finish_that_was_under_way_when_the_majority_went_is_completed():
    """The others may have decided it, and said so."""

    async def script(stage, machines):
        await asyncio.sleep(5)
        stopping = asyncio.ensure_future(machines[0].request("stop", None))
        while not (
            behind := [
                peer
                for peer, each in evolving(machines).items()
                if each.register.run_state.agreement.accepted and not each.reconfigurer._turn.locked()
            ]
        ):
            await asyncio.sleep(0.0002)
        for peer in set(range(PEERS)) - {behind[0]}:
            machines[peer].take_down("kill")
        await asyncio.gather(stopping, asyncio.sleep(5), return_exceptions=True)
        before = await insist(machines[behind[0]], "status")
        await insist(machines[behind[0]], "recover", True)
        return before.state, evolving(machines)[behind[0]].ctx.config

    _, (before, config) = follow(ring(), script)
    assert before != "finished" and (config.phase, len(config.members)) == (Phase.FINISHED, 1)


def recovered_with_full_disks(*full):
    async def script(stage, machines):
        await asyncio.sleep(14)
        best = await insist(machines[0], "best")
        await asyncio.sleep(20)
        try:
            await machines[0].request("recover", True)
        except EvoringError as error:
            return str(error)
        return (await insist(machines[0], "best")).fitness >= best.fitness

    return follow(ring(FullDisk(at_s=15, for_s=54, victims=full), Leave(at_s=20, victims=(3, 4, 5, 6, 7))), script)[1]


@pytest.mark.parametrize("full", [0, 1])
def test_one_full_disk_among_the_survivors_does_not_hold_it_up(full):
    assert recovered_with_full_disks(full) is True


def test_it_names_the_full_disks_if_they_are_too_many():
    assert "disks of peers 1,2 are full" in recovered_with_full_disks(1, 2)
