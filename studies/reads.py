"""Reads of a simulated ring whose peers each pay for their CPU time: in the calm, under churn and in a partition.

python -m studies.reads --peers 600
"""

import argparse
from typing import Any

import msgspec
from msgspec.structs import replace

from evoring.proving.check.measures import measure
from evoring.proving.faults import Fault
from evoring.proving.scenario import Machines, Scenario, load
from evoring.proving.sim import simulate

FAULTS: dict[str, list[dict[str, Any]]] = {
    "calm": [],
    "churn": [{"kind": "churn", "per_minute": 0.1, "down_s": 15, "power_loss": 0.33}],
    "partition": [{"kind": "partition", "at_s": 5, "for_s": 15, "victims": {"choose": "random", "share": 0.4}}],
}


def scenario(peers: int, faults: str, per_second: float, seed: int) -> Scenario:
    standard = load("kestrel")
    return replace(
        standard,
        seed=seed,
        warm_up=20,
        duration_s=25,
        ring=replace(standard.ring, peers=peers),
        machines=Machines(cores=2 * peers),
        search=replace(standard.search, islands=replace(standard.search.islands, population=5)),
        workload=replace(standard.workload, weights_bytes=200, fill_cost_s=0.8, members=20),
        clients=replace(standard.clients, per_second=per_second),
        faults=msgspec.convert(FAULTS[faults], tuple[Fault, ...]),
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--peers", type=int, default=100)
    parser.add_argument("--faults", choices=FAULTS, nargs="+", default=list(FAULTS))
    parser.add_argument("--per-second", type=float, default=100)
    parser.add_argument("--seed", type=int, default=0)
    options = parser.parse_args()
    for faults in options.faults:
        run = simulate(scenario(options.peers, faults, options.per_second, options.seed))
        found = measure(run.history)
        figures = [
            f"{options.peers} peers, {faults}: {found.resources.sent_messages_per_s:.1f} messages a peer a second"
        ]
        for name in ("best", "top", "get"):
            if took := (service := found.service[name]).latency_s:
                ms = f"{1000 * took.p50:.0f}, {1000 * took.p99:.0f}, {1000 * took.worst:.0f}"
                figures.append(f"{name} median, p99, max {ms} ms, {service.answered_share:.2%} answered")
        print(*figures, run.failure or "every promise kept", sep="; ", flush=True)


if __name__ == "__main__":
    main()
