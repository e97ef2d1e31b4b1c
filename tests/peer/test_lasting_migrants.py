"""While the wide island has the children, an owner takes in only the leaders that last."""

import pytest

from evoring.model.search import ArchiveSettings, IslandSettings
from evoring.peer.search.migration import Migration
from evoring.proving.workload import Shape
from tests.peer.watched import calm, watch


@pytest.mark.parametrize(("wide", "size", "least", "most"), [(True, 10, 0, 0.2), (True, 5000, 1, 1), (False, 10, 1, 1)])
def test_the_share_of_its_leaders_that_an_owner_takes_in(monkeypatch, wide, size, least, most):
    def on_owned(migration, record, on_owned=Migration._on_owned):
        owned.update([record.id] * (5 < migration._ctx.ring_time() < 12))
        on_owned(migration, record)

    def take_in(migration, record, is_listed=False, is_local=False, take_in=Migration.take_in):
        taken.update([record.id] * is_listed)
        take_in(migration, record, is_listed, is_local)

    owned, taken = set(), set()
    monkeypatch.setattr(Migration, "_on_owned", on_owned)
    monkeypatch.setattr(Migration, "take_in", take_in)
    shape = Shape(cost_s=0.2, weights_bytes=100, members=100, rediscover_share=0, trend=100)
    islands = IslandSettings(population=20, wide=wide)
    watch(calm(4, islands, ArchiveSettings(size=size), workload=shape, warm_up=0, duration_s=20))
    assert len(owned) > 30 and least <= len(owned & taken) / len(owned) <= most
