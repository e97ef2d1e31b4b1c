"""Settings that are changed in a run take effect on every peer, also on one whose state was saved under others."""

import heapq
from random import Random

import pytest

from evoring.model.candidate import Result, canonical, structure_id
from evoring.model.errors import InvalidInput
from evoring.model.record import seal
from evoring.model.search import ArchiveSettings, IslandSettings
from evoring.peer.search.islands import Islands
from evoring.peer.search.migration import Migration
from evoring.proving.history import Evaluation
from evoring.proving.workload import Shape
from tests.peer.fixtures.configure import SMALL, follow, sleep
from tests.peer.watched import calm, evolving


def ids_by_island(islands):
    return [[record.id for record in islands.members(island)] for island in range(islands.count)]


def test_islands_that_shrink_keep_their_best_and_those_that_grow_keep_all():
    islands = Islands(IslandSettings(count=3, population=4), 1, Random(0))
    for number in range(12):
        islands.add(number % 3, seal(structure_id(number), canonical(number), (), Result(number)))
    for count, population, expected in [
        (4, 5, [[9, 6, 3, 0], [10, 7, 4, 1], [11, 8, 5, 2], []]),
        (2, 3, [[11, 9, 8], [10, 7, 4]]),
        (1, 1, [[11]]),
    ]:
        islands.configure(IslandSettings(count=count, population=population))
        assert ids_by_island(islands) == [list(map(structure_id, numbers)) for numbers in expected]
        assert (len(islands.slots), len(islands.records)) == (count * population, sum(map(len, expected)))


@pytest.mark.parametrize(("count", "population"), [(2, 4), (5, 9), (1, 30), (9, 2)])
def test_new_islands_reach_running_peers_their_copies_and_those_that_were_down(count, population, monkeypatch):
    async def script(stage, machines):
        await sleep(stage, 10)
        best = {id: max(r.fitness for r in b.state.islands.records.values()) for id, b in evolving(machines).items()}
        for machine in machines[:2]:
            machine.take_down("kill")
        await machines[4].request("configure", {"islands.count": count, "islands.population": population})
        await sleep(stage, 5)
        machines[0].launch([machines[4].address], "intact")
        machines[1].launch([machines[4].address], "empty")
        await sleep(stage, 20)
        for id, boot in evolving(machines).items():
            sizes = [population, *(min(population, 6 if island < 3 else population) for island in range(1, count))]
            sizes[1:2] = [population] * (count > 1)  # the local island, too
            assert list(map(len, ids_by_island(boot.state.islands))) == sizes  # until a restart, none grows
            assert max(record.fitness for record in boot.state.islands.records.values()) >= best[id]
            boot.breeder.pause()
        outbox = evolving(machines)[2].state.outbox
        while any(outbox.rank(each) >= outbox.cut.rank for each in outbox.saved()):  # each changes the state as it goes
            await sleep(stage, 0.1)
        await sleep(stage, 5)
        before = [ids_by_island(boot.state.islands) for boot in evolving(machines).values()]
        copies = [boot.snapshots.of(2) for id, boot in evolving(machines).items() if id != 2]
        owned = evolving(machines)[2].replicator.committed.manifest
        assert [each.refs() for held in copies for each in held].count(owned.refs()) >= 3
        monkeypatch.setattr(
            Migration, "take_in", lambda *_, **__: None
        )  # or a peer that is back early changes the others
        for machine in machines:
            machine.take_down("kill")
            machine.launch([machines[4].address], "empty" if machine.id == 2 else "intact")
        restored = {}
        while len(restored) < len(machines):
            await sleep(stage, 0.01)
            restored = {id: ids_by_island(boot.state.islands) for id, boot in evolving(machines).items()} | restored
        return [[set(each) for each in islands] for islands in before], [
            [set(each) for each in restored[id]] for id in sorted(restored)
        ]

    _, (before, after) = follow(calm(5, SMALL, workload=Shape(cost_s=0.2), duration_s=70), script)
    assert after == before


def test_settings_that_are_too_large_together_are_refused():
    async def script(stage, machines):
        await machines[0].request("configure", {"islands.count": 1000, "problem.timeout_s": 7})
        with pytest.raises(InvalidInput, match="the limit is 200000"):
            await machines[1].request("configure", {"islands.population": 1000})
        await sleep(stage, 3)
        return [machine.processes[0].peer._ports.evaluator.timeout_s for machine in machines]

    assert follow(calm(3, SMALL, duration_s=10), script)[1] == [7, 7, 7]


@pytest.mark.parametrize(
    ("settings", "change", "blamed"),
    [
        (ArchiveSettings(size=10), {"archive.size": 60}, []),
        (ArchiveSettings(size=60, disk_mb=0.5), {"archive.disk_mb": 100}, ["no_room"]),
    ],
)
def test_a_larger_leaderboard_says_how_much_of_it_is_exact_until_it_has_filled(settings, change, blamed):
    async def script(stage, machines):
        async def obstacles():
            return [each.kind for each in (await machines[0].request("status", None)).obstacles]

        await sleep(stage, 15)
        assert await obstacles() == blamed
        await machines[0].request("configure", change)
        assert await obstacles() == ["refilling"]
        exact = []
        for _ in range(30):
            results = {each.id: each.fitness for each in stage.history.all(Evaluation) if each.end < stage.now() - 5}
            top = await machines[1].request("top", 60)
            listed = top.candidates[: top.exact_to]
            assert {id for id in results if results[id] > listed[-1].fitness} <= {each.id for each in listed}
            exact.append(top.exact_to)
            await sleep(stage, 2)
        return exact, await obstacles(), (await machines[0].request("status", None)).leaders

    shape = Shape(cost_s=0.2, weights_bytes=40_000, trend=5)
    _, (exact, obstacles, leaders) = follow(calm(4, SMALL, settings, workload=shape, duration_s=90), script)
    assert exact[0] < 30
    assert (exact[-1], obstacles, leaders) == (60, [], 60)


def test_what_a_full_outbox_dropped_is_not_called_exact_once_the_leaderboard_is_larger():
    async def script(stage, machines):
        machines[2].take_down("kill")  # nothing gets three copies
        await sleep(stage, 20)
        for boot in evolving(machines).values():
            boot.breeder.pause()
        await sleep(stage, 3)
        await machines[0].request("configure", {"archive.size": 1000})
        await sleep(stage, 3)
        machines[2].launch([machines[0].address], "intact")
        await sleep(stage, 8)
        fitnesses = {each.id: each.fitness for each in stage.history.all(Evaluation) if each.peer != 2}
        top = await machines[0].request("top", 1000)
        assert len(fitnesses) > 100
        listed = top.candidates[: top.exact_to]
        return heapq.nlargest(len(listed), fitnesses, key=fitnesses.get), fitnesses, listed, top.exact_to

    scenario = calm(3, SMALL, ArchiveSettings(size=10), workload=Shape(cost_s=0.2), duration_s=45)
    _, (best, fitnesses, listed, exact_to) = follow(scenario, script)
    assert 10 <= exact_to == len(listed)
    assert {id for id in best if fitnesses[id] > listed[-1].fitness} <= {each.id for each in listed}
