"""A fluke that has left its finder before its repeat is bred from, but no peer lists it, even below the best."""

import asyncio

import pytest
from msgspec.structs import replace

from evoring import Result
from evoring.model.candidate import canonical, structure_id
from evoring.model.record import seal
from evoring.model.search import ArchiveSettings, IslandSettings, Restored
from evoring.peer import inventory
from evoring.peer.archive.promotion import Promoter
from evoring.peer.island_replication.manifest import Manifest
from evoring.proving.sim import stage as stages
from evoring.proving.sim.old_run import LEADERS, fork_of
from evoring.proving.workload import Shape
from tests.peer.fixtures.configure import follow
from tests.peer.fixtures.imports import fork
from tests.peer.fixtures.lost_entries import holders_of, wipe
from tests.peer.fixtures.submits import Inheriting
from tests.peer.watched import calm, events, evolving, watch

TRUE, FALSE = {"f": -5.0}, 7.0


class Errs(Inheriting):
    """Its next child is TRUE once that is due, which at first scores FALSE. Likewise, a true record can be due."""

    def __init__(self):
        super().__init__()
        self.due = []

    def breed(self, parents, rng):
        return self.due.pop() if self.due else self.random(rng)

    def evaluate(self, structure, parents):
        result = super().evaluate(structure, ())
        is_a_fluke = structure == TRUE and self.made[structure_id(TRUE).hex()] == 1
        return replace(result, fitness=FALSE) if is_a_fluke else result


def ring(peers):
    times = {"warm_up": 0, "duration_s": 70, "settle_s": 1, "finish_within_s": 1}
    islands = IslandSettings(count=1, population=10)
    return calm(peers, islands, ArchiveSettings(size=2), workload=Shape(cost_s=0.5), **times)


async def spread_a_fluke(machines, problem, to_its_finder=False):
    """As a draw or the bulletin does. Ends once a true record has passed it, and gives the peer that has it."""
    await asyncio.sleep(10)
    problem.due.append(TRUE)
    nodes = evolving(machines)
    while not (found := [(id, r) for id, node in nodes.items() for r in node.outbox.doubted() if r.fitness == FALSE]):
        await asyncio.sleep(0.05)
    [(finder, fluke)] = found
    await asyncio.sleep(5)
    taker = finder if to_its_finder else next(id for id in nodes if id != finder and id)
    nodes[taker].migration.take_in(fluke)
    problem.due.append({"f": 9.0})
    await asyncio.sleep(10)
    assert fluke.ref in nodes[taker].state.islands.records and nodes[taker].register.run_state.best_rank[0] == 9
    return taker, fluke


@pytest.mark.parametrize("case", ["at another peer", "after a restart", "from a copy", "back at its finder"])
def test_a_submit_does_not_take_it(case):
    async def script(stage, machines):
        taker, fluke = await spread_a_fluke(machines, problem, to_its_finder=case == "back at its finder")
        if disk := {"after a restart": "intact", "from a copy": "empty"}.get(case):
            machines[taker].take_down("kill")
            machines[taker].launch([each.address for each in machines], disk)
            await asyncio.sleep(10)
        assert fluke.ref in evolving(machines)[taker].state.islands.records
        return (await machines[0].request("submit", TRUE)).fitness

    problem = Errs()
    assert follow(ring(5), script, problem)[1] == TRUE["f"]


def test_it_does_not_stand_in_for_a_lost_entry_of_its_structure(monkeypatch):
    monkeypatch.setattr(Promoter, "run", lambda _: asyncio.sleep(0))

    async def script(stage, machines):
        await asyncio.sleep(10)
        problem.made[(id := structure_id(TRUE)).hex()], problem.due = 1, [{"f": 9.0}]
        await machines[0].request("submit", TRUE)
        holders = holders_of(machines, id)
        taker = next(node for peer, node in evolving(machines).items() if peer not in holders)
        taker.state.islands.drop(next((r for r in taker.state.islands.records.values() if r.id == id), fluke))
        taker.migration.take_in(fluke)
        await asyncio.sleep(5)
        await wipe(machines, holders)
        await asyncio.sleep(25)
        return fluke.ref in taker.state.islands.records, taker.catalogue.verdict.number > 0

    fluke = seal(structure_id(TRUE), canonical(TRUE), (), Result(FALSE))
    run, (is_still_a_member, was_lost) = follow(ring(9), script, problem := Errs())
    assert FALSE not in [each.fields["fitness"] for each in events(run, "archived")]
    assert is_still_a_member and was_lost


def test_a_restore_breeds_from_it_and_does_not_list_it(monkeypatch):
    """It is second to the best of the old run. Every old disk has it as a migrant, as the first test leaves it."""
    take, read, flukes, members = inventory.take, inventory.read_records, [], set()

    def take_with_a_fluke(connection, peer):
        disk = take(connection, peer)
        if not flukes:
            second, best = sorted(each[0] for each in disk.index[1])[-2:]
            flukes.append(seal(structure_id(TRUE), canonical(TRUE), (), Result((second + best) / 2)))
        states = [(owner, with_a_migrant(each)) for owner, each in disk.states]
        return replace(
            disk, states=states, held=[*disk.held, inventory.Held(flukes[0].ref, flukes[0].fitness, 99, None)]
        )

    def with_a_migrant(manifest):
        head = replace(manifest.head, unlistable=(*manifest.head.unlistable, 0))
        return Manifest(head, flukes[0].ref + manifest.slots[len(flukes[0].ref) :])

    def read_with_the_fluke(connection, refs):
        return (
            record
            for ref in refs
            for record in (flukes if flukes and ref == flukes[0].ref else read(connection, [ref]))
        )

    def look(stage, machines):
        for node in evolving(machines).values():
            members.update(node.state.islands.records)
            assert not (flukes and (node.index.get(flukes[0].id) or flukes[0] in node.state.islands.bests.values()))

    monkeypatch.setattr(inventory, "take", take_with_a_fluke)
    monkeypatch.setattr(inventory, "read_records", read_with_the_fluke)
    monkeypatch.setattr(stages, "fork_of", lambda new: replace(fork_of(new), restores=Restored((), 0.0, 0)))
    run = watch(fork(3, 3, archive=ArchiveSettings(size=LEADERS)), look, 0.2, must_pass=False)
    listed = {each.fields["id"] for name in ("replicated", "archived") for each in events(run, name)}
    assert flukes[0].ref in members and listed and flukes[0].id.hex() not in listed
