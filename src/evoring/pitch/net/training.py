"""Training and scoring a network on windows of flights."""

from typing import NamedTuple

import numpy as np

from evoring.pitch.arrays import Floats, Ints
from evoring.pitch.data.dataset import WARM_UP, Dataset
from evoring.pitch.net.network import Network

BATCH = 16
DECAY = 1.0


class Errors(NamedTuple):
    """Mean squared errors over the same rows, in the target's units squared."""

    model: float
    persistence: float
    standard_error: float = 0.0  # of `skill`, from how it varies between windows

    @property
    def skill(self) -> float:
        """The share of the persistence forecast's error that the model removes."""
        return 1 - self.model / self.persistence


def descend(network: Network, data: Dataset, steps: int, rate: float, dropout: float, rng: np.random.Generator) -> None:
    """AdamW on random training windows. The rate falls to zero, so that the last steps add little noise.

    In each window a share `dropout` of the inputs is missing, so that the network leans on no one sensor.
    """
    droppable = np.array([name != network.task.target for name in network.design.inputs])
    first, second = np.zeros_like(network.flat), np.zeros_like(network.flat)
    step_sizes = np.full_like(network.flat, rate)
    network.named(step_sizes)["readout"][:] *= 0.2  # it starts near its optimum, and moves the output directly
    for step in range(1, steps + 1):
        rows, wanted, scored = data.batch(data.random_windows(BATCH, rng), network.design.inputs)
        rows[:, droppable & (rng.random(rows.shape[1:]) < dropout)] = np.nan
        _, gradient = network.gradient(rows, wanted, scored)
        gradient /= max(1.0, float(np.linalg.norm(gradient)))
        first += 0.1 * (gradient - first)
        second += 0.01 * (gradient**2 - second)
        direction = first / (1 - 0.9**step) / (np.sqrt(second / (1 - 0.99**step)) + 1e-6)
        network.flat -= step_sizes * (1 - (step - 1) / steps) * (direction + DECAY * network.flat)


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


def score(network: Network, data: Dataset, windows: Ints) -> Errors:
    parts = []
    for rows, wanted, scored in data.batches(windows, network.design.inputs):
        truth = wanted.astype(np.float64) * data.task.change_spread
        error = network.change(rows).astype(np.float64) * network.task.change_spread - truth
        parts.append(np.stack([(scored * values).sum(axis=0) for values in (error**2, truth**2, 1)]))
    model, persistence, rows_scored = np.concatenate(parts, axis=1)  # sums, by window
    scatter = np.linalg.norm(model - persistence * model.sum() / persistence.sum()) / persistence.sum()
    return Errors(float(model.sum() / rows_scored.sum()), float(persistence.sum() / rows_scored.sum()), float(scatter))
