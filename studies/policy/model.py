"""A ring in one process: the peers' policy, with the ring's delays and none of its protocols.

In a tick every peer makes one evaluation. A child is bred `ahead` ticks before its result. A result that is above the
floor reaches its owner a tick later, and a draw is answered within the tick. Nothing crashes. Unlike the ring, the
model pays for a structure that is bred twice.
"""

import bisect
import gc
import heapq
import math
from collections import deque
from collections.abc import Callable
from random import Random
from typing import Any, Protocol

import msgspec
import numpy as np

from studies.policy.problems import Batch, Problem

AHEAD = 6  # the scheduler's, at 0.8 s an evaluation
LEADERS = 1000
COPIES = 3


class Member(msgspec.Struct, gc=False):
    """Stands in for a `Record`."""

    id: int
    ref: int
    fitness: float
    lineage: int
    structure: bytes
    traits = None


class Peer(Protocol):
    def plan(self) -> tuple[int, tuple[Any, ...]]:
        """The next child's island, and its parents; none for a random structure."""

    def add_result(self, island: int, member: Any, parents: Any) -> object: ...

    def add_migrant(self, member: Any) -> object: ...

    def is_sheltered(self, ring: "Ring", me: int) -> bool: ...

    def migrate(self, ring: "Ring", me: int) -> None:
        """After each evaluation."""


class Ring:
    def __init__(self, make: Callable[[Random], Peer], peers: int, seed: int) -> None:
        self.rng = Random(seed)
        self.peers = [make(self.rng) for _ in range(peers)]
        self.shelves: list[list[tuple[float, int, Member]]] = [[] for _ in range(peers)]  # the best few, worst first
        self._numbers = np.random.default_rng(seed)
        self._leaders = [-math.inf] * LEADERS

    def search(self, problem: Problem, evaluations: int, ahead: int = AHEAD) -> list[tuple[int, float]]:
        """Each new least loss, with the number of evaluations that it took."""
        gc.disable()
        queue = deque(self._breed(problem) for _ in range(ahead - 1))
        records, least, sent = [], math.inf, list[Member]()
        for made in range(len(self.peers), evaluations + 1, len(self.peers)):
            queue.append(self._breed(problem))
            for member in sent:
                self._deliver(member)
            sent, floor = [], self._leaders[0]
            for me, (peer, (island, parents, member)) in enumerate(zip(self.peers, queue.popleft(), strict=True)):
                peer.add_result(island, member, parents)
                peer.migrate(self, me)
                if member.fitness > floor and len(self.peers) > 1:
                    sent.append(member)
                if -member.fitness < least:
                    least = -member.fitness
                    records.append((made, least))
        gc.enable()
        return records

    def _breed(self, problem: Problem) -> list[tuple[int, tuple[Member, ...], Member]]:
        plans = [peer.plan() for peer in self.peers]
        bred = [at for at, (_, parents) in enumerate(plans) if parents]
        batch = problem.random(len(plans), self._numbers)

        def rows(which: int) -> Batch:
            joined = b"".join([plans[at][1][which].structure for at in bred])
            return np.frombuffer(joined, batch.dtype).reshape(len(bred), -1)

        if bred:
            batch[bred] = problem.breed(rows(0), rows(1), self._numbers)
        structures = batch.view(f"V{batch[0].nbytes}").ravel().tolist()
        ids = (batch.view(np.uint32) @ _MULTIPLIERS[: batch[0].nbytes // 4] >> 4).tolist()
        return [
            (island, parents, Member(id, id, -loss, parents[0].lineage if parents else id, structure))
            for (island, parents), id, loss, structure in zip(
                plans, ids, problem.loss(batch).tolist(), structures, strict=True
            )
        ]

    def _deliver(self, member: Member) -> None:
        owner, entry = member.id % len(self.peers), (member.fitness, member.id, member)
        if any(id == member.id for _, id, _ in self.shelves[owner]):
            return
        heapq.heappushpop(self._leaders, member.fitness)
        if not self.peers[owner].is_sheltered(self, owner):
            self.peers[owner].add_migrant(member)
        for holder in range(owner, owner + min(COPIES, len(self.peers))):
            shelf = self.shelves[holder % len(self.peers)]
            bisect.insort(shelf, entry, key=lambda each: each[0])
            del shelf[:-3]


_MULTIPLIERS = np.random.default_rng(0).integers(2**64, size=64, dtype=np.uint64)  # a hash that every process shares
