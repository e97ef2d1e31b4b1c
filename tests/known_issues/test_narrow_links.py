"""The link between two zones narrows without warning (P9)."""

import pytest

from tests.known_issues.verdict import demand, known
from tests.peer.fixtures import shared_link


@known("more than the results under way crosses the link before the other zone has them")
def test_the_other_zone_stays_current_if_the_results_under_way_need_six_seconds_to_cross():
    oldest_s = []
    for seed in range(3):
        with pytest.MonkeyPatch.context() as patch:
            patch.setattr(shared_link, "NARROW_FROM_S", 14)
            oldest_s.append(max(shared_link.ages_and_evaluations(patch, 0.14, 200_000, seed, cost_s=2)[0]))
    demand(max(oldest_s) < 15, oldest_s)
