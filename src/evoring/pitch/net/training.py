"""Training and scoring a network on windows of flights."""

from collections.abc import Iterator
from typing import NamedTuple, Protocol

import numpy as np

from evoring.pitch.arrays import Floats, Ints, Mask
from evoring.pitch.data.dataset import WARM_UP, Dataset
from evoring.pitch.net.average import Model
from evoring.pitch.net.network import Network

BATCH = 32
BATCH_ROWS, BATCH_WARM_UP = 32, 6  # half a scoring window: half the numpy calls, and no worse a network
LASSO = 0.1
SHIFT = 3.0
_BYTE_SPREAD = 73.9  # of a random int8, which is far quicker to draw than a normal number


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
    """AdamW on random training windows. The rate falls to zero, so that the last steps add little noise.

    A group lasso on the first layer shrinks all the weights of a feature together, which silences a useless one.
    """
    # Once glibc has freed a block this large, it keeps smaller ones for reuse. Otherwise it gives each step's arrays
    # back to the kernel, and a third of the time goes to page faults.
    np.empty(2**23, np.uint8)
    first, second = np.zeros_like(network.flat), np.zeros_like(network.flat)
    step_sizes, decays = np.full_like(network.flat, recipe.rate), np.full_like(network.flat, recipe.decay)
    network.named(step_sizes)["readout"][:] *= 0.2  # it starts near its optimum, and moves the output directly
    for index in range(len(network.design.layers)):
        network.named(decays)[f"bias_{index}"][:] = 0
    gains = network.design.gains
    for name in {"input_0", "readout"} & network.weights.keys():
        network.named(step_sizes)[name][..., : len(gains)] *= gains
        network.named(decays)[name][..., : len(gains)] /= gains
    for step, batch in zip(range(1, steps + 1), _batches(network, data, recipe, rng), strict=False):
        _, gradient = network.gradient(*batch)
        gradient /= max(1.0, float(np.linalg.norm(gradient)))
        first += 0.1 * (gradient - first)
        second += 0.01 * (gradient**2 - second)
        direction = first / (1 - 0.9**step) / (np.sqrt(second / (1 - 0.99**step)) + 1e-6)
        left = 1 - (step - 1) / steps
        network.flat -= step_sizes * left * (direction + decays * network.flat)
        if network.design.layers:
            weights = network.weights["input_0"]
            sizes = np.sqrt(np.square(weights).mean(axis=(0, 1))) / gains + 1e-9
            weights *= np.maximum(0, 1 - LASSO * recipe.decay * recipe.rate * left / sizes)


def _batches(
    network: Network, data: Dataset, recipe: Recipe, rng: np.random.Generator
) -> Iterator[tuple[Floats, Floats, Mask]]:
    """Features, wanted changes and scored rows, disturbed so that a few flights cannot be learnt by heart.

    In each window some inputs are missing, the motion is larger or smaller than it was, and each level is shifted
    in proportion to how it differs between flights. Then every feature gets white noise.
    """
    inputs, noise = network.design.inputs, recipe.noise
    count = len(inputs)
    droppable = np.array([name != network.task.target for name in inputs])
    shift = SHIFT * noise * droppable * data.spread_between_flights(inputs) / network.scaling[:, 1]
    white = noise / _BYTE_SPREAD / network.design.gains
    while True:
        windows = data.random_windows(BATCH, rng)
        windows[:, 1] = BATCH_WARM_UP
        rows, wanted, scored = data.batch(windows, inputs, BATCH_ROWS)
        seen = network.features(rows)
        if noise:
            gain, centre = np.exp(noise * rng.standard_normal((BATCH, 1), np.float32)), seen[..., :count].mean(axis=0)
            seen *= gain
            wanted *= gain[:, 0]
            seen[..., :count] += centre * (1 - gain) + shift * rng.standard_normal((BATCH, count), np.float32)
        kept = ~droppable | (rng.random((BATCH, count)) >= recipe.dropout)
        seen *= np.tile(kept, 1 + network.design.lags).astype(np.float32)
        if noise:
            seen += np.frombuffer(rng.bytes(seen.size), np.int8).reshape(seen.shape) * white
        yield seen, wanted, scored


def normal_equations(network: Network, data: Dataset, windows: Ints) -> tuple[Floats, Floats]:
    """Means over the windows' rows of the readout's signals times themselves, and times the wanted change."""
    width = len(network.weights["readout"])
    products, count = np.zeros((width + 1, width + 1)), 0
    for rows, wanted, scored in data.batches(windows, network.design.inputs):
        columns = [*network.signals(rows), np.ones_like(wanted)[..., None], wanted[..., None]]
        table = np.concatenate([column[WARM_UP:] for column in columns], axis=2)
        table[~scored[WARM_UP:]] = 0
        table = table.reshape(-1, width + 1)
        products += table.T @ table
        count += int(scored.sum())
    return products[:-1, :-1] / count, products[:-1, -1] / count


def solve_readout(network: Network, equations: tuple[Floats, Floats], ridge: float, keep: float = 0.0) -> None:
    """Ridge regression, averaged with the present readout, which has the weight `keep`."""
    gram, moments = equations
    readout = network.weights["readout"]
    readout[:] = keep * readout + (1 - keep) * np.linalg.solve(gram + ridge * np.eye(len(gram)), moments)


def residuals(model: Model, data: Dataset, windows: Ints) -> tuple[Floats, Floats, int]:
    """The errors of the model and of persistence as [time, window], zero where not scored; and how many are scored."""
    errors, truths, count = [], [], 0
    for rows, wanted, scored in data.batches(windows, model.inputs):
        truths.append(scored * wanted.astype(np.float64) * data.task.change_spread)
        errors.append(scored * model.change(rows).astype(np.float64) * model.task.change_spread - truths[-1])
        count += int(scored.sum())
    return np.concatenate(errors, axis=1), np.concatenate(truths, axis=1), count


def score(model: Model, data: Dataset, windows: Ints) -> Errors:
    errors, truths, count = residuals(model, data, windows)
    ours, persistence = (errors**2).sum(axis=0), (truths**2).sum(axis=0)  # by window
    scatter = np.linalg.norm(ours - persistence * ours.sum() / persistence.sum()) / persistence.sum()
    return Errors(float(ours.sum() / count), float(persistence.sum() / count), float(scatter))
