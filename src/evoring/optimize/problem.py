"""A function and a space as a problem that a ring can search."""

import binascii
import copy
import math
import os
import pkgutil
import time
from argparse import Namespace
from collections import Counter
from collections.abc import Callable, Coroutine, Iterator, Sequence
from dataclasses import is_dataclass
from functools import cached_property
from pathlib import Path
from random import Random
from types import SimpleNamespace
from typing import Any, TypeVar

import numpy as np
from msgspec.structs import replace

from evoring.evaluate import trial
from evoring.evaluate.stopwatch import stopwatch
from evoring.evaluate.workers import sharing
from evoring.evaluate.workers.devices import SLOT
from evoring.model import layout
from evoring.model.candidate import Candidate, Result, Structure
from evoring.model.errors import InvalidInput
from evoring.model.generations import Distribution, is_a_generation
from evoring.model.search import ProblemSettings
from evoring.optimize.batches import Batched
from evoring.optimize.methods.choice import method_for
from evoring.optimize.methods.gradient import Gradient
from evoring.optimize.methods.portfolio import Portfolio
from evoring.optimize.methods.surrogate import Array
from evoring.optimize.methods.thrift import Thrift
from evoring.optimize.methods.tradeoffs import TradeOffs, losses_of
from evoring.optimize.space import Space
from evoring.optimize.spaces.arrays import DOUBLE, SINGLE, LargeArrays, Recipe, SmallArray
from evoring.optimize.spaces.encoding import Encoding
from evoring.optimize.spaces.mutations import Mutations

T = TypeVar("T")

EARLY_MEMBERS = 96  # once an island has so many, or an evaluator has bred so many, a search is not a small one
MODEL_SHARE = 0.7  # of the children that Bayesian optimization could choose, as a model can mislead
SLOTS, OBJECTS = 2048, 2048  # bytes of the memory that a server's workers share
LEAST_STANDINGS = 10
BROODS = 8
REMEMBERED_POINTS, REMEMBERED_NUMBERS = 2048, 1_000_000


class FunctionProblem:
    """`function` and `space` are the objects themselves or, in a search file, their names as "module:name"."""

    takes_lazy_parents = True

    def __init__(self, function: str | Callable[[Structure], float | Result], space: Space, version: str = "") -> None:
        self._function = _named(function)
        if not callable(self._function):
            raise InvalidInput(f"{function} is not a function")
        self._space = _named(space)
        self._encoding = Encoding(self._space, os.environ.get(layout.VARIABLE, ""))
        self._thrift: Thrift | None = None  # unless evaluations are counted, and so every child is worth a model
        self._broods: dict[str, Iterator[Structure]] = {}  # by the id of an island's best
        self._operators = TradeOffs(self._encoding.axes)
        self._signs: tuple[float, ...] = ()
        self._sign = -1.0
        self.distribution: Distribution | None = None
        self._points: dict[str, bytes] = {}  # of recent parents, by id
        # By slot, the children that it has bred, or a replaced evaluator would be early again. Then, by constant of the
        # space, whether a batch has changed it.
        self._common = sharing.common_memory(SLOTS + OBJECTS)
        self._mutations = Mutations()
        self.is_spent = False  # an evaluation has changed the space or left a task, so this worker must be replaced
        self.identity = {"version": str(version), **self._encoding.description}
        if self._encoding.arrays:
            self.export = self._export_arrays
        if self._encoding.large:
            self.rescore = lambda candidate: self.evaluate(candidate.structure, [candidate])

    @cached_property
    def _gradient(self) -> Gradient:
        """Its samples may still wait when a search is resumed with another method."""
        return Gradient(self._encoding)

    @cached_property
    def _flags(self) -> dict[int, int]:
        """The place of each constant in the common memory, by its address."""
        return {id(each): SLOTS + at % OBJECTS for at, each in enumerate(self._encoding.constants)}

    def use_settings(self, settings: ProblemSettings) -> None:
        self._signs, self._sign = settings.signs, settings.sign
        if settings.batch:
            self._function, self._thrift = Batched(self._function, self._space, self._spend), Thrift(False)
            self.evaluate_batch = self._evaluate_batch
        if (method := method_for(self._encoding, settings)) == "gradient":
            self.distribution, self._gradient.is_noisy = self._gradient, settings.noisy
        elif method != "islands":
            self.distribution = Portfolio(self._encoding, settings.sign, is_alone=method == "cma")

    @np.errstate(all="ignore")  # the caller may have made an underflow an error
    def random(self, rng: Random) -> Structure:
        if large := self._encoding.large:
            large.recipe = Recipe("", rng.getrandbits(62) + 1)
        return self._encoding.decode(self._from_rungs(rng) or self._random_point(rng))

    def _random_point(self, rng: Random) -> list[float]:
        if isinstance(self.distribution, Gradient):
            return self.distribution.near_the_start(rng.getrandbits(63))
        point = [rng.random() for _ in self._encoding.axes]
        for each in self._encoding.arrays:
            if isinstance(each, SmallArray) and not each.is_uniform:
                step = each.scale * np.random.default_rng(rng.getrandbits(64)).standard_normal(each.size)
                point[each.axes] = each.to_unit(each.start + step).tolist()
        return point

    @np.errstate(all="ignore")
    def breed(self, parents: Sequence[Candidate], rng: Random) -> Structure:
        if large := self._encoding.large:
            return self._mutant(large, parents[0], rng)
        if point := self._from_rungs(rng):
            return self._encoding.decode(point)
        is_plain = self._thrift and len(parents) > 2 and not self._thrift.wants_the_model
        for child in self._broods.get(parents[2].id, ()) if is_plain else ():
            return child
        members = parents[2:] or parents  # the best first
        if (members[0].objectives or members[0].niche) and not members[0].violation:
            return self._encoding.decode(self._trade_off(parents, np.random.default_rng(rng.getrandbits(64))).tolist())
        points, losses = self._points_of(members), losses_of(members)
        if self._thrift and not members[0].violation:
            self._thrift.note_losses(losses if losses[0] == -self._sign * members[0].fitness else -losses)
        if is_plain:
            return next(self._new_brood(members[0].id, points, rng))
        slot = int(os.environ.get(SLOT, 0)) % SLOTS
        is_early = max(len(members), self._common[slot]) < EARLY_MEMBERS
        self._common[slot] = self._common[slot] + 1 if is_early else EARLY_MEMBERS
        operator = self._operators.choose if is_early and rng.random() < MODEL_SHARE else self._operators.breed
        generator = np.random.default_rng(rng.getrandbits(64))
        return self._encoding.decode(operator(points, losses, generator).tolist())

    def _new_brood(self, best: str, members: Array, rng: Random) -> Iterator[Structure]:
        points, root = self._operators.brood(members, np.random.default_rng(rng.getrandbits(64))), self._encoding.root
        if len(self._broods) > BROODS:
            self._broods.clear()
        if isinstance(root, SmallArray):
            rows = (root.from_unit(points) + 0.0).astype(DOUBLE)
            self._broods[best] = (binascii.b2a_base64(each, newline=False).decode() for each in rows)
        else:
            self._broods[best] = map(root.decode, points.tolist())
        return self._broods[best]

    def _mutant(self, large: LargeArrays, parent: Candidate, rng: Random) -> Structure:
        """No model learns so many numbers. Now and then, another parameter changes too."""
        point = [rng.random() if math.isnan(each) else each for each in self._encoding.encode(parent.structure)]
        if point and rng.random() < 0.5:
            at = rng.randrange(len(point))
            point[at] = min(max(rng.gauss(point[at], 10 ** rng.uniform(-2, 0)), 0), 1)
        large.recipe = Recipe(parent.id, rng.getrandbits(62) + 1)
        return self._encoding.decode(point)

    def _with_large_arrays(self, large: LargeArrays, structure: Structure, parents: Sequence[Candidate]) -> Result:
        try:
            with large.holding(weights := self._weights_of(large, structure, parents)):
                result = self._call(structure)
        finally:
            trial.share_the_seed("")
        return _with_arrays(result, weights)

    def _weights_of(self, large: LargeArrays, structure: Structure, parents: Sequence[Candidate]) -> bytes:
        """A parent with this very structure is its own earlier result."""
        self._encoding.encode(structure)
        if not (recipe := large.recipe).parent:
            return large.stepped(large.start, recipe.number)
        for parent in parents:
            if parent.id == recipe.parent and is_a_generation(parent):
                trial.share_the_seed(str(recipe._replace(number=recipe.number >> 1)))
                return self._gradient.weights(parent, recipe.number)
            if parent.id == recipe.parent:
                return large.stepped(np.frombuffer(parent.weights, SINGLE), recipe.number, is_a_mutation=True)
            if parent.structure == structure and parent.weights:
                return parent.weights
        raise InvalidInput(f"its arrays are computed from those of {recipe.parent}, which it was not given")

    def _export_arrays(self, candidate: Candidate, folder: Path) -> None:
        """Each under its path in the space."""
        found = dict(_arrays_in(self._encoding.value(candidate.structure, candidate.weights), ""))
        if "" in found:
            np.save(folder / "array.npy", found[""])
        else:
            np.savez(folder / "arrays.npz", **{name.removeprefix("."): each for name, each in found.items()})

    def evaluate(self, structure: Structure, parents: Sequence[Candidate]) -> Result:
        if large := self._encoding.large:
            return self._with_large_arrays(large, structure, parents)
        began = time.monotonic()
        try:
            return self._call(structure)
        finally:
            if self._thrift:
                self._thrift.note_evaluations(1, time.monotonic() - began)

    def _evaluate_batch(self, structures: list[Structure], parents: Sequence[Sequence[Candidate]]) -> list[Any]:
        """Only children come in batches, so all are in the space.

        If the function changes an object that several points share, no score counts. Later points get copies of it.
        """
        encoding, began, arrays = self._encoding, time.monotonic(), list[bytes]()
        if large := encoding.large:
            arrays = [self._weights_of(large, *each) for each in zip(structures, parents, strict=True)]
            trial.share_the_seed("")

        def values() -> Any:
            if isinstance(root := encoding.root, SmallArray):
                numbers = np.frombuffer(bytearray().join(map(binascii.a2b_base64, structures)), DOUBLE)
                return numbers.reshape(len(structures), *root.space.shape)
            given = map(encoding.value, structures, arrays or [b""] * len(structures))
            if not copied:
                return list(given)
            same = {id(each): each for each in encoding.constants if id(each) not in copied}
            return [copy.deepcopy(each, same.copy()) for each in given]

        def call() -> Any:
            given = values()
            with stopwatch:
                return self._function.many(given)

        used = [{id(each): each for each in encoding.mutable_objects(structure)} for structure in structures]
        objects = {key: each for of_one in used for key, each in of_one.items()}
        shared = [key for key, points in Counter(key for of_one in used for key in of_one).items() if points > 1]
        copied = {key for key in shared if self._common[self._flags[key]]}
        outcomes: list[Any] = self._watching(call, list(objects.values()))
        if changed := [key for key in shared if self.is_spent and self._mutations.has_changed([objects[key]])]:
            for key in changed:
                self._common[self._flags[key]] = True
            raise InvalidInput("the function changed an object of the space that several points of a batch share")
        assert self._thrift
        self._thrift.note_evaluations(len(structures), time.monotonic() - began)
        for at, weights in enumerate(arrays):
            if not isinstance(outcomes[at], Exception):
                outcomes[at] = _with_arrays(result_of(outcomes[at]), weights)
        return outcomes

    def _call(self, structure: Structure) -> Result:
        self._encoding.encode(structure)  # a client may submit anything
        objects = self._encoding.mutable_objects(structure)

        def call() -> Result:
            value = self._encoding.value(structure)
            with stopwatch:
                return result_of(self._function(value), self._spend)

        return self._watching(call, objects)

    def _watching(self, call: Callable[[], T], objects: list[object]) -> T:
        if not objects:
            return call()
        self._mutations.watch(objects)
        try:
            return call()
        finally:
            self.is_spent |= self._mutations.has_changed(objects)

    def _spend(self) -> None:
        self.is_spent = True

    def _trade_off(self, parents: Sequence[Candidate], rng: np.random.Generator) -> Array:
        """A search with both a front and niches breeds for each in turn."""
        members = parents[2:] or parents
        if not members[0].objectives or (members[0].niche and rng.random() < 0.5):
            return self._operators.for_niches(self._points_of(parents[:2]), rng)
        losses = -np.array([each.objectives for each in members]) * self._signs
        violations = np.array([each.violation for each in members])
        return self._operators.for_front(self._points_of(members), losses, violations, rng)

    def _points_of(self, members: Sequence[Candidate]) -> Array:
        points = np.frombuffer(b"".join([self._points.get(each.id) or self._point(each) for each in members]))
        return points.reshape(len(members), -1)

    def _from_rungs(self, rng: Random) -> list[float] | None:
        """Most evaluations of a search that prunes reach no island, and only the rungs know of them."""
        rungs = None if self._encoding.large else trial.rungs()
        if rungs is None or rng.random() >= MODEL_SHARE or len(standings := rungs.standings()) < LEAST_STANDINGS:
            return None
        points = np.array([self._encoding.encode(structure) for _, structure in standings])
        places = np.log1p([place for place, _ in standings])  # which keeps the best few apart
        return list(self._operators.choose(points, places, np.random.default_rng(rng.getrandbits(64))).tolist())

    def _point(self, member: Candidate) -> bytes:
        if len(self._points) * len(self._encoding.axes) > REMEMBERED_NUMBERS or len(self._points) > REMEMBERED_POINTS:
            self._points.clear()
        point = self._points[member.id] = np.array(self._encoding.encode(member.structure), float).tobytes()
        return point


def result_of(outcome: Any, spend: Callable[[], None] = lambda: None) -> Result:
    """A loss is often an array or a tensor of no dimensions."""
    if isinstance(outcome, Coroutine):
        from evoring.optimize import coroutines  # asyncio would cost every other worker memory

        outcome = coroutines.run(outcome, spend)
    result = outcome if isinstance(outcome, Result) else Result(outcome)
    fitness: Any = result.fitness
    return replace(result, fitness=fitness.item()) if getattr(fitness, "ndim", None) == 0 else result


def _with_arrays(result: Result, weights: bytes) -> Result:
    if result.files is not None or len(result.weights):
        raise InvalidInput("the weights of a result are the space's large arrays, so the function can add no others")
    return replace(result, weights=weights)


def _arrays_in(value: Any, name: str) -> Iterator[tuple[str, Any]]:
    if isinstance(value, np.ndarray):
        yield name, value
    elif isinstance(value, dict | list | tuple):
        for key, each in value.items() if isinstance(value, dict) else enumerate(value):
            yield from _arrays_in(each, f"{name}.{key}")
    elif is_dataclass(value) or isinstance(value, Namespace | SimpleNamespace):
        yield from _arrays_in(getattr(value, "__dict__", {}), name)


def _named(value: object) -> Space:
    return pkgutil.resolve_name(value) if isinstance(value, str) else value
