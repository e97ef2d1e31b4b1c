"""Makes some of a peer's children samples of its generation, and collects their scores.

A sample is a child like any other, whose one parent is its generation. It needs no claim, as it is drawn at random.
"""

import bisect
import math
from collections.abc import Callable, Iterable

from evoring.model.generations import CENTRE, QUESTION, Centre, Draw, Generation, decode_sample, question
from evoring.peer.context import Context
from evoring.peer.orders import WITHDRAWN, Evaluated, Failed, Output, Parents
from evoring.peer.search.child import Child
from evoring.peer.search.state import State

CENTRE_EVERY, CENTRE_GROWTH = 32, 0.02  # the ring's samples between two centres; and as a share of all its results

Scored = tuple[int, int, bytes, float, float]  # its generation's author and step, its tag, score and violation


class Sampler:
    def __init__(self, ctx: Context, state: State) -> None:
        self.centre: Centre | None = None  # the latest that was evaluated here
        self.is_on = False  # a run may be resumed with a method that has no distribution
        self.is_the_hub = False  # which evaluates the centres
        self.is_advancing = False  # this peer's evaluator is making the next generation
        self.on_outputs: Callable[[list[Output], list[Scored]], list[Output]] = lambda outputs, _: outputs
        self._ctx = ctx
        self._state = state
        self._source: Generation | None = None  # of the latest sample
        self._draw = Draw(0, 0)  # the next
        self._scores = 0  # since the first sample of that source
        self._names: dict[bytes, tuple[int, int]] = {}  # of the latest sources, by id
        self._since_the_centre = 0
        self._cores = list[int](), 1  # of those live peers

    @property
    def _held(self) -> Generation | None:
        return self._state.generation if self.is_on else None

    @property
    def makes_all(self) -> bool:
        return (held := self._held) is not None and held.header.terms.share >= 1

    def ahead(self) -> int:
        """How many children this peer may have under way, or 0 if the generation does not say."""
        if (held := self._held) is None:
            return 0
        scored = self._scores if self._source is held else 0
        return self._part_of(held.header.terms.ahead) + max(0, self._part_of(held.header.terms.burst) - scored)

    def _part_of(self, count: int) -> int:
        return math.ceil(count * self._ctx.place.capacity / self.cores) if count else 0

    @property
    def cores(self) -> int:
        config, alive = self._ctx.config, self._ctx.members.alive()
        if self._cores[0] != alive:
            self._cores = alive, max(1, sum([config.place_of(each).capacity for each in alive if each in config.by_id]))
        return self._cores[1]

    def parents(self, children: int) -> list[Parents]:
        """For as many of these children as are to be samples."""
        if (held := self._held) is None or not held.header.terms.share:
            return []
        share, random = held.header.terms.share, self._ctx.rng.random
        first = self._part_of(held.header.terms.burst) - (self._draw.turn if self._source is held else 0)
        return [self._next(held) for at in range(children) if at < first or share >= 1 or random() < share]

    @property
    def _between_centres(self) -> float:
        slots = self._ctx.place.capacity
        return max(slots, CENTRE_EVERY * slots / self.cores, CENTRE_GROWTH * self._state.evaluations)

    def _next(self, held: Generation) -> Parents:
        self._since_the_centre += 1
        if self.is_the_hub and held.header.terms.has_centre and self._since_the_centre > self._between_centres:
            self._since_the_centre = 0
            return question(Draw(-1, 0)), held.record
        if self._source is None or (self._source is not held and not self._draw.turn % self._source.header.terms.group):
            alive = self._ctx.members.alive()
            place = bisect.bisect_left(alive, self._ctx.me)
            self._source, self._draw = held, Draw(0, self._ctx.rng.getrandbits(61), place, len(alive))
            self._scores = 0
            if len(self._names) > len(self._state.children) + CENTRE_EVERY:
                self._names = dict(list(self._names.items())[-len(self._names) // 2 :])
            self._names[held.record.id] = held.header.name
        draw, self._draw = self._draw, Draw(self._draw.turn + 1, self._draw.salt, self._draw.place, self._draw.peers)
        return question(draw), self._source.record

    def take(self, outputs: list[Output], child_of: Callable[[int], Child | None]) -> list[Output]:
        """Gives those that are the breeder's. `child_of(job)` is the child that a job evaluates."""
        scores, sign = list[Scored](), self._ctx.sign
        for output in outputs if self._source else ():
            if isinstance(output, Evaluated):
                for at, (job, fitness) in enumerate(zip(output.jobs, output.fitness, strict=True)):
                    violation = traits.violation if (traits := output.traits.get(at)) else 0.0
                    if (child := child_of(job)) and child.tag == CENTRE and not violation and at in output.kept:
                        self.centre = Centre(output.kept[at], self._held.header.terms.merit if self._held else None)
                    scores += self._scored(child, fitness * sign, violation)
            elif isinstance(output, Failed) and output.began and output.error != WITHDRAWN:
                scores += self._scored(child_of(output.job), -math.inf, math.inf)
        self._scores += len(scores)
        return self.on_outputs(outputs, scores)

    def _scored(self, child: Child | None, score: float, violation: float) -> list[Scored]:
        if child and child.tag and child.parents and (name := self._names.get(child.parents[0].id)):
            return [] if child.tag == CENTRE else [(*name, child.tag, score, violation)]
        return []


def unwrap(children: Iterable[Child]) -> None:
    """Those that answer a question become samples."""
    for child in children:
        if child.parents and child.parents[0].id == QUESTION:
            (child.tag, child.structure), child.parents = decode_sample(child.structure), child.parents[1:]
