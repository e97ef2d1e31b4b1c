"""A peer begins about two evaluations for each evaluator before it knows how large their results are.

Likewise it goes on for about 2 s before it knows that a link has narrowed.
"""

from tests.known_issues.verdict import demand, known
from tests.peer.test_narrow_uplinks import ages_and_activity, greatest_age_and_evaluations
from tests.peer.test_shared_link import ages_and_evaluations


@known("the first results are made before their size or the link's speed is known")
def test_the_newest_copy_stays_current_though_the_first_results_fill_the_link_for_two_seconds_each():
    age_s, _ = greatest_age_and_evaluations(mb_s=0.2, evaluators=3, cost_s=1, duration_s=52)
    demand(age_s < 15, age_s)


@known("results are made at the old pace until the congestion shows")
def test_the_other_zone_stays_current_though_the_link_narrows_to_a_third_of_the_new_results(monkeypatch):
    ages, _ = ages_and_evaluations(monkeypatch, 0.35, 100_000)
    demand(max(ages) < 15, ages)


@known("the lists of leaders need no credit, and keep the link full after the peer has paused")
def test_the_newest_copy_stays_current_though_the_lists_of_leaders_fill_the_link():
    ages = [age_s for age_s, _ in ages_and_activity(0.02, 30)]
    demand(max(ages) < 15, ages)
