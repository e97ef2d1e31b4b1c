"""A *contest* picks one of the leaders by successive halving, and then measures it with further repeats.

Its state is one value in the register. Whoever has played a round writes the next value, and of two values the later
wins. So a crash costs a round, and if two peers play at once, one's rounds count and the other's are dropped whole.
Which one depends on no score. The winner's figure is of the last round alone, which chooses nothing, so it is unbiased.

The last winner enters the next contest with its mean, and stays until the round that chooses. If it wins again, it is
measured anew, since its old mean has then played a part.

If the last contest is far smaller than the winner's, only a rival that is clearly ahead takes the winner's place.

A winner whose id has come to name other weights is dropped, and those are measured.

While a distribution's samples do better than ever, its centre has no rivals, and the one round measures it.
"""

import math
from collections.abc import Mapping, Sequence
from typing import NamedTuple

from msgspec.structs import replace

from evoring.model import halving
from evoring.model.winner import Measured, Stamp
from evoring.peer.rpc.calls import Message

MOST_ARMS = 64  # as every quorum round carries them
MEASURING_SHARE, LEAST_MEASURING = 0.3, 32
NO_END = -1
CLEAR_ERRORS = 2

Scores = Sequence[float | None]  # None stands for a repeat that failed


class Plan(NamedTuple):
    size: int  # in repeats
    most_rounds: int
    per_peer: int  # the fewest repeats for which a further peer is asked, in a round


class Arm(Message, frozen=True):
    id: bytes
    mean: float = 0.0  # of its scores
    repeats: int = 0  # in the mean
    failures: int = 0

    @property
    def rank(self) -> tuple[bool, float]:
        """One that fails more often than not is worse than any other, whatever the mean of its few scores."""
        return self.repeats > 0 and self.repeats >= self.failures, self.mean

    def with_scores(self, drawn: Scores) -> "Arm":
        scores = [each for each in drawn if each is not None]
        total = self.repeats + len(scores)
        mean = sum((each / total for each in scores), self.mean * (self.repeats / total)) if scores else self.mean
        return Arm(self.id, mean, total, self.failures + len(drawn) - len(scores))


class Contest(Message, frozen=True):
    """The one under way, and what the earlier ones have left."""

    step: int = 0  # grows with every value
    nonce: int = 0  # of the peer that wrote this one
    closed: int = NO_END  # the latest continuation of the run whose last contest is over, so that it may finish
    winner: Measured | None = None
    inherits: bool = False  # as in `Batch`: leaders cannot be repeated, so the answer is one draw
    repeats: int = 0  # of all contests
    evaluations: int = 0  # of the search, when the latest began
    closes: int = NO_END  # the continuation whose last contest this is
    arms: tuple[Arm, ...] = ()  # that are left; none between two contests
    rounds: tuple[int, ...] = ()  # the repeats of each that is to come. The last measures
    takeovers: int = 0  # by another hub
    per_peer: int = 1
    merit: float | None = None  # the greatest that a distribution had when its centre was measured without rivals
    has_varied: bool = False  # a repeat has differed from its leader's first score, so no cache holds them all
    has_had_one: bool = False  # a contest has ended, though perhaps without a winner
    unvaried: Measured | None = None  # would be the winner, had any repeat varied. It can meet a target

    @property
    def order(self) -> tuple[int, int, int]:
        return self.closed, self.step, self.nonce

    @property
    def is_measuring(self) -> bool:
        return len(self.rounds) == 1

    def begun(self, leaders: Sequence[bytes], plan: Plan, sign: float) -> "Contest":
        """A contest among these leaders, which are given best first."""
        choosing, last = plan.size - measuring(plan.size), self.winner
        arms = [Arm(last.id, last.mean * sign, last.repeats, last.failures)] if last else []
        arms += [Arm(id) for id in leaders[:MOST_ARMS] if not (last and id == last.id)]
        arms = arms[: min(MOST_ARMS, halving.field_for(choosing))]
        count = min(math.ceil(math.log2(len(arms))), plan.most_rounds - 1)
        rounds = [choosing // count for _ in range(count)]
        rounds.append(plan.size - sum(rounds))
        return replace(self, arms=tuple(arms), rounds=tuple(rounds), takeovers=0, per_peer=plan.per_peer)

    def wanted(self) -> dict[bytes, int]:
        """The repeats of this round, by id."""
        return {arm.id: max(1, self.rounds[0] // len(self.arms)) for arm in self.arms}

    def after_choosing(self, drawn: Mapping[bytes, Scores]) -> "Contest":
        """Half stay, or fewer if there are too few rounds for that."""
        arms = sorted((arm.with_scores(drawn[arm.id]) for arm in self.arms), key=lambda arm: arm.rank, reverse=True)
        left = len(self.rounds) - 2
        staying = arms[: math.ceil(round(len(arms) ** (left / (left + 1)), 6))]
        if left and self.winner:
            staying[-1] = next((arm for arm in arms[len(staying) :] if arm.id == self.winner.id), staying[-1])
        repeats = self.repeats + sum(map(len, drawn.values()))
        following = replace(self, repeats=repeats, arms=tuple(staying), rounds=self.rounds[1:])
        return following if arms[0].repeats and (left or self._is_worth_measuring(arms[0])) else following.ended()

    def _is_worth_measuring(self, chosen: Arm) -> bool:
        last = self.winner
        if not last or self.closes == NO_END or 2 * self.rounds[-1] >= last.repeats:
            return True
        error = last.standard_error * math.sqrt(1 + last.repeats / chosen.repeats)
        mean = next((arm.mean for arm in self.arms if arm.id == last.id), -math.inf)
        return chosen.id != last.id and chosen.mean - CLEAR_ERRORS * error > mean

    def without_the_winner(self) -> "Contest":
        """Its id goes on without its scores, in the contest under way or in one of its own."""
        assert self.winner
        anew, size = Arm(self.winner.id), min(self.winner.repeats, LEAST_MEASURING)
        if self.arms:
            return replace(self, winner=None, arms=tuple(anew if arm.id == anew.id else arm for arm in self.arms))
        return replace(self, winner=None, arms=(anew,), rounds=(size,), takeovers=0, per_peer=1)

    def after_measuring(self, drawn: Scores, structure: bytes, sign: float, result: Stamp | None = None) -> "Contest":
        """With too few scores for an error, the last winner stays. So it does if only this one mostly fails."""
        fresh = halving.measure(halving.Arm(0), list(drawn))
        following = replace(self, repeats=self.repeats + len(drawn)).ended()
        is_worse = (last := self.winner) and fresh.failures > len(fresh.scores) and last.failures <= last.repeats
        if (error := fresh.standard_error) is None or (is_worse and last and last.id != self.arms[0].id):
            return following
        figures = fresh.mean * sign + 0.0, error, len(fresh.scores), fresh.failures
        return replace(following, winner=Measured(self.arms[0].id, structure, *figures, result), inherits=False)

    def ended(self) -> "Contest":
        has_had_one = self.has_had_one or bool(self.arms)
        return replace(self, closed=max(self.closed, self.closes), arms=(), rounds=(), has_had_one=has_had_one)


def measuring(size: int) -> int:
    """How many of a contest's repeats go to its last round."""
    return max(int(size * MEASURING_SHARE), min(size // 2, LEAST_MEASURING))


def later(*contests: Contest | None) -> Contest | None:
    return max(filter(None, contests), key=lambda each: each.order, default=None)
