"""The simulated breeders. A call is made when it begins, and its answer is on the disk some virtual time later."""

import asyncio
from collections.abc import Collection
from random import Random

import msgspec

from evoring.evaluate import children
from evoring.evaluate import problem as user_code
from evoring.evaluate.breeders import island
from evoring.model.candidate import Problem
from evoring.model.costs import Receipt
from evoring.model.record import Record
from evoring.peer.orders import Answer, Bred, Call
from evoring.peer.waiting import AutoResetEvent
from evoring.proving.sim.evaluator import failure_of
from evoring.proving.sim.loop import Loop

REFUSAL_S = 0.01


class Breeders:
    def __init__(self, problem: Problem, spool: dict[int, tuple[float, Answer]], loop: Loop, mean_s: float) -> None:
        """The `spool` has each answer by its job, with the time from which it is there."""
        self.earlier = 0
        self._problem, self._spool, self._loop, self._mean_s = problem, spool, loop, mean_s
        self._own: set[int] = set()
        self._given: set[int] = set()
        self._submitted = AutoResetEvent()

    def submit(self, call: Call) -> None:
        rng = Random(call.seed)
        seconds, answer = self._mean_s * rng.uniform(0.2, 1.8), Answer(call.job, call.island, call.parents[:2])
        shown = island.current.set(island.island_of(call, Record.without_weights))
        try:
            id, structure, receipt = user_code.child_of(self._problem, rng, [*map(user_code.Parent, call.parents)])
            bred = Bred(call.job, [id], [structure], seconds, {call.job: receipt or Receipt()})
            answer = msgspec.structs.replace(answer, bred=bred)
        except Exception as error:
            failed = msgspec.structs.replace(failure_of(call.job, error, seconds), rest_s=children.rest_s(error))
            answer, seconds = msgspec.structs.replace(answer, failed=failed), seconds if failed.cost else REFUSAL_S
        island.current.reset(shown)
        self._spool[call.job] = self._loop.clock.now + seconds, answer
        self._own.add(call.job)
        self._submitted.set()

    async def salvage(self) -> list[Answer]:
        self._given.clear()
        return self._take()

    async def answers(self) -> list[Answer]:
        while not (answers := self._take()):
            times = (time for job, (time, _) in self._spool.items() if job not in self._given)
            await self._submitted.wait(min(times, default=self._loop.clock.now + 3600) - self._loop.clock.now + 1e-3)
        return answers

    async def forget(self, jobs: Collection[int]) -> bool:
        await asyncio.sleep(REFUSAL_S)
        for job in jobs:
            self._spool.pop(job, None)
        return True

    def _take(self) -> list[Answer]:
        now, given = self._loop.clock.now, self._given
        answers = [answer for job, (time, answer) in self._spool.items() if time <= now and job not in given]
        given.update(each.job for each in answers)
        self.earlier = len(self._spool.keys() - given - self._own)
        return answers
