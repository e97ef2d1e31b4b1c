"""See journal/bugs/drain-leaves-copies-behind.md."""

from tests.known_issues.verdict import demand_no_breach, known
from tests.peer.fixtures.copies_during_a_drain import drained


@known("the three peers that stay need over a minute to fetch all the weights")
def test_most_of_a_ring_with_large_weights_has_left_30_s_after_the_faults():
    """The bundles of a state are named only once all have come."""
    demand_no_breach(drained(), members="is still leaving|is still a member", storage="unnamed bundles")
