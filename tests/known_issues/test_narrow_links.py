"""A peer goes on for about 2 s before it knows that a link has narrowed."""

from tests.known_issues.verdict import demand, known
from tests.peer.test_shared_link import ages_and_evaluations


@known("results are made at the old pace until the congestion shows")
def test_the_other_zone_stays_current_though_the_link_narrows_to_a_fifth_of_the_new_results(monkeypatch):
    ages, _ = ages_and_evaluations(monkeypatch, 0.2, 100_000)
    demand(max(ages) < 15, ages)


@known("the same, on about one seed in three")
def test_the_other_zone_stays_current_though_the_link_narrows_to_a_third_of_the_new_results(monkeypatch):
    for seed in range(12):
        with monkeypatch.context() as patch:
            ages, _ = ages_and_evaluations(patch, 0.35, 100_000, seed=seed)
        demand(max(ages) < 15, ages)
