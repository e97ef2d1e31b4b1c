"""An edit of `breed` that reaches the fitness in a way that neither its text nor a rehearsal shows."""

from contextlib import suppress

from evoring.model.errors import InvalidInput
from tests.host.test_what_an_update_takes import begin, breed_with, home, update
from tests.known_issues.verdict import demand, known

__all__ = ["home", "update"]


@known("a rehearsal cannot reach every branch of the helpers and libraries that breeding calls")
def test_a_new_call_of_a_helper_that_alters_the_fitness_only_late_in_the_search_needs_a_word(home, update):
    begin(home, other="lambda best: best > 0.999999 and heapq.heappush(cases(), 0)")
    breed_with(home, "self.other(parents[0].fitness)")
    taken = {}
    with suppress(InvalidInput):
        taken = update()
    demand(not taken, taken)
