"""What a claim costs the whole ring: the breeder, the owner and two more replicas (journal/claims.md).

    python -m studies.claims --rate 150000 --batch 300 --seconds 90

Simulated peers claim random ids beside an idle search, and report them safe after a lag. The figure is this process's
CPU time in the last third of the load. It includes SQLite and the simulator's network, but no sockets or syncs.
"""

import asyncio
import time
from collections import Counter, deque
from random import Random
from typing import Any
from unittest import mock

import cyclopts
import msgspec

from evoring.model.candidate import ID_BYTES
from evoring.peer.search.claimant import Claimant
from evoring.peer.search.packed import unpack
from evoring.proving.scenario import load
from evoring.proving.sim import simulate, world
from evoring.proving.sim.machine import Machine

BEGIN_S = 10.0
LAG_S = 1.0
FIRST_NUMBER = 1 << 50


class Load:
    """Takes the place of the breeders. A share of its claims are for ids that it has had granted before."""

    def __init__(self, peers: int, rate: float, batch: int, again: float, seconds: int) -> None:
        self.counts: Counter[str] = Counter()
        self.machines: list[Machine] = []
        self._every_s, self._batch, self._again, self._seconds = batch * peers / rate, batch, again, seconds
        self._rng = Random(0)
        self._earlier: list[bytes] = []
        self._asked_again: set[bytes] = set()
        self._safe: dict[int, tuple[int, int]] = {}

    def start(self) -> None:
        self.nodes: list[Any] = [machine.processes[0].peer.node for machine in self.machines]  # type: ignore[union-attr]
        for node in self.nodes:
            node.claims._settled_claims = lambda peer: self._safe.get(peer, (0, 0))
            node.ctx.spawn(self._breed(node))
        self.nodes[0].ctx.spawn(self._measure(self.nodes[0].claims.known))

    async def _measure(self, known: Any) -> None:
        await asyncio.sleep(self._seconds * 2 / 3)
        began, before = time.process_time(), self.counts["ids"]
        await asyncio.sleep(self._seconds / 3)
        counts, cpu_s = self.counts, time.process_time() - began
        print(
            f"{cpu_s / (counts['ids'] - before) * 1e6:.2f} us an id. Of {counts['ids']:,}, {counts['refused']:,} were"
            f" refused and {counts['repeats']:,} granted twice. One peer has {known._recent_ids:,} in memory."
            f" Forgetting: {known.forgetting}."
        )

    async def _breed(self, node: Any) -> None:
        claimant = Claimant(node.ctx, self._on_verdicts, lambda: False, lambda: 0)
        unsafe = deque([FIRST_NUMBER], maxlen=1 + int(LAG_S / self._every_s))
        for number in range(FIRST_NUMBER, FIRST_NUMBER + int(self._seconds / self._every_s)):
            await asyncio.sleep(self._every_s)
            ids = list(unpack(self._rng.randbytes(self._batch * ID_BYTES)))
            if self._again and self._earlier and self._rng.random() < self._again * self._batch:
                at = self._rng.randrange(len(self._earlier))
                self._earlier[at], self._earlier[-1] = self._earlier[-1], self._earlier[at]
                ids[0] = self._earlier.pop()
                self._asked_again.add(ids[0])
            if self._again:
                self._earlier += ids[1:4]
            claimant.claim(number, ids, can_wait=False)
            unsafe.append(number)
            self._safe[node.ctx.me] = node.ctx.members.mine.incarnation, unsafe[0]

    def _on_verdicts(self, granted: list[bytes], refused: Any) -> None:
        self.counts["ids"] += len(granted) + len(refused)
        self.counts["refused"] += len(refused)
        self.counts["repeats"] += len(self._asked_again.intersection(granted)) if self._again else 0


def main(rate: float = 150_000, batch: int = 300, seconds: int = 90, again: float = 0.0, peers: int = 3) -> None:
    """`rate` is the ring's ids a second, and `again` the share of them that it has had granted before."""
    claims = Load(peers, rate, batch, again, seconds)
    scenario, replace = load("calm"), msgspec.structs.replace
    scenario = replace(
        scenario,
        ring=replace(scenario.ring, peers=peers),
        clients=replace(scenario.clients, per_second=0),
        workload=replace(scenario.workload, cost_s=5.0),
        duration_s=BEGIN_S + seconds,
        settle_s=0,
    )

    def make_machine(stage: Any, id: int) -> Machine:
        claims.machines.append(Machine(stage, id))
        if not id:
            stage.loop.call_later(BEGIN_S, claims.start)
        return claims.machines[-1]

    with mock.patch.object(world, "Machine", make_machine):
        if errors := simulate(scenario).errors:
            raise RuntimeError(errors[0])


if __name__ == "__main__":
    cyclopts.run(main)
