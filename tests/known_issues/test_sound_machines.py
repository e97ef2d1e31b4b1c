"""Machines that score rightly, and that the check of fitness refuses."""

from msgspec.structs import replace

from evoring import Result
from evoring.proving.faults import Join
from tests.known_issues.verdict import demand, known
from tests.peer.fixtures.check_blind_spots import STEEP, Steep
from tests.peer.fixtures.evaluator_check import Flat, Inherits


def edited_at(newcomer):
    return lambda peer, _: "edited" if peer == newcomer else "init"


@known("a figure that has always repeated is compared, even if it is a rounded time")
def test_a_machine_may_slow_down_by_a_step_of_a_rounded_time(ring):
    class Timed(Flat):
        def evaluate(self, structure, parents):
            return Result(0.5, violation=1.0 + (ring.calls[-1:] > [(0, 10)]))

    _, stopped = ring(lambda *_: 0, peers=1, cost_s=0.02, duration_s=60, problem=Timed())
    demand(not stopped, stopped)


@known("slow first results are not repeated at once, so nothing shows that their violation varies")
def test_a_newcomer_may_meet_a_limit_on_time_that_the_slow_first_results_broke(ring):
    class Timed(Inherits):
        def evaluate(self, structure, parents):
            is_slow = not ring.calls or ring.calls[-1][1] < 70
            return replace(super().evaluate(structure, parents), violation=is_slow * (1 + len(ring.calls)))

    options = {"peers": 1, "spare": 1, "cost_s": 20, "duration_s": 300, "faults": (Join(at_s=120, victims=(1,)),)}
    _, stopped = ring(lambda *_: 0, edited_at(1), problem=Timed(), **options)
    demand(not stopped, stopped)


@known("the tolerance near 0 is taken of at most 1")
def test_another_processor_may_round_a_loss_that_is_the_difference_of_large_numbers(ring):
    class NearZero(Steep):
        def breed(self, parents, rng):
            return max(1e-4 * (1 + rng.random()), parents[0].structure * rng.uniform(0.1, 0.2))

    last_digit = 1e-3  # of a float32 near 10,000
    _, stopped = ring(lambda peer, *_: last_digit * (peer == 2), edited_at(2), problem=NearZero(), **STEEP)
    demand(not stopped, stopped)
