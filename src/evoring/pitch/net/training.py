"""Training and scoring a network on windows of flights."""

from typing import NamedTuple, Protocol

import numpy as np

from evoring.pitch.angles import wrapped
from evoring.pitch.arrays import Floats, Ints
from evoring.pitch.data.dataset import WINDOW, Dataset
from evoring.pitch.kernel import calls
from evoring.pitch.net.average import Model
from evoring.pitch.net.network import Network

BATCH_ROWS, BATCH_WARM_UP = 32, 6  # half a scoring window: half the work, and no worse a network
# The loss is the squared error up to this, and linear beyond: a few jolts hold most of a real flight's squared error,
# and a network must not learn them by heart.
HUBER = 4.0
LASSO = 0.1
SHIFT = 3.0


class Errors(NamedTuple):
    """Mean squared errors over the same rows, in the target's units squared."""

    model: float
    persistence: float
    standard_error: float = 0.0  # of `skill`, from how it varies between windows

    @property
    def skill(self) -> float:
        """The share of the persistence forecast's error that the model removes."""
        return 1 - self.model / self.persistence


class Recipe(Protocol):
    """How a network is trained. src/evoring/pitch/README.md describes each."""

    @property
    def rate(self) -> float: ...
    @property
    def decay(self) -> float: ...
    @property
    def dropout(self) -> float: ...
    @property
    def noise(self) -> float: ...


def descend(network: Network, data: Dataset, steps: int, recipe: Recipe, rng: np.random.Generator) -> None:
    given = *network.for_kernel(data.rows, data.channels), target(data)
    network.flat[:] = calls.descend(*given, lesson(network, data, steps, recipe, rng))


def lesson(network: Network, data: Dataset, steps: int, recipe: Recipe, rng: np.random.Generator) -> calls.Lesson:
    """AdamW on random training windows. The rate falls to zero, so that the last steps add little noise.

    A group lasso on the first layer shrinks all the weights of a feature together, which silences a useless one.

    The windows are disturbed, so that a few flights cannot be learnt by heart. In each, some inputs are missing, the
    motion is larger or smaller than it was, and each level is shifted in proportion to how it differs between flights.
    Then every feature gets white noise.
    """
    rates, decays = np.full_like(network.flat, recipe.rate), np.full_like(network.flat, recipe.decay)
    named_rates, named_decays, gains = network.named(rates), network.named(decays), network.design.gains
    named_rates["readout"] *= 0.2  # it starts near its optimum, and moves the output directly
    for index in range(len(network.design.layers)):
        named_decays[f"bias_{index}"][:] = 0
    for name in {"input_0", "readout"} & network.weights.keys():
        named_rates[name][..., : len(gains)] *= gains
        named_decays[name][..., : len(gains)] /= gains
    droppable = np.array([name != network.task.target for name in network.inputs], np.float32)
    return calls.Lesson(
        steps=steps,
        times=BATCH_ROWS,
        warm_up=BATCH_WARM_UP,
        seed=int(rng.integers(2**63)),
        firsts=data.firsts,
        counts=data.offsets[1:],
        gain=recipe.noise,
        shifts=SHIFT * recipe.noise * droppable * data.spread_between_flights(network.inputs) / network.scaling[:, 1],
        dropouts=recipe.dropout * droppable,
        white=recipe.noise / gains,
        huber=HUBER,
        rates=rates,
        decays=decays,
        lassos=LASSO * recipe.decay * recipe.rate * gains,
    )


def target(data: Dataset) -> calls.Target:
    task = data.task
    return calls.Target(data.channels.index(task.target), task.horizon, task.change_spread, task.period or 0.0)


def normal_equations(network: Network, data: Dataset, windows: Ints) -> Floats:
    """Means over the windows' rows of the readout's signals times themselves, and last times the wanted change."""
    sums = calls.gather(*network.for_kernel(data.rows, data.channels), target(data), windows, WINDOW)
    return np.asarray(sums / sums[-1, -2])  # the bias times itself counts the rows


def solve_readout(network: Network, equations: Floats, ridge: float, keep: float = 0.0) -> None:
    """Ridge regression, averaged with the present readout, which has the weight `keep`."""
    readout = network.weights["readout"]
    readout[:] = keep * readout + (1 - keep) * calls.solve(equations + ridge * np.eye(*equations.shape))


def residuals(model: Model, data: Dataset, windows: Ints, goes_round: bool = True) -> tuple[Floats, Floats, int]:
    """The errors of the model and of persistence as [time, window], zero where not scored; and how many are scored."""
    wanted, scored = data.changes(windows)
    truths = scored * wanted.astype(np.float64) * data.task.change_spread
    predicted = model.change_at(data.rows, data.channels, windows[:, 0], WINDOW)
    errors = scored * predicted.astype(np.float64) * model.task.change_spread - truths
    return wrapped(errors, data.task.period) if goes_round else errors, truths, int(scored.sum())


def score(model: Model, data: Dataset, windows: Ints, goes_round: bool = True) -> Errors:
    errors, truths, count = residuals(model, data, windows, goes_round)
    ours, persistence = (errors**2).sum(axis=0), (truths**2).sum(axis=0)  # by window
    scatter = np.sqrt(np.square(ours - persistence * ours.sum() / persistence.sum()).sum()) / persistence.sum()
    return Errors(float(ours.sum() / count), float(persistence.sum() / count), float(scatter))
