"""A set of peers costs what its members do, however many ids the ring has given out."""

import tracemalloc

import pytest

from evoring.peer.membership import peerset


@pytest.mark.parametrize("first", [0, 10_000, 540_000])
def test_a_set_is_small_in_memory_and_on_the_wire_however_high_its_ids(first):
    """One bit for each id ever given would be 67,500 bytes, which a round merges once for each relay."""
    ids = range(first, first + 600)
    groups = [peerset.pack(peerset.of(ids[at : at + 25])) for at in range(0, 600, 25)]
    merged = peerset.union(groups)
    assert list(peerset.unpack(merged)) == list(ids)
    assert max(map(len, [*groups, merged])) < 300

    tracemalloc.start()
    try:
        kept = peerset.of(ids) | peerset.of([0])
        size = tracemalloc.get_traced_memory()[0]
    finally:
        tracemalloc.stop()
    assert len(kept) >= 600 and size < 20_000
