"""An offer asks a peer to store one version of a set. Its sender always knows how that work stands.

Storing may take minutes on a narrow link, and no timeout could tell that from a lost message. So the receiver works in
the background and answers within a moment, with the number of its job if that has not ended. The sender then asks
after the job until it has. Silence therefore means a fault, and a lost message costs less than a second.

A job goes on pulling while its writes wait for the disk, so that many batches share one sync. On a slow disk a whole
repair thus waits for only two syncs: the one under way, and its own. Nothing counts as stored before it is synced.
"""

import asyncio
import enum
import itertools
from collections.abc import Callable, Coroutine
from typing import Any

from evoring.model.errors import Unsure
from evoring.peer.context import Context
from evoring.peer.rpc.calls import Message, Request, raw, transfer_timeout_s
from evoring.peer.waiting import now

ANSWER_S = 0.4
ASK_S = 0.6
TRIES = 8
OUTCOME_KEPT_S = 20.0
SLOW_JOB_S = 8.0
UNSYNCED_BYTES = 8_000_000  # more would only lengthen a quick disk's transactions, for which votes wait too
SLOW_SYNC_S = 0.5
MOST_UNSYNCED_BYTES = 200_000_000  # all that a peer holds at the default `archive.disk_mb`


class Stored(enum.IntEnum):
    YES = 0
    NOT_YET = 1  # offer it again
    CANNOT = 2  # the receiver's disk or link fails, so another peer should stand in
    LACKS_THE_BASE = 3  # of a change; offer the whole
    UNREADABLE = 4  # the sender's copy is
    WORKING = 5
    SLOW = 6  # it is working, but its disk has kept it waiting for long


class Answer(Message, frozen=True):
    stored: Stored
    job: int = 0  # if the work goes on


class AskAfter(Request[Answer], frozen=True):
    traffic = "repair"
    job: int


class Offers:
    def __init__(self, ctx: Context) -> None:
        self._ctx = ctx
        self._numbers = itertools.count(ctx.session + 1)
        self._jobs: dict[int, tuple[asyncio.Task[Stored], float]] = {}  # with when each began
        self._unsynced: dict[asyncio.Task[bool], tuple[int, float]] = {}  # each write's size and start, oldest first
        ctx.rpc.serve(AskAfter, self._on_ask_after)

    async def make(
        self,
        peer: int,
        offer: Request[Answer],
        on_news: Callable[[Stored], None],
        once_within_s: float = 0.0,
    ) -> Stored | None:
        """Ends with the receiver's work, or with None if it falls silent. `on_news` hears how that stands meanwhile.

        An offer that carries blobs is too large to repeat, and is given `once_within_s` for its first answer.
        """
        rpc, health = self._ctx.rpc, self._ctx.health
        if once_within_s:
            answer = await rpc.call(peer, offer, once_within_s)
        else:
            on_the_link_s = transfer_timeout_s(len(raw(offer))) - transfer_timeout_s(0)
            answer = await rpc.call(peer, offer, ASK_S + on_the_link_s, health.tries(TRIES))
        while answer and answer.job:
            on_news(answer.stored)
            await asyncio.sleep(0 if health.long_way_s(peer) and not health.is_crowded else health.slack_s)
            answer = await rpc.call(peer, AskAfter(answer.job), ASK_S, health.tries(TRIES))
        return answer.stored if answer else None

    def take(self, work: Callable[[], Coroutine[Any, Any, Stored]]) -> Coroutine[Any, Any, Answer]:
        """Begins the work that an offer asks for. The result is the offer's answer."""

        async def run() -> Stored:
            try:
                return await work()
            except Unsure:
                return Stored.CANNOT

        return self._first_answer(self._ctx.spawn(run()))

    async def write_behind(self, write: Coroutine[Any, Any, bool], size_bytes: int) -> asyncio.Task[bool]:
        """Begins a job's write, and returns as soon as this peer has room for another batch."""
        task = self._ctx.spawn(write)
        self._unsynced[task] = size_bytes, now()
        task.add_done_callback(self._unsynced.pop)
        while self._unsynced:
            oldest, (_, began) = next(iter(self._unsynced.items()))
            slow_for_s = min(max(0.0, now() - began - SLOW_SYNC_S), 1.0)
            if sum(size for size, _ in self._unsynced.values()) <= max(
                UNSYNCED_BYTES, slow_for_s * MOST_UNSYNCED_BYTES
            ):
                break
            await asyncio.wait([oldest], timeout=SLOW_SYNC_S / 4)
        return task

    async def _first_answer(self, job: asyncio.Task[Stored]) -> Answer:
        began = now()
        if (await asyncio.wait([job], timeout=ANSWER_S))[0]:
            return Answer(job.result())
        number = next(self._numbers)
        self._jobs[number] = job, began
        job.add_done_callback(lambda _: job.get_loop().call_later(OUTCOME_KEPT_S, self._jobs.pop, number))
        return Answer(Stored.WORKING, number)

    async def _on_ask_after(self, request: AskAfter, sender: int) -> Answer:
        if request.job not in self._jobs:
            return Answer(Stored.NOT_YET)
        store, (job, began) = self._ctx.store, self._jobs[request.job]
        if job.done() or (await asyncio.wait([job], timeout=ANSWER_S))[0]:
            return Answer(job.result())
        if store.has_just_failed:  # the job's own write may hang for ever
            return Answer(Stored.CANNOT)
        return Answer(Stored.SLOW if store.is_slow and now() - began > SLOW_JOB_S else Stored.WORKING, request.job)
