"""One `Searcher` on each core, and one `Register` for all.

A searcher makes one call for each batch of children, a batch ahead, so it never waits. That call claims the children,
reports what has been saved, and carries migrants both ways. Another thread writes the checkpoints.
"""

import heapq
import os
import threading
import time
from collections import defaultdict, deque
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from random import Random
from typing import Any, NamedTuple

import msgspec
import ray

from evoring.model.candidate import Candidate, Structure, structure_id
from evoring.proving.scenario import Scenario
from evoring.proving.workload import PLACE, Workload
from studies.against_ray.checkpoints import Checkpoint, Log

COMPACT_AT = 4  # times the size of the islands


class Tuning(NamedTuple):
    batch_s: float  # of work in one claim
    checkpoint_s: float


class Child(NamedTuple):
    island: int
    structure: Structure
    parents: list[Candidate]


class Register:
    """Who has claimed which id, what has been saved, and the best. It never crashes."""

    def __init__(self) -> None:
        self._taken: set[str] = set()
        self._unsaved: dict[int, set[str]] = defaultdict(set)
        self._saved: set[tuple[str, int]] = set()
        self._best: tuple[float, bytes] = (float("-inf"), b"")

    def claim(
        self, place: int, ids: list[str], saved: list[tuple[str, int]], fitness: float, best: bytes
    ) -> tuple[list[str], bytes]:
        """Gives the ids that were free, and the best of all if it beats the caller's."""
        self._note(place, saved)
        granted = [id for id in ids if id not in self._taken]
        self._taken.update(granted)
        self._unsaved[place].update(granted)
        if best and fitness > self._best[0]:
            self._best = fitness, best
        return granted, self._best[1] if self._best[0] > fitness else b""

    def restarted(self, place: int, saved: list[tuple[str, int]]) -> None:
        self._note(place, saved)
        self._taken -= self._unsaved.pop(place, set())

    def saved(self) -> set[tuple[str, int]]:
        return self._saved

    def _note(self, place: int, saved: list[tuple[str, int]]) -> None:
        self._saved.update(saved)
        self._unsaved[place].difference_update(id for id, _ in saved)


class Searcher:
    """As many islands as a peer has, each a heap with its worst member first."""

    def __init__(self, place: int, core: int, scenario: Scenario, tuning: Tuning, folder: Path, register: Any) -> None:
        os.environ.update({PLACE: str(place), "EVORING_PEER_PID": str(os.getpid())})
        self._place, self._core, self._tuning, self._register = place, core, tuning, register
        self._shape, self._settings = scenario.shape, scenario.search.islands
        self._problem = Workload(cost="burnt", log=str(folder / "fitness"), **msgspec.structs.asdict(self._shape))
        self._rng = Random()
        self._islands: list[list[tuple[float, str, Candidate]]] = [[] for _ in range(self._settings.count)]
        self._best: Candidate | None = None
        self._unsent: Candidate | None = None  # a best of its own
        self._log, self._writer = Log(folder / f"{place}.log"), ThreadPoolExecutor(1)
        self._unsaved = Checkpoint()
        self._unreported: deque[tuple[str, int]] = deque()
        self._saved: list[tuple[str, int]] = []  # since the log was last replaced

    def start(self) -> int:
        threading.Thread(target=self._search, daemon=True).start()
        return os.getpid()

    def _search(self) -> None:
        os.sched_setaffinity(0, {self._core})
        for checkpoint in self._log.replay():
            self._saved += checkpoint.evaluated
            for island, candidate in checkpoint.entered:
                self._offer(island, candidate)
        self._unsaved = Checkpoint()
        self._register.restarted.remote(self._place, self._saved)
        claims = deque([self._claim()])
        save_at = time.monotonic() + self._rng.random() * self._tuning.checkpoint_s
        while True:
            claims.append(self._claim())
            children, answer = claims.popleft()
            granted, migrant = ray.get(answer)
            if migrant:
                self._offer(self._rng.randrange(len(self._islands)), msgspec.msgpack.decode(migrant, type=Candidate))
            for id in granted:
                self._evaluate(id, children[id])
                if time.monotonic() >= save_at:
                    save_at = time.monotonic() + self._tuning.checkpoint_s
                    self._save()

    def _claim(self) -> tuple[dict[str, Child], Any]:
        children: dict[str, Child] = {}
        work_s = 0.0
        while work_s < self._tuning.batch_s and len(children) < self._settings.population:
            child = self._breed(self._rng.randrange(len(self._islands)))
            children[structure_id(child.structure).hex()] = child
            work_s += self._problem.cost_s(child.structure)
        saved = [self._unreported.popleft() for _ in range(len(self._unreported))]
        fitness = self._best.fitness if self._best else float("-inf")
        best, self._unsent = msgspec.msgpack.encode(self._unsent) if self._unsent else b"", None
        return children, self._register.claim.remote(self._place, list(children), saved, fitness, best)

    def _breed(self, island: int) -> Child:
        members = self._islands[island]
        if len(members) < self._settings.population:
            return Child(island, self._problem.random(self._rng), [])
        parents = [max(self._rng.sample(members, self._settings.tournament))[2] for _ in range(2)]
        return Child(island, self._problem.breed(parents, self._rng), parents)

    def _evaluate(self, id: str, child: Child) -> None:
        result = self._problem.evaluate(child.structure, child.parents)
        candidate = Candidate(id, child.structure, result.fitness, result.weights)
        self._unsaved.evaluated.append((id, os.getpid()))
        self._offer(child.island, candidate)
        if self._best is candidate:
            self._unsent = candidate

    def _offer(self, island: int, candidate: Candidate) -> None:
        members, entry = self._islands[island], (candidate.fitness, candidate.id, candidate)
        if self._best is None or candidate.fitness > self._best.fitness:
            self._best = candidate
        if len(members) < self._settings.population:
            heapq.heappush(members, entry)
        elif entry[:2] > members[0][:2]:
            heapq.heapreplace(members, entry)
        else:
            return
        self._unsaved.entered.append((island, candidate))

    def _save(self) -> None:
        checkpoint, self._unsaved = self._unsaved, Checkpoint()
        self._saved += checkpoint.evaluated
        whole = None
        if self._log.size_bytes > COMPACT_AT * self._shape.members * self._shape.weights_bytes:
            self._saved = self._saved[-self._shape.members :]  # the register has long had the others
            members = [(island, entry[2]) for island, heap in enumerate(self._islands) for entry in heap]
            whole = Checkpoint(list(self._saved), members)
        self._writer.submit(self._write, checkpoint, whole)

    def _write(self, checkpoint: Checkpoint, whole: Checkpoint | None) -> None:
        if whole:
            self._log.replace(whole)
        else:
            self._log.append(checkpoint)
        self._unreported.extend(checkpoint.evaluated)
