"""A holder that is no successor may be one that the owner still counts on, as it does on a displaced one (P2)."""

from evoring.peer.island_replication import replica
from evoring.proving.faults import Join
from tests.peer.fixtures.history_copies import SMALL
from tests.peer.watched import calm, evolving, watch


def test_a_displaced_holder_evicts_no_copy_that_is_under_15_seconds_old(monkeypatch):
    monkeypatch.setattr(replica, "CACHED_OWNERS", 0)
    held, ages = {}, []

    def look(stage, machines):
        for id, node in evolving(machines).items():
            times = {owner: each.head.stamp.time for owner in range(8) for each in node.snapshots.of(owner)}
            ages.extend(node.ctx.wall_clock() - time for owner, time in held.get(id, {}).items() if owner not in times)
            held[id] = times

    watch(calm(5, SMALL, spare=3, duration_s=35, settle_s=1, faults=(Join(at_s=3, victims=(5, 6, 7)),)), look)
    assert ages and min(ages) > 15
