"""Seed 441002203 of journal/open-failures.md."""

from evoring.proving.generate import LAB_CHURN, generate
from evoring.proving.work_shapes import with_traits
from tests.known_issues.verdict import demand_no_breach, known
from tests.peer.watched import watch


@known("after a burst of first results, some elites wait for their copies for over 10 s")
def test_a_calm_ring_calls_its_niches_complete_soon_after_a_burst_of_first_results():
    run = watch(with_traits(generate(441002203, 1, 40, LAB_CHURN)), must_pass=False)
    demand_no_breach(run, elites="with an incomplete list")
