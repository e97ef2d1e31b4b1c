"""The simulated evaluator. It calls the problem as a real worker does, and spends the cost in virtual time."""

import asyncio
import math
import re
from collections import deque
from collections.abc import Callable, Collection, Sequence
from random import Random
from typing import Protocol

import msgspec

from evoring.host.evaluator import problem as user_code
from evoring.host.evaluator.protocol import BATCH_S
from evoring.host.evaluator.spool import KEEP_S
from evoring.model.candidate import Candidate, Infeasible, Origin, Problem, Result, Structure, structure_id
from evoring.model.record import SETUP
from evoring.model.search import ProblemSettings
from evoring.peer.ports import WITHDRAWN, Bred, Breed, Evaluate, Evaluated, Failed, Job, Output
from evoring.proving.history import Child, Evaluation, Item
from evoring.proving.sim.disk import Medium
from evoring.proving.sim.loop import Loop

BREED_S = 0.0001


class Costed(Problem, Protocol):
    def cost_s(self, structure: Structure) -> float: ...


class Logged:
    """Gives any problem a fixed cost, and the fitness log that the workload writes for itself."""

    def __init__(
        self,
        problem: Problem,
        cost_s: float,
        peer: int,
        pid: int,
        log: Callable[[Item], None],
        now: Callable[[], float],
    ) -> None:
        self._problem = problem
        self._cost_s = cost_s
        self._process = (peer, pid)
        self._log = log
        self._now = now

    def cost_s(self, structure: Structure) -> float:
        return self._cost_s

    def random(self, rng: Random) -> Structure:
        return self._problem.random(rng)

    def breed(self, parents: Sequence[Candidate], rng: Random) -> Structure:
        child = self._problem.breed(parents, rng)
        self._log(Child(self._now(), *self._process, structure_id(child).hex()))
        return child

    def evaluate(self, structure: Structure, parents: Sequence[Candidate]) -> Result:
        fitness, now = None, self._now()
        try:
            result = self._problem.evaluate(structure, parents)
            fitness = float(result.fitness) if math.isfinite(result.fitness) else None
            return result
        finally:
            id, cost_s = structure_id(structure).hex(), self._cost_s
            self._log(Evaluation(now - cost_s, now, *self._process, id, "new" if parents else "fill", fitness, cost_s))


def _describe(error: Exception) -> tuple[str, str]:
    """Without folders, so that a seed replays the same wherever the code is installed."""
    line, traceback = user_code.describe(error)
    return line, re.sub(r'File "[^"]*/', 'File "', traceback)


class Evaluator:
    """The Evaluator port of one process."""

    slots = 1
    timeout_s = math.inf  # a simulated evaluation always ends
    inputs: tuple[bytes, ...] = (SETUP + b"same",)

    def __init__(self, problem: Costed, medium: Medium, loop: Loop, burnt: bool = False) -> None:
        self._call_after = loop.call_after_burning if burnt else loop.call_later
        self._problem = problem
        self._medium = medium
        self._loop = loop
        self._salvaged, medium.spool = medium.spool, []
        self._lap: list[Evaluated] = []
        self._lap_began = loop.time()
        self._urgent: deque[Evaluate] = deque()
        self._breeds: deque[Breed] = deque()
        self._evaluations: deque[Evaluate] = deque()
        self._busy = False
        self._evaluation_s = 0.0
        self._unseen: list[Output] = []
        self._outputs: list[Output] = []
        self._has_outputs = asyncio.Event()
        self._looking = False

    def submit(self, jobs: Sequence[Job]) -> None:
        for job in jobs:
            if isinstance(job, Breed):
                self._breeds.append(job)
            else:
                (self._urgent if job.urgent else self._evaluations).append(job)
        if not self._busy:
            self._begin_next()

    async def outputs(self) -> list[Output]:
        while not self._outputs:
            self._has_outputs.clear()
            await self._has_outputs.wait()
        outputs, self._outputs = self._outputs, []
        return outputs

    def withdraw(self, jobs: Collection[int] | None = None) -> None:
        routine: list[Job] = [*self._breeds, *self._evaluations]
        dropped = routine if jobs is None else [job for job in (*self._urgent, *routine) if job.job in jobs]
        gone = {job.job for job in dropped}
        self._breeds = deque(job for job in self._breeds if job.job not in gone)
        self._urgent = deque(job for job in self._urgent if job.job not in gone)
        self._evaluations = deque(job for job in self._evaluations if job.job not in gone)
        self._unseen += [Failed(job.job, WITHDRAWN, "", 0.0) for job in dropped]
        self._hand_over()

    def salvage(self) -> list[Evaluated]:
        return list(self._salvaged)

    def _begin_next(self) -> None:
        self._busy = True
        if self._breeds and not self._urgent:
            breeds, self._breeds = self._breeds, deque()
            self._loop.call_later(BREED_S * len(breeds), self._breed, breeds)
        elif queue := self._urgent or self._evaluations:
            job = queue.popleft()
            self._evaluation_s = self._problem.cost_s(msgspec.json.decode(job.structure))
            self._call_after(self._evaluation_s, self._evaluate, job)
        else:
            self._busy = False

    def _breed(self, jobs: Sequence[Breed]) -> None:
        for job in jobs:
            parents = [user_code.Parent(parent) for parent in job.parents]
            try:
                self._unseen.append(Bred(job.job, *user_code.breed(self._problem, job.seed, parents)))
            except Exception as error:
                self._unseen.append(Failed(job.job, *_describe(error), 0.0, isinstance(error, Infeasible)))
        self._finish(urgent=False)

    def _evaluate(self, job: Evaluate) -> None:
        parents = [user_code.Parent(parent) for parent in job.parents]
        try:
            record = user_code.evaluate(
                self._problem, job.id, job.structure, parents, Origin(job.peer, self._loop.clock.now, "simulated")
            )
            agrees = user_code.reproduces(self._problem, job.claimed, record, ProblemSettings().tolerance)
        except Exception as error:
            self._unseen.append(Failed(job.job, *_describe(error), self._evaluation_s, isinstance(error, Infeasible)))
        else:
            self._unseen.append(result := Evaluated(job.job, record, self._evaluation_s, self.inputs, agrees))
            self._spool(result)
        self._finish(job.urgent)

    def _spool(self, entry: Evaluated) -> None:
        """Like the real spool, this keeps the current lap and the one before."""
        if self._loop.time() - self._lap_began >= KEEP_S:
            self._medium.spool, self._lap, self._lap_began = self._lap, [], self._loop.time()
        self._lap.append(entry)
        self._medium.spool.append(entry)

    def _finish(self, urgent: bool) -> None:
        left = len(self._evaluations) + len(self._urgent)
        starving = not self._breeds and (left == 0 or (left == 1 and self._evaluation_s < BATCH_S))
        if urgent or starving:
            self._hand_over()
        elif not self._looking:
            self._looking = True
            self._loop.call_later(BATCH_S - self._loop.clock.now % BATCH_S, self._look)  # on the beat
        self._begin_next()

    def _look(self) -> None:
        self._looking = False
        self._hand_over()

    def _hand_over(self) -> None:
        if self._unseen:
            self._outputs += self._unseen
            self._unseen = []
            self._has_outputs.set()
