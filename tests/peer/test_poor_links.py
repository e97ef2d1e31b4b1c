"""Repair and recovery over links that carry large messages slowly, or not at all."""

from evoring.model.search import ArchiveSettings, IslandSettings
from evoring.peer.archive.store import ArchiveStore
from evoring.proving.faults import BadNetwork, Kill, Leave
from evoring.proving.workload import Shape
from tests.peer.fixtures.poor_links import SHAPE, SMALL, acknowledged, delay_large_messages, with_submits
from tests.peer.watched import calm, events, evolving, watch, without_repeats


def test_acknowledged_entries_get_their_copies_in_time_at_40_percent_loss():
    seen = {}

    def look(stage, machines):
        nodes = evolving(machines)
        if len(nodes) == 7 and "failed" not in seen:
            seen["all"] = set().union(*map(acknowledged, nodes.values()))
        elif "all" in seen and stage.now() < seen.setdefault("failed", stage.now()) + 25:
            seen["copies"] = [sum(id in acknowledged(node) for node in nodes.values()) for id in seen["all"]]

    faults = BadNetwork(at_s=15, for_s=26, loss=0.4), Leave(at_s=15, victims=(2, 3))
    watch(with_submits(calm(7, SMALL, workload=SHAPE, duration_s=42, faults=faults)), look, 0.2, must_pass=False)
    assert len(seen["copies"]) > 10 and min(seen["copies"]) >= 3


def test_an_empty_disk_gets_acknowledged_entries_before_better_ones_that_are_only_leaders(monkeypatch):
    put, arrivals = ArchiveStore.put, []

    async def note(store, records, retentions, commit_delay_s=0.0):
        if store._ctx.me == 1 and len(records) > 1 and store._ctx.members.mine.incarnation >> 24:
            arrivals.append([retentions[record.id] for record in records])
        return await put(store, records, retentions, commit_delay_s)

    monkeypatch.setattr(ArchiveStore, "put", note)
    faults = (Kill(at_s=15, for_s=1, victims=(1,), disk="empty"),)
    scenario = calm(4, SMALL, ArchiveSettings(size=200), workload=SHAPE, duration_s=25, faults=faults)
    watch(with_submits(scenario))
    mixed = [each for each in arrivals if len(set(each)) > 1]
    assert mixed and all(each == sorted(each, reverse=True) for each in mixed)


def test_large_weights_are_repaired_and_recovered_over_a_slow_link(monkeypatch):
    without_repeats(monkeypatch)  # the founders must have their copies by the kill
    is_slow, held = [False], {}

    def look(stage, machines):
        is_slow[0] |= 0 < len(evolving(machines)) < 4 and "before" in held and stage.now() > 8
        if (node := evolving(machines).get(1)) and stage.now() < 70:
            held["after" if is_slow[0] else "before"] = {label.id for label in node.archive.ranking}

    delay_large_messages(monkeypatch, lambda _, size: size / 250_000 * is_slow[0])  # 9.6 s for one candidate
    monkeypatch.setattr("evoring.peer.search.breeder.AHEAD_JOBS", 7)  # each peer begins with eight cheap founders
    faults = (Kill(at_s=5, for_s=1, victims=(1,), disk="empty"),)
    # No child is ready before the count, or repair would rightly take the better ones before the founders.
    islands, shape = IslandSettings(count=1, population=2), Shape(cost_s=70, weights_bytes=2_400_000)
    scenario = calm(4, islands, ArchiveSettings(size=100), workload=shape, duration_s=65, faults=faults)
    run = watch(scenario, look, must_pass=False)
    assert events(run, "restart", 1)[-1].fields["outcome"] == "recovered"
    assert len(held["before"] & held["after"]) >= 11
