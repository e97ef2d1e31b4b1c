"""Limits of ordinary tests that only some seeds meet, or none. No promise depends on them."""

from tests.known_issues.verdict import demand, known
from tests.peer.fixtures.narrow_uplinks import BUSY, with_a_second_for_each_result
from tests.peer.fixtures.zone_placement import holders_changed_by_a_join
from tests.proving.check.fixtures.outage import missed_targets

SEEDS = range(24)


@known("one seed in sixteen makes only six or seven")
def test_a_peer_makes_eight_results_in_50_s_if_each_fills_its_link_for_a_second():
    for seed in range(32, 96):
        age_s, made = with_a_second_for_each_result(BUSY, seed)
        assert age_s < 15
        demand(made > 7, (seed, made))


@known("the goodput falls by up to 4 points, and a count is up to 6 s old")
def test_a_small_falcon_always_meets_the_targets_for_faults():
    for seed in reversed(SEEDS):
        missed = missed_targets(seed)
        assert all("goodput" in name or "Counts" in name for name in missed), missed
        demand(not missed, (seed, missed))


@known("a newcomer in a small zone changes about 21")
def test_a_join_changes_under_15_of_900_holders_in_uneven_zones():
    demand((changed := holders_changed_by_a_join((240, 30, 30))) < 15, changed)
