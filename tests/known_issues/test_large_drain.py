"""See journal/bugs/drain-leaves-copies-behind.md."""

from tests.known_issues.verdict import demand, known
from tests.peer.test_copies_during_a_drain import drained


@known("the three peers that stay need over a minute to fetch all the weights")
def test_most_of_a_ring_with_large_weights_has_left_30_s_after_the_faults():
    run = drained()
    assert run.passed or "is still leaving" in run.failure, run.failure
    demand(run.passed, run.failure)
