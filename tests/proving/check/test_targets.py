import pytest
from msgspec.structs import replace

from evoring.proving.faults import Drain
from evoring.proving.history import Targets
from evoring.proving.scenario import Load
from evoring.proving.sim import simulate
from tests.peer.watched import calm


@pytest.mark.parametrize(
    ("targets", "failure"),
    [
        (Targets(drain_s=10, count_age_s=5), ""),
        (Targets(drain_s=0.01), "had not left and exited 0.01 s after it was drained"),
        (Targets(count_age_s=0.1), "gave a count of evaluations that was"),
    ],
)
def test_a_scenario_fails_if_it_misses_a_target_of_its_own(targets, failure):
    scenario = calm(5, duration_s=6, settle_s=1, targets=targets, faults=(Drain(at_s=2, victims=(4,)),))
    run = simulate(replace(scenario, clients=Load(per_second=5, status=1.0)))
    assert run.passed == (not failure) and failure in run.failure
