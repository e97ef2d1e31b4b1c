"""Wrong machines that a large typical fitness, or a run's want of results, could hide."""

from random import Random

import pytest

from evoring import Result
from evoring.evaluate.checks.samples import SAMPLE_BYTES, Samples
from evoring.model.record import seal
from evoring.proving.faults import Join, Kill
from tests.peer.fixtures.check_blind_spots import STEEP, Steep
from tests.peer.fixtures.evaluator_check import Inherits, contributed, evaluations, old_run, ring  # noqa: F401


@pytest.mark.parametrize(("files", "has_penalty"), [("edited", False), ("edited", True), ("init", False)])
def test_a_large_typical_loss_does_not_hide_an_offset(ring, files, has_penalty):  # noqa: F811
    run, stopped = ring(
        lambda peer, _, fitness: -10 * (peer == 2 and fitness < 1e9),
        lambda peer, _: files if peer == 2 else "init",
        problem=Steep(has_penalty),
        **STEEP,
    )
    assert stopped == {2} and not evaluations(run, 2)


def test_another_processor_may_round_a_small_loss_as_it_does_a_large_one(ring):  # noqa: F811
    run, stopped = ring(lambda peer, *_: 0.125 * (peer == 2), problem=Steep(), **STEEP | {"duration_s": 260})
    assert not stopped and evaluations(run, 2, 250)


def test_a_large_typical_loss_does_not_hide_a_drift(ring, old_run):  # noqa: F811
    _, stopped = ring(lambda _, time, __: time % 5, problem=Steep(), peers=1, direction="minimize", duration_s=20)
    assert stopped == {0}


@pytest.mark.parametrize("seed", range(6))
def test_a_large_typical_loss_does_not_hide_noise(ring, old_run, seed):  # noqa: F811
    rng = Random(seed)
    _, stopped = ring(lambda *_: rng.gauss(0, 3), problem=Steep(), peers=1, direction="minimize", duration_s=20)
    assert stopped == {0}


@pytest.mark.parametrize("offset", [0, -0.1])
def test_one_result_is_enough_to_refuse_an_edit(ring, offset):  # noqa: F811
    run, stopped = ring(
        lambda _, time, __: offset * (time > 18),
        lambda _, time: "edited" if time > 18 else "init",
        peers=3,
        cost_s=12,
        duration_s=70,
        faults=(Kill(at_s=17, victims=(0, 1, 2), for_s=3),),
    )
    assert stopped == ({0, 1, 2} if offset else set())
    assert any(evaluations(run, peer, 20) > evaluations(run, peer, 70) for peer in range(3)) == (not offset)


def test_a_newcomer_to_a_slow_run_is_tested_though_it_has_the_hash(ring):  # noqa: F811
    faults = (Join(at_s=30, victims=(2, 3)),)
    run, stopped = ring(lambda peer, *_: 0.5 * (peer == 2), peers=2, spare=2, cost_s=12, duration_s=100, faults=faults)
    assert stopped == {2} and evaluations(run, 3) and not evaluations(run, 2)


def test_an_edit_under_the_first_evaluation_does_not_become_the_yardstick(ring):  # noqa: F811
    run, stopped = ring(
        lambda _, time, __: 0.5 * (time > 6), lambda _, time: "edited" if time > 6 else "init", peers=1, cost_s=12
    )
    assert stopped == {0} and not [event for event in contributed(run) if event.pid == 1]


def test_a_result_with_large_weights_is_a_sample_without_them():
    samples = Samples()
    assert samples.add((seal(bytes(16), b"1", (), Result(3.0, bytes(SAMPLE_BYTES + 1))),), 1.0)
    ((kept,),) = samples.first
    assert (kept.fitness, kept.open().structure, kept.open().weights, kept.is_intact()) == (3.0, b"1", b"", True)
