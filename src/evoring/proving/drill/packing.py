"""A machine's history in about a twentieth of its size, for carrying home.

Nearly all of a history is the fitness log, and most of that is ids and fitnesses, which do not compress. Both
follow from the structure, which is three small numbers, so only those are stored. A row that would not come back
exactly is stored whole. The one loss: the fitness log's times are cut to 0.1 ms, far below the skew between
machines, and its costs are rounded to 0.01 ms.
"""

import lzma
import math
import zlib
from collections import defaultdict
from collections.abc import Iterable, Sequence
from itertools import accumulate, pairwise
from typing import Any

import msgspec
import numpy

from evoring.model.candidate import structure_id
from evoring.proving.history import AnyItem, Child, Evaluation, Item, Recipe
from evoring.proving.workload import KINDS, Landscape, Shape

_TICKS_PER_S = 10_000
_COST_TICKS_PER_S = 100_000


class _Stream(msgspec.Struct):
    """The fitness log of one process, in columns. The children's recipes come first, then those of the others."""

    peer: int
    pid: int
    kinds: bytes
    age_steps: bytes
    numbers: list[bytes]  # for each kind, as their ranges differ
    birth_steps: bytes
    recipe_steps: bytes  # for each evaluation: its place among the recipes
    time_steps: bytes  # for each evaluation: its begin, and then its end
    costs: bytes
    ids_crc: int  # these two show whether the reader's fitness function is the writer's
    fitness_sum: float


class _Pack(msgspec.Struct):
    streams: list[_Stream]
    others: list[AnyItem]


def pack(items: Iterable[Item], shape: Shape) -> bytes:
    oracle = _Oracle(shape)
    rows: dict[tuple[int, int], list[Child | Evaluation]] = defaultdict(list)
    others: list[Any] = []
    for item in items:
        if isinstance(item, Child | Evaluation) and oracle.gives_back(item):
            rows[item.peer, item.pid].append(item)
        else:
            others.append(item)
    streams = [_to_stream(*process, logged) for process, logged in rows.items()]
    return lzma.compress(msgspec.msgpack.encode(_Pack(streams, others)))


def unpack(packed: bytes, shape: Shape) -> list[Item]:
    """Raises ValueError if these are not the bytes of `pack`."""
    try:
        content = msgspec.msgpack.decode(lzma.decompress(packed), type=_Pack)
    except (lzma.LZMAError, msgspec.DecodeError) as error:
        raise ValueError(str(error)) from None
    oracle = _Oracle(shape)
    items: list[Item] = [item for item in content.others if not isinstance(item, Evaluation)]
    evaluations = [item for item in content.others if isinstance(item, Evaluation)]
    for stream in content.streams:
        children, evaluated = _from_stream(stream, oracle)
        items += children
        evaluations += evaluated
    return items + sorted(evaluations, key=lambda row: (row.peer, row.end))


class _Oracle:
    def __init__(self, shape: Shape) -> None:
        self._landscape = Landscape(shape, 0, 0, lambda item: None, lambda: 0.0)

    def id(self, recipe: Recipe) -> str:
        return structure_id(_structure(recipe)).hex()

    def fitness(self, recipe: Recipe, id: str) -> float | None:
        return self._landscape.fitness(bytes.fromhex(id), _structure(recipe))

    def gives_back(self, row: Child | Evaluation) -> bool:
        if row.recipe is None or row.recipe[0] not in KINDS or self.id(row.recipe) != row.id:
            return False
        if isinstance(row, Child):
            return True
        return (row.kind, row.fitness, row.traits) == (row.recipe[0], self.fitness(row.recipe, row.id), None)


def _structure(recipe: Recipe) -> dict[str, object]:
    return dict(zip(("kind", "age", "n"), recipe, strict=True))


def _to_stream(peer: int, pid: int, rows: Sequence[Child | Evaluation]) -> _Stream:
    children = [row for row in rows if isinstance(row, Child)]
    evaluations = [row for row in rows if isinstance(row, Evaluation)]
    recipes = [child.recipe for child in children if child.recipe]
    places = {recipe: place for place, recipe in reversed(list(enumerate(recipes)))}
    for row in evaluations:
        if row.recipe and row.recipe not in places:
            places[row.recipe] = len(recipes)
            recipes.append(row.recipe)
    ticks = _steps(int(moment * _TICKS_PER_S) for row in evaluations for moment in (row.begin, row.end))
    return _Stream(
        peer,
        pid,
        bytes(KINDS.index(kind) for kind, _, _ in recipes),
        _column(_ages_as_steps(recipes)),
        [_column([number for kind, _, number in recipes if kind == wanted]) for wanted in KINDS],
        _column(_steps(int(child.time * _TICKS_PER_S) for child in children)),
        _column(_steps(places[row.recipe] for row in evaluations if row.recipe)),
        _column(ticks[::2] + ticks[1::2]),
        _column([round(row.work_s * _COST_TICKS_PER_S) for row in evaluations]),
        *_fingerprint(evaluations),
    )


def _from_stream(stream: _Stream, oracle: _Oracle) -> tuple[list[Child], list[Evaluation]]:
    numbers = [iter(_values(column)) for column in stream.numbers]
    ages = [0] * len(KINDS)
    recipes: list[Recipe] = []
    for kind, step in zip(stream.kinds, _values(stream.age_steps), strict=True):
        ages[kind] += step
        recipes.append((KINDS[kind], ages[kind], next(numbers[kind])))
    ids = [oracle.id(recipe) for recipe in recipes]
    process = stream.peer, stream.pid
    births = accumulate(_values(stream.birth_steps))
    children = [Child(tick / _TICKS_PER_S, *process, id) for tick, id in zip(births, ids, strict=False)]
    costs, steps = _values(stream.costs), _values(stream.time_steps)
    evaluations, tick = [], 0
    for place, gap, length, cost in zip(
        accumulate(_values(stream.recipe_steps)), steps[: len(costs)], steps[len(costs) :], costs, strict=True
    ):
        tick += gap + length
        times = (tick - length) / _TICKS_PER_S, tick / _TICKS_PER_S
        kind_name: Any = recipes[place][0]
        fitness = oracle.fitness(recipes[place], ids[place])
        evaluations.append(Evaluation(*times, *process, ids[place], kind_name, fitness, cost / _COST_TICKS_PER_S))
    ids_crc, fitness_sum = _fingerprint(evaluations)
    if ids_crc != stream.ids_crc or not math.isclose(fitness_sum, stream.fitness_sum, abs_tol=1e-6):
        raise ValueError("it was written with another fitness function; use the version of evoring that ran the drill")
    return children, evaluations


def _fingerprint(evaluations: Sequence[Evaluation]) -> tuple[int, float]:
    ids = "".join(row.id for row in evaluations)
    return zlib.crc32(ids.encode()), math.fsum(row.fitness or 0.0 for row in evaluations)


def _ages_as_steps(recipes: Iterable[Recipe]) -> list[int]:
    """Each from the last age of its own kind, as those move in small steps."""
    last = dict.fromkeys(KINDS, 0)
    steps = []
    for kind, age, _ in recipes:
        steps.append(age - last[kind])
        last[kind] = age
    return steps


def _steps(values: Iterable[int]) -> list[int]:
    return [after - before for before, after in pairwise([0, *values])]


def _column(values: list[int]) -> bytes:
    """The lowest bytes of all values, then the next, and so on: most of those planes are runs of zeros."""
    signed = numpy.array(values, "<i8")
    folded = ((signed << 1) ^ (signed >> 63)).astype("<i8")  # so that small negative values are small too
    return bytes(folded.view(numpy.uint8).reshape(-1, 8).T.tobytes())


def _values(column: bytes) -> list[int]:
    folded = numpy.frombuffer(column, numpy.uint8).reshape(8, -1).T.copy().view("<i8").ravel()
    values: list[int] = ((folded >> 1) ^ -(folded & 1)).tolist()
    return values
