"""Breeds a point of the unit cube from an island's best: differential evolution, screened by a surrogate model.

Many trial points are made, and a model of the members picks the one to evaluate; the better it predicts them, the more
say it has. Steps are multiples of the members' differences, so they shrink as the island converges and turn to follow
its valley. Nothing is remembered between calls, so a restart or another evaluator needs no state beyond the island.
"""

import math
from collections.abc import Sequence

import numpy as np
from numpy.random import Generator
from numpy.typing import NDArray

from evoring.optimize.methods import bayesian, surrogate
from evoring.optimize.methods.surrogate import Array
from evoring.optimize.spaces.encoding import Axis

TRIALS = 32  # of each kind, in a round
TOP_SHARE = 0.3  # of the members, which steps lead towards
MUTANT_SHARE = 0.1  # of the children
UNSCREENED_SHARE = 0.15  # of the rest, as a model can mislead
POOR_ERROR = 0.5  # a model that is worse chooses among only a few trials
FEW_TRIALS = 8
GOOD_ERROR = 0.15  # one that is better steers further rounds of trials
ROUNDS = 3
DIGITS = 12  # points that agree to so many are the same


class Operators:
    def __init__(self, axes: Sequence[Axis]) -> None:
        self._levels = np.array([axis.levels for axis in axes], dtype=float)
        self._discrete = np.flatnonzero(self._levels)
        self._unordered = np.array([not axis.ordered for axis in axes])
        self._conditions = [(at, axis.used_if) for at, axis in enumerate(axes) if axis.used_if]

    def breed(self, members: Array, losses: Array, rng: Generator) -> Array:
        """`members` has a point in each row, the least loss first, and NaN on the axes that a member does not use."""
        donors = self._filled(members, rng)
        known = set(_keys(members))
        trials = None if rng.random() < MUTANT_SHARE else self._trials(donors, rng)
        # The second case grows common as the island converges, and then its differences lead nowhere.
        if trials is None or _keys(self._masked(trials[:1]))[0] in known:
            return self._mutant(donors[int(len(donors) * rng.random() ** 8)], rng)
        if rng.random() < UNSCREENED_SHARE or losses[0] == losses[-1]:
            return trials[:1].ravel()
        features = _Features(members, self._unordered)
        model = surrogate.fit(features(members), losses)

        def ranked(points: Array) -> Array:
            used = self._masked(points)
            is_known = np.array([key in known for key in _keys(used)])
            return points[np.lexsort((model.predict(features(used)), is_known))]

        trials = ranked(trials[:FEW_TRIALS] if model.error > POOR_ERROR else trials)
        for _ in range(ROUNDS if model.error < GOOD_ERROR else 0):
            trials = ranked(np.vstack([trials[:TRIALS], self._trials(trials[:TRIALS], rng)]))
        return trials[:1].ravel()

    def brood(self, members: Array, rng: Generator) -> Array:
        """Many children at once, without the model. Each takes a hundredth of the time."""
        donors, known = self._filled(members, rng), set(_keys(members))
        trials = self._trials(donors, rng)
        is_known = np.array([key in known for key in _keys(self._masked(trials))])
        rows = np.flatnonzero(is_known | (rng.random(len(trials)) < MUTANT_SHARE))
        mutants = donors[(len(donors) * rng.random(len(rows)) ** 8).astype(int)]
        axes = (rng.random(mutants.shape) * ~np.isnan(self._masked(mutants))).argmax(1)
        least = 1 / np.where(self._levels[axes], self._levels[axes], np.inf)
        steps = np.maximum(10 ** rng.uniform(-3, -0.7, len(rows)), least) * rng.choice((-1, 1), len(rows))
        is_anew, moved = self._unordered[axes] | (rng.random(len(rows)) < 0.5), (np.arange(len(rows)), axes)
        mutants[moved] = np.where(is_anew, rng.random(len(rows)), mutants[moved] + steps)
        trials[rows] = self._snapped(mutants)
        return trials

    def choose(self, points: Array, losses: Array, rng: Generator) -> Array:
        """As `breed`, by Bayesian optimization, which takes ten times as long and needs fewer evaluations."""
        if len(self._levels) <= bayesian.MOST_AXES and losses[0] != losses[-1]:
            known = set(_keys(points))
            trials = bayesian.ranked_trials(points, losses, self._unordered, self._as_used, rng)
            for trial, key in zip(self._snapped(trials), _keys(self._as_used(trials)), strict=True):
                if key not in known:
                    return np.asarray(trial)
        return self.breed(points, losses, rng)

    def _as_used(self, points: Array) -> Array:
        return self._masked(self._snapped(points))

    def _filled(self, members: Array, rng: Generator) -> Array:
        """An unused axis takes the value of a random member that uses it, or a random one."""
        if not np.isnan(members).any():
            return members
        for spare in (rng.permuted(members, axis=0), rng.random(members.shape)):
            members = np.where(np.isnan(members), spare, members)
        return members

    def _mutant(self, point: Array, rng: Generator) -> Array:
        """Moves one axis by a step of any size, which brings back what the whole island has lost."""
        child, axis = point.copy(), rng.choice(np.flatnonzero(~np.isnan(self._masked(point[None])[0])))
        step = max(10 ** rng.uniform(-3, -0.7), 1 / (self._levels[axis] or np.inf)) * rng.choice((-1, 1))
        child[axis] = rng.random() if self._unordered[axis] or rng.random() < 0.5 else child[axis] + step
        return self._snapped(child[None]).ravel()

    def _trials(self, donors: Array, rng: Generator) -> Array:
        """Equally many of three kinds, shuffled."""
        size, axes = donors.shape
        top = math.ceil(TOP_SHARE * size)

        # A call of numpy costs more than its arithmetic here, so the draws are made together.
        among = np.array([[axes], [size // 2 + 1], [top], [top], *[[size]] * 6])
        ranks = (rng.random((len(among), TRIALS)) * among).astype(int)
        crossing, (start, best, kept, *others) = ranks[0], donors[ranks[1:]]
        step, rate, coin, lead = rng.random((4, TRIALS, 1))
        scale = 0.2 + 0.8 * step

        pulled = start + scale * (best - start + others[0] - others[1])  # current-to-pbest moves along every axis

        crosses = rng.random((TRIALS, axes)) < rate**2  # binomial crossover often moves along few
        crosses[np.arange(TRIALS), crossing] = True
        mutant = np.where(coin < 0.5, others[2], kept) + scale * (others[3] - others[4])
        crossed = np.where(crosses, np.where(self._unordered, others[5], mutant), kept)

        mean, centre = donors.mean(0), donors[:top].mean(0)  # a Gaussian of the members' shape, ahead of the best
        offsets = (donors - mean) / math.sqrt(size)
        noise = rng.standard_normal((TRIALS, size)) @ offsets
        noise += 0.3 * rng.standard_normal((TRIALS, axes)) * np.sqrt((offsets**2).sum(0))
        sampled = centre + 2 * lead * (centre - mean) + 1.3 * scale * noise

        pulled, sampled = np.where(self._unordered, start, pulled), np.where(self._unordered, kept, sampled)
        return self._snapped(np.concatenate([pulled, crossed, sampled])[rng.permutation(3 * TRIALS)])

    def _snapped(self, points: Array) -> Array:
        """Into the cube, and onto the levels of discrete axes."""
        points = np.clip(np.where(points < 0, -points / 2, np.where(points > 1, 1.5 - points / 2, points)), 0, 1)
        levels = self._levels[self._discrete]
        level = np.minimum(np.floor(points[:, self._discrete] * levels), levels - 1)
        points[:, self._discrete] = (level + 0.5) / levels
        return points

    def _masked(self, points: Array) -> Array:
        """With NaN on the axes that each point does not use."""
        points = points.copy()
        for axis, (other, first, last) in self._conditions:
            level = np.floor(points[:, other] * self._levels[other])
            points[~((first <= level) & (level <= last)), axis] = np.nan
        return points


def _keys(points: Array) -> list[bytes]:
    """Equal for points that are the same."""
    rounded = np.ascontiguousarray(points.round(DIGITS))
    return list(rounded.view(f"V{rounded.itemsize * rounded.shape[1]}").ravel().tolist())


class _Features:
    """What the model sees: the axes on which members differ, with a column for each option of a choice."""

    def __init__(self, members: Array, unordered: NDArray[np.bool_]) -> None:
        used = ~np.isnan(members)
        self._means = np.nansum(members, 0) / np.maximum(used.sum(0), 1)
        varies = np.ptp(np.where(used, members, self._means), axis=0) > 0
        varies[np.argmax(used[0])] = True  # so that there is a column
        self._numbers = np.flatnonzero(varies & ~unordered)
        choices = np.flatnonzero(varies & unordered)
        options = [(axis, value) for axis in choices for value in sorted(set(members[used[:, axis], axis]))]
        self._choices = np.array([axis for axis, _ in options], dtype=int)
        self._options = np.array([value for _, value in options])

    def __call__(self, points: Array) -> Array:
        numbers = np.where(np.isnan(points), self._means, points)[:, self._numbers]
        return np.hstack([numbers, points[:, self._choices] == self._options])
