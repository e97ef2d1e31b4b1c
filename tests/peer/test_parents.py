"""The settings for a problem that breeds from a model of its island."""

from random import Random

from evoring.model.candidate import Result, canonical, structure_id
from evoring.model.record import seal
from evoring.model.search import IslandSettings
from evoring.peer.search.islands import Islands
from tests.peer.watched import calm, evolving, watch


def test_the_best_of_the_island_follow_the_two_winners():
    for parents, expected in [(2, []), (5, [0, 1, 2]), (100, [0, 1, 2, 3, 4, 5])]:
        islands = Islands(IslandSettings(count=1, parents=parents), -1, Random(0))
        for number in (3, 0, 5, 1, 4, 2):
            islands.add(0, seal(structure_id(number), canonical(number), (), Result(number)))
        first, second, *rest = [record.fitness for record in islands.parents(0, 1)[0]]
        assert first <= second
        assert rest == expected


def test_the_lookahead_bounds_the_children_and_each_keeps_two_parents():
    queued, parents = set(), set()

    def look(stage, machines):
        for boot in evolving(machines).values():
            queued.add(len(boot.state.children))
            parents.update(len(record.open().parents) for record in boot.state.islands.records.values())

    watch(calm(peers=3, islands=IslandSettings(count=1, population=8, parents=10, lookahead=1), duration_s=30), look)
    assert max(queued) == 1
    assert parents == {0, 2}
