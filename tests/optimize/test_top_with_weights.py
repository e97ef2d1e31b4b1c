"""`top` has every rank, though the archive has room for the weights of only some."""

import random

from msgspec.structs import replace

import evoring
from evoring import Float
from evoring.optimize import api


def test_top_is_whole_when_the_archive_is_full(monkeypatch):
    def with_little_room(*arguments, search=api._search):
        made = search(*arguments)
        return replace(made, archive=replace(made.archive, disk_mb=8))

    def loss(point):
        return evoring.Result(point["x"] ** 2 + point["y"] ** 2 + 1, random.Random(point["x"]).randbytes(200_000))

    monkeypatch.setattr(api, "_search", with_little_room)
    for budget in (60, 90):
        found = evoring.minimize(loss, {"x": Float(-3, 3), "y": Float(-3, 3)}, evaluations=budget, workers=2)
        assert [each.fitness for each in found.top] == sorted(found.history().fitness)
        assert found.best.weights and len(found.top) == budget
