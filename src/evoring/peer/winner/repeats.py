"""Has the ring's evaluators repeat leaders. A repeat takes no claim, and its result enters no island and no list.

One peer's part of a round is a *batch*, in which the leaders are mixed evenly. Its asker polls for it, and it counts
whole or not at all. What a peer fails to give is asked of others.
"""

import asyncio
import itertools
import math
from collections import Counter
from contextlib import AsyncExitStack, suppress

from msgspec import field

from evoring.model.candidate import Result
from evoring.model.errors import NotFound, Unsure
from evoring.model.record import Record, seal
from evoring.model.winner import Stamp, inherits
from evoring.peer.archive.lookup import Lookup
from evoring.peer.consensus.register import Register
from evoring.peer.context import Context
from evoring.peer.membership import peerset
from evoring.peer.membership.peerset import NOBODY, PeerSet
from evoring.peer.ports import Evaluator
from evoring.peer.replication.stock import at_hand
from evoring.peer.rpc.calls import Message, Request
from evoring.peer.waiting import within
from evoring.peer.winner.contest import Contest

POLL_S = 1.0
TRIES = 3
PATIENCE_S, SLOWER = 30.0, 10  # a batch may take this long, and so many times what is usual


class Batch(Message, frozen=True):
    fitness: dict[bytes, list[float | None]] = field(default_factory=dict)  # by id; None: it failed
    is_pending: bool = False
    inherits: bool = False  # from a parent, and the problem has no `rescore`; or it caches its scores


class AskBatch(Request[Batch], frozen=True):
    step: int  # of the contest
    nonce: int
    counts: dict[bytes, int]  # by id; empty if it only asks again
    result: Stamp | None = None  # no other of that id will do


class Repeats:
    def __init__(self, ctx: Context, register: Register, lookup: Lookup, evaluator: Evaluator) -> None:
        self._ctx = ctx
        self._register = register
        self._lookup = lookup
        self._evaluator = evaluator
        self.children_per_call = evaluator.batch or 1  # while a repeat has a call to itself
        self._batches: dict[tuple[int, int], asyncio.Task[Batch]] = {}  # by step and nonce
        ctx.rpc.serve(AskBatch, self._on_ask)
        register.listeners.append(self._drop_earlier_rounds)

    @property
    def are_of_weights(self) -> bool:
        return self._evaluator.rescores

    def evaluators(self, without: PeerSet = NOBODY) -> dict[int, int]:
        """How many each peer has that can be asked."""
        able = self._ctx.members.up & self._ctx.config.staying
        return {peer: self._ctx.config.place_of(peer).capacity for peer in able - without or able or [self._ctx.me]}

    async def make(
        self, contest: Contest, evaluation_s: float, result: Stamp | None = None
    ) -> dict[bytes, list[float | None]] | None:
        """The scores of its next round by id, which may be too few. None if a leader cannot be repeated."""
        wanted, failed, sign = contest.wanted(), NOBODY, self._ctx.sign
        scores: dict[bytes, list[float | None]] = {id: [] for id in wanted}
        for attempt in range(TRIES):
            if not (lacking := [id for id, count in wanted.items() for _ in range(count - len(scores[id]))]):
                break
            await asyncio.sleep(attempt * POLL_S)
            widths = self.evaluators(without=failed)
            widest = sorted(widths, key=lambda peer: (-widths[peer], self._ctx.rng.random()))
            turns = [peer for peer in widest[: max(1, len(lacking) // contest.per_peer)] for _ in range(widths[peer])]
            shares: dict[int, Counter[bytes]] = {}
            for peer, id in zip(itertools.cycle(turns), lacking):
                shares.setdefault(peer, Counter())[id] += 1
            patience_s = PATIENCE_S + SLOWER * evaluation_s * math.ceil(len(lacking) / len(turns))
            asked = (self._ask(peer, contest.step, dict(counts), result, patience_s) for peer, counts in shares.items())
            for peer, batch in zip(shares, await asyncio.gather(*map(self._ctx.spawn, asked)), strict=True):
                if batch.inherits:
                    return None
                for id, fitness in batch.fitness.items():
                    scores[id] += [None if each is None else each * sign for each in fitness]
                failed |= peerset.of([peer] * (sum(map(len, batch.fitness.values())) < shares[peer].total()))
        return scores

    async def _ask(
        self, peer: int, step: int, counts: dict[bytes, int], result: Stamp | None, patience_s: float
    ) -> Batch:
        nonce = self._ctx.rng.getrandbits(62)
        for poll in range(math.ceil(patience_s / POLL_S)):
            batch = await self._ctx.rpc.call(
                peer, AskBatch(step, nonce, {} if poll else counts, result), 2 * POLL_S, TRIES
            )
            if not (batch and batch.is_pending):
                return batch or Batch()
        return Batch()

    async def _on_ask(self, request: AskBatch, sender: int) -> Batch:
        if (key := (request.step, request.nonce)) not in self._batches:
            if not request.counts:  # this process did not begin it, or has dropped it
                return Batch()
            self._batches[key] = self._ctx.spawn(self._repeat(request.counts, request.result))
        await asyncio.wait([task := self._batches[key]], timeout=POLL_S)
        return Batch() if task.cancelled() else task.result() if task.done() else Batch(is_pending=True)

    async def _repeat(self, counts: dict[bytes, int], result: Stamp | None) -> Batch:
        if not await within(POLL_S, self._ctx.has_passed.wait()):
            return Batch()
        async with AsyncExitStack() as held:
            found = await asyncio.gather(*(self._sample(id, result, held) for id in counts))
            if () in found:
                return Batch(inherits=True)
            samples = [sample for sample in found if sample for _ in range(counts[sample[0].id])]
            self._ctx.rng.shuffle(samples)  # so that a machine which drifts favours none
            drawn = await self._evaluator.draw(samples)
            return Batch(inherits=True) if drawn is None else Batch(drawn)

    async def _sample(self, id: bytes, result: Stamp | None, held: AsyncExitStack) -> tuple[Record, ...] | None:
        """None if it has been displaced, or is out of reach. Empty if it cannot be repeated.

        A problem that has `rescore` scores the very weights that are kept. Any other evaluates the structure anew.
        """
        with suppress(NotFound, Unsure):
            found = await self._lookup.find(id)
            if self._evaluator.rescores:
                await held.enter_async_context(at_hand(self._ctx, record := await self._lookup.fetch_found(id, found)))
                return (
                    (record, record) if result in (None, (record.fitness * self._ctx.sign, record.checksum)) else None
                )
            if inherits(found.summary.structure, map(bytes.hex, found.summary.parents)):
                return ()
            return (seal(id, found.summary.structure, tuple(found.summary.parents), Result(found.summary.fitness)),)
        return None

    def _drop_earlier_rounds(self) -> None:
        if self._batches and (contest := self._register.run_state.contest):
            for key in [key for key in self._batches if key[0] < contest.step]:
                self._batches.pop(key).cancel()
