"""CMA-ES as a ring's distribution, which shares the children with the islands by which of them is improving.

It moves the continuous axes that the best member uses, and keeps that member's other values. It needs many steps one
after another, so beside the islands it takes part only once every core has had many results, and there is one for each
entry of its covariance. A sample's tag is its point, after the numbers of its run and its generation.

If evaluations are nearly free, only the number of generations a second matters. It then
draws each large generation at once, and the islands have only a short queue.
See journal/cma-es.md and journal/budgets-of-time.md.
"""

import math
import struct
from collections.abc import Sequence
from typing import Any

import msgspec
import numpy as np
from msgspec.msgpack import Ext
from msgspec.structs import replace
from numpy.random import Generator

from evoring.model.candidate import Candidate
from evoring.model.generations import Advance, Distribution, Draw, Sample, Score, Step, Terms, is_ours
from evoring.optimize.methods.choice import CMA_AXES, continuous_axes
from evoring.optimize.methods.strategy import Strategy, Told, cma_class
from evoring.optimize.methods.surrogate import Array
from evoring.optimize.methods.thrift import DEAR_S
from evoring.optimize.spaces.encoding import Encoding

KIND = "cma"
START_PER_CORE = 96  # results
LEAST_SHARE, FAIR_SHARE, MOST_SHARE = 0.15, 0.6, 0.9  # of the children, for CMA-ES
SHARE_PER_SAVING = 1.3
MEMORY_PER_AXIS, MEMORY_PER_CORE = 20, 4  # children, over which an operator's gains fade
IDLE_GAIN = 1e-4  # for each child
FIRST_SPREAD, LATER_SPREAD = 0.1, 0.2
CENTRE_MEMBERS, MEMBERS = 8, 96
DOUBLINGS = 5  # of the generation's size, before it is small again
PATIENCE = 30  # results for each sample that a generation waits for
LARGEST_SIZE = 64  # of a first generation. More cores only select harder, as a larger one lets the spread grow
FREE_SHARE = 0.05  # beyond a generation, in place of samples that were lost
FREE_AHEAD = 3  # other children under way, for each core
FREE_QUEUE = 16  # times the patience, as the first samples wait behind the islands' long queue
_NUMBERS = struct.Struct("<II")
_ARRAY, _CMA = 0, 1


class Credit(msgspec.Struct, array_like=True):
    gain: float = 0.0
    children: float = 1.0

    @property
    def rate(self) -> float:
        return self.gain / self.children

    def spend(self, children: int, memory: int) -> None:
        kept = (1 - 1 / memory) ** children
        self.gain, self.children = self.gain * kept, self.children * kept + memory * (1 - kept)


class State(msgspec.Struct):
    """It is stored."""

    strategy: Strategy | None = None
    base: Any = None  # the point whose other values the strategy keeps
    runs: int = 0
    results: int = 0  # of the ring
    best: float = math.inf
    ours: Credit = msgspec.field(default_factory=Credit)  # what the strategy has added to that best
    theirs: Credit = msgspec.field(default_factory=Credit)  # what all else has
    pursuit: Credit = msgspec.field(default_factory=Credit)  # what the strategy has added to its own best, as a loss


class Portfolio(Distribution):
    def __init__(self, encoding: Encoding, sign: float, is_alone: bool) -> None:
        self._encoding, self._sign, self._is_alone = encoding, sign, is_alone
        self._continuous = np.array(continuous_axes(encoding))
        self._latest = "", State()

    @np.errstate(all="ignore")  # the caller may have made an underflow an error
    def sample(self, generation: Candidate, draw: Draw) -> Sample:
        if self._latest[0] != generation.id:
            self._latest = generation.id, _decode(generation.weights)
        state = self._latest[1]
        assert state.strategy
        drawn = state.strategy.ask(draw.turn * draw.peers + draw.place, draw.salt + draw.turn)
        point = state.base.copy()
        point[self._continuous & ~np.isnan(point)] = drawn.clip(0, 1)
        tag = _NUMBERS.pack(state.runs, state.strategy.cma.generation) + drawn.tobytes()
        return Sample(tag, self._encoding.decode(point.tolist()))

    @np.errstate(all="ignore")
    def advance(self, generation: Candidate | None, members: Sequence[Candidate], asked: Advance) -> Step:
        state, rng = (
            _decode(generation.weights) if generation and is_ours(generation, KIND) else State(),
            np.random.default_rng(asked.seed),
        )
        members = [each for each in members if not each.violation]
        start = 0 if self._is_alone else max(START_PER_CORE * asked.cores, int(self._continuous.sum()) ** 2)
        if not (state.runs or (asked.evaluations >= start and (members or self._is_alone))):
            return self._resting(state, max(start, asked.evaluations + asked.cores))
        told = [each for score in asked.scores if state.strategy and (each := _told(state, score))]
        is_overdue = False
        if strategy := state.strategy:
            before = strategy.best
            is_overdue = asked.evaluations >= _due(state, strategy, asked)
            if (lacking := strategy.advance(told, rng, _is_free(asked))) and not is_overdue:
                terms = self._terms(state, strategy, asked, len(asked.scores) + lacking)
                return Step(b"", terms, list(range(len(asked.scores))))
            state.pursuit.spend(len(told), self._memory(asked))
            state.pursuit.gain += before - strategy.best if before < math.inf else 0.0
            is_overdue &= bool(lacking)
        self._credit(state, members, len(told), asked)
        if not strategy or is_overdue or strategy.has_ended:
            self._restart(state, members, asked, rng)
        if not state.strategy:
            return self._resting(state, asked.evaluations + START_PER_CORE * asked.cores)
        return Step(_encode(state), self._terms(state, state.strategy, asked, state.strategy.judge_at))

    def _resting(self, state: State, until: int) -> Step:
        return Step(_encode(state), Terms(KIND, 2**31, 0.0, merit=_merit(state), due=until, members=MEMBERS))

    def _terms(self, state: State, strategy: Strategy, asked: Advance, scores: int) -> Terms:
        """A run gains nothing until it has caught up, so its prospects count too."""
        share = (state.ours.rate + FAIR_SHARE * IDLE_GAIN) / (state.ours.rate + state.theirs.rate + IDLE_GAIN)
        if strategy.best - state.best < state.pursuit.rate * state.results:
            share = max(share, FAIR_SHARE)
        if state.runs == 1:
            share = max(share, SHARE_PER_SAVING * strategy.saving)
        share = 1.0 if self._is_alone else min(max(share, LEAST_SHARE), MOST_SHARE)
        terms = Terms(KIND, scores, share, merit=_merit(state), due=_due(state, strategy, asked), members=MEMBERS)
        if not _is_free(asked):
            return terms
        ahead = FREE_AHEAD * asked.cores
        return replace(terms, share=1.0 if self._is_alone else FREE_SHARE, burst=strategy.size, ahead=ahead)

    def _memory(self, asked: Advance) -> int:
        return max(MEMORY_PER_AXIS * len(self._continuous), MEMORY_PER_CORE * asked.cores)

    def _credit(self, state: State, members: Sequence[Candidate], samples: int, asked: Advance) -> None:
        """A gain counts by the island's spread of losses, so that early and late ones weigh alike."""
        others = asked.evaluations - state.results - samples if state.runs else 0
        state.ours.spend(samples, self._memory(asked))
        state.theirs.spend(max(others, 0), self._memory(asked))
        state.results, own = asked.evaluations, state.strategy.best if state.strategy else math.inf
        losses = [-self._sign * each.fitness for each in members] or [own]
        if (best := min(losses[0], own)) < state.best < math.inf:
            finder = state.ours if best == own else state.theirs
            finder.gain += (state.best - best) / (max(losses[len(losses) // 2], state.best) - best)
        state.best = min(state.best, best)

    def _restart(self, state: State, members: Sequence[Candidate], asked: Advance, rng: Generator) -> None:
        """The first run starts among the best members. Later ones start anywhere, with ever larger generations."""
        structures = [each.structure for each in members[:CENTRE_MEMBERS]]
        structures = structures or [self._encoding.decode([0.5] * len(self._continuous))]
        points: Array = np.array(list(map(self._encoding.encode, structures)), float)
        free = self._continuous & ~np.isnan(points[0])
        state.strategy, state.base, state.pursuit = None, points[0], Credit()
        if (axes := int(free.sum())) in CMA_AXES:
            least = LARGEST_SIZE if _is_free(asked) else min(asked.cores, LARGEST_SIZE)
            size = max(int(6 + 4.5 * math.log(axes)), least) * 2 ** (state.runs % DOUBLINGS)
            mean = rng.uniform(0.3, 0.7, axes) if state.runs else np.nanmean(points[:, free], 0)
            spread = LATER_SPREAD if state.runs or not members else FIRST_SPREAD
            state.strategy = Strategy.start(mean, spread, size, rng)
            state.runs += 1


def _is_free(asked: Advance) -> bool:
    return asked.worth_s < DEAR_S


def _due(state: State, strategy: Strategy, asked: Advance) -> int:
    return state.results + PATIENCE * max(strategy.size, asked.cores * (FREE_QUEUE if _is_free(asked) else 1))


def _told(state: State, score: Score) -> Told | None:
    run, generation = _NUMBERS.unpack_from(score.tag)
    if not state.strategy or run != state.runs or len(score.tag) != _NUMBERS.size + state.strategy.cma.mean.nbytes:
        return None
    loss = math.inf if score.violation or abs(score.score) > 1e300 else -score.score
    return Told(state.strategy.cma.generation - generation, np.frombuffer(score.tag, offset=_NUMBERS.size), loss)


def _merit(state: State) -> float | None:
    return -state.best if state.best < math.inf else None


def _pack(value: Any) -> object:
    if isinstance(value, np.ndarray):
        return Ext(_ARRAY, _encode((value.shape, value.astype(float).tobytes())))
    return value.item() if isinstance(value, np.generic) else Ext(_CMA, _encode(vars(value) | {"_rng": None}))


def _unpack(code: int, content: memoryview) -> object:
    """`Strategy` draws its own points, and the generator that unpickling would make takes longer than all the rest."""
    fields = msgspec.msgpack.decode(content, ext_hook=_unpack)
    if code == _ARRAY:
        return np.frombuffer(fields[1]).reshape(fields[0]).copy()
    vars(cma := object.__new__(cma_class())).update(fields)
    return cma


def _encode(value: object) -> bytes:
    return msgspec.msgpack.encode(value, enc_hook=_pack)


_decode = msgspec.msgpack.Decoder(State, ext_hook=_unpack).decode
