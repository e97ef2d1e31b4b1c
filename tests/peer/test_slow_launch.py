"""A restart on a smaller side does not wait long for the holders on the other (P7)."""

import msgspec
from msgspec.structs import replace

from evoring.model.search import IslandSettings
from evoring.proving.faults import Fault
from evoring.proving.history import Evaluation
from evoring.proving.workload import Shape
from tests.peer.watched import calm, events, watch

LAUNCH_S = 5.5


def idle_s(side):
    faults = [
        {"kind": "partition", "at_s": 1, "for_s": 25, "victims": side},
        {"kind": "kill", "at_s": 8, "for_s": 1, "victims": [0]},
    ]
    scenario = calm(5, IslandSettings(count=1, population=2), workload=Shape(cost_s=0.1, weights_bytes=100))
    machines = replace(scenario.machines, launch_s=LAUNCH_S)
    scenario = replace(scenario, duration_s=28, machines=machines, faults=msgspec.convert(faults, tuple[Fault, ...]))
    run = watch(scenario, must_pass=False)
    _, boot = events(run, "boot", 0)
    first = min(each.end for each in run.history.all(Evaluation) if each.peer == 0 and each.end > boot.time)
    return LAUNCH_S + first - boot.time


def test_a_peer_that_launches_slowly_on_a_smaller_side_evaluates_within_10_s():
    assert idle_s([0, 1]) <= 10
