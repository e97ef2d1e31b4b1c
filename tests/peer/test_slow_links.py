"""A burst of results must not jam a slow network for good."""

import pytest
from msgspec.structs import replace

from evoring.model.search import ArchiveSettings, IslandSettings
from evoring.proving.faults import SlowDisk, Stop
from evoring.proving.history import Evaluation
from evoring.proving.workload import Shape
from tests.peer.watched import calm, events, watch


@pytest.mark.parametrize("seed", range(6))
def test_the_first_results_are_all_archived_over_links_of_ten_megabits(seed):
    """The stop comes at 40 s, and the finish must wait for an evaluation of 5 s that begins just before that."""
    scenario = calm(
        peers=8,
        islands=IslandSettings(count=2, population=20, founders=20),
        duration_s=30,
        workload=Shape(cost_s=5),
        settle_s=10,
        seed=seed,
    )
    search, machines = (
        replace(scenario.search, archive=ArchiveSettings()),
        replace(scenario.machines, bandwidth_mb_s=1.25),
    )
    run = watch(replace(scenario, search=search, machines=machines))
    assert len(events(run, "archived")) > 300
    last = max(run.history.all(Evaluation), key=lambda each: each.end)
    assert last.begin < run.zero_s + 40.1
    ended = max([last.end, *(each.time for each in events(run, "record_repeated"))])
    assert events(run, "finished")[0].time < ended + 0.5


def test_slow_disks_do_not_pass_for_a_full_link():
    faults = (SlowDisk(sync_s=1.0, victims="everyone"), Stop(at_s=15))
    scenario = calm(
        islands=IslandSettings(count=2, population=50, founders=50), archive=ArchiveSettings(), duration_s=45
    )
    run = watch(replace(scenario, faults=faults, workload=Shape(cost_s=0.2, weights_bytes=25_000)))
    assert events(run, "finished")[0].time < run.zero_s + 35
