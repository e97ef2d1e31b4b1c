"""What the check of fitness cannot see."""

import pytest

from evoring.proving.faults import Join
from tests.known_issues.verdict import demand, known
from tests.peer.fixtures.evaluator_check import contributed, evaluations


@known("a noisy run, or a slow one before its first result, compares only files")
@pytest.mark.parametrize(
    "kind", [{"noisy": True, "duration_s": 30}, {"cost_s": 610, "duration_s": 1300}], ids=["noisy", "slow"]
)
def test_a_machine_that_differs_in_no_file_is_refused(ring, kind):
    run, _ = ring(lambda peer, *_: 100 * (peer == 1), peers=1, spare=1, faults=(Join(at_s=10, victims=(1,)),), **kind)
    assert evaluations(run, 0)
    demand(not evaluations(run, 1), f"it made {evaluations(run, 1)} evaluations")


@known("only a wild record waits for a check")
def test_a_machine_that_goes_slightly_wrong_sets_no_record(ring):
    run, stopped = ring(lambda peer, time, _: 0.5 * (peer == 1 and time > 10), peers=2, cost_s=0.02, duration_s=70)
    assert stopped == {1}
    demand((best := max(event.fields["fitness"] for event in contributed(run))) < 1, best)
