"""The evolution strategy of Salimans et al. (2017), for many numbers or much noise, as a ring's distribution.

Samples come in mirrored pairs around a mean, which then moves along each pair's step by the difference of their ranks.
A pair counts whenever it is complete, though the mean may have moved since, so no core waits for another. A sample's
tag has its number, which seeds its step. An *attempt* that no longer improves gives way to one from a new start.
See journal/one-distribution.md.
"""

import math
from collections.abc import Sequence

import msgspec
import numpy as np

from evoring.model.candidate import Candidate
from evoring.model.generations import CENTRE, Advance, Distribution, Draw, Sample, Score, Step, Terms, is_ours
from evoring.optimize.spaces.arrays import SCALE_OF_RANGE, SINGLE, Numbers, Recipe, SmallArray
from evoring.optimize.spaces.encoding import Encoding

KIND = "gradient"
LEAST_SCORES, MOST_SCORES_FOR_SIZE, NUMBERS_PER_SCORE = 32, 256, 1000  # in a generation
RATE, LONGEST_STEP = 4.0, 1.0  # of the mean, in spreads
DECAY_PER_NUMBER = 2  # results, after which a noisy search's steps have shrunk by the root of two
AVERAGED_SHARE = 1 / 16  # of the results
NUMBERS_PER_STALE = 64  # for each sample that may be under way
PATIENCE = 8  # generations, for the other of a pair
WINDOW_GENERATIONS, MOST_GENERATIONS, NUMBERS_PER_RESULT = 8, 256, 4  # in a window
ERRORS = 3  # standard errors by which a window must beat the best
FLAT_SHARE = 0.8  # of the pairs. If more tie, there is nothing to follow
IDLE_WINDOWS, PATIENCE_FACTOR = 8, 4  # a noisy attempt ends once it has lasted so many times as long as it has gained
GROWTH, LEAST_SPREAD = 1.2, 2**-20  # without noise
SPREADS = 1.0, 2.0, 1.0, 0.5, 4.0, 1.0, 0.25, 16.0, 1.0, 0.0625  # of the attempts, in turn
KEPT_MERIT = 0.7


class Window(msgspec.Struct, array_like=True):
    """The latest generations, by which progress is judged."""

    medians: list[float] = []
    pairs: int = 0
    ties: int = 0


class State(msgspec.Struct, array_like=True):
    """It is stored."""

    point: bytes  # the mean: on the axes, as float64; and the large arrays
    weights: bytes
    spread: float = 1.0  # in scales
    attempt: int = 0  # all that follows is of this one
    results: int = 0
    merit: float | None = None
    window: Window = msgspec.field(default_factory=Window)
    last_mean: float | None = None  # of a window
    best_mean: float | None = None
    best_at: int = 0  # results
    idle: int = 0  # windows since then
    average: tuple[bytes, bytes] | None = None  # of the latest means, likewise. Where there is one, it is the centre


class Gradient(Distribution):
    def __init__(self, encoding: Encoding) -> None:
        self.is_noisy = False
        self._encoding, self._large = encoding, encoding.large
        self._numbers = len(encoding.axes) + (encoding.large.size if encoding.large else 0)
        self._start = np.full(len(encoding.axes), 0.5)
        self._scale = np.array([max(SCALE_OF_RANGE, 0.5 / (axis.levels or math.inf)) for axis in encoding.axes])
        self._is_given = np.zeros(len(encoding.axes), bool)
        for each in encoding.arrays:
            if isinstance(each, SmallArray):
                self._start[each.axes], self._is_given[each.axes] = (
                    each.to_unit(each.start),
                    each.space.start is not None,
                )
                self._scale[each.axes] = each.to_unit(each.start + each.scale) - self._start[each.axes]
        self._latest = "", State(b"", b"")

    def _state_of(self, generation: Candidate) -> State:
        if self._latest[0] != generation.id:
            self._latest = generation.id, _decode(generation.weights)
        return self._latest[1]

    def near_the_start(self, seed: int) -> list[float]:
        return list((self._start + self._scale * self._normal(seed)).clip(0, 1).tolist())

    def sample(self, generation: Candidate, draw: Draw) -> Sample:
        state, number = self._state_of(generation), 0 if draw.turn < 0 else 2 * (draw.salt + 1) + draw.turn
        if self._large:
            self._large.recipe = Recipe(generation.id, number)
        point = np.frombuffer(state.average[0] if state.average and not number else state.point)
        if number and len(point):
            point = (point + _side(number) * state.spread * self._scale * self._normal(number >> 1)).clip(0, 1)
        return Sample(
            number.to_bytes(8) + bytes([state.attempt % 256]) if number else CENTRE,
            self._encoding.decode(point.tolist()),
        )

    def weights(self, generation: Candidate, number: int) -> bytes:
        """The large arrays of that sample."""
        assert self._large
        state = self._state_of(generation)
        if not number:
            return state.average[1] if state.average else state.weights
        step = self._signs(number >> 1) * self._large.scale
        step *= _side(number) * state.spread
        step += np.frombuffer(state.weights, SINGLE)
        return self._large.clipped(step).tobytes()

    def _normal(self, pair: int) -> Numbers:
        return np.random.default_rng([pair, 1]).standard_normal(len(self._start))

    def _signs(self, pair: int) -> Numbers:
        """Among so many numbers they do as well as normal ones. They cost far less, and every numpy has the same."""
        size = self._numbers - len(self._start)
        bits = np.random.PCG64(pair).random_raw(size // 64 + 1).astype("<u8").view(np.uint8)
        return np.asarray(2 * np.unpackbits(bits, count=size).view(np.int8) - 1)

    @np.errstate(all="ignore")  # the caller may have made an underflow an error
    def advance(self, generation: Candidate | None, members: Sequence[Candidate], asked: Advance) -> Step:
        if generation is None or not is_ours(generation, KIND):
            state, unused = self._begin(members, asked.seed), list[int]()
        else:
            state = _decode(generation.weights)
            pairs, unused = _paired(asked.scores, state.attempt)
            if pairs:
                self._move(state, pairs)
            if self._has_ended(state, list(pairs.values())):
                state, unused = self._begin((), asked.seed, state.attempt + 1), []
        scores = max(LEAST_SCORES, asked.cores // 2, min(self._numbers // NUMBERS_PER_SCORE, MOST_SCORES_FOR_SIZE))
        ahead = max(LEAST_SCORES, self._numbers // NUMBERS_PER_STALE)
        terms = Terms(KIND, scores + len(unused), group=2, ahead=ahead, merit=state.merit, has_centre=True, members=0)
        return Step(msgspec.msgpack.encode(state), terms, unused)

    def _begin(self, members: Sequence[Candidate], seed: int, attempt: int = 0) -> State:
        """From the best result so far; or a step from any start that is not given, as 0 is a network's saddle."""
        state, large = State(b"", b"", spread := _spread_of(attempt), attempt), self._large
        if members:
            point = np.array(self._encoding.encode(members[0].structure), float)
            point, state.weights = np.where(np.isnan(point), self._start, point), members[0].weights if large else b""
        else:
            point = (self._start + ~self._is_given * spread * self._scale * self._normal(seed)).clip(0, 1)
        if large and not members:
            is_free = np.repeat([each.space.start is None for each in large.parts], [each.size for each in large.parts])
            step = is_free * spread * large.scale * np.random.default_rng(seed).standard_normal(large.size)
            state.weights = large.clipped((large.start + step).astype(SINGLE)).tobytes()
        state.point = point.tobytes()
        return state

    def _move(self, state: State, pairs: dict[int, tuple[Score, Score]]) -> None:
        """Each result adds the same variance to the mean, unless too many are under way at once for that."""
        results = 2 * len(pairs)
        ranks = _ranks([each for pair in pairs.values() for each in pair])
        age = sum(one.age + other.age for one, other in pairs.values()) / results
        size = min(RATE * math.sqrt(results / self._numbers), LONGEST_STEP / math.sqrt(1 + age))
        if self.is_noisy:
            size /= math.sqrt(1 + state.results / (DECAY_PER_NUMBER * self._numbers))
        gains = ranks[0::2] - ranks[1::2]  # they are small if a pair shares its noise, or if most pairs tie
        gains *= state.spread * size / (np.linalg.norm(gains) or 1.0)
        if len(self._start):
            step = self._scale * (gains @ np.array([self._normal(pair) for pair in pairs]))
            state.point = (np.frombuffer(state.point) + step).clip(0, 1).tobytes()
        if large := self._large:
            step = np.zeros(large.size, SINGLE)
            for pair, gain in zip(pairs, gains.astype(SINGLE), strict=True):
                step += gain * self._signs(pair)
            state.weights = large.clipped(np.frombuffer(state.weights, SINGLE) + large.scale * step).tobytes()
        state.results += results
        if self.is_noisy and state.results > DECAY_PER_NUMBER * self._numbers:
            self._average(state, min(1.0, results / (AVERAGED_SHARE * state.results)))

    def _average(self, state: State, weight: float) -> None:
        """By then the mean mostly jitters, and its average is nearer to the optimum."""
        point, weights = state.average or (state.point, state.weights)
        small = (1 - weight) * np.frombuffer(point) + weight * np.frombuffer(state.point)
        large = (1 - weight) * np.frombuffer(weights, SINGLE) + weight * np.frombuffer(state.weights, SINGLE)
        state.average = small.clip(0, 1).tobytes(), self._large.clipped(large).tobytes() if self._large else b""

    def _has_ended(self, state: State, pairs: list[tuple[Score, Score]]) -> bool:
        """Whether the attempt has stopped improving. Without noise, it first looks ever closer."""
        window, scores = state.window, [each.score for pair in pairs for each in pair if not each.violation]
        if not scores:  # an attempt that has had none, not even with a violation to follow, cannot move
            is_hopeless = all(each.violation == math.inf for pair in pairs for each in pair)
            return is_hopeless and state.merit is None and state.results >= WINDOW_GENERATIONS * LEAST_SCORES
        window.medians.append(median := sorted(scores)[len(scores) // 2])
        window.pairs += len(pairs)
        window.ties += sum(one.score == other.score > -math.inf for one, other in pairs)
        state.merit = median if state.merit is None else KEPT_MERIT * state.merit + (1 - KEPT_MERIT) * median
        is_long = 2 * window.pairs * NUMBERS_PER_RESULT >= self._numbers or len(window.medians) >= MOST_GENERATIONS
        if len(window.medians) < WINDOW_GENERATIONS or not is_long:
            return False
        mean, error = float(np.mean(window.medians)), float(np.std(window.medians)) / math.sqrt(len(window.medians))
        last, state.last_mean, state.window = state.last_mean, mean, Window()
        has_gained = state.best_mean is None or mean - ERRORS * error > state.best_mean
        if has_gained:
            state.best_mean, state.best_at, state.idle = mean, state.results, 0
        elif window.ties > FLAT_SHARE * window.pairs:
            return True
        state.idle += not has_gained
        if self.is_noisy:
            return state.idle >= IDLE_WINDOWS and state.results > PATIENCE_FACTOR * state.best_at
        if last is not None and mean <= last:
            state.spread, state.last_mean = state.spread / 2, None
        elif has_gained:
            state.spread = min(state.spread * GROWTH, _spread_of(state.attempt))
        return state.spread < LEAST_SPREAD


def _spread_of(attempt: int) -> float:
    return SPREADS[attempt % len(SPREADS)]


def _side(number: int) -> int:
    return -1 if number & 1 else 1


def _paired(scores: Sequence[Score], attempt: int) -> tuple[dict[int, tuple[Score, Score]], list[int]]:
    """The pairs by their seeds, and the places of the scores that still wait for their mirror."""
    places = {int.from_bytes(each.tag[:8]): at for at, each in enumerate(scores) if each.tag[8] == attempt % 256}
    whole = [number for number in places if not number & 1 and number + 1 in places]
    unused = [at for number, at in places.items() if number ^ 1 not in places and scores[at].age < PATIENCE]
    return {number >> 1: (scores[places[number]], scores[places[number + 1]]) for number in whole}, unused


def _ranks(scores: Sequence[Score]) -> Numbers:
    """From 0 for the worst to 1. Any violation is worse than none, and equals share their rank."""
    keys = np.array([(-each.violation, each.score) for each in scores], [("met", float), ("score", float)])
    _, places, counts = np.unique(keys, return_inverse=True, return_counts=True)
    return np.asarray((np.cumsum(counts) - (counts + 1) / 2)[places] / (len(scores) - 1))


_decode = msgspec.msgpack.Decoder(State).decode
