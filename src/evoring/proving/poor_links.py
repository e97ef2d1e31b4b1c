"""Gives a random scenario long round trips, narrow links or larger results.

The draws have a stream of their own, so the ring and the other faults of a seed stay as they are.
"""

from random import Random

from msgspec.structs import replace

from evoring.proving.faults import BadNetwork, Choice
from evoring.proving.scenario import Link, Scenario

FIRST_SEED = 3 * 10**12  # lower ones are named in tests and records, and stay as they were
SHARE = 0.3  # of each of the four draws
MOST_RESULTS_MB_S = 3.0  # of the whole ring, which the simulator really copies


def with_poor_links(scenario: Scenario) -> Scenario:
    if scenario.seed < FIRST_SEED:
        return scenario
    rng, ring, workload = Random(f"links/{scenario.seed}"), scenario.ring, scenario.workload
    machines, faults = replace(scenario.machines, tcp_window=rng.random() < 0.7), scenario.faults
    archive = scenario.search.archive
    if rng.random() < SHARE:
        machines = replace(machines, latency_s=rng.choice((0.04, 0.075, 0.15)))
    if rng.random() < SHARE and not (workload.bundle_bytes or scenario.shape.signs or scenario.shape.niches):
        most_bytes = int(1e6 * MOST_RESULTS_MB_S * workload.cost_s / sum(ring.widths))
        weights_bytes = max(min(rng.choice((25_000, 100_000)), most_bytes), workload.weights_bytes)
        growth = max(weights_bytes + 200, 4096) / max(workload.weights_bytes + 200, 4096)  # as many entries fit
        workload = replace(workload, weights_bytes=weights_bytes)
        archive = replace(archive, disk_mb=round(archive.disk_mb * growth, 3))
    if rng.random() < SHARE:
        peer = rng.randrange(ring.peers)
        own_mb_s = ring.widths[peer] * (workload.weights_bytes + workload.bundle_bytes) / workload.cost_s / 1e6
        up_mb_s = round(max(rng.choice((0.25, 0.5, 1.0, 5.0)), 10 * own_mb_s), 3)
        machines = replace(machines, links=(Link(peer=peer, up_mb_s=up_mb_s, down_mb_s=rng.choice((1, 10)) * up_mb_s),))
    if rng.random() < SHARE and ring.peers > 1:
        far = Choice(choose="site" if ring.site_count > 1 else "random", count=1)
        at_s, delay_s = round(rng.uniform(0, scenario.duration_s / 2), 3), rng.choice((0.05, 0.1, 0.6))
        faults += (BadNetwork(at_s=at_s, victims=far, across=True, delay_s=delay_s, loss=rng.choice((0.0, 0.01))),)
    search = replace(scenario.search, archive=archive)
    return replace(scenario, machines=machines, workload=workload, search=search, faults=faults)
