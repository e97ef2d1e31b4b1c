"""Seed 441000656, made small: journal/bugs/drain-leaves-copies-behind.md."""

from tests.peer.fixtures.copies_during_a_drain import drained


def test_most_of_a_ring_with_large_weights_keeps_its_copies_fresh_and_has_left_30_s_after_the_faults():
    run = drained()
    assert run.passed and not run.report.not_applied, run.failure
