"""Islands with several objectives, niches and graded constraints."""

import math
import sys
from random import Random

import pytest

from evoring.model.candidate import Origin, Result, structure_id
from evoring.model.record import Traits, seal
from evoring.model.search import IslandSettings, ProblemSettings
from evoring.peer.search.islands import OPEN
from evoring.peer.search.merit import Levels
from evoring.peer.search.pooled import islands_for

FRONT = {"objectives": {"error": "minimize", "speed": "maximize"}}


def result(*objectives, niche=(), violation=0.0):
    traits = Traits(objectives if len(objectives) > 1 else (), niche, violation)
    id = structure_id([objectives, niche, violation])
    return seal(id, b"0", (), Result(objectives[0]), Origin(0, 0, "", id.hex()), None if traits == Traits() else traits)


def filled(results, population, **problem):
    islands = islands_for(IslandSettings(count=1, population=population), ProblemSettings(**problem), Random(1))
    for each in results:
        islands.add_result(OPEN, each, ())
    return islands


@pytest.mark.parametrize("objectives", [2, 3, 4])
def test_levels_are_those_of_peeling_one_front_after_another(objectives):
    rng = Random(objectives)
    left = [tuple(float(rng.randrange(7)) for _ in range(objectives)) for _ in range(120)]
    levels, level = Levels(left), 0
    while left:
        front = [p for p in left if not any(q != p and all(a >= b for a, b in zip(q, p, strict=True)) for q in left)]
        assert {math.floor(levels.merit(each)) for each in front} == {-level}
        left, level = [each for each in left if each not in front], level + 1


@pytest.mark.parametrize("problem", [{}, FRONT, {"niches": (2,)}])
def test_the_feasible_come_first_and_the_rest_by_their_violation(problem):
    violations = [0.0, 5e-324, 1e-9, 1.0, 1.000001, sys.float_info.max]
    count, niche = 1 + ("objectives" in problem), (0,) * ("niches" in problem)
    sign = ProblemSettings(**problem).sign
    results = [result(*[sign * at] * count, niche=niche, violation=each) for at, each in enumerate(violations)]
    islands = filled(reversed(results), 5, **problem)
    assert islands.members(OPEN) == results[:5]
    assert list(islands.bests.values()) == results[:1]


def test_parents_come_from_the_whole_front_and_from_nothing_behind_it():
    front = [result(float(at), float(at)) for at in range(20)]
    behind = [result(at / 100, -1.0 - at) for at in range(1, 60)]  # they lead by the first objective
    islands = filled([*behind[:30], *front, *behind[30:]], 32, **FRONT)
    assert {parent for pair in islands.parents(OPEN, 300) for parent in pair} == set(front)


def test_a_front_that_outgrows_the_island_keeps_its_ends_and_leaves_no_wide_gap():
    places = Random(3).sample(range(1001), 1001)
    islands = filled([result(float(at), float(at)) for at in places], 20, **FRONT)
    kept = sorted(each.fitness for each in islands.members(OPEN))
    assert (kept[0], kept[-1]) == (0, 1000)
    assert max(map(float.__sub__, kept[1:], kept)) < 130


def test_the_best_of_each_cell_breeds_however_poor_it_is():
    results = [result(100.0 * cell + gain, niche=(cell,)) for gain in (0, 2, 1) for cell in range(10)]
    islands = filled(results, 12, niches=(10,))
    assert {parent for pair in islands.parents(OPEN, 200) for parent in pair} == set(results[10:20])
