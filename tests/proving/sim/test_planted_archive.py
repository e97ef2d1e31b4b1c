"""Random scenarios catch a peer that takes an error for a loss, or that orders two results by their scores alone."""

import asyncio

import pytest

from evoring.peer.archive.store import ArchiveStore
from evoring.peer.node import Node
from evoring.peer.replication.stock import Stock
from evoring.proving.generate import generate
from evoring.proving.sim import simulate
from evoring.proving.sim.bundles import Bundles
from evoring.proving.work_shapes import FIRST_REPEATING_SEED, with_read_errors, with_repeats, with_traits


def take_errors_for_losses(patch):
    named = Node._named_bundles
    patch.setattr(Bundles, "is_unsure", lambda *_: False)
    patch.setattr(Stock, "_retry", lambda _: asyncio.sleep(0))
    patch.setattr(Node, "_named_bundles", lambda node: [b for b in named(node) if b and node.ctx.bundles.has(b.name)])


def order_by_score(patch):
    def is_higher(store, new, checksum=0):
        return not (held := store.label(new.id)) or held.score < new.score

    patch.setattr(ArchiveStore, "lacks", is_higher)
    patch.setattr(ArchiveStore, "_would_take_the_row", is_higher)


@pytest.mark.parametrize(
    ("plant", "seeds", "breach"),
    [
        (take_errors_for_losses, (3, 47, 6), "intact file is deleted"),
        (order_by_score, (116, 125, 85, 40), "before its bundle"),
    ],
)
def test_the_mistake_is_found(monkeypatch, plant, seeds, breach):
    plant(monkeypatch)
    drawn = (with_read_errors(with_repeats(with_traits(generate(FIRST_REPEATING_SEED + n, 3, 8)))) for n in seeds)
    assert any(breach in simulate(scenario).failure for scenario in drawn)
