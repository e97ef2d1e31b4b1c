"""A peer goes on for over a second before it knows that a link has narrowed."""

from tests.known_issues.verdict import demand, known
from tests.peer.fixtures.shared_link import ages_and_evaluations


@known("results and migrants come at the old pace until the congestion shows")
def test_the_other_zone_stays_current_though_the_link_narrows_to_a_fifth_of_the_new_results(monkeypatch):
    for seed in range(12):  # most show the bug, and the first that does ends the test
        with monkeypatch.context() as patch:
            ages, _ = ages_and_evaluations(patch, 0.2, 100_000, seed=seed)
        demand(max(ages) < 15, ages)
