"""A restart on a smaller side does not wait long for the holders on the other (P7)."""

from tests.peer.fixtures.slow_launch import idle_s


def test_a_peer_that_launches_slowly_on_a_smaller_side_evaluates_within_10_s():
    assert idle_s([0, 1]) <= 10
