"""The leaderboard gives the true best, within the disks' budget, and the archive keeps what it acknowledged."""

import heapq
import math

import pytest

from evoring.model.search import ArchiveSettings, IslandSettings
from evoring.peer.archive.budget import Budget
from evoring.peer.archive.listing import Entry, merged
from evoring.peer.storage import archive
from evoring.peer.storage.archive import Retention
from evoring.proving.history import Evaluation
from evoring.proving.workload import Shape
from tests.peer.watched import calm, events, evolving, watch

SMALL = IslandSettings(count=2, population=5)


def run_to_the_end(scenario):
    """The run, its peers' final labels by id, and the most bytes that one peer's entries took at each look."""
    held_bytes, seen = [], []

    def look(stage, machines):
        seen[:] = machines
        held_bytes.append(max((boot.archive.size_bytes for boot in evolving(machines).values()), default=0))
        final.clear()
        for machine in machines:
            for id, _, _, retention, *_ in archive.labels(machine.medium.connection) if held_bytes[-1] else ():
                final.setdefault(id.hex(), []).append(retention)
        floors.extend(boot.register.run_state.floor for boot in evolving(machines).values())

    final, floors = {}, []
    return watch(scenario, look), final, held_bytes, max(floors)


def assert_holds_the_best(run, ids, count):
    results = {each.id: each.fitness for each in run.history.all(Evaluation) if each.fitness is not None}
    assert heapq.nlargest(count, map(results.get, ids)) == heapq.nlargest(count, results.values())


@pytest.mark.parametrize("step", [0.0, 2.0])
def test_a_search_that_improves_for_ever_keeps_its_true_best_within_the_budget(step):
    settings, shape = ArchiveSettings(size=20, disk_mb=1), Shape(cost_s=0.2, weights_bytes=10_000, trend=5, step=step)
    run, final, held_bytes, _ = run_to_the_end(calm(4, SMALL, settings, workload=shape, duration_s=90))
    assert len(events(run, "replicated")) * 10_000 * 3 / 4 > 5e6, "far more than the budget passed through"
    assert max(held_bytes) <= 1e6
    assert_holds_the_best(run, [id for id in final if final[id].count(Retention.ARCHIVED) >= 3], 20)
    assert [event for event in events(run, "archived") if event.fields["id"] not in final] == []


def test_if_the_leaders_do_not_fit_the_best_that_do_are_kept_and_counted():
    settings, shape = ArchiveSettings(size=100, disk_mb=3), Shape(cost_s=0.5, weights_bytes=100_000)
    run, final, _, floor = run_to_the_end(calm(4, SMALL, settings, workload=shape, duration_s=60))
    assert Budget(settings, 4).leaders_that_fit(100_100) <= floor.leaders <= 4 * 9
    assert_holds_the_best(run, [id for id in final if len(final[id]) >= 3], floor.leaders)


def test_promotions_never_pass_half_of_the_room_that_the_leaders_leave():
    budget = Budget(ArchiveSettings(), 600)
    room = budget.for_submits(25_000)
    assert 0.9 * budget.segment_bytes < room < budget.segment_bytes - 25_000 * 1000 / 600
    shares = [budget.for_promotions(25_000, days * 86400) / room for days in (0, 1, 21, 1e6)]
    assert shares == sorted(shares)
    assert math.isclose(shares[0], 0.1)
    assert 0.499 < shares[-1] < 0.5


@pytest.mark.parametrize(("peers", "entry_bytes"), [(1, 2_000_000), (4, 2_000_000), (600, 16_000_000)])
def test_the_advised_budget_holds_all_leaders(peers, entry_bytes):
    budget = Budget(ArchiveSettings(), peers)
    assert budget.leaders_that_fit(entry_bytes) < 1000
    advised = ArchiveSettings(disk_mb=math.ceil(budget.disk_mb_for_all_leaders(entry_bytes)))
    assert Budget(advised, peers).leaders_that_fit(entry_bytes) == 1000


def test_only_holders_of_the_better_evaluation_count_as_its_copies():
    entries = [Entry(1.0, b"a", 1, True, (0,)), Entry(2.0, b"a", 1, False, (1,)), Entry(2.0, b"a", 1, False, (1, 2))]
    for order in (entries, entries[::-1], entries[1:] + entries[:1]):
        assert merged(order) == {b"a": Entry(2.0, b"a", 1, False, (1, 2))}
        assert merged([entries[1]._replace(archived=True), *order]) == {b"a": Entry(2.0, b"a", 1, True, (1, 2))}
