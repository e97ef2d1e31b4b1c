"""Decides which results of an old run a peer of the new one takes in, in what order, and with which score.

An old score is kept only if nothing shows a change: not the problem's settings or identity, not the hash of its code
in the result's origin, and not a few results that are evaluated again first. Otherwise the result is scored again, and
its old score goes nowhere.
"""

import asyncio
import sqlite3
from collections import Counter, deque
from collections.abc import Callable
from contextlib import AbstractContextManager, ExitStack
from typing import Protocol, TypeVar

from evoring.fork.intake import Intake
from evoring.fork.results import Item, OldResults
from evoring.host.evaluator.problem import is_close
from evoring.model.errors import InvalidInput
from evoring.model.record import Record
from evoring.peer.node import Node

T = TypeVar("T")

UNDER_WAY = 32
RETRY_S = 10.0
COUNTED = ("kept", "rescored", "failed", "dropped", "unreadable", "no_room")


class Source(Protocol):
    """The old run's folders, by the ids of their peers. The simulator has its own.

    Only `call` is used on the event loop. The rest may raise OSError, sqlite3.Error or InvalidInput.
    """

    def call(self, work: Callable[[], T]) -> asyncio.Future[T]:
        """Work runs in the order of the calls, whether or not the future is awaited."""

    def claimed(self) -> dict[str, str]:
        """The folders that this peer imports, with where each is."""

    def claim(self) -> bool:
        """Takes one more that nobody imports, if there is one."""

    def open(self, folder: str) -> AbstractContextManager[OldResults]: ...


def begin_importing(source: Source, node: Node) -> None:
    """For `Ports.on_evolving`."""
    intake = Intake(node)
    intake.begin(_Importer(source, intake).run)


class _Importer:
    def __init__(self, source: Source, intake: Intake) -> None:
        self._source = source
        self._intake = intake
        self._evaluators = asyncio.Semaphore(2 * intake.slots)
        self._counts = Counter[str]()
        self._same_code: str | None = None  # the hash of the problem's code, if scores that it gave are kept

    async def run(self) -> None:
        progress = self._intake.progress
        complete = {name for name, (left, _) in progress.items() if not left}  # perhaps without having said so
        while True:
            for name, folder in (await self._insist(self._source.claimed)).items():
                if name not in progress or progress[name][0]:
                    await self._import(name, folder)
                elif name in complete:
                    complete.remove(name)
                    self._intake.log("imported", folder=folder, **dict.fromkeys(COUNTED, 0))
            if await self._insist(self._source.claim):
                continue
            if not (unfinished := [name for name, (left, _) in progress.items() if left]):
                return
            self._intake.log("import_waits", error=f"--from does not lead to old peer {unfinished[0]}'s folder")
            await asyncio.sleep(RETRY_S)

    async def _import(self, name: str, folder: str) -> None:
        intake, held = self._intake, ExitStack()
        try:
            old = await self._insist(lambda: held.enter_context(self._source.open(folder)))
            left, digest = intake.progress.get(name, (0, b""))
            left = left if digest == old.digest else len(old.items)  # the old run may have gone on since
            intake.progress[name], self._counts = (left, old.digest), Counter()
            self._same_code = None if intake.run.fork.rescore else await self._probe(old)
            intake.log("importing", folder=folder, results=left, rescoring=self._same_code is None)
            under_way: deque[asyncio.Task[None]] = deque()
            waiting = deque(old.items[len(old.items) - left :])
            while waiting or under_way:
                while waiting and len(under_way) < UNDER_WAY + 2 * intake.slots:
                    under_way.append(intake.spawn(self._take(old, waiting.popleft())))
                await under_way.popleft()
                intake.progress[name] = len(waiting) + len(under_way), old.digest
        finally:
            self._source.call(held.close)
        await intake.save()
        intake.log("imported", folder=folder, **{kind: self._counts[kind] for kind in COUNTED})

    async def _probe(self, old: OldResults) -> str | None:
        problem, code = self._intake.run.problem, None
        for probe in await self._insist(old.probes):
            found = await self._score_again(probe)
            if found is None or not (problem.noisy or is_close(found.fitness, probe[0].fitness, problem.tolerance)):
                return None
            code = origin.code if (origin := found.open().origin) else None
        return code

    async def _take(self, old: OldResults, item: Item) -> None:
        record = await self._insist(lambda: old.read(item.id))
        if record is None or old.is_dropped(record):
            self._counts["dropped" if record else "unreadable"] += 1
            return

        async def rescore() -> Record | None:
            scored = await self._score_again(await self._insist(lambda: old.with_parents(record)))
            self._counts["rescored"] += scored is not None
            return scored

        origin = record.open().origin
        is_kept = self._same_code is not None and (origin is None or origin.code == self._same_code)
        outcome = await self._intake.add(record, item.island, item.archived, None if is_kept else rescore)
        self._counts[outcome] += 1
        self._counts["kept"] += is_kept and outcome != "known"

    async def _score_again(self, old: tuple[Record, ...]) -> Record | None:
        async with self._evaluators:
            return await self._intake.evaluate(old[0].id, old[0].open().structure, old)

    async def _insist(self, work: Callable[[], T]) -> T:
        """The old folder may be on a file server that is away."""
        while True:
            try:
                return await self._source.call(work)
            except (OSError, sqlite3.Error, InvalidInput) as error:
                self._intake.log("import_waits", error=str(error))
                await asyncio.sleep(RETRY_S)
