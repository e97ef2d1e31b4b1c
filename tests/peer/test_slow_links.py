"""A burst of results must not jam a slow network for good."""

from msgspec.structs import replace

from evoring.model.search import ArchiveSettings, IslandSettings
from evoring.proving.workload import Shape
from tests.peer.watched import calm, events, watch


def test_the_first_results_are_all_archived_over_links_of_ten_megabits():
    scenario = calm(
        peers=8, islands=IslandSettings(count=2, population=20), duration_s=30, workload=Shape(cost_s=5), settle_s=10
    )
    search, machines = (
        replace(scenario.search, archive=ArchiveSettings()),
        replace(scenario.machines, bandwidth_mb_s=1.25),
    )
    run = watch(replace(scenario, search=search, machines=machines))
    assert len(events(run, "archived")) > 300
    assert events(run, "finished")[0].time < run.zero_s + 45
