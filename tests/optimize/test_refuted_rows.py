"""Whoever reads the history for results gets a fluke's true score."""

import os

import msgspec
import pytest

import evoring
from evoring.model.rows import Evaluation
from evoring.model.search import ProblemSettings, Run
from evoring.optimize.refuted import corrected
from evoring.optimize.resuming import sameness, starts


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


@pytest.mark.parametrize(("reference", "fitness"), [(3.0, 1.0), (-2.0, 9.0)])
def test_repeats_refute_nothing_while_the_machine_gets_another_structure_wrong_too(reference, fitness):
    def of_the_reference(score):
        return msgspec.structs.replace(row(score), id="cd")

    rows = [row(9.0, "search"), of_the_reference(3.0), of_the_reference(reference), row(1.0), row(1.0)]
    assert next(corrected(rows, ProblemSettings())).fitness == fitness


def test_a_resume_takes_no_check_for_its_sample(tmp_path, monkeypatch):
    def nothing_is_stored(folder):
        raise evoring.NotFound("no result")

    monkeypatch.setattr(sameness.outcome, "stored", nothing_is_stored)
    run = Run(run_id="run", secret="secret", api_token="token", peers=1)
    samples, _ = sameness._samples(tmp_path, run, [row(0.6, "search"), *[row(-4.4)] * 9])
    assert [fitness for _, fitness in samples] == [0.6]
