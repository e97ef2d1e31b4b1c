"""The structure that evolves, and the operators that make and vary it."""

from collections.abc import Callable, Sequence
from random import Random
from typing import Annotated

import msgspec
from msgspec import Meta
from msgspec.structs import replace

from evoring.model.candidate import Infeasible, Structure, canonical
from evoring.model.errors import InvalidInput
from evoring.pitch.net.cells import CELLS, CellName
from evoring.pitch.net.design import MAX_INPUTS, MAX_LAGS, MAX_LAYERS, MAX_UNITS, Design, Layer
from evoring.pitch.net.inherit import PROBE_BIASES
from evoring.pitch.options import hint

MAX_BRED_WEIGHTS = 8000  # a submitted structure may have more
RATES = (0.004, 0.008, 0.016)  # at a lower one, children differ so little that selection fits the validation flights
RIDGES = (0.0003, 0.001, 0.003, 0.01, 0.03, 0.1, 0.3, 1.0, 3.0)
DROPOUTS = (0.0, 0.1, 0.2, 0.4)
DECAYS = (0.02, 0.1, 0.2, 0.4, 1.0, 2.0)
NOISES = (0.0, 0.03, 0.1, 0.25, 0.4)
FIRST_EFFORT_S = 0.02
PROMOTION = 4  # a child may train this many times as long as its parent
RESTARTS = 0.3  # of the children of fully trained parents
_WIDE_INPUTS, _LEAST_WIDENING = 16, 3
_CLIP = 8.0
_FEW_WEIGHTS = 20  # where a search for a front begins
_SIZES = (16, 24, 32, 32)
_CELLS: tuple[CellName, ...] = ("lstm", "lstm", "lstm", "lstm", "gru", "elman")


class Genome(Design, frozen=True):
    """A design and how to train it. With the weights of `parent`, it determines the result."""

    rate: Annotated[float, Meta(gt=0, le=0.1)] = 0.008
    ridge: Annotated[float, Meta(ge=1e-5, le=100)] = 0.01
    dropout: Annotated[float, Meta(ge=0, lt=1)] = 0.1
    seed: Annotated[int, Meta(ge=0, le=2**53)] = 0
    parent: str | None = None
    decay: Annotated[float, Meta(ge=0, le=5)] = 1.0
    noise: Annotated[float, Meta(ge=0, le=2)] = 0.0
    effort_s: Annotated[float, Meta(gt=0)] | None = None  # see Effort
    founder: int | None = None  # the seed of the random structure whose weights it descends from


class Breeder:
    def __init__(
        self, channels: Sequence[str], target: str, most_effort_s: float, max_weights: int | None = None
    ) -> None:
        self._max_weights = max_weights
        self.seeks_every_size = False
        self._most_effort_s = most_effort_s
        self._channels = channels
        self._target = target
        self._mutations: dict[Callable[[Genome, Random], Genome], float] = {
            _train_on: 1,
            self._add_inputs: 2,
            self._drop_inputs: 3,
            _change_lags: 1,
            _resize_layer: 1,
            _change_cell: 0.3,
            _add_or_drop_layer: 0.2,
            _change_rate: 0.5,
            _change_ridge: 0.3,
            _change_dropout: 1,
            _change_decay: 1,
            _change_noise: 1,
        }

    def parse(self, structure: Structure) -> Genome:
        genome = _convert(structure)
        for name in genome.inputs:
            if name not in self._channels:
                raise InvalidInput(f"the flights have no usable channel {name!r}{hint(name, self._channels)}")
        if len(set(genome.inputs)) < len(genome.inputs):
            raise InvalidInput("the structure names an input twice")
        if self._target not in genome.inputs:
            raise InvalidInput(f"the structure's inputs must include the target, {self._target!r}")
        if self._max_weights and genome.weight_count > self._max_weights:
            raise Infeasible(f"the network has {genome.weight_count:,} weights; max_weights is {self._max_weights:,}")
        return genome

    def random(self, rng: Random) -> Genome:
        while True:
            count = rng.randint(min(4, len(self._channels)), min(16, len(self._channels)))
            layers = tuple(_random_layer(rng) for _ in range(rng.choice((1,) * 7 + (2,))))
            inputs = self._ordered(rng.sample(self._channels, count))
            seed = rng.getrandbits(32)
            genome = Genome(
                inputs,
                rng.randint(1, 3),
                layers,
                _CLIP,
                ridge=rng.choice(RIDGES[2:]),
                dropout=rng.choice(DROPOUTS[1:3]),
                seed=seed,
                decay=rng.choice(DECAYS[2:5]),
                noise=rng.choice(NOISES[2:4]),
                effort_s=FIRST_EFFORT_S,
                founder=seed,
            )
            if self.seeks_every_size and rng.random() < 0.5:
                share = (_FEW_WEIGHTS / genome.weight_count) ** rng.random()
                genome = self._shrunk(genome, share * genome.weight_count, rng)
            if genome.weight_count <= MAX_BRED_WEIGHTS:
                return self._shrunk(genome, self._max_weights, rng)

    def breed(self, parent_id: str, structure: Structure, mate: Structure, rng: Random) -> Genome:
        """A variation of one parent, whose weights it will inherit. The mate lends only its choice of inputs.

        Being chosen as a parent is a promotion, as in successive halving: the child trains longer. Once that is
        at its limit, some children keep the design and start from random weights, so that independent lineages go on.
        """
        parent = _convert(structure)
        effort_s = parent.effort_s and min(self._most_effort_s, PROMOTION * parent.effort_s)
        parent = replace(parent, inputs=self._ordered(parent.inputs))  # a seed may come from other flights
        while True:
            child = self._cross(parent, _convert(mate), rng) if rng.random() < 0.2 else parent
            for mutate in rng.choices(list(self._mutations), list(self._mutations.values()), k=rng.choice((1, 1, 2))):
                child = mutate(child, rng)
            child = self._shrunk(_with_room_for_probes(child, parent), self._max_weights, rng)
            if child.weight_count <= max(MAX_BRED_WEIGHTS, parent.weight_count):
                child = replace(child, parent=parent_id, seed=rng.getrandbits(32), effort_s=effort_s)
                if (parent.effort_s or 0) >= self._most_effort_s and rng.random() < RESTARTS:
                    return replace(child, parent=None, founder=child.seed, rate=RATES[1])
                return child

    def widened(self, genome: Genome, inputs: Sequence[str], rng: Random) -> Genome:
        """A fresh start on these inputs and on random others, which bring them to half of the channels or to 16."""
        unused = [name for name in self._channels if name not in inputs]
        count = max(_LEAST_WIDENING, min(_WIDE_INPUTS, len(self._channels) // 2) - len(inputs))
        inputs = self._ordered([*inputs, *rng.sample(unused, min(count, len(unused)))])
        return replace(genome, inputs=inputs, parent=None, seed=rng.getrandbits(32))

    def _shrunk(self, genome: Genome, most_weights: float | None, rng: Random) -> Genome:
        """Takes away units, and less often inputs and lags, until it fits."""
        while most_weights and genome.weight_count > most_weights:
            (cut,) = rng.choices((_drop_units, self._drop_inputs, _drop_a_lag), (8, 3, 1))
            genome = cut(genome, rng)
        return genome

    def _cross(self, genome: Genome, mate: Genome, rng: Random) -> Genome:
        swapped = {name for name in self._channels if rng.random() < 0.3}
        inputs = (set(genome.inputs) - swapped) | (set(mate.inputs) & swapped)
        return replace(genome, inputs=self._ordered(sorted(inputs)))

    def _add_inputs(self, genome: Genome, rng: Random) -> Genome:
        unused = [name for name in self._channels if name not in genome.inputs]
        return replace(genome, inputs=self._ordered([*genome.inputs, *_a_few(unused, rng)]))

    def _drop_inputs(self, genome: Genome, rng: Random) -> Genome:
        dropped = _a_few(genome.inputs, rng)
        return replace(genome, inputs=self._ordered([name for name in genome.inputs if name not in dropped]))

    def _ordered(self, names: Sequence[str]) -> tuple[str, ...]:
        """The target, which every network reads, then the others in the flights' order."""
        others = [name for name in self._channels if name in names and name != self._target]
        return (self._target, *others)[:MAX_INPUTS]


def _convert(structure: Structure) -> Genome:
    try:
        return msgspec.json.decode(canonical(structure), type=Genome)  # 2.0 is 2, as in the id
    except msgspec.ValidationError as error:
        example = '{"inputs": ["Pitch"], "lags": 2, "layers": [{"cell": "gru", "size": 16}]}'
        raise InvalidInput(f"not a pitch network: {error}. The smallest looks like {example}") from None


def _a_few(names: Sequence[str], rng: Random) -> list[str]:
    return rng.sample(names, min(len(names), rng.choice((1, 1, 2, 3))))


def _random_layer(rng: Random) -> Layer:
    return Layer(rng.choice(_CELLS), rng.choice(_SIZES))


def _with_room_for_probes(child: Genome, parent: Genome) -> Genome:
    growth = len(PROBE_BIASES) * len(set(child.inputs) - set(parent.inputs))
    first = [replace(layer, size=min(MAX_UNITS, layer.size + growth)) for layer in child.layers[:1]]
    return replace(child, layers=(*first, *child.layers[1:]))


def _train_on(genome: Genome, rng: Random) -> Genome:
    return genome


def _change_lags(genome: Genome, rng: Random) -> Genome:
    return replace(genome, lags=min(MAX_LAGS, max(0, genome.lags + rng.choice((-1, 1)))))


def _drop_a_lag(genome: Genome, rng: Random) -> Genome:
    return replace(genome, lags=max(0, genome.lags - 1)) if genome.lags > 1 or len(genome.inputs) == 1 else genome


def _drop_units(genome: Genome, rng: Random) -> Genome:
    layers = _with_one_layer(genome, rng, lambda old: replace(old, size=old.size * 7 // 8)).layers
    return replace(genome, layers=tuple(each for each in layers if each.size))


def _resize_layer(genome: Genome, rng: Random) -> Genome:
    def resized(old: Layer) -> Layer:
        growth = rng.choice((-old.size // 2, -2, 2, 4))  # probes make layers grow; halving leads back from the limit
        return replace(old, size=min(MAX_UNITS, max(2, old.size + growth)))

    return _with_one_layer(genome, rng, resized)


def _change_cell(genome: Genome, rng: Random) -> Genome:
    return _with_one_layer(genome, rng, lambda old: replace(old, cell=rng.choice([c for c in CELLS if c != old.cell])))


def _with_one_layer(genome: Genome, rng: Random, change: Callable[[Layer], Layer]) -> Genome:
    chosen = rng.randrange(max(1, len(genome.layers)))
    return replace(genome, layers=tuple(change(old) if at == chosen else old for at, old in enumerate(genome.layers)))


def _add_or_drop_layer(genome: Genome, rng: Random) -> Genome:
    if len(genome.layers) < rng.randint(2, MAX_LAYERS):
        return replace(genome, layers=(*genome.layers, _random_layer(rng)))
    return replace(genome, layers=genome.layers[:-1])


def _change_rate(genome: Genome, rng: Random) -> Genome:
    return replace(genome, rate=_neighbour(RATES, genome.rate, rng))


def _change_ridge(genome: Genome, rng: Random) -> Genome:
    return replace(genome, ridge=_neighbour(RIDGES, genome.ridge, rng))


def _change_dropout(genome: Genome, rng: Random) -> Genome:
    return replace(genome, dropout=_neighbour(DROPOUTS, genome.dropout, rng))


def _change_decay(genome: Genome, rng: Random) -> Genome:
    return replace(genome, decay=_neighbour(DECAYS, genome.decay, rng))


def _change_noise(genome: Genome, rng: Random) -> Genome:
    return replace(genome, noise=_neighbour(NOISES, genome.noise, rng))


def _neighbour(ladder: Sequence[float], value: float, rng: Random) -> float:
    below, above = [rung for rung in ladder if rung < value], [rung for rung in ladder if rung > value]
    return rng.choice(below[-1:] + above[:1])
