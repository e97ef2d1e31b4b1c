"""Seed 441000656, made small: journal/bugs/drain-leaves-copies-behind.md."""

from msgspec import convert
from msgspec.structs import replace

from evoring.proving.faults import Fault
from tests.peer.watched import calm, watch


def drained():
    faults = [
        {"kind": "drain", "at_s": 1, "victims": list(range(3, 12))},
        {"kind": "kill", "at_s": 20, "for_s": 3, "victims": [0, 4, 8], "disk": "empty"},
    ]
    islands = replace(calm().search.islands, count=3, population=6)
    scenario = calm(12, islands=islands, seed=1, warm_up=30, duration_s=26, settle_s=5)
    workload = replace(scenario.workload, cost_s=2.0, weights_bytes=1500, bundle_bytes=20_000_000)
    return watch(replace(scenario, workload=workload, faults=convert(faults, tuple[Fault, ...])), must_pass=False)


def test_copies_of_large_weights_stay_fresh_while_most_of_a_ring_is_drained():
    report = drained().report  # that the drain takes too long is a known issue, with a test of its own
    assert [each for number in range(1, 9) for each in report[f"P{number}"].breaches] == []
