"""Values, weights and rows stay with the result that they belong to."""

import asyncio
import os
from types import SimpleNamespace
from unittest.mock import AsyncMock, MagicMock

import pytest

import evoring
from evoring import Choice, Float, Int, Result
from evoring.launch.folder import RingFolder
from evoring.model.candidate import structure_id
from evoring.optimize import outcome
from evoring.optimize.spaces.encoding import Encoding
from evoring.results import gathered
from evoring.results.fork import given

QUICK = {"workers": 1, "progress": False}


@pytest.mark.parametrize(
    "options", [[Int(1, 2), Float(0.5, 1, step=0.5)], [Float(0.5, 1, step=0.5), Int(1, 2)], [Int(1, 2), 0.5, 1.0]]
)
def test_a_choice_tells_one_as_an_integer_from_one_as_a_float(options):
    encoding = Encoding(Choice(options))
    points = [[at / 10, *[unit] * (len(encoding.axes) - 1)] for at in range(11) for unit in (0.0, 1.0)]
    found = {structure_id(each): each for each in map(encoding.decode, points)}
    assert sorted(repr(encoding.value(each)) for each in found.values()) == ["0.5", "1", "1.0", "2"]
    for each in found.values():
        assert (
            repr(encoding.structure(encoding.value(each))) == repr(each) == repr(encoding.decode(encoding.encode(each)))
        )


def test_a_column_with_a_gap_keeps_its_large_integers():
    assert int(outcome._frame([{"metrics.seed": 2**62 + 1}, {}], "")["metrics.seed"][0]) == 2**62 + 1


def test_start_from_keeps_weights_though_the_best_has_none_and_a_history_outlasts_chdir(tmp_path):
    def size(units):
        return Result(units, weights=b"w" * units)

    old = evoring.minimize(size, Int(0, 5), evaluations=6, dir="old", **QUICK)
    new = evoring.minimize(size, Int(0, 6), evaluations=1, dir="new", start_from="old", **QUICK)
    kept = gathered.candidates_in(RingFolder(new.dir), [(each.id, each.fitness) for each in old.top])
    assert [each.weights for each in kept] == [b"w" * units for units in range(6)]
    os.chdir(tmp_path / "new")
    assert sorted(old.history().fitness) == list(range(6))


def test_points_that_finished_behind_an_unfinished_one_are_not_evaluated_again(tmp_path):
    progress, batches = {}, {"points": given.Batch([given.Given(at) for at in range(12)], takers=[0])}

    async def life(hanging):
        begun = []

        async def evaluate(id, structure, reserved):
            begun.append(int(structure))
            await asyncio.sleep(1000 * (int(structure) in hanging))

        run = SimpleNamespace(peers=1, problem=SimpleNamespace(sign=1.0))
        parts = {"spawn": asyncio.ensure_future, "evaluate": evaluate, "save": AsyncMock(), "earlier_progress": ()}
        given.begin(batches, MagicMock(progress=progress, peer=0, run=run, **parts), tmp_path / "peer-0")
        for _ in range(10):
            await asyncio.sleep(0)
        return begun

    assert [asyncio.run(life(each)) for each in ({0, 3, 11}, {3}, (), ())] == [list(range(12)), [0, 3, 11], [3], []]
    assert progress == {"points": (0, b"")}


@pytest.mark.parametrize("number", [1, 1.0])
@pytest.mark.parametrize("order", [1, -1])
@pytest.mark.parametrize("within", [lambda each: each, lambda each: {"n": [each]}], ids=["bare", "nested"])
def test_a_stored_number_without_a_label_keeps_its_type(number, order, within):
    encoding = Encoding(Choice([within(Int(1, 4)), within(Float(0.25, 1, step=0.25))][::order]))
    assert repr(encoding.value(within(number))) == repr(within(number))
