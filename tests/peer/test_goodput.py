"""`status` gives the goodput that the fitness function's own log shows."""

import pytest

from tests.peer.fixtures.goodput import under_churn


@pytest.mark.parametrize(("cost_s", "peers"), [(0.2, 6), (4.0, 30), (0.8, 36)])
def test_while_half_of_the_peers_crash_each_minute(cost_s, peers):
    logged, first, later = under_churn(cost_s, peers, per_minute=0.5, for_s=70)
    assert first.goodput == pytest.approx(logged.share, abs=0.01)
    assert first.waste["failed"] == pytest.approx(logged.failed_share, abs=0.01)
    assert first.waste["lost"] > 0 and first.waste["starting"] > 0
    assert first.goodput + sum(first.waste.values()) == pytest.approx(1)
    assert later.evaluator_s == first.evaluator_s
