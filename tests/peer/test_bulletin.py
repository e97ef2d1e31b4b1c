"""Peers that share no folder make one search, and one that is large or quick pays nothing for that."""

from collections import Counter

import pytest
from msgspec.structs import replace

import evoring
from evoring.evaluate.trials import rungs
from evoring.model.search import ArchiveSettings, IslandSettings
from evoring.peer.search import bulletin
from evoring.peer.search.islands import OPEN
from evoring.proving.faults import Churn, Partition
from evoring.proving.scenario import RingSettings
from evoring.proving.workload import Shape
from studies import spread
from tests.peer.watched import calm, evolving, watch

MODELLED = IslandSettings(count=1, population=400, founders=24, parents=10, lookahead=2)
SLOW, BRISK, QUICK = (Shape(cost_s=each, fill_cost_s=each, weights_bytes=2000) for each in (4.0, 0.5, 0.03))


@pytest.fixture
def swaps(monkeypatch):
    """Counts them by receiver and sender."""
    counts, on_swap = Counter(), bulletin.Bulletin._on_swap

    def counted(self, request, sender):
        counts[self._ctx.me, sender] += 1
        return on_swap(self, request, sender)

    monkeypatch.setattr(bulletin.Bulletin, "_on_swap", counted)
    return counts


def islands_by_second(scenario):
    seen = {}

    def look(stage, machines):
        nodes = evolving(machines).values()
        seen[round(stage.now())] = [{each.id for each in node.state.islands.members(OPEN)} for node in nodes]

    watch(scenario, look)
    return seen


def test_every_result_reaches_every_island_down_a_tree(monkeypatch, swaps):
    monkeypatch.setattr(bulletin, "BRANCHES", 2)
    seen = islands_by_second(calm(12, MODELLED, workload=SLOW, duration_s=30))
    assert len(set.union(*seen[20])) > 24 and set.union(*seen[20]) <= set.intersection(*seen[24])
    assert set(swaps) == {((peer - 1) // 2, peer) for peer in range(1, 12)}


def test_each_side_of_a_partition_goes_on_and_then_learns_of_the_other():
    cut = Partition(at_s=10, for_s=30, victims=(0, 1, 2))
    seen = islands_by_second(calm(8, MODELLED, workload=SLOW, duration_s=60, faults=(cut,)))
    for side in (slice(3), slice(3, 8)):
        assert set.union(*seen[30][side]) <= set.intersection(*seen[35][side])
    assert seen[35][0] - seen[35][7] and set.union(*seen[40]) <= set.intersection(*seen[55])


def test_it_is_bounded_in_churn_and_nothing_is_bred_ahead(monkeypatch):
    monkeypatch.setattr(bulletin, "NOTES", 20)
    notes, children = set(), Counter()

    def look(stage, machines):
        notes.update(len(node.bulletin.notes) for node in evolving(machines).values())
        children.update(len(node.state.children) for node in evolving(machines).values())

    churn = Churn(per_minute=0.5, down_s=5, empty=0.3, old=0.3)
    watch(calm(8, MODELLED, workload=SLOW, duration_s=60, faults=(churn,)), look)
    assert max(notes) == 20 and max(children) == 1


@pytest.mark.parametrize("kind", ["no model", "quick", "large"])
def test_other_searches_swap_nothing(monkeypatch, swaps, kind):
    if kind == "large":
        monkeypatch.setattr(bulletin, "SMALL_SEARCH", 5)
    islands = IslandSettings() if kind == "no model" else MODELLED
    counts = {}
    scenario = calm(4, islands, workload=QUICK if kind == "quick" else BRISK, duration_s=20)
    watch(scenario, lambda stage, _: counts.update({round(stage.now()): swaps.total()}))
    assert counts[22] == counts[10] and bool(counts[10]) == (kind != "no model")


def test_a_rung_has_the_reports_of_all_peers(monkeypatch):
    rivals, judge = [], rungs._is_among_the_best
    monkeypatch.setattr(rungs, "_is_among_the_best", lambda score, of: rivals.append(len(of)) or judge(score, of))
    spread.search(sum, [evoring.Float(0, 1)] * 6, RingSettings(peers=8), 48, prune=True, seed=1)
    assert max(rivals) >= 48 - 8


def test_rungs_merge_without_repeats_or_half_lines(tmp_path):
    rungs.Rungs(tmp_path / "here", 1).passes("a", b"{}", 1, 5.0)
    with open(tmp_path / "here" / "0", "ab") as file:
        file.write(b'["still being writ')
    (line,) = rungs.merge(tmp_path / "here", [])
    for _ in range(2):
        rungs.merge(tmp_path / "there", [line, ("../elsewhere", b"[]")])
    assert rungs.merge(tmp_path / "there", []) == [line] and not (tmp_path / "elsewhere").exists()
    assert not rungs.Rungs(tmp_path / "there", 1).passes("b", b"{}", 1, 4.0)


def test_results_that_would_fill_the_uplinks_wait_for_the_copies_of_the_islands():
    ages, sizes = [], []

    def look(stage, machines):
        nodes = evolving(machines)
        for id, node in nodes.items() if stage.now() > 10 else ():
            copies = [each.head.stamp.time for other in nodes.keys() - {id} for each in nodes[other].snapshots.of(id)]
            ages.append(node.ctx.wall_clock() - sorted(copies)[-3])
            sizes.append(node.state.islands.size(OPEN) - node.state.evaluations)

    heavy = Shape(cost_s=0.5, fill_cost_s=0.5, weights_bytes=15_000)
    scenario = calm(10, MODELLED, ArchiveSettings(size=5), workload=heavy, warm_up=0, duration_s=40)
    watch(replace(scenario, machines=replace(scenario.machines, bandwidth_mb_s=0.6)), look)
    assert max(ages) < 15 and max(sizes) > 100
