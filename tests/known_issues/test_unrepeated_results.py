"""A result that has shared a file is evaluated again before it counts."""

from tests.known_issues.verdict import demand, known
from tests.ring.fixtures.held_results import errors_after_a_kill


@known("the next process would take it from the spool without a repeat")
def test_it_outlives_a_kill_although_it_was_the_first_to_read_a_file(tmp_path, new_ring, held):
    demand(errors_after_a_kill(tmp_path, new_ring, held, 0) == [0], "it is gone")
