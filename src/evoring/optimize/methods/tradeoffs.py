"""Breeds for a Pareto front, for a grid of niches, and under graded constraints.

For a front, many trial points are made from the members that nothing dominates. A model of each objective predicts
them, and the one that would add the most hypervolume is evaluated. For niches, a child is a step from one elite along
the line to another. See journal/breeding-from-fronts.md.
"""

from collections.abc import Sequence

import numpy as np
from numpy.random import Generator
from numpy.typing import NDArray

from evoring.model.candidate import Candidate
from evoring.optimize.methods import surrogate
from evoring.optimize.methods.operators import Operators, _Features, _keys
from evoring.optimize.methods.surrogate import LEAST_SPREAD, Array, Kernel

TRIALS = 32  # of each kind, in a round
ROUNDS = 3
DIRECTIONS = 96  # along which the hypervolume is sampled
MARGIN = 0.5  # of the front's extent, between its worst values and the reference point
MUTANT_SHARE = 0.1
UNSCREENED_SHARE = 0.3  # of the rest, as a model can mislead
FEW_TRIALS = 8  # that go on to the next round
GOOD_ERROR = 0.25  # a model that is better steers further rounds
CLIPPED_SHARE = 0.5


def losses_of(members: Sequence[Candidate]) -> Array:
    """Of members in their order of merit, which also tells the direction. Violations go on above the feasible."""
    losses = np.array([each.fitness for each in members if not each.violation] or [0.0])
    losses *= 1 if losses[0] <= losses[-1] else -1
    if not members[-1].violation:
        return losses
    violations = np.array([each.violation for each in members if each.violation])
    penalties = losses[-1] + (np.ptp(losses) or 1.0) * violations / np.median(violations)
    return np.append(losses, penalties)[-len(members) :]


class TradeOffs(Operators):
    def for_front(self, members: Array, losses: Array, violations: Array, rng: Generator) -> Array:
        """`losses` has a column for each objective. Some member is feasible."""
        losses = losses / (np.abs(losses).max(0) + 1e-300)
        feasible = np.flatnonzero(violations == 0)
        leading = feasible[_undominated(losses[feasible])]
        donors = self._filled(members, rng)
        volume = _Volume(losses[leading], np.ptp(losses, axis=0), rng)
        starts = donors[leading[volume.furthest]]
        if rng.random() < MUTANT_SHARE:
            return self._mutant(rng.choice(starts), rng)
        known = set(_keys(members))

        def new_trials(starts: Array) -> Array:
            trials = self._varied(starts, donors, rng)
            return trials[[key not in known for key in _keys(self._masked(trials))]]

        if not len(trials := new_trials(starts)):
            return self._mutant(rng.choice(starts), rng)
        if rng.random() < UNSCREENED_SHARE:
            return trials[:1].ravel()
        features = _Features(members, self._unordered)
        model = _Model(features(members), np.column_stack([losses, violations / (violations.max() or 1.0)]))
        allowed = np.quantile(model.fitted[feasible, -1], 0.9) if violations.any() else np.inf
        for left in reversed(range(ROUNDS if model.error < GOOD_ERROR else 1)):
            predicted = model.predict(features(self._masked(trials)))
            order = np.lexsort((-volume.gains(predicted[:, :-1]), np.maximum(predicted[:, -1], allowed)))
            trials = trials[order[:FEW_TRIALS]]
            trials = np.vstack([trials, new_trials(trials)]) if left else trials
        return trials[:1].ravel()

    def for_niches(self, pair: Array, rng: Generator) -> Array:
        """The iso+line operator, with a step of any size."""
        start, other = rng.permutation(self._filled(pair, rng))
        if rng.random() < MUTANT_SHARE:
            return self._mutant(start, rng)
        noise = 10 ** rng.uniform(-3, -1) * rng.standard_normal(len(start))
        stepped = start + noise + 0.3 * rng.standard_normal() * (other - start)
        mixed = np.where(rng.random(len(start)) < 0.3, other, start)
        child = self._snapped(np.where(self._unordered, mixed, stepped)[None])
        return self._mutant(start, rng) if _keys(self._masked(child))[0] in _keys(pair) else child.ravel()

    def _varied(self, starts: Array, donors: Array, rng: Generator) -> Array:
        """Equally many of four kinds, shuffled: differential steps, crossovers, mutations, and moves to the centre."""
        shape, axes = (TRIALS, donors.shape[1]), donors.shape[1]
        start = starts[rng.integers(len(starts), size=(4, TRIALS))]
        one, other, mate = donors[(len(donors) * rng.random((3, TRIALS)) ** 2).astype(int)]
        moved = np.stack(
            [
                start[0] + rng.uniform(0.2, 1, (TRIALS, 1)) * (one - other),
                mate + 0.1 * rng.standard_normal(shape) * (mate - start[1]),
                start[2] + 10 ** rng.uniform(-2, -0.3, (TRIALS, 1)) * rng.standard_normal(shape),
                starts.mean(0) + 0.5 * rng.random((TRIALS, 1)) * donors.std(0) * rng.standard_normal(shape),
            ]
        )
        moved[:, :, self._unordered] = np.stack([one, mate, rng.random(shape), other])[:, :, self._unordered]
        rates = rng.random((4, TRIALS, 1)) * np.array([1.3, 0.6, 2 / axes, 1])[:, None, None]
        draws = rng.random(moved.shape)
        trials = np.where(draws <= np.maximum(rates, draws.min(2, keepdims=True)), moved, start).reshape(-1, axes)
        # A trade-off often ends at a bound, which a reflected step never reaches.
        trials = np.where(rng.random((len(trials), 1)) < CLIPPED_SHARE, trials.clip(0, 1), trials)
        return self._snapped(rng.permutation(trials))


class _Model:
    """As `surrogate.fit`, for several columns at once. Each gets the kernel that predicts it best."""

    def __init__(self, members: Array, values: Array) -> None:
        self._mean, self._spread = values.mean(0), values.std(0) + 1e-300
        targets = (values - self._mean) / self._spread
        self._kernels = [*surrogate.kernels_for(members), _rough(members), _selective(members, targets)]
        nugget = surrogate.NUGGET * np.eye(len(members))
        inverses = np.linalg.inv([kernel(members) + nugget for kernel in self._kernels])
        self._weights = inverses @ targets
        misses = self._weights / np.diagonal(inverses, axis1=1, axis2=2)[:, :, None]
        errors = np.abs(misses).mean(1)
        self._chosen = errors.argmin(0) == np.arange(len(errors))[:, None]  # by kernel and column
        self.error = float(errors.min(0)[:-1].max())
        self.fitted = values - self._spread * (misses * self._chosen[:, None]).sum(0)  # each without itself

    def predict(self, points: Array) -> Array:
        parts = zip(self._kernels, self._weights, self._chosen, strict=True)
        standard = sum(kernel(points) @ weights * chosen for kernel, weights, chosen in parts if chosen.any())
        return np.asarray(self._mean + self._spread * standard)


def _rough(members: Array) -> Kernel:
    """It expects the mean far from the members, where the polynomial kernels promise too much."""
    scale = 1 / (np.sqrt(members.var(0).sum()) + LEAST_SPREAD)
    return lambda points: 1 + np.exp(-_distances(points, members, scale) / 3)


def _selective(members: Array, targets: Array) -> Kernel:
    """Each axis counts by its effect in a ridge regression on the axes and their squares."""
    spread = members.std(0) + LEAST_SPREAD
    scaled = (members - members.mean(0)) / spread
    terms = np.hstack([scaled, 0.7 * (scaled**2 - 1)])
    effects = np.linalg.solve(terms.T @ terms + 0.1 * len(members) * np.eye(terms.shape[1]), terms.T @ targets)
    weights = np.sqrt((effects**2).sum(1).reshape(2, -1).sum(0)) + 1e-9

    def kernel(points: Array) -> Array:
        distances = _distances(points, members, weights / np.linalg.norm(weights) / spread)
        return 1 + (1 + distances) * np.exp(-distances)

    return kernel


def _distances(points: Array, members: Array, scale: Array) -> Array:
    new, known = (points - members[0]) * scale, (members - members[0]) * scale
    return np.asarray(np.sqrt(np.maximum((new**2).sum(1)[:, None] + (known**2).sum(1) - 2 * new @ known.T, 0)))


class _Volume:
    """The hypervolume of a front is the mean, over directions, of a power of how far it reaches from the reference."""

    def __init__(self, front: Array, spread: Array, rng: Generator) -> None:
        self._scale = np.maximum(np.ptp(front, axis=0), 0.1 * spread) + 1e-300
        self._reference = front.max(0) + MARGIN * self._scale
        directions = np.abs(rng.standard_normal((front.shape[1], 1, DIRECTIONS)))
        self._directions = directions / np.linalg.norm(directions, axis=0)
        reach = self._reach(front)
        self._reached, self.furthest = reach.max(0), reach.argmax(0)

    def gains(self, points: Array) -> Array:
        """How much each point would add to the front. One that adds nothing gets its shortfall, as a negative gain."""
        beyond = self._reach(points) - self._reached
        return np.asarray(np.maximum(beyond, 0).sum(1) + np.minimum(beyond.max(1), 0))

    def _reach(self, points: Array) -> Array:
        lengths = (((self._reference - points) / self._scale).T[:, :, None] / self._directions).min(0)
        return np.asarray(np.maximum(lengths, 0) ** len(self._scale))


def _undominated(losses: Array) -> NDArray[np.bool_]:
    no_worse = np.all([column[:, None] <= column for column in losses.T], axis=0)
    return np.asarray(~(no_worse & ~no_worse.T).any(0))
