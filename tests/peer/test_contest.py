"""The rules of a contest, and its budget."""

import itertools
import statistics
from random import Random

import pytest

from evoring.model.winner import Measured
from evoring.peer.consensus.run_state import RunState
from evoring.peer.winner import budget
from evoring.peer.winner.contest import Arm, Contest, Plan

IDS = [bytes([each]) for each in range(64)]


def played(contest, draw, sign=1.0):
    while contest.arms:
        drawn = {id: [draw(id) for _ in range(count)] for id, count in contest.wanted().items()}
        if contest.is_measuring:
            return contest.after_measuring(drawn[contest.arms[0].id], b"0", sign)
        contest = contest.after_choosing(drawn)
    return contest


@pytest.mark.parametrize(
    ("size", "rounds", "leaders"), list(itertools.product([20, 128, 8192], [2, 3, 99], [1, 2, 5, 64]))
)
def test_the_truly_best_wins_within_the_size(size, rounds, leaders):
    begun = Contest().begun(IDS[:leaders], Plan(size, rounds, 1), 1.0)
    ended = played(begun, lambda id: float(id[0]))
    assert len(begun.rounds) <= rounds and 0.7 * size < ended.repeats <= size
    assert (ended.winner.id, ended.winner.standard_error) == (begun.arms[-1].id, 0)


def test_among_equals_the_winners_mean_is_not_flattered_however_often_it_wins():
    rng, contest, errors = Random(1), Contest(), []
    for _ in range(400):
        contest = played(contest.begun(IDS, Plan(200, 5, 1), 1.0), lambda id: rng.gauss(0, 1))
        errors.append(contest.winner.mean / contest.winner.standard_error)
    assert abs(statistics.mean(errors)) < 0.15 and 0.9 < statistics.stdev(errors) < 1.1


def test_the_last_winner_is_not_dropped_for_the_luck_of_others_in_an_early_round():
    contest = Contest(winner=Measured(b"old", b"0", -1.0, 0.1, 100, 0)).begun(IDS, Plan(400, 9, 1), -1.0)
    lucky = contest.after_choosing({arm.id: [1.0 if arm.id == b"old" else 5.0] for arm in contest.arms})
    ended = played(lucky, lambda id: 1.0 if id == b"old" else -5.0, sign=-1.0)
    assert (ended.winner.id, ended.winner.mean) == (b"old", -1.0)


def test_one_that_mostly_fails_loses_and_a_contest_without_scores_leaves_the_last_winner():
    seldom = iter([9.0])
    first = played(Contest().begun(IDS[:2], Plan(40, 2, 1), 1.0), lambda id: 1.0 if id[0] else next(seldom, None))
    assert first.winner.id == IDS[1]
    assert played(first.begun(IDS[:2], Plan(40, 2, 1), 1.0), lambda id: None).winner == first.winner


def test_huge_scores_have_a_finite_mean():
    ended = played(Contest().begun(IDS[:4], Plan(80, 3, 1), 1.0), lambda id: 1e308 + id[0] * 1e307)
    assert (ended.winner.id, ended.winner.mean) == (IDS[3], 1e308 + 3e307)


def test_contests_merge_in_any_order_and_an_open_one_never_undoes_the_last():
    last = Contest(step=3, closed=0)
    for order in itertools.permutations([None, Contest(step=9, nonce=1), Contest(step=9, nonce=2), last]):
        merged = RunState()
        for each in order:
            merged = merged.merge(RunState(contest=each))
        assert merged.contest == merged.without_conclusions(1).contest == last


def test_a_run_of_weeks_has_few_contests_and_never_spends_ahead():
    contest, count = Contest(), 0
    for evaluations in (int(1.002**each) for each in range(10_500)):
        if plan := budget.during_the_run(contest, evaluations, False):
            contest, count = Contest(repeats=contest.repeats + plan.size, evaluations=evaluations), count + 1
        assert contest.repeats <= budget.allowed(evaluations) / 2
    assert evaluations > 1e9 and count < 130 and evaluations < 1.06 * contest.evaluations


def test_an_improving_centre_is_measured_often_and_leaves_a_quarter_of_the_repeats_for_the_end():
    contest, gaps = Contest(), []
    for evaluations in (int(1.002**each) for each in range(10_500)):
        if size := budget.for_a_centre(contest, evaluations):
            gaps.append(min((evaluations - contest.evaluations) / 560, evaluations / (contest.evaluations or 1) / 1.06))
            contest = Contest(repeats=contest.repeats + size, evaluations=evaluations)
        assert contest.repeats <= 0.75 * budget.allowed(evaluations)
    assert max(gaps) <= 1 and len(gaps) < 300 and evaluations < 1.06 * contest.evaluations


def test_a_centre_without_rivals_that_mostly_fails_does_not_replace_the_winner():
    alone = Contest(winner=Measured(b"old", b"0", -1.0, 0.1, 100, 0), arms=(Arm(b"new"),), rounds=(5,))
    assert alone.after_measuring([2.0, 3.0, None, None, None], b"1", 1.0).winner.id == b"old"
    assert alone.after_measuring([2.0, 3.0, 4.0, None, None], b"1", 1.0).winner.id == b"new"


def test_a_contest_that_a_stop_cut_short_is_made_up_for_once_the_run_goes_on():
    first = Contest(arms=(Arm(b""),), repeats=21, evaluations=800)
    assert not budget.at_the_end(first, budget.Pace(850, 6, 6, 3.0), is_stopped=True)
    assert budget.during_the_run(first.ended(), 2800, False)


@pytest.mark.parametrize("evaluation_s", [1e-3, 60.0])
@pytest.mark.parametrize("evaluations", [20_001, 24_000])
@pytest.mark.parametrize(("lead", "wins"), [(0.3, False), (3.0, True)])
def test_further_work_ends_with_a_contest_in_which_a_clear_lead_wins(evaluation_s, evaluations, lead, wins):
    sure = Measured(b"old", b"0", 0.0, 0.1, 100, 0)
    earlier = Contest(closed=0, closes=1, winner=sure, repeats=600, evaluations=20_000)
    plan = budget.at_the_end(earlier, budget.Pace(evaluations, 1, 2, evaluation_s), is_stopped=False)
    ended = played(earlier.begun(IDS[:3], plan, 1.0), lambda id: 0.0 if id == b"old" else lead)
    assert ended.closed == 1 and (ended.winner.mean == lead if wins else ended.winner == sure)
