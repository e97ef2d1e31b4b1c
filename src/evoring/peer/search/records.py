"""Has a record repeated before it is listed, since the best never falls (P4). It is bred from at once.

A *record* is a result above the ring's best, in any objective. It waits beside the outbox with its parents, as saved
state (P2), and is posted once a result that is as good has passed a repeat. So only the best of several is repeated.
If the repeat gives another result, that takes the record's place. The objectives' records are repeated side by side.

Many peers may find records at once, as all do at the start. They ask a hub, which has the best repeated (see
`repeat_turns`) and tells the others when it has passed. The hub only saves work: a peer that gets no answer goes ahead.
So does the news of a fluke, which takes it off other islands and spares other adopters its repeat.

A list may lack a record for as long as its repeat takes (P8). It is overdue from then on, like any other result, but
for a *grace*. A poll that finds part of that used makes its list expire so much sooner, which keeps P8's 5 s.
"""

import asyncio
import contextlib
import functools
import heapq
import math
import operator
from collections import deque
from collections.abc import Callable

from evoring.model import elites
from evoring.model.record import INFEASIBLE, Record
from evoring.model.search import SLOW_REFERENCE_S
from evoring.peer.archive.index import Index
from evoring.peer.archive.leaderboard import SLOW_S
from evoring.peer.archive.outbox import OVERDUE_S, Unrepeated
from evoring.peer.consensus.register import Register
from evoring.peer.context import Context
from evoring.peer.orders import COMPLAINT, Failed, Parents
from evoring.peer.ports import DiskError, Evaluator, Repeating
from evoring.peer.rpc.calls import Request
from evoring.peer.rpc.hubs import Hub, ask_hub
from evoring.peer.search.islands import OPEN
from evoring.peer.search.repeat_turns import (
    EVALUATIONS,
    LOOK_S,
    ROUND_S,
    AskToRepeat,
    RepeatTurns,
    Scores,
    covers,
    highest,
)
from evoring.peer.search.state import State
from evoring.peer.storage.leaders import Rank
from evoring.peer.waiting import AutoResetEvent, now, until, within

GRACE_S = 1.0  # so a list still lasts until the next heartbeat
LAST_S = 1.0  # for repeats, in a peer that is about to exit
TIMES_KEPT = 16  # of evaluations, to know how long the next may take
DUE_NAMED = 8  # records, in one request


class Refuted(Request[None], frozen=True):
    """A fluke. Its repeat has taken its place at the sender."""

    id: bytes
    ref: bytes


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
        self._asking_since: float | None = None  # for a turn, with no repeat having ended since
        self._unlisted: dict[Rank, float] = {}  # of those that were posted within their grace: its end
        self._seconds: deque[float] = deque(maxlen=TIMES_KEPT)
        self._turns = RepeatTurns(ctx, self._bar, self._note_passed, self._listeners)
        state.withhold, state.has_repeats_due = self.withhold, lambda: self.are_due or self._is_repeating
        self._outbox.grace_used_s = self._grace_used_s
        register.listeners.append(lambda: self._wake.set() if self._waiting else None)
        ctx.rpc.serve(Refuted, self._on_refuted)

    @property
    def are_due(self) -> bool:
        return bool(self._bests_due())

    def withhold(self, record: Record, parents: Parents, seconds: float, waited_s: float) -> bool:
        """For a result that has had no repeat. False if it is to be posted now."""
        if self._evaluator.repeating == Repeating.NEVER or record.violation:
            return False
        self._seconds.append(seconds)
        if covers(self._bar(), scores := self._scores(record)):
            return False
        if not ((rival := self._waiting.get(record.id)) and self._scores(rival.record) >= scores):
            due = now() - waited_s + EVALUATIONS * seconds + GRACE_S
            self._waiting[record.id] = Unrepeated(record, parents, seconds, due)
            self._outbox.highest_score = max(self._outbox.highest_score, scores[0])
            self._wake.set()
        return True

    async def verdict(self, record: Record) -> Record:
        """Waits until it may be listed. Gives it, or what has taken its place."""
        id = record.id
        self._awaited[id] = self._awaited.get(id, 0) + 1
        self._wake.set()
        try:
            await until(self._listeners, lambda: id not in self._waiting)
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
        self._ctx.spawn(self._turns.run())
        while True:
            self._look()
            if self._waiting and not self._awaited:
                await asyncio.sleep(LOOK_S)  # a quick search may have a record in every batch
            await self._wake.wait(LOOK_S if self._awaited else self._ctx.tick_in(1.0) if self._waiting else 3600)

    def _look(self) -> None:
        self._release()
        if self._is_repeating or not (bests := self._bests_due()):
            self._asking_since = None
            return
        since = self._asking_since = now() if self._asking_since is None else self._asking_since
        best, scores = bests[0], highest(*(self._scores(each.record) for each in bests))
        is_urgent = bool(self._awaited or self._is_a_goal(scores) or self._is_ending())
        if not self._asked or (self._asked.scores, self._asked.is_urgent) != (scores, is_urgent):
            seconds = best.seconds or self._ctx.run.reference.seconds
            due = self._due(scores, latest=since + GRACE_S + (takes_s := self._takes_s(bests)))
            self._asked = AskToRepeat(self._bar(), scores, seconds, is_urgent, takes_s, due)
            self._ctx.spawn(self._ask(self._asked))

    def _takes_s(self, bests: list[Unrepeated]) -> float:
        """A worker first ends its job. One evaluation more is for too few workers, or for copying large weights."""
        reference_s = self._ctx.run.reference.seconds
        longest_s = max(reference_s, *self._seconds, *(each.seconds for each in bests))
        unknown_s = longest_s * (reference_s >= SLOW_REFERENCE_S)  # of a saved record, since `init` waited no longer
        repeat_s = max(reference_s or longest_s, *(each.seconds or unknown_s for each in bests))
        is_slower = self._evaluator.slots < 2 * len(bests) or any(each.record.bundle for each in bests)
        return longest_s + repeat_s * (1 + is_slower)

    def _due(self, of_all: Scores, latest: float) -> tuple[tuple[Scores, float], ...]:
        """A record is left out if one that is as good is due sooner. The last stands for all later ones.

        With the `latest` time, even a slow function's best is shown at most a few seconds later than it could be.
        Where polls are slow, readers cannot renew a list that expires early, so the grace is not counted on.
        """
        health = self._ctx.health
        start = now() + GRACE_S * bool(health.loss_s or health.slack_s > SLOW_S)
        due, bar = list[tuple[Scores, float]](), self._bar()
        for each in sorted(self._waiting.values(), key=lambda each: each.due):
            if len(due) < DUE_NAMED and not covers(bar, scores := self._scores(each.record)):
                bar = highest(bar, scores)
                due.append((scores if len(due) + 1 < DUE_NAMED else of_all, min(each.due, latest) - start))
        return tuple(due)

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
            self._passed = highest(self._passed, *listed)
        if (best := self._register.run_state.best_rank[0]) > self._passed[0]:
            self._passed = (best, *self._passed[1:])
        return self._passed

    def _is_a_goal(self, scores: Scores) -> bool:
        target = self._ctx.run.stop.target_fitness
        return target is not None and scores[0] >= target * self._signs[0]

    def _bests_due(self) -> list[Unrepeated]:
        """The best in each objective that has a record, so that each objective takes one repeat."""
        due = self._waiting.values()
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
            if covers(bar, scores := self._scores(each.record)):
                self._post(self._waiting.pop(id).record, each.due)
                self._state.islands.note_best(each.record)
            elif scores[0] < least and id not in self._awaited:
                outbox.note_dropped(outbox.rank(self._waiting.pop(id).record), now() - each.due + GRACE_S)
                self._state.islands.note_best(each.record)
        self._tell_the_listeners()
        if len(self._waiting) < count:
            self._on_progress()

    def _post(self, record: Record, due: float) -> None:
        if now() > due - GRACE_S:
            self._unlisted[self._outbox.rank(record)] = due
        self._outbox.post(record, waited_s=max(0.0, now() - due))

    def _grace_used_s(self) -> float:
        """Beyond the time that any result has for its copies. One that has used it all is flagged as overdue."""
        floor, over = self._outbox.floor_score, now() - OVERDUE_S
        kept = ((rank, due) for rank, due in self._unlisted.items() if due > over and rank[0] > floor)
        self._unlisted = {rank: due for rank, due in kept if self._ctx.has_elites or not self._index.has(rank)}
        ends = [*self._unlisted.values(), *(each.due for each in self._waiting.values())]
        return max([0.0, *(used for due in ends if (used := now() - OVERDUE_S - due + GRACE_S) <= GRACE_S)])

    def _note_passed(self, scores: Scores) -> None:
        if not covers(self._passed, scores):
            self._passed, self._asking_since = highest(self._passed, scores), None
            self._release()

    def _tell_the_listeners(self) -> None:
        for listener in self._listeners:
            listener()

    async def _ask(self, ask: AskToRepeat) -> None:
        turn = await ask_hub(self._ctx, Hub.NEWS, ask, hedge_s=3 * ROUND_S, timeout_s=4 * ROUND_S)
        is_latest = self._asked is ask
        self._asked = None if is_latest else self._asked
        self._note_passed(turn.passed if turn else ())
        if (turn is None or turn.is_granted) and not self._is_repeating:
            self._is_repeating = True
            await self._repeat()
        elif is_latest:
            self._look()

    async def _repeat(self) -> None:
        """The hub learns of its end from the next request."""

        def choose_the_first() -> tuple[Record, Parents]:
            chosen[0] = (self._bests_due() or chosen)[0]
            return chosen[0][:2]

        if chosen := self._bests_due():
            later = (functools.partial(operator.itemgetter(0, 1), each) for each in chosen[1:])
            began, results = now(), await self._evaluator.repeat([choose_the_first, *later])
            with self._ctx.bundles.holding([found.bundle for found in results]):
                for best, found in zip(chosen, results, strict=False):
                    if found is not (record := best.record) and found.bundle and found.violation != INFEASIBLE:
                        with contextlib.suppress(DiskError):  # it is then a result whose weights are lost
                            await self._ctx.bundles.adopt(found.bundle)
                    fields = {"fitness": record.fitness, "again": found.fitness, "seconds": round(now() - began, 6)}
                    self._ctx.log("record_repeated", id=record.id.hex(), **fields)
                    self._settle(best, found)
        self._is_repeating, self._asked, self._asking_since = False, None, None
        self._look()
        self._on_progress()
        if not self._asked:
            await ask_hub(self._ctx, Hub.NEWS, AskToRepeat(self._bar()), hedge_s=ROUND_S, timeout_s=2 * ROUND_S)

    def _settle(self, waiting: Unrepeated, found: Record) -> None:
        record, islands = waiting.record, self._state.islands
        is_there = self._waiting.get(record.id) is waiting and self._waiting.pop(record.id)
        if found is not record:
            again = "was infeasible" if found.violation == INFEASIBLE else repr(found.fitness)
            message = f"the record {record.id.hex()} scored {record.fitness!r}, but {again} when repeated"
            self._complain(Failed(COMPLAINT, message, "", 0.0))
            self._drop(record.ref)
            islands.drop(record)
            self._ctx.rpc.tell(self._ctx.members.up, Refuted(record.id, record.ref))
            if found.violation != INFEASIBLE:
                islands.add_result(OPEN, found, ())
            self._verdicts.update({record.id: found} if record.id in self._awaited else {})
        if not found.violation:
            self._passed = highest(self._passed, self._scores(found))
        if is_there and found.violation != INFEASIBLE:
            self._post(found, waiting.due)
            islands.note_best(found)

    def _on_refuted(self, news: Refuted, sender: int) -> None:
        """A verdict that this peer awaits must be its own."""
        if (waiting := self._waiting.get(news.id)) and waiting.record.ref == news.ref:
            if self._is_repeating or news.id in self._awaited:
                return
            del self._waiting[news.id]
            self._on_progress()
        self._drop(news.ref)

    def _drop(self, ref: bytes) -> None:
        islands = self._state.islands
        islands.listable.discard(ref)  # it may come back as a migrant
        pushed = (each.record for each in islands.wide.entries if each.record.ref == ref) if islands.wide else iter(())
        if member := islands.records.get(ref) or next(pushed, None):
            islands.drop(member)
