"""Feeds the results of an old run to a running peer of the new one.

They enter as the peer's own results do, so every promise covers them from then on. How many are left is part of the
peer's state, so a restart from any disk or copy goes on from where that state was saved.

An old score is kept only if nothing shows a change: not the problem's settings or identity, not the hash of its code
in the result's origin, and not a few results that are evaluated again first. Otherwise the result is scored again, and
its old score goes nowhere.
"""

import asyncio
import dataclasses
import functools
import sqlite3
from collections import Counter, deque
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress
from pathlib import Path
from typing import TypeVar

from evoring.fork.folders import Share, check
from evoring.fork.results import Item, OldResults, opened
from evoring.host.evaluator.problem import is_close
from evoring.host.folder import DATABASE, id_in
from evoring.model.errors import InvalidInput, NoRoom
from evoring.model.record import Record
from evoring.model.search import Run
from evoring.peer.node import Node
from evoring.peer.ports import WITHDRAWN, Failed, Ports
from evoring.peer.search.breeder import CHANGED

T = TypeVar("T")

UNDER_WAY = 32
LOOK_S = 0.1
RETRY_S = 2.0


def importing(run: Run, old: Path | None, data: Path) -> Callable[[Ports], Ports]:
    """Adapts the ports of a fork's peer. Raises InvalidInput."""
    if old is not None and (old.exists() or not (data / DATABASE).exists()):  # it may be deleted once imported
        check(run, old, data)
    share = Share(old and old.absolute(), data)
    with suppress(OSError):
        share.claim(only_its_own=True)  # before the run starts, or a quicker peer might take it

    def begin(node: Node) -> None:
        node.state.seeks_imports = True
        node.ctx.spawn(Importer(share, node).run())

    return lambda ports: dataclasses.replace(ports, on_evolving=begin)


class Importer:
    def __init__(self, share: Share, node: Node) -> None:
        self._share = share
        self._node = node
        self._ctx = node.ctx
        self._thread = ThreadPoolExecutor(1)  # an SQLite connection keeps to one
        self._evaluators = asyncio.Semaphore(2 * node.breeder.slots)
        self._counts = Counter[str]()
        self._same_code: str | None = None  # the hash of the problem's code, if scores that it gave are kept

    async def run(self) -> None:
        state = self._node.state
        try:
            while True:
                for folder in await self._insist(self._share.claimed):
                    name = str(await self._insist(functools.partial(id_in, folder)))
                    if name not in state.imports or state.imports[name][0]:
                        await self._import(folder, name)
                if await self._insist(self._share.claim):
                    continue
                if not (unfinished := [name for name, (left, _) in state.imports.items() if left]):
                    break
                self._ctx.log("import_waits", error=f"--from does not lead to old peer {unfinished[0]}'s folder")
                await asyncio.sleep(5 * RETRY_S)
        finally:
            self._thread.shutdown(wait=False)
        state.seeks_imports = False
        self._node.termination.look()

    async def _import(self, folder: Path, name: str) -> None:
        ctx, imports, held = self._ctx, self._node.state.imports, ExitStack()
        try:
            old = await self._insist(
                lambda: held.enter_context(opened(folder, ctx.run.fork, self._share.peers_with_a_folder()))
            )
            left, digest = imports.get(name, (0, b""))
            left = left if digest == old.digest else len(old.items)  # the old run may have gone on since
            imports[name], self._counts = (left, old.digest), Counter()
            self._same_code = None if ctx.run.fork.rescore else await self._probe(old)
            ctx.log("importing", folder=str(folder), results=left, rescoring=self._same_code is None)
            under_way: deque[asyncio.Task[None]] = deque()
            waiting = deque(old.items[len(old.items) - left :])
            while waiting or under_way:
                while waiting and len(under_way) < UNDER_WAY + 2 * self._node.breeder.slots:
                    under_way.append(ctx.spawn(self._take(old, waiting.popleft())))
                await under_way.popleft()
                imports[name] = len(waiting) + len(under_way), old.digest
        finally:
            self._thread.submit(held.close)
        self._node.replicator.changed()
        await self._node.replicator.flush()
        kinds = "kept", "rescored", "failed", "dropped", "unreadable", "no_room"
        ctx.log("imported", folder=str(folder), **{kind: self._counts[kind] for kind in kinds})

    async def _probe(self, old: OldResults) -> str | None:
        problem, code = self._ctx.run.problem, None
        for probe in await self._insist(old.probes):
            found = await self._evaluate(probe)
            if found is None or not (problem.noisy or is_close(found.fitness, probe[0].fitness, problem.tolerance)):
                return None
            code = origin.code if (origin := found.open().origin) else None
        return code

    async def _take(self, old: OldResults, item: Item) -> None:
        node = self._node
        await self._await_a_turn()
        record = await self._insist(lambda: old.read(item.id))
        if record is None or old.is_dropped(record):
            self._counts["dropped" if record else "unreadable"] += 1
            return
        origin = record.open().origin
        is_kept = self._same_code is not None and (origin is None or origin.code == self._same_code)
        found = await node.lookup.find_nearby(item.id) if item.island is None or not is_kept else None
        if found and item.island is None and (found.archived or not item.archived):
            return
        if is_kept:
            self._counts["kept"] += 1
        else:  # another peer may have scored it, or this one before a crash
            scored = self._held(item.id) or (found and await node.lookup.fetch(item.id, found.holders))
            if not (record := scored or await self._score_again(old, record)):
                return
        node.state.islands.inherit(item.island, record)
        await self._deliver(record, item)

    def _held(self, id: bytes) -> Record | None:
        state = self._node.state
        members = state.islands.records.values() if id in state.islands else ()
        return next((record for record in members if record.id == id), state.outbox.records.get(id))

    async def _score_again(self, old: OldResults, record: Record) -> Record | None:
        scored = await self._evaluate(await self._insist(lambda: old.with_parents(record)))
        self._counts["rescored" if scored else "failed"] += 1
        return scored

    async def _evaluate(self, old: tuple[Record, ...]) -> Record | None:
        async with self._evaluators:
            while True:
                await self._await_a_turn()
                result = await self._node.breeder.submit(old[0].id, old[0].open().structure, old)
                if not isinstance(result, Failed):
                    return result
                if result.began and result.error not in (WITHDRAWN, CHANGED):
                    return None
                await asyncio.sleep(RETRY_S)

    async def _deliver(self, record: Record, item: Item) -> None:
        """A saved outbox forgets which results are for the archive, so such a one is done only once it is there."""
        node = self._node
        if item.archived:
            try:
                await node.lookup.require_room(record.id)
                await asyncio.shield(node.migration.send_with_receipt(record))
                return
            except NoRoom:
                self._counts["no_room"] += 1
        node.outbox.post(record, late=True)
        while item.island is None and record.id in node.outbox.records:
            await asyncio.sleep(LOOK_S)

    async def _await_a_turn(self) -> None:
        """An operator's stop puts the rest off until the run is continued."""
        register = self._node.register
        while register.run_state.stop_asked or register.finished or register.exiting or not self._is_saving:
            await asyncio.sleep(LOOK_S)

    @property
    def _is_saving(self) -> bool:
        return self._node.replicator.keeps_up

    async def _insist(self, work: Callable[[], T]) -> T:
        """The old folder may be on a file server that is away."""
        while True:
            try:
                return await asyncio.get_running_loop().run_in_executor(self._thread, work)
            except (OSError, sqlite3.Error, InvalidInput) as error:
                self._ctx.log("import_waits", error=str(error))
                await asyncio.sleep(5 * RETRY_S)
