"""The hub's part in repeating records (see `records`): it says which peer repeats its best, and when.

One repeat serves for every record that is no better, on any peer. So the later it begins, the more it serves.
Repeats that each cost the ring c seconds, and are P apart, delay the answer of a run of T seconds by cT/P + P/2. They
are spaced so that this is least, but never so that a record would be overdue (P8). So the first record after a pause is
repeated at once, and a young ring of hundreds of cores shows each new best within a round.
"""

import asyncio
import itertools
import math
import operator
from collections.abc import Callable
from dataclasses import dataclass

from evoring.peer.context import Context
from evoring.peer.rpc.calls import Message, Request
from evoring.peer.waiting import AutoResetEvent, now, until, within

EVALUATIONS = 3  # that a repeat lasts at most: the one under way, the reference and the record
ROUND_S = 0.8  # between two rounds. A record that passes so long after it is due still gets its copies in time
ROUND_EVALUATIONS = 200  # in the time between two rounds, if that is less
RUN_EVALUATIONS = 250  # one after another, that a run is expected to last at least
HOLD_S = 2 * ROUND_S  # for an answer
LOOK_S = 0.1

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
    takes_s: float = 0.0  # the sender's repeat, at most
    due: tuple[tuple[Scores, float], ...] = ()  # its records, each with the time left, the most pressing first


@dataclass
class _Wish:
    ask: AskToRepeat
    came_at: float
    is_granted: bool = False


def covers(bar: Scores, scores: Scores) -> bool:
    return all(map(operator.ge, bar, scores))


def highest(*scores: Scores) -> Scores:
    return tuple(map(max, itertools.zip_longest(*scores, fillvalue=-math.inf)))


class RepeatTurns:
    def __init__(
        self,
        ctx: Context,
        bar: Callable[[], Scores],
        note_passed: Callable[[Scores], None],
        listeners: list[Callable[[], None]],
    ) -> None:
        """The `listeners` are told when `bar()` rises."""
        self._ctx, self._bar, self._note_passed, self._listeners = ctx, bar, note_passed, listeners
        self._wishes: dict[int, _Wish] = {}  # by peer, while they wait for their answers
        self._repeating: dict[int, tuple[Scores, float]] = {}  # by peer, with when to give up on it
        self._next_round = self._affordable_at = -math.inf
        self._wake = AutoResetEvent()
        ctx.rpc.serve(AskToRepeat, self._on_ask)

    async def run(self) -> None:
        while True:
            await asyncio.sleep(max(0.0, self._next_round - now()))
            wishes = self._open(self._wishes)
            if (wait_s := self._put_off_until(wishes) - now()) <= 1e-3:
                self._grant(wishes)
            elif await self._wake.wait(min(wait_s, 3600)) and wishes:
                await asyncio.sleep(min(wait_s, LOOK_S))  # so that hundreds of asks share one look

    async def _on_ask(self, ask: AskToRepeat, sender: int) -> Turn:
        self._note_passed(ask.passed)
        self._repeating.pop(sender, None)
        self._wishes[sender] = wish = _Wish(ask, now())
        self._wake.set()
        if ask.is_urgent:
            self._grant(self._open({sender: wish}))
        await within(HOLD_S, until(self._listeners, lambda: wish.is_granted or covers(self._bar(), ask.scores)))
        if self._wishes.get(sender) is wish:
            del self._wishes[sender]
        return Turn(self._bar(), wish.is_granted)

    def _hoped_for(self) -> Scores:
        """The bar if all the repeats under way pass."""
        is_alive = self._ctx.members.is_alive
        self._repeating = {peer: each for peer, each in self._repeating.items() if each[1] > now() and is_alive(peer)}
        return highest(self._bar(), *(scores for scores, _ in self._repeating.values()))

    def _open(self, wishes: dict[int, _Wish]) -> list[tuple[int, _Wish]]:
        """Best first."""
        bar = self._hoped_for()
        unmet = (each for each in wishes.items() if not (each[1].is_granted or covers(bar, each[1].ask.scores)))
        return sorted(unmet, key=lambda each: each[1].ask.scores, reverse=True)

    def _put_off_until(self, wishes: list[tuple[int, _Wish]]) -> float:
        if not wishes:
            return math.inf
        bar, best = self._hoped_for(), wishes[0][1].ask
        due = (wish.came_at + left_s for _, wish in wishes for each, left_s in wish.ask.due if not covers(bar, each))
        return min(self._affordable_at, min(due, default=-math.inf) + ROUND_S - best.takes_s)

    def _grant(self, wishes: list[tuple[int, _Wish]]) -> None:
        """Each that is a record even if those before it pass."""
        bar, cores = self._hoped_for(), sum(each.place.capacity for each in self._ctx.config.members)
        for peer, wish in wishes:
            if not covers(bar, (ask := wish.ask).scores):
                bar, wish.is_granted = highest(bar, ask.scores), True
                longest_s = 2 * max(EVALUATIONS * ask.seconds, ask.takes_s)  # a fluke takes further repeats
                self._repeating[peer] = ask.scores, now() + longest_s + ROUND_S
                self._next_round = now() + min(ROUND_S, ROUND_EVALUATIONS * ask.seconds)
                cost_s, run_s = (
                    2 * ask.seconds / max(cores, 1),
                    max(self._ctx.ring_time(), RUN_EVALUATIONS * ask.seconds),
                )
                self._affordable_at = now() + math.sqrt(2 * cost_s * run_s)
        for listener in self._listeners if wishes else ():
            listener()
