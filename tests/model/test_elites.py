from operator import ge
from random import Random

import pytest

from evoring.model import maxima
from evoring.model.elites import Elites, pack, too_coarse, unpack
from evoring.model.record import Traits
from evoring.model.search import ProblemSettings


def results(rng, count, signs, cells=0):
    """Near a plane on which none dominates, at odd scales, with ties and with both signs."""
    made, scales = [], [rng.choice((1e-30, 1.0, 1e9)) for _ in signs]
    for _ in range(count):
        values = [round(rng.uniform(-1, 1), rng.choice((1, 9))) for _ in signs]
        values[0] = round(rng.gauss(0, 0.05) - sum(values[1:]), rng.choice((1, 9)))
        objectives = tuple(value * scale * sign for value, scale, sign in zip(values, scales, signs, strict=True))
        traits = Traits(objectives if len(signs) > 1 else (), (rng.randrange(cells),) if cells else ())
        made.append((objectives[0] * signs[0], rng.randbytes(16), pack(traits)))
    return made


def keep(some, signs, steps=()):
    elites, held = Elites(signs, steps), {}
    for result in some:
        is_foreseen = elites.would_keep(*result)
        for id in elites.add(*result):
            del held[id]
        assert is_foreseen == (result[1] in elites)
        held.update({result[1]: result} if is_foreseen else {})
    return sorted(held.values()), set(elites.front), elites.niches, elites.digest


@pytest.mark.parametrize("signs, cells", [((1.0,), 40), ((1.0, -1.0), 0), ((-1.0, 1.0, -1.0), 7), ((-1.0,) * 4, 0)])
def test_what_is_kept_depends_neither_on_the_order_nor_on_earlier_cuts(signs, cells, monkeypatch):
    monkeypatch.setattr(maxima, "BLOCK_POINTS", 4)
    for rng in map(Random, range(10)):
        everything = results(rng, 300, signs, cells)
        kept, *_ = keep(everything[:200], signs)
        again = kept + everything[150:]
        assert keep(rng.sample(again, len(again)), signs) == keep(everything, signs)


@pytest.mark.parametrize("signs, step", [((1.0, -1.0), 1 / 1024), ((-1.0, 1.0, -1.0), 1 / 32), ((-1.0,) * 4, 1 / 8)])
def test_nothing_dominates_a_member_and_every_result_is_within_a_step_of_one(signs, step):
    everything = results(Random(1), 700, signs)
    kept, *_ = keep(everything, signs)
    scores = {each: tuple(map(float.__mul__, unpack(each[2]).objectives, signs)) for each in everything}
    members = [scores[each] for each in kept]
    assert len(members) > 30
    for other in scores.values():
        assert not any(other != member and all(map(ge, other, member)) for member in members)
        eased = other[0], *(value - abs(value) * step for value in other[1:])
        assert any(all(map(ge, member, eased)) for member in members)


def test_a_front_has_one_member_for_each_step():
    rng = Random(2)
    line = [(x, rng.randbytes(16), pack(Traits((x, x)))) for x in (rng.uniform(1, 2) for _ in range(15_000))]
    assert len(keep(line, (1.0, -1.0))[0]) == 1024


@pytest.mark.parametrize("steps, members, coarse", [({}, 2, ("cost",)), ({"cost": 0.01}, 51, ())])
def test_an_objective_with_a_large_offset_is_named_until_it_is_given_a_step(steps, members, coarse):
    problem, rng = ProblemSettings(objectives={"gain": "maximize", "cost": "minimize"}, steps=steps), Random(3)
    line = [(x / 1000, rng.randbytes(16), pack(Traits((x / 1000, 1000 + x / 1000)))) for x in range(501)]
    kept, *_ = keep(rng.sample(line, len(line)), problem.signs, problem.step_sizes)
    assert kept == keep(line, problem.signs, problem.step_sizes)[0]
    assert (len(kept), too_coarse(problem, [unpack(each[2]).objectives for each in kept])) == (members, coarse)


def test_a_result_that_breaks_a_constraint_is_no_elite():
    assert not Elites((1.0, 1.0)).would_keep(1.0, bytes(16), pack(Traits((1.0, 1.0), (0,), 0.1)))
