"""A peer begins about two evaluations for each evaluator before it knows how large their results are."""

from tests.known_issues.verdict import demand, known
from tests.peer.test_narrow_uplinks import greatest_age_and_evaluations


@known("the first results are made before their size or the link's speed is known")
def test_the_newest_copy_stays_current_though_the_first_results_fill_the_link_for_two_seconds_each():
    age_s, _ = greatest_age_and_evaluations(mb_s=0.2, evaluators=3, cost_s=1, duration_s=52)
    demand(age_s < 15, age_s)
