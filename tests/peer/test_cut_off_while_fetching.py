"""See journal/client-records-of-0.4.0.md#the-stall."""

import msgspec
from msgspec.structs import replace

from evoring.model.search import IslandSettings
from evoring.proving.faults import Fault
from evoring.proving.history import Evaluation
from evoring.proving.workload import Shape
from tests.peer.watched import calm, events, watch


def idle_s(cut_after_boot_s):
    """Peer 0 boots on an empty disk at 21.5 s, and its narrow link makes the fetch of its islands take seconds."""
    faults = [
        {"kind": "kill", "at_s": 20, "for_s": 1, "victims": [0], "disk": "empty"},
        {"kind": "partition", "at_s": 21.5 + cut_after_boot_s, "for_s": 40, "victims": [0]},
    ]
    islands, workload = IslandSettings(count=1, population=40), Shape(cost_s=0.4, fill_cost_s=0.4, weights_bytes=25_000)
    scenario = calm(5, islands, workload=workload, duration_s=70, faults=msgspec.convert(faults, tuple[Fault, ...]))
    machines = replace(scenario.machines, bandwidth_mb_s=0.6, launch_s=0.5)
    run = watch(replace(scenario, machines=machines), must_pass=False)
    _, boot = events(run, "boot", 0)
    first = min(each.end for each in run.history.all(Evaluation) if each.peer == 0 and each.end > boot.time)
    return first - boot.time - cut_after_boot_s


def test_a_peer_that_is_cut_off_while_it_fetches_its_islands_evaluates_within_10_s():
    waited_s = [idle_s(cut_after_boot_s) for cut_after_boot_s in (0.5, 1.0, 2.0)]
    assert max(waited_s) <= 10
