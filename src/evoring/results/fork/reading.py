"""Takes in the results of one old folder, and decides with which score.

An old score is kept only if the problem's settings, identity and data are the same, as is the hash of its code in the
result's origin, and if the samples that all peers evaluate again first come out the same. Otherwise the result is
scored again, and its old score goes nowhere.
"""

import asyncio
import functools
import itertools
import sqlite3
from collections import Counter, deque
from collections.abc import AsyncIterator, Awaitable, Callable
from contextlib import AbstractContextManager, ExitStack, asynccontextmanager
from typing import Protocol, TypeVar

from evoring.evaluate.problem import is_close
from evoring.model.errors import InvalidInput
from evoring.model.record import Record
from evoring.peer.quorum.imports import Imports
from evoring.results.fork.intake import Intake
from evoring.results.fork.results import Item, OldResults

T = TypeVar("T")

UNDER_WAY = 32
LONGEST_PAUSE_S = 30.0
COUNTED = ("kept", "rescored", "failed", "dropped", "unreadable")
MAY_PASS = (OSError, sqlite3.Error, InvalidInput)  # the old folder may be on a file server that is away


class Source(Protocol):
    """The old run's folders. The simulator has its own.

    Only `call` is used on the event loop. The rest may raise what MAY_PASS.
    """

    where: str

    def call(self, work: Callable[[], T]) -> asyncio.Future[T]:
        """Work runs in the order of the calls, whether or not the future is awaited."""

    def look(self) -> tuple[dict[int, str], list[int]]:
        """Where each folder is, by the id of its peer, and which of them are this peer's own."""

    def open(self, folder: str, copy_of: int | None) -> AbstractContextManager[OldResults]: ...


class Reader:
    def __init__(self, source: Source, intake: Intake, evaluation_works: Callable[..., Awaitable[bool]]) -> None:
        self._source = source
        self._intake = intake
        self._evaluation_works = evaluation_works
        self._evaluators = asyncio.Semaphore(2 * intake.slots)
        self._counts = Counter[str]()
        self._waiting, self._waits = asyncio.Lock(), itertools.count()
        self._has_new_result = False
        self._codes: dict[str, str | None] = {}  # by folder: the hash of the problem's code, if its sample agreed
        self._same_code: str | None = None  # that of the folder that is being read; scores that it gave are kept

    @asynccontextmanager
    async def opened(self, folder: str, copy_of: int | None) -> AsyncIterator[OldResults]:
        held = ExitStack()
        try:
            yield await self._source.call(lambda: held.enter_context(self._source.open(folder, copy_of)))
        finally:
            self._source.call(held.close)

    async def take_in(self, old: OldResults, name: str, where: str) -> Counter[str]:
        """From where the progress under that name stands. After an error of the source, it stands before that item."""
        intake = self._intake
        left, digest = intake.progress.get(name, (0, b""))
        left = left if digest == old.digest else len(old.items)  # the old run may have gone on since
        intake.progress[name], self._counts = (left, old.digest), Counter()
        self._same_code = None if intake.scores_differ else self._codes.get(where)
        intake.note(Imports(keeps=bool(left and self._same_code is not None)))
        intake.log("importing", folder=where, results=left, rescoring=self._same_code is None)
        under_way: deque[asyncio.Task[Exception | None]] = deque()
        waiting = deque(old.items[len(old.items) - left :])
        while waiting or under_way:
            while waiting and len(under_way) < UNDER_WAY + 2 * intake.slots:
                under_way.append(intake.spawn(self._take(old, waiting.popleft())))
            if error := await under_way.popleft():
                await asyncio.gather(*under_way)
                raise error
            intake.progress[name] = len(waiting) + len(under_way), old.digest
        return self._counts

    async def sample(self, old: OldResults, where: str) -> None:
        """Scores a few of a folder's results again, once."""
        if not (where in self._codes or self._intake.run.fork.rescore or self._intake.scores_differ):
            self._codes[where] = await self._probe(old)

    async def _probe(self, old: OldResults) -> str | None:
        problem, code = self._intake.run.problem, None
        for probe in await self._source.call(old.probes):
            found = await self._score_again(probe, is_probe=True)
            if found is None or not (problem.noisy or is_close(found.fitness, probe[0].fitness, problem.tolerance)):
                if not problem.noisy and await self._source.call(functools.partial(old.should_repeat, probe, found)):
                    self._intake.note(Imports(differs=True))
                return None
            code = origin.code if (origin := found.open().origin) else None
        return code

    async def _take(self, old: OldResults, item: Item) -> Exception | None:
        """Gives an error of the source, since a task that raises one would stop the peer."""
        try:
            await self._take_or_raise(old, item)
        except MAY_PASS as error:
            return error
        return None

    async def _take_or_raise(self, old: OldResults, item: Item) -> None:
        record = await self._source.call(lambda: old.read(item.id))
        if record is None or old.is_dropped(record):
            self._counts["dropped" if record else "unreadable"] += 1
            return

        async def rescore() -> Record | None:
            scored = await self._score_again(await self._source.call(lambda: old.with_parents(record)))
            self._counts["rescored"] += scored is not None
            return scored

        origin = record.open().origin
        is_doubted = item.is_doubted or self._intake.scores_differ
        is_kept = origin is not None and origin.code == self._same_code and not is_doubted
        outcome = await self._intake.add(record, item.island, item.archived, None if is_kept else rescore, old.copy_of)
        self._counts[outcome] += 1
        self._counts["kept"] += is_kept and outcome != "known"

    async def _score_again(self, old: tuple[Record, ...], is_probe: bool = False) -> Record | None:
        """The data may be away. So a result has failed only if it does so twice in a row while others evaluate."""
        failures = 0
        while failures < 2:
            async with self._evaluators:
                found = await self._intake.evaluate(old[0].id, old[0].open().structure, old)
                if isinstance(found, Record) or found.infeasible:
                    self._intake.set_failing(False)
                    return found if isinstance(found, Record) else None
                if is_probe or self._can_tell_an_outage:  # a probe that fails costs no result
                    failures = 0 if await self._outlast_an_outage(found.error) else failures + 1
                    continue
            async with self._waiting:  # until something evaluates, the results take turns to try
                if not self._can_tell_an_outage:
                    await self._pause(found.error, next(self._waits))
                    self._has_new_result = await self._evaluation_works(with_new=True)  # the budget may be spent
        return None

    @property
    def _can_tell_an_outage(self) -> bool:
        return self._has_new_result or self._intake.can_tell_an_outage

    async def _outlast_an_outage(self, error: str) -> bool:
        """Whether there was one."""
        for tries in itertools.count():
            if await self._evaluation_works():
                break
            await self._pause(error, tries)
        self._intake.set_failing(False)
        return tries > 0

    async def _pause(self, error: str, tries: int) -> None:
        self._intake.log("import_waits", error=f"evaluations fail: {error}")
        self._intake.set_failing(True)
        await asyncio.sleep(min(1 + tries**2 / 2, LONGEST_PAUSE_S))
