"""Whoever reads the history for results gets a fluke's true score."""

import os

import msgspec
import pytest

import evoring
from evoring.model.rows import Evaluation
from evoring.model.search import ProblemSettings
from evoring.optimize.refuted import corrected
from evoring.optimize.resuming import starts


def row(fitness, purpose="check", outcome=None):
    outcome = outcome or ("infeasible" if fitness is None else "ok")
    return Evaluation(0, 0, "ab", 0.0, 0.0, (), msgspec.Raw(b"1"), fitness, outcome=outcome, purpose=purpose)


@pytest.mark.parametrize(
    ("repeats", "fitness"),
    [([], 9.0), ([1.0], 9.0), ([1.0, 1.0], 1.0), ([2.0, 1.0, 1.0], 1.0), ([1.0, 1.0, 9.0], 9.0), ([None] * 3, None)],
)
def test_a_score_stands_unless_two_repeats_agree_on_another_and_none_on_it(repeats, fitness):
    rows = [row(9.0, "search"), *map(row, repeats), row(None, outcome="failed"), row(None, outcome="failed")]
    first, *others = corrected(rows, ProblemSettings())
    assert (first.fitness, bool(first.error), others) == (fitness, fitness != 9.0, rows[1:])
    assert list(corrected(rows, ProblemSettings(noisy=True))) == rows


def test_the_history_and_a_later_search_have_the_true_score_of_a_fluke(tmp_path_factory, monkeypatch):
    once = str(tmp_path_factory.mktemp("outside") / "once")

    def loss(x):
        if x > 0.9 and not os.path.exists(once):
            os.mkdir(once)
            return -1.0
        return x

    search = evoring.minimize(loss, evoring.Float(0, 1), points=[0.5, 0.6, 0.95], evaluations=30, workers=1, dir="a")
    history = search.history()
    assert list(history.fitness) == list(history.params) and history.error.notna().sum() == 1
    stored = starts.outcome.stored(folder := starts.RingFolder(search.dir))
    del stored.top[1:]  # as if the leaderboard had no room for it
    monkeypatch.setattr(starts.outcome, "stored", lambda _: stored)
    results, _ = starts._results_in(folder)
    assert len(results) == 30 and all(fitness == x for fitness, x, *_ in results.values())
