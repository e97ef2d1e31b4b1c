"""The records of several objectives, and the reference, take more evaluations than a narrow peer makes at once."""

from tests.known_issues.verdict import demand_no_breach, known
from tests.peer.fixtures.several_records import stopped_during_a_repeat


@known("no other peer repeats a peer's records")
def test_a_peer_with_one_evaluator_and_three_objectives_finishes_in_time():
    for seed in range(3):
        demand_no_breach(stopped_during_a_repeat(1, seed), P5="could finish from")
