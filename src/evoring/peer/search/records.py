"""Has a record repeated before it is listed, since the best never falls (P4). It is bred from at once.

A *record* is a result above the ring's best, in any objective. It waits beside the outbox with its parents, as saved
state (P2), and is posted once a result that is as good has passed a repeat. So only the best of several is repeated.
If the repeat gives another result, that takes the record's place. The objectives' records are repeated side by side.

Many peers may find records at once, as all do at the start. They ask a hub, which lets the best of each round be
repeated and tells the others when it has passed. The hub only saves work: a peer that gets no answer goes ahead.

A list may lack a record for as long as its repeat takes (P8). It is overdue from then on, like any other result.
The records of a very slow function are listed at once, unless they would end the run. Its best is repeated at the end.
"""

import asyncio
import contextlib
import functools
import heapq
import itertools
import math
import operator
from collections.abc import Callable

from evoring.model import elites
from evoring.model.record import Record
from evoring.peer.archive.index import Index
from evoring.peer.archive.outbox import Unrepeated
from evoring.peer.consensus.register import Register
from evoring.peer.context import Context
from evoring.peer.orders import COMPLAINT, Failed, Parents
from evoring.peer.ports import DiskError, Evaluator, Repeating
from evoring.peer.rpc.calls import Message, Request
from evoring.peer.rpc.hubs import Hub, ask_hub
from evoring.peer.search.islands import OPEN
from evoring.peer.search.state import State
from evoring.peer.waiting import AutoResetEvent, Batcher, now, until, within

EVALUATIONS = 3  # that a repeat lasts at most: the one under way, the reference and the record
ROUND_S = 0.8  # at most, which leaves a record the time to get its copies before it is overdue
ROUND_EVALUATIONS = 200  # in the time between two rounds, if that is less
LOOK_S = 0.1
LAST_S = 1.0  # for repeats, in a peer that is about to exit

Scores = tuple[float, ...]  # one for each objective


class Turn(Message, frozen=True):
    passed: Scores
    is_granted: bool


class AskToRepeat(Request[Turn], frozen=True):
    """Without `scores`, it says that the sender's repeat has ended."""

    passed: Scores  # the best that the sender knows to have passed, or to be listed
    scores: Scores = ()
    seconds: float = 0.0  # of the record's evaluation
    is_urgent: bool = False


def _covers(bar: Scores, scores: Scores) -> bool:
    return all(map(operator.ge, bar, scores))


def _highest(*scores: Scores) -> Scores:
    return tuple(map(max, itertools.zip_longest(*scores, fillvalue=-math.inf)))


class Records:
    def __init__(
        self,
        ctx: Context,
        register: Register,
        index: Index,
        state: State,
        evaluator: Evaluator,
        is_ending: Callable[[], object],
        on_progress: Callable[[], None],
        complain: Callable[[Failed], None],
    ) -> None:
        self._ctx, self._register, self._index, self._state = ctx, register, index, state
        self._evaluator, self._is_ending, self._on_progress = evaluator, is_ending, on_progress
        self._outbox, self._waiting, self._complain = state.outbox, state.outbox.unrepeated, complain
        self._signs = ctx.run.problem.signs or (ctx.sign,)
        self._passed: Scores = (-math.inf,) * len(self._signs)
        self._front_digest = 0
        self._awaited: dict[bytes, int] = {}  # by id, how many wait for the verdict
        self._verdicts: dict[bytes, Record] = {}  # of those, the results that have taken a record's place
        self._listeners: list[Callable[[], None]] = []  # told when `_passed` rises, or a record waits no longer
        self._wake = AutoResetEvent()
        self._asked: AskToRepeat | None = None  # the latest, while it has no answer
        self._is_repeating = False
        # As the hub:
        self._round_s = 0.0
        self._rounds = Batcher(ctx.spawn, self._hold_a_round, lambda: self._round_s)
        self._repeating: dict[int, tuple[Scores, float]] = {}  # by peer, with when to give up on it
        state.withhold, state.has_repeats_due = self.withhold, lambda: self.are_due or self._is_repeating
        ctx.rpc.serve(AskToRepeat, self._on_ask)

    @property
    def are_due(self) -> bool:
        return bool(self._bests_due())

    def withhold(self, record: Record, parents: Parents, seconds: float, waited_s: float) -> bool:
        """For a result that has had no repeat. False if it is to be posted now."""
        repeating, scores = self._evaluator.repeating, self._scores(record)
        if repeating == Repeating.NEVER or record.violation:
            return False
        waits = not _covers(self._bar(), scores) and (repeating == Repeating.AT_ONCE or self._is_a_goal(scores))
        if waits or (repeating == Repeating.AT_THE_FINISH and self._may_be_the_best(record)):
            if (rival := self._waiting.get(record.id)) and self._scores(rival.record) >= scores:
                return waits and not rival.is_listed
            due = now() - waited_s + EVALUATIONS * seconds
            self._waiting[record.id] = Unrepeated(record, parents, seconds, due, is_listed=not waits)
            self._outbox.highest_score = max(self._outbox.highest_score, scores[0])
            self._wake.set()
        return waits

    async def verdict(self, record: Record) -> Record:
        """Waits until it may be listed. Gives it, or what has taken its place."""
        id = record.id
        self._awaited[id] = self._awaited.get(id, 0) + 1
        self._wake.set()
        try:
            await until(self._listeners, lambda: id not in self._waiting or self._waiting[id].is_listed)
            return self._verdicts.get(id, record)
        finally:
            self._awaited[id] -= 1
            if not self._awaited[id]:
                del self._awaited[id]
                self._verdicts.pop(id, None)

    async def wind_down(self) -> None:
        """Waits for those whose repeats are quick, so that the readers of a stopped run find its best."""
        quick = [each for each in self._waiting.values() if 0 < EVALUATIONS * each.seconds < LAST_S]
        if quick:
            await within(LAST_S, asyncio.gather(*(self.verdict(each.record) for each in quick)))

    async def run(self) -> None:
        while True:
            self._release()
            if not self._is_repeating and (bests := self._bests_due()):
                best, scores = bests[0], _highest(*(self._scores(each.record) for each in bests))
                is_urgent = bool(self._awaited or self._is_a_goal(scores) or self._is_ending())
                ask = AskToRepeat(self._bar(), scores, best.seconds or self._ctx.run.reference.seconds, is_urgent)
                if best.is_listed:
                    self._is_repeating = True
                    self._ctx.spawn(self._repeat())
                elif not self._asked or (self._asked.scores, self._asked.is_urgent) != (scores, is_urgent):
                    self._asked = ask
                    self._ctx.spawn(self._ask(ask))
            if self._waiting and not self._awaited:
                await asyncio.sleep(LOOK_S if self.are_due else self._ctx.tick_in(10 * LOOK_S))
            else:
                await self._wake.wait(LOOK_S if self._waiting else 3600)

    def _scores(self, record: Record) -> Scores:
        if len(self._signs) > 1 and (traits := record.traits) and traits.objectives:
            return tuple(map(operator.mul, traits.objectives, self._signs))
        return (record.fitness * self._signs[0],)

    def _bar(self) -> Scores:
        """No result up to these scores is a record."""
        if len(self._signs) > 1 and self._front_digest != (front := self._ctx.elites).digest:
            self._front_digest = front.digest
            members = (elites.unpack(label.traits) for id in front.front if (label := self._index.get(id)))
            listed = (tuple(map(operator.mul, each.objectives, self._signs)) for each in members)
            self._passed = _highest(self._passed, *listed)
        if (best := self._register.run_state.best_rank[0]) > self._passed[0]:
            self._passed = (best, *self._passed[1:])
        return self._passed

    def _is_a_goal(self, scores: Scores) -> bool:
        target = self._ctx.run.stop.target_fitness
        return target is not None and scores[0] >= target * self._signs[0]

    def _may_be_the_best(self, record: Record) -> bool:
        return self._outbox.rank(record) >= self._register.run_state.best_rank

    def _bests_due(self) -> list[Unrepeated]:
        """The best in each objective that has a record, so that each objective takes one repeat."""
        due = [each for each in self._waiting.values() if not each.is_listed]
        if self._waiting and not due and self._is_ending() and not self._register.run_state.stop_asked:
            due = [each for each in self._waiting.values() if self._may_be_the_best(each.record)]
        scored, bests = [(self._scores(each.record), each) for each in due], dict[bytes, Unrepeated]()
        for at, bar in enumerate(self._bar()) if due else ():
            scores, best = max(scored, key=lambda each: each[0][at:])
            if scores[at : at + 1] > (bar,):
                bests.setdefault(best.record.id, best)
        return list(bests.values()) or [each for _, each in heapq.nlargest(1, scored, key=lambda each: each[0])]

    def _release(self) -> None:
        """Posts those that are records no longer, and drops those that too many of this peer's own have outdone."""
        outbox, bar, count = self._outbox, self._bar(), len(self._waiting)
        least = outbox.bar() if count else -math.inf
        for id, each in list(self._waiting.items()):
            if each.is_listed:
                if not self._may_be_the_best(each.record):
                    del self._waiting[id]
            elif _covers(bar, scores := self._scores(each.record)):
                outbox.post(self._waiting.pop(id).record, waited_s=max(0.0, now() - each.due))
                self._state.islands.note_best(each.record)
            elif scores[0] < least and id not in self._awaited:
                outbox.note_dropped(outbox.rank(self._waiting.pop(id).record), now() - each.due)
                self._state.islands.note_best(each.record)
        self._tell_the_listeners()
        if len(self._waiting) < count:
            self._on_progress()

    def _note_passed(self, scores: Scores) -> None:
        if not _covers(self._passed, scores):
            self._passed = _highest(self._passed, scores)
            self._release()

    def _tell_the_listeners(self) -> None:
        for listener in self._listeners:
            listener()

    async def _ask(self, ask: AskToRepeat) -> None:
        turn = await ask_hub(self._ctx, Hub.NEWS, ask, hedge_s=3 * ROUND_S, timeout_s=4 * ROUND_S)
        self._asked = None if self._asked is ask else self._asked
        self._note_passed(turn.passed if turn else ())
        if (turn is None or turn.is_granted) and not self._is_repeating:
            self._is_repeating = True
            await self._repeat()

    async def _repeat(self) -> None:
        def choose_the_first() -> tuple[Record, Parents]:
            chosen[0] = (self._bests_due() or chosen)[0]
            return chosen[0][:2]

        if chosen := self._bests_due():
            later = (functools.partial(operator.itemgetter(0, 1), each) for each in chosen[1:])
            began, results = now(), await self._evaluator.repeat([choose_the_first, *later])
            with self._ctx.bundles.holding([found.bundle for found in results]):
                for best, found in zip(chosen, results, strict=False):
                    if found is not (record := best.record) and found.bundle:
                        with contextlib.suppress(DiskError):  # it is then a result whose weights are lost
                            await self._ctx.bundles.adopt(found.bundle)
                    fields = {"fitness": record.fitness, "again": found.fitness, "seconds": round(now() - began, 6)}
                    self._ctx.log("record_repeated", id=record.id.hex(), **fields)
                    self._settle(best, found)
        self._is_repeating = False
        self._release()
        self._on_progress()
        await ask_hub(self._ctx, Hub.NEWS, AskToRepeat(self._bar()), hedge_s=ROUND_S, timeout_s=2 * ROUND_S)

    def _settle(self, waiting: Unrepeated, found: Record) -> None:
        record, islands = waiting.record, self._state.islands
        is_there = self._waiting.get(record.id) is waiting and self._waiting.pop(record.id)
        if found is not record:
            message = f"the record {record.id.hex()} scored {record.fitness!r}, but {found.fitness!r} when repeated"
            self._complain(Failed(COMPLAINT, message, "", 0.0))
            islands.drop(record)
            islands.listable.discard(record.ref)  # it may come back as a migrant
            islands.add_result(OPEN, found, ())
            self._verdicts.update({record.id: found} if record.id in self._awaited else {})
        if not found.violation:
            self._passed = _highest(self._passed, self._scores(found))
        if is_there and not waiting.is_listed:
            self._outbox.post(found, waited_s=max(0.0, now() - waiting.due))
            islands.note_best(found)

    async def _on_ask(self, ask: AskToRepeat, sender: int) -> Turn:
        self._note_passed(ask.passed)
        self._repeating.pop(sender, None)
        if _covers(self._bar(), ask.scores):
            return Turn(self._passed, False)
        wish, self._round_s = (ask, sender), min(ROUND_S, ROUND_EVALUATIONS * ask.seconds)
        is_granted = sender in (self._grant([wish]) if ask.is_urgent else await self._rounds.join(wish))
        if not is_granted:
            await within(ROUND_S, until(self._listeners, lambda: _covers(self._passed, ask.scores)))
        return Turn(self._passed, is_granted)

    async def _hold_a_round(self, wishes: list[tuple[AskToRepeat, int]]) -> set[int]:
        return self._grant(wishes)

    def _grant(self, wishes: list[tuple[AskToRepeat, int]]) -> set[int]:
        """Each that is a record even if all the repeats under way pass."""
        is_alive = self._ctx.members.is_alive
        self._repeating = {peer: each for peer, each in self._repeating.items() if each[1] > now() and is_alive(peer)}
        bar, granted = _highest(self._bar(), *(scores for scores, _ in self._repeating.values())), set[int]()
        for ask, peer in sorted(wishes, key=lambda wish: wish[0].scores, reverse=True):
            if peer not in granted and not _covers(bar, ask.scores):
                bar = _highest(bar, ask.scores)
                self._repeating[peer] = ask.scores, now() + EVALUATIONS * ask.seconds + ROUND_S
                granted.add(peer)
        return granted
