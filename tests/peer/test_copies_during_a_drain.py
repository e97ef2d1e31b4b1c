"""Seed 441000656, made small: journal/bugs/drain-leaves-copies-behind.md."""

from tests.peer.fixtures.copies_during_a_drain import drained


def test_copies_of_large_weights_stay_fresh_while_most_of_a_ring_is_drained():
    report = drained().report  # that the drain takes too long is a known issue, with a test of its own
    assert [each for number in range(1, 9) for each in report[f"P{number}"].breaches] == []
