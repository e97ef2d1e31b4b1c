from evoring.peer.change.lost_zones import may_retire
from evoring.peer.membership import peerset
from tests.known_issues.verdict import demand, known
from tests.peer.test_lost_zones import config_of, joined


@known("half of the zone is up, so it is not left out of the three quarters")
def test_a_large_zone_that_is_refilled_before_its_dead_are_retired_is_retired():
    config, dead = config_of((2, 2, 1)), peerset.of([0, 1])
    assert may_retire(config, config.everyone - dead, dead) == dead
    retired = may_retire(*joined(config, config.everyone - dead, "00"), dead)
    demand(retired == dead, retired)
