"""Scores each old result again once, however many parts hold it.

Whoever reads a result sends it to the owner of its id. The owner evaluates it, and keeps the verdict on its disk until
the import has ended, even if the result has failed or is too poor for the ring to keep. Later readers get that verdict.
So the work is spread over the whole ring, even if only one machine can read the old run.

Owners change as peers join, leave or fail, so an owner asks its neighbours before it evaluates. If it still misses a
verdict, that costs one more evaluation and never a result.

A failure may be the machine's, as when it lacks a package. So it speaks only for that machine, and the reader goes on
to others. A result that fails on all of them is left out, and the run state names it.
"""

import asyncio
import enum
import itertools
import sqlite3
from collections.abc import Awaitable, Callable
from contextlib import AsyncExitStack, suppress

from msgspec.structs import replace

from evoring.model.errors import Unsure
from evoring.model.record import Record
from evoring.peer.replication.stock import at_hand
from evoring.peer.rpc.calls import Message, Request, transfer_timeout_s
from evoring.peer.storage import meta
from evoring.peer.waiting import within
from evoring.results.fork.intake import Intake

PREFIX = "scored/"
WAITING = 32  # results that an owner holds beyond those at its evaluators
POLL_S = 2.0
LONGEST_PAUSE_S = 30.0
COMMIT_DELAY_S = 0.1
MACHINES = 3  # on which a result must fail
NEIGHBOURS = (-2, -1, 1, 2)


class Stage(enum.IntEnum):
    UNKNOWN = 0  # send the result
    BUSY = 1  # ask again
    UNSURE = 2  # it has failed as a sample, perhaps in an outage
    DONE = 3


class Verdict(Message, frozen=True):
    stage: Stage = Stage.UNKNOWN
    record: Record | None = None  # None if it has failed or is infeasible
    has_failed: bool = False  # on the machine that answers


class ScoreAgain(Request[Verdict], frozen=True):
    traffic = "repair"
    id: bytes
    old: tuple[Record, ...] = ()  # the result and its parents; without them it only asks
    is_probe: bool = False
    tries: int = 2  # that must fail in a row


class Scoring:
    def __init__(self, intake: Intake, evaluation_works: Callable[..., Awaitable[bool]]) -> None:
        self.is_failing = False
        self.failed: set[bytes] = set()  # on every machine that was tried. Any other without a record is infeasible
        self._intake, self._ctx = intake, intake.ctx
        self._evaluation_works = evaluation_works
        self._under_way: dict[bytes, asyncio.Task[Verdict]] = {}
        self._evaluators = asyncio.Semaphore(2 * intake.slots)
        self._waiting, self._waits = asyncio.Lock(), itertools.count()
        self._has_new_result = False
        intake.ctx.rpc.serve(ScoreAgain, self._on_score_again)

    async def score(self, old: tuple[Record, ...], is_probe: bool = False) -> Record | None:
        """Has an old result evaluated again, by its owner if possible, and on other machines while it fails.

        Once the import has ended the other peers may be done, so a peer with a late folder evaluates it itself.
        """
        ctx, failed_on = self._ctx, set[str]()
        while len(failed_on) < MACHINES:
            await self._intake.await_a_turn()
            owners = ctx.members.staying(ctx.members.position_of(old[0].id)) if self._intake.is_open else iter(())
            asked = itertools.islice((peer for peer in owners if self._machine_of(peer) not in failed_on), 2)
            for peer in [*asked, *[ctx.me] * (self._machine_of(ctx.me) not in failed_on)]:
                if verdict := await self._verdict_of(peer, ScoreAgain(old[0].id, old, is_probe, 1 if failed_on else 2)):
                    if not verdict.has_failed:
                        return verdict.record
                    failed_on.add(self._machine_of(peer))
                    break
            else:
                break
        self.failed.add(old[0].id)
        return None

    async def _verdict_of(self, peer: int, request: ScoreAgain) -> Verdict | None:
        """None if that peer does not answer."""
        old = request.old
        verdict = await self._ask(peer, ScoreAgain(request.id), old)
        while verdict and verdict.stage < (Stage.UNSURE if request.is_probe else Stage.DONE):
            await self._intake.await_a_turn()
            verdict = await self._ask(peer, replace(request, old=()) if verdict.stage == Stage.BUSY else request, old)
        if verdict and verdict.record:
            with suppress(Unsure):
                async with at_hand(self._ctx, verdict.record):
                    return verdict
            return await self._evaluate(request)  # a verdict does not keep its bundle
        return verdict

    def _machine_of(self, peer: int) -> str:
        return member.place.host if (member := self._ctx.config.by_id.get(peer)) else ""

    async def forget(self) -> None:
        """Gives the verdicts' room back."""

        def delete(connection: sqlite3.Connection) -> bool:
            for key in meta.keys(connection, PREFIX):
                meta.delete(connection, key)
            return True

        self._intake.scored_here.clear()
        with suppress(Unsure):
            if await self._ctx.store.read(lambda connection: meta.keys(connection, PREFIX)):
                await self._ctx.store.write(delete)

    async def _ask(self, peer: int, request: ScoreAgain, old: tuple[Record, ...]) -> Verdict | None:
        if peer == self._ctx.me:
            return await self._on_score_again(request, peer)
        timeout_s = POLL_S + transfer_timeout_s(sum(len(each.body) for each in (old[0], *request.old)))
        return await self._ctx.rpc.call(peer, request, timeout_s, tries=2)

    async def _on_score_again(self, request: ScoreAgain, sender: int) -> Verdict:
        id, tasks = request.id, self._under_way
        if id not in tasks:
            if not request.old:
                return await self._recall(id)
            if len(tasks) >= WAITING + 2 * self._intake.slots:
                await asyncio.wait(tasks.values(), timeout=POLL_S)
                return Verdict(Stage.BUSY)
            tasks[id] = self._ctx.spawn(self._settle(request))
            tasks[id].add_done_callback(lambda _: tasks.pop(id))
        return await within(POLL_S, asyncio.shield(tasks[id])) or Verdict(Stage.BUSY)

    async def _recall(self, id: bytes) -> Verdict:
        with suppress(Unsure):
            return await self._ctx.store.get(PREFIX + id.hex(), Verdict) or Verdict()
        return Verdict()

    async def _settle(self, request: ScoreAgain) -> Verdict:
        if (verdict := await self._recall(request.id)).stage == Stage.DONE:
            return verdict
        members = self._ctx.members
        near = {members.order[(members.positions[members.me] + step) % len(members.order)] for step in NEIGHBOURS}
        timeout_s = transfer_timeout_s(len(request.old[0].body))
        asked = filter(members.is_alive, sorted(near - {members.me}))
        for reply in [self._ctx.rpc.call(peer, ScoreAgain(request.id), timeout_s) for peer in asked]:
            if (known := await reply) and known.stage == Stage.DONE and not known.has_failed:
                return known
        if (verdict := await self._fetch_and_evaluate(request)).stage == Stage.DONE:
            await self._ctx.store.put(PREFIX + request.id.hex(), verdict, COMMIT_DELAY_S)
        return verdict

    async def _fetch_and_evaluate(self, request: ScoreAgain) -> Verdict:
        """A request only names large weights. The reader keeps them until it has a verdict, and asks again."""
        async with AsyncExitStack() as held:
            try:
                for record in request.old:
                    await held.enter_async_context(at_hand(self._ctx, record))
            except Unsure:
                await asyncio.sleep(POLL_S)
                return Verdict()
            return await self._evaluate(request)

    async def _evaluate(self, request: ScoreAgain) -> Verdict:
        """The data may be away. So a result has failed only if it does so while others evaluate."""
        old, is_probe, failures = request.old, request.is_probe, 0
        self._intake.scored_here.add(old[0].id)
        while failures < request.tries:
            async with self._evaluators:
                found = await self._intake.evaluate(old[0].id, old[0].open().structure, old)
                if isinstance(found, Record) or found.infeasible:
                    self.is_failing = False
                    return Verdict(Stage.DONE, found if isinstance(found, Record) else None)
                if is_probe or self._can_tell_an_outage:  # a probe that fails costs no result
                    failures = 0 if await self._outlast_an_outage(found.error) else failures + 1
                    continue
            async with self._waiting:  # until something evaluates, the results take turns to try
                if not self._can_tell_an_outage:
                    await self._pause(found.error, next(self._waits))
                    self._has_new_result = await self._evaluation_works(with_new=True)  # the budget may be spent
        return Verdict(Stage.UNSURE) if is_probe else Verdict(Stage.DONE, has_failed=True)

    @property
    def _can_tell_an_outage(self) -> bool:
        return self._has_new_result or self._intake.can_tell_an_outage

    async def _outlast_an_outage(self, error: str) -> bool:
        """Whether there was one."""
        for tries in itertools.count():
            if await self._evaluation_works():
                break
            await self._pause(error, tries)
        self.is_failing = False
        return tries > 0

    async def _pause(self, error: str, tries: int) -> None:
        self._ctx.log("import_waits", error=f"evaluations fail: {error}")
        self.is_failing = True
        await asyncio.sleep(min(1 + tries**2 / 2, LONGEST_PAUSE_S))
