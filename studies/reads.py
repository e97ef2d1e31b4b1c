"""Reads of a simulated ring whose peers each pay for their CPU time: in the calm, under churn and in a partition.

python -m studies.reads --peers 600
python -m studies.reads --peers 120 --sites 1 1 1 --round-trip-s 0.06 --faults calm site
"""

import argparse
from collections import Counter
from typing import Any

import msgspec
from msgspec.structs import replace

from evoring.proving.check.measures import measure
from evoring.proving.faults import Fault
from evoring.proving.history import Call
from evoring.proving.scenario import Machines, Scenario, load
from evoring.proving.sim import simulate

FAULTS: dict[str, list[dict[str, Any]]] = {
    "calm": [],
    "churn": [{"kind": "churn", "per_minute": 0.1, "down_s": 15, "power_loss": 0.33}],
    "partition": [{"kind": "partition", "at_s": 5, "for_s": 15, "victims": {"choose": "random", "share": 0.4}}],
    "site": [{"kind": "partition", "at_s": 0, "for_s": 25, "victims": {"choose": "site"}}],
}


def scenario(options: argparse.Namespace, faults: str) -> Scenario:
    standard, peers = load("kestrel"), options.peers
    sites = tuple(peers * share // sum(options.sites) for share in options.sites)
    return replace(
        standard,
        seed=options.seed,
        warm_up=20,
        duration_s=25,
        ring=replace(standard.ring, peers=peers, hosts=peers, sites=sites),
        machines=Machines(cores=2 * peers, site_round_trip_s=options.round_trip_s),
        search=replace(standard.search, islands=replace(standard.search.islands, population=5)),
        workload=replace(standard.workload, weights_bytes=200, fill_cost_s=0.8, members=20),
        clients=replace(standard.clients, per_second=options.per_second),
        faults=msgspec.convert(FAULTS[faults], tuple[Fault, ...]),
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--peers", type=int, default=100)
    parser.add_argument("--faults", choices=FAULTS, nargs="+", default=list(FAULTS))
    parser.add_argument("--per-second", type=float, default=100)
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--sites", type=int, nargs="+", default=[1], help="the share of the peers in each")
    parser.add_argument("--round-trip-s", type=float, default=0, help="between sites")
    options = parser.parse_args()
    for faults in options.faults:
        run = simulate(scenario(options, faults))
        found = measure(run.history)
        figures = [
            f"{options.peers} peers, {faults}: {found.resources.sent_messages_per_s:.1f} messages a peer a second"
        ]
        for name in ("best", "top", "get"):
            if took := (service := found.service[name]).latency_s:
                ms = f"{1000 * took.p50:.0f}, {1000 * took.p99:.0f}, {1000 * took.worst:.0f}"
                figures.append(f"{name} median, p99, max {ms} ms, {service.answered_share:.2%} answered")
        found_by_get = (call for call in run.history.all(Call) if call.operation == "get" and call.status == 200)
        figures.append(f"holders named by get: {dict(Counter(len(call.holders) for call in found_by_get))}")
        print(*figures, run.failure or "every promise kept", sep="; ", flush=True)


if __name__ == "__main__":
    main()
