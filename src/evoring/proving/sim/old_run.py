"""The run that a simulated fork imports from: its disks after a power cut."""

import asyncio
import sqlite3
from collections.abc import Callable, Iterable, Iterator, Sequence
from contextlib import closing, contextmanager
from typing import TypeVar

from msgspec.structs import replace

from evoring.model.history import Store
from evoring.model.record import Record
from evoring.model.search import ArchiveSettings, Fork, IslandSettings, Run, Search
from evoring.peer import inventory
from evoring.proving.check.leaders import BEHIND_S
from evoring.proving.history import Evaluation, Event, History, Inherited
from evoring.proving.scenario import Load, RingSettings, Scenario
from evoring.proving.sim.disk import Medium
from evoring.results.fork.folders import run_before
from evoring.results.fork.part import Part
from evoring.results.seal.merge import Merge

T = TypeVar("T")

LEADERS = 10
POPULATION = 4
OLD_BONUS = 100.0  # of every old score if the fitness has changed, so that one which is kept would top the new run
READ_S = 0.002


def old_scenario(new: Scenario) -> Scenario:
    search = Search(
        problem=new.search.problem,
        islands=IslandSettings(count=1, population=POPULATION),
        archive=ArchiveSettings(size=LEADERS),
    )
    bonus = 0.0 if new.fork.fitness == "same" else OLD_BONUS
    trend = new.workload.trend * POPULATION / new.shape.members  # the drift of the scores depends on both
    workload = replace(new.workload, cost_s=0.3, fill_cost_s=0.0005, trend=trend, bonus=new.workload.bonus + bonus)
    ring = RingSettings(peers=new.fork.peers)
    return Scenario(seed=new.seed + 1, duration_s=12.0, ring=ring, search=search, workload=workload, clients=Load())


def fork_of(new: Scenario) -> Fork:
    if not new.fork.peers:
        return Fork()
    problem = new.search.problem
    fork = Fork("old", new.fork.peers, POPULATION, problem.sign, new.fork.fitness == "declared")
    return replace(fork, objectives=problem.objectives, niches=problem.niches, steps=problem.steps)


class OldRun:
    def __init__(self, new: Scenario, history: History, ended_s: float, images: Sequence[bytes]) -> None:
        self.images = images
        sign, fork = new.search.problem.sign, new.fork
        bonus = 0.0 if fork.fitness == "same" else OLD_BONUS * sign
        archived = {event.fields["id"] for event in history.all(Event) if event.event == "archived"}
        results = {e.id: (e.fitness, e) for e in reversed(history.all(Evaluation)) if e.fitness is not None}
        floor = sorted((fitness * sign for fitness, e in results.values() if not e.violation))[-LEADERS:][0]
        self.results = {
            id: Inherited(id, fitness - bonus, not bonus, id in archived, leads, is_old, each.traits, is_bred)
            for id, (fitness, each) in results.items()
            for leads, is_bred in [(fitness * sign > floor, each.kind != "submitted")]
            for is_old in [each.end < ended_s - BEHIND_S and not each.violation]
        }


class OldFolders:
    """The source of one place. Like a launcher's peer, it sees every folder, and that of its number is its own."""

    where = ""

    def __init__(self, old: OldRun, run: Run, place: int) -> None:
        self._old = old
        self._run = run
        self._place = place

    def call(self, work: Callable[[], T]) -> asyncio.Future[T]:
        loop = asyncio.get_running_loop()
        future, result = loop.create_future(), work()
        loop.call_later(READ_S, lambda: None if future.done() else future.set_result(result))
        return future

    def look(self) -> tuple[dict[int, str], list[int]]:
        folders = {id: str(id) for id in range(len(self._old.images))}
        return folders, [self._place] if self._place in folders else []

    @contextmanager
    def open(self, id: int) -> Iterator[Part]:
        with closing(Medium(self._old.images[id]).connection) as connection:
            disk = _Disk(self._run, connection, id)
            yield Part(disk, self._run.fork, id, disk.merge)


class _Disk:
    """The seal of one simulated disk, which has no history."""

    folders = errors = ()

    def __init__(self, run: Run, connection: sqlite3.Connection, id: int) -> None:
        self.merge = Merge(run_before(run))
        self.merge.add(str(id), inventory.take(connection, id))
        self.seal, self.notes, self._connection = self.merge.seal(), list[str](), connection

    def records(self, refs: Iterable[bytes]) -> Iterator[Record]:
        return inventory.read_records(self._connection, refs)

    def history(self) -> list[Store]:
        return []
