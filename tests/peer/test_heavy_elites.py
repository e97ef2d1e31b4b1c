from msgspec.structs import replace

from tests.peer.watched import watch
from tests.proving.check.fixtures.planted_elites import SPLIT


def test_elites_below_the_floor_and_repeats_keep_their_bundles():
    search = replace(SPLIT.search, archive=replace(SPLIT.search.archive, disk_mb=200))
    workload, clients = replace(SPLIT.workload, bundle_bytes=300_000), replace(SPLIT.clients, submit=1.0)
    run = watch(replace(SPLIT, search=search, workload=workload, clients=clients))
    assert run.report["elites"].outcome == "kept"
