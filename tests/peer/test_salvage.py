"""Which of the spool's results count as the last life's."""

from random import Random
from types import SimpleNamespace

import pytest

from evoring import Result
from evoring.model.record import SETUP, seal
from evoring.model.search import Search
from evoring.peer.archive.outbox import Outbox
from evoring.peer.ports import Evaluated
from evoring.peer.quorum.run_state import RunState
from evoring.peer.search.state import State
from evoring.peer.snapshots.manifest import Waiting


def result(job, inputs=()):
    return Evaluated(job, seal(job.to_bytes(16), b"1", (), Result(job)), 1.0, inputs)


def state_of(life):
    members = SimpleNamespace(mine=SimpleNamespace(incarnation=life), listeners=[])
    ctx = SimpleNamespace(
        run=Search(), sign=1, rng=Random(life), began=0, session=life, members=members, wall_clock=float
    )
    return State(ctx, Outbox(ctx, SimpleNamespace(run_state=RunState())))


@pytest.mark.parametrize(
    ("spool", "salvaged"),
    [
        ([9, 10, 11], [10, 11]),
        ([9, 15, 10, 11], [10, 11]),  # a submit, which jumps the queue
        ([11, 12], []),  # the spool no longer reaches back to the commit
        ([15, 10, 11], []),  # nor does a submit show that it does
        ([9, 10, 15, 11], [10]),
    ],
)
def test_only_an_unbroken_run_after_the_commit_is_salvaged(spool, salvaged):
    before, after = state_of(1), state_of(2)
    before.count_evaluation(result(0))
    for job in (10, 11, 12):
        before.add_child(Waiting(job, job.to_bytes(16), b"1", (), 0), ())
    snapshot = before.snapshot(())
    after.merge(snapshot)
    after.take_salvaged(snapshot.manifest, [result(job) for job in spool])
    assert [record.fitness for record in after.outbox.records.values()] == salvaged
    assert after.evaluations == 1 + len(salvaged)


@pytest.mark.parametrize(("spool", "salvaged"), [("done late waiting", 2), ("late waiting", 0)])
def test_a_child_that_was_bred_after_the_commit_is_salvaged_too(spool, salvaged):
    before, after = state_of(1), state_of(2)
    jobs = {"done": before.new_number(), "waiting": before.new_number()}
    before.count_evaluation(result(0))
    before.add_child(Waiting(jobs["waiting"], jobs["waiting"].to_bytes(16), b"1", (), 0), ())
    snapshot = before.snapshot(())
    jobs["late"] = before.new_number()
    after.merge(snapshot)
    results = [result(job) for job in map(jobs.get, spool.split())]
    after.take_salvaged(snapshot.manifest, results)
    assert len(after.outbox) == len(after.islands.records) == after.evaluations - 1 == salvaged


def test_a_result_of_inputs_that_were_not_verified_is_not_salvaged():
    before, after = state_of(1), state_of(2)
    before.baseline.accept((SETUP + b"good",))
    for job in (10, 11):
        before.add_child(Waiting(job, job.to_bytes(16), b"1", (), 0), ())
    after.merge(snapshot := before.snapshot(()))
    after.take_salvaged(snapshot.manifest, [result(10, (SETUP + b"good",)), result(11, (SETUP + b"edit",))])
    assert [record.fitness for record in after.outbox.records.values()] == [10]
