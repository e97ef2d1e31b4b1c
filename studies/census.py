"""Simulates one scenario file, counts every state's fresh copies once a second, and prints the measures as JSON.

The count looks into the peers' vaults, so it does not depend on what a peer believes of its holders. A state is
`near` if no copy would outlive its peer and the next two dying together.
"""

import sys
import time
from collections import Counter
from unittest import mock

import msgspec

from evoring.peer.membership.placement import positions
from evoring.proving.check import measure
from evoring.proving.history import Call, Listing
from evoring.proving.scenario import load
from evoring.proving.sim import simulate, world
from evoring.proving.sim.machine import Machine
from evoring.proving.sim.stage import Stage

FRESH_S = 15.0  # P2's limit


class Census:
    def __init__(self) -> None:
        self.counts: list[tuple[float, Counter[str]]] = []
        self._machines: list[Machine] = []
        self._last_evolved: dict[int, float] = {}

    def machine(self, stage: Stage, id: int) -> Machine:
        if not self._machines:
            stage.loop.call_later(1.0, self._count, stage)
        self._machines.append(Machine(stage, id))
        return self._machines[-1]

    def _count(self, stage: Stage) -> None:
        processes = (process for machine in self._machines for process in machine.processes[:1])
        boots = [process.peer.node for process in processes if process.peer]
        self._last_evolved.update({boot.ctx.me: stage.now() for boot in boots if boot.evolving})
        place, peers = positions(stage.run.peers), stage.run.peers
        distances: dict[int, list[int]] = {machine.id: [] for machine in self._machines}
        for boot in boots:
            for owner in boot.snapshots.manifests.keys() - {boot.ctx.me}:
                oldest_s = self._last_evolved.get(owner, 0.0) - FRESH_S
                if any(manifest.head.stamp.time >= oldest_s for manifest in boot.snapshots.of(owner)):
                    distances[owner].append((place[boot.ctx.me] - place[owner]) % peers)
        count = Counter(str(min(len(each), 3)) for each in distances.values())
        count["near"] = sum(max(each, default=0) < 3 for each in distances.values())
        count["all"] = peers
        self.counts.append((stage.now(), count))
        stage.loop.call_later(1.0, self._count, stage)


def main(file: str) -> None:
    scenario, census = load(file), Census()
    with mock.patch.object(world, "Machine", census.machine):
        run = simulate(scenario)
    counts = sum((each for at_s, each in census.counts if 0 <= at_s - run.zero_s < scenario.duration_s), Counter[str]())
    outcome = {
        "passed": run.passed,
        "failure": run.failure,
        "measures": measure(run.history),
        "copies": {key: counts[key] / counts["all"] for key in ("0", "1", "2", "near")},
        "pages": sum(call.operation == "page" for call in run.history.all(Call)),
        "listed": sum(len(listing.candidates) for listing in run.history.all(Listing)),
        "cpu_s": time.process_time(),
    }
    print(msgspec.json.encode(outcome).decode())


if __name__ == "__main__":
    main(sys.argv[1])
