"""Of two tied results of a structure, the one that takes the row must bring its weights first."""

import asyncio
from unittest.mock import AsyncMock, MagicMock

from evoring.model.record import Traits
from evoring.peer.archive.store import ArchiveStore, Retention, label_of
from evoring.peer.replication.bundles import Got


def test_a_tied_result_whose_weights_cannot_be_had_does_not_replace_the_entry():
    ctx = MagicMock(sign=1.0)
    ctx.run.archive.disk_mb, ctx.store.trouble = 100, None
    ctx.bundles.obtain, ctx.store.write = AsyncMock(return_value=Got.NO_ROOM), AsyncMock(return_value=None)
    results = [MagicMock(id=bytes(16), fitness=1.0, size=100, traits=Traits((1.0, each))) for each in (2.0, 3.0)]
    held, arriving = sorted(results, key=lambda each: label_of(each, 1.0).traits)
    arriving.bundle.size = 100
    store = ArchiveStore(ctx, MagicMock())
    store._add(label_of(held, 1.0, Retention.PINNED))
    assert not asyncio.run(store.put([arriving], {arriving.id: Retention.PINNED}))
    ctx.store.write.assert_not_called()
