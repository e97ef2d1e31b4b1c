"""Weights that are away for so long that they count as lost come back, with all the results that had them."""

import asyncio

import pytest

from evoring.model.candidate import Result, structure_id
from evoring.model.record import seal
from evoring.peer import inventory
from evoring.peer.replication.stock import Stock
from evoring.peer.search.aside import Aside
from evoring.proving.faults import Drain, Kill, Retire, Stop, UnreadableDisk
from evoring.proving.sim.bundles import Bundles
from evoring.proving.workload import Landscape
from evoring.results.seal.lacks import lacks_of
from evoring.results.seal.merge import Merge
from tests.peer.fixtures.bundles import heavy, obstacles, rest
from tests.peer.fixtures.configure import follow
from tests.peer.fixtures.passing_errors import members
from tests.peer.fixtures.two_results import made
from tests.peer.watched import events, evolving

AWAY = UnreadableDisk(at_s=20, for_s=60, victims="everyone", share=0, bundles="absent")
RESTARTS = pytest.mark.parametrize("restart", [(), (Kill(at_s=50, for_s=1, victims="everyone"),)])


@pytest.fixture
def after_two_minutes(monkeypatch):
    monkeypatch.setattr(Bundles, "is_unsure", lambda *_: False)


async def until(stage, time_s):
    await asyncio.sleep(time_s - stage.now())


async def lineages(machines):
    return (await evolving(machines)[0].lineages.top(16)).answer.bests


def seal_of(machines):
    merge = Merge(evolving(machines)[0].ctx.run)
    for machine in machines:
        merge.add(str(machine.id), inventory.take(machine.medium.connection, machine.id))
    return merge.seal()


def take_all_files(stage, machines):
    taken = [dict(machine.medium.files) for machine in machines]
    for machine in machines:
        stage.harmed.update(machine.medium.files)
        machine.medium.files.clear()
    return taken


@RESTARTS
def test_islands_and_lineages_are_back_with_their_volume(after_two_minutes, restart):
    async def script(stage, machines):
        async def look():
            bests = [dict(node.state.islands.bests) for node in evolving(machines).values()]
            return members(machines), await lineages(machines), bests

        await until(stage, 19)
        before = await look()
        await until(stage, 115)
        assert await look() == before and all(before)
        assert not any(node.replicator.committed.manifest.head.lacking for node in evolving(machines).values())
        assert "lost_weights" not in await obstacles(machines[0])

    assert events(follow(heavy(3, duration_s=120, faults=(Stop(at_s=10), AWAY, *restart)), script)[0], "weights_lost")


@RESTARTS
@pytest.mark.parametrize("counts_as_lost", [False, True])
def test_lineages_and_backups_leave_out_nothing_meanwhile(request, counts_as_lost, restart):
    async def script(stage, machines):
        await until(stage, 19)
        bests, before = await lineages(machines), seal_of(machines)
        await until(stage, 75)
        assert await lineages(machines) == bests
        assert [(await machines[0].request("get", each.id.hex())).id for each in bests] == [e.id.hex() for e in bests]
        return before, seal_of(machines)

    if counts_as_lost:
        request.getfixturevalue("after_two_minutes")
    before, meanwhile = follow(heavy(3, duration_s=85, faults=(Stop(at_s=10), AWAY, *restart)), script)[1]
    held = before.results.keys() - before.only_borrowed()
    assert held <= meanwhile.results.keys() and not list(lacks_of(meanwhile, held))
    assert all(list(lacks_of(each, held - {ref})) for ref in held for each in (before, meanwhile))


@pytest.mark.parametrize(
    "departure",
    [(Drain(at_s=55, victims=(3,)),), (Kill(at_s=55, for_s=1000, victims=(3,)), Retire(at_s=70, victims=(3,)))],
    ids=["drained", "retired"],
)
def test_what_a_peer_had_set_aside_is_back_though_it_has_gone_meanwhile(after_two_minutes, departure):
    async def script(stage, machines):
        await until(stage, 19)
        own, bests = members(machines)[3], {each.id for each in await lineages(machines)}
        await until(stage, 54)
        aside = {each.record.ref for each in evolving(machines)[3].state.set_aside}
        await until(stage, 115)
        assert 3 not in evolving(machines) and {each.id for each in await lineages(machines)} == bests
        return own & set().union(*members(machines).values()), aside

    (usual, _), (kept, aside) = (
        follow(heavy(4, duration_s=120, faults=(Stop(at_s=10), *away, *departure)), script)[1] for away in ((), (AWAY,))
    )
    assert kept == usual and kept & aside


def test_a_leader_that_had_no_copy_yet_is_back_with_its_file(monkeypatch):
    def scored(workload, id, structure, fitness=Landscape.fitness):
        return 1e6 if id == structure_id(1) else fitness(workload, id, structure)

    monkeypatch.setattr(Landscape, "fitness", scored)

    async def script(stage, machines):
        nodes = await rest(machines, 3)
        bundle = (await made(machines[0], 0.0, 0)).bundle
        leader = seal(structure_id(1), b"1", (), Result(1e6), bundle=bundle)
        taken = take_all_files(stage, machines)
        await asyncio.sleep(2)
        nodes[0].outbox.post(leader)
        await until(stage, 60)
        assert not evolving(machines)[0].outbox
        machines[0].medium.files.update(taken[0])
        await until(stage, 85)
        assert (await machines[1].request("best", None)).id == leader.id.hex()

    follow(heavy(3, duration_s=90, faults=(Kill(at_s=50, for_s=1, victims=(0,)),)), script)


def test_weights_that_are_gone_are_seldom_sought_and_no_backup_owes_them(monkeypatch):
    async def script(stage, machines):
        await until(stage, 19)
        old = seal_of(machines).results.keys()
        take_all_files(stage, machines)
        await until(stage, 60)
        asked.clear()
        await until(stage, 110)
        assert 0 < len(asked) <= 3 * 11
        found = seal_of(machines)
        assert old & found.members_of_islands()
        assert not [
            each for each in lacks_of(found, {*found.entries(), *found.results.keys() - old}) if "islands" in each
        ]

    asked, who_has = [], Stock._who_has
    monkeypatch.setattr(Stock, "_who_has", lambda stock, name: asked.append(name) or who_has(stock, name))
    assert events(follow(heavy(3, duration_s=120), script)[0], "finished")


def test_only_so_many_are_kept_and_those_that_may_be_back_go_last():
    aside = Aside()
    for score, is_gone in (1, False), (2, True), (3, True):
        aside.add(seal(structure_id(score), b"%d" % score, (), Result(score))).is_gone = is_gone
    aside.trim(2, 1.0)
    assert [each.record.fitness for each in aside] == [1, 3]
