"""A machine that differs in no file, in a run whose evaluations are too long for `init`."""

import pytest

from evoring.evaluate.checks import admission
from evoring.proving.faults import Join, Kill, Partition
from tests.peer.fixtures.evaluator_check import Flat, evaluations, ring  # noqa: F401
from tests.peer.watched import events


@pytest.fixture
def very_slow(monkeypatch):
    monkeypatch.setattr(admission, "AFFORDABLE_S", 11.0)


def test_a_newcomer_is_tested_however_long_it_takes(ring, very_slow):  # noqa: F811
    faults = (Join(at_s=30, victims=(2, 3)),)
    run, stopped = ring(lambda peer, *_: 0.5 * (peer == 2), peers=2, spare=2, cost_s=12, duration_s=100, faults=faults)
    assert stopped == {2} and evaluations(run, 3) and not evaluations(run, 2)


@pytest.mark.parametrize("is_spared", [False, True])
def test_a_member_that_returns_in_another_environment_is_tested(ring, request, monkeypatch, is_spared):  # noqa: F811
    if is_spared:
        request.getfixturevalue("very_slow")
    admit = admission.Admission.admit

    def in_another_environment(own, worker, inputs, **named):
        return admit(own, worker, (inputs[0] + b"!" * bool(own._state.passes.hashes), *inputs[1:]), **named)

    monkeypatch.setattr(admission.Admission, "admit", in_another_environment)
    run, stopped = ring(
        lambda peer, time, _: 0.01 * (peer == 2 and time > 45),
        peers=3,
        cost_s=12,
        duration_s=150,
        problem=Flat(),
        faults=(Kill(at_s=44, for_s=3, victims=(2,)),),
    )
    assert stopped == {2} and bool(evaluations(run, 2, 45)) == is_spared


def test_a_newcomer_is_not_refused_before_a_member_could_tell_it_of_outputs(ring):  # noqa: F811
    faults = (Partition(at_s=4, for_s=20, victims=(2,)), Join(at_s=5, victims=(2,)))
    run, stopped = ring(
        lambda *_: 0, lambda peer, _: "grown" if peer == 2 else "init", 2, 1, noisy=True, duration_s=40, faults=faults
    )
    (refusal,), (first, *_) = events(run, "fitness_differs"), events(run, "fitness_verified")
    assert stopped == {2} and refusal.time - first.time > 20
