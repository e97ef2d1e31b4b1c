"""What the check of fitness cannot see."""

import pytest

from evoring.proving.faults import Join
from tests.known_issues.verdict import demand, known
from tests.peer.fixtures.evaluator_check import evaluations


@known("a noisy run compares only files")
@pytest.mark.parametrize("kind", [{"noisy": True, "duration_s": 30}], ids=["noisy"])
def test_a_machine_that_differs_in_no_file_is_refused(ring, kind):
    run, _ = ring(lambda peer, *_: 100 * (peer == 1), peers=1, spare=1, faults=(Join(at_s=10, victims=(1,)),), **kind)
    assert evaluations(run, 0)
    demand(not evaluations(run, 1), f"it made {evaluations(run, 1)} evaluations")
