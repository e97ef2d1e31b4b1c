"""Which of the spool's results count as the last life's."""

import asyncio
from random import Random
from types import SimpleNamespace

import msgspec
import pytest

from evoring import Result
from evoring.model.costs import Receipt
from evoring.model.record import Subject, seal
from evoring.model.search import Search
from evoring.peer.archive.outbox import Outbox
from evoring.peer.consensus.run_state import RunState
from evoring.peer.island_replication.manifest import Head, Manifest, Waiting
from evoring.peer.orders import WITHDRAWN, Details, Failed, Spooled
from evoring.peer.ports import History
from evoring.peer.search.state import State
from tests.peer.watched import context


def result(job, previous=0):
    return Spooled(previous, job, job.to_bytes(16), seal(job.to_bytes(16), b"1", (), Result(job)))


def state_of(life):
    members = SimpleNamespace(mine=SimpleNamespace(incarnation=life), listeners=[])
    ctx = context(
        run=Search(),
        sign=1,
        rng=Random(life),
        began=0,
        session=life,
        members=members,
        wall_clock=float,
        me=0,
        history=History(),
    )
    index = SimpleNamespace(has=lambda rank: False, lacks_the_elite=lambda label: False)
    return State(ctx, Outbox(ctx, SimpleNamespace(run_state=RunState()), index))


@pytest.mark.parametrize(
    ("spool", "salvaged"),  # each job, with the one that its worker had finished before
    [
        ({9: 8, 10: 9, 11: 10}, [10, 11]),
        ({9: 8, 15: 9, 10: 15, 11: 10}, [10, 11]),  # a submit that was saved
        ({9: 8, 10: 9, 16: 10, 11: 16}, [10, 16, 11]),  # and one that was not
        ({12: 7, 9: 8, 10: 9}, [12, 10]),  # of two workers, and the later result was handed over first
        ({11: 10, 12: 11}, None),  # the spool no longer reaches back to the commit
        ({9: 8, 12: 9, 11: 10}, None),  # nor does that of the second worker
    ],
)
def test_all_results_after_the_commit_are_salvaged_or_none(spool, salvaged):
    before, after = state_of(1), state_of(2)
    before.count_results(1)
    before.submitted.add(16)
    for job in (10, 11, 12):
        before.add_child(Waiting(job, job.to_bytes(16), b"1", (), 0), ()).job = job
    snapshot = before.snapshot(())
    after.merge(snapshot)
    assert after.take_salvaged(snapshot.manifest, [result(*each) for each in spool.items()]) == bool(salvaged)
    assert [record.fitness for record in after.outbox.records.values()] == (salvaged or [])
    assert after.evaluations == 1 + len(salvaged or [])


@pytest.mark.parametrize(("spool", "salvaged"), [("done late waiting", 2), ("waiting", 0)])
def test_a_child_that_was_bred_after_the_commit_is_salvaged_too(spool, salvaged):
    before, after = state_of(1), state_of(2)
    jobs = {"done": before.new_number(), "waiting": before.new_number()}
    before.count_results(1)
    before.add_child(Waiting(jobs["waiting"], jobs["waiting"].to_bytes(16), b"1", (), 0), ()).job = jobs["waiting"]
    snapshot = before.snapshot(())
    jobs["late"] = before.new_number()
    after.merge(snapshot)
    previous = {"done": 0, "late": jobs["done"], "waiting": jobs["late"]}
    results = [result(jobs[name], previous[name]) for name in spool.split()]
    after.take_salvaged(snapshot.manifest, results)
    assert len(after.outbox) == len(after.islands.records) == after.evaluations - 1 == salvaged


def test_results_are_salvaged_however_many_jobs_have_been_given_out_since_the_commit():
    before, after = state_of(1), state_of(2)
    snapshot = before.snapshot(())
    before.new_number(10_000_000)
    after.merge(snapshot)
    assert after.take_salvaged(snapshot.manifest, [result(before.new_number())])
    assert after.evaluations == 1


def test_a_version_of_an_earlier_release_takes_no_results_of_the_session_after_it():
    """Its sessions were only 16 bits of job numbers apart."""
    snapshot, after = state_of(1).snapshot(()), state_of(2)
    stored = msgspec.msgpack.decode(msgspec.msgpack.encode(snapshot.manifest.head))
    manifest = Manifest(head := msgspec.convert(stored[: Head.__struct_fields__.index("job_bits")], Head), b"")
    assert after.take_salvaged(manifest, [result(head.last_job + 1), result(head.last_job + 2**16 + 1)])
    assert after.evaluations == 1


def test_no_list_is_exact_below_a_salvaged_loser_that_is_above_the_floor():
    async def overdue():
        before, after = state_of(1), state_of(2)
        after.take_salvaged(before.snapshot(()).manifest, [Spooled(0, before.new_number(), b"loser", 7.0)])
        return after.evaluations, after.outbox.best_overdue()

    assert asyncio.run(overdue()) == (1, (7.0, b"loser"))


@pytest.mark.parametrize("is_infeasible", [False, True])
def test_a_salvaged_failure_is_tried_again_unless_it_is_infeasible(is_infeasible):
    before, after = state_of(1), state_of(2)
    before.add_child(Waiting(0, bytes(16), b"1", (), 0), ()).job = job = before.new_number()
    after.merge(snapshot := before.snapshot(()))
    after.take_salvaged(snapshot.manifest, [Spooled(0, job, b"", Failed(job, "no", "", 0.0, is_infeasible))])
    assert (after.evaluations, after.infeasible) == (1, is_infeasible)
    assert len(after.children) == len(after.inherited) == 1 - is_infeasible


def test_the_second_try_of_a_salvaged_failure_does_not_repeat_its_cost():
    before, after = state_of(1), state_of(2)
    child = before.add_child(Waiting(0, bytes(16), b"1", (), 0, receipt=Receipt(0.5, {"call": 4})), ())
    child.job = job = before.new_number()
    after.merge(snapshot := before.snapshot(()))
    details = Details(Subject(structure=b"1", parents=(), began=0.0, lineage=child.id), 0.0)
    after.take_salvaged(snapshot.manifest, [Spooled(0, job, b"", Failed(job, "no", "", 0.0), details)])
    assert after.children[child.id].receipt == Receipt(0.0, {"call": 4})


@pytest.mark.parametrize(
    ("failure", "counts", "waits"),
    [
        (Failed(0, "Infeasible", "", 0.0, infeasible=True), (1, 0, 1), False),
        (Failed(0, "ValueError", "", 0.0), (1, 1, 0), True),  # the crash may have caused it
        (Failed(0, WITHDRAWN, "", 0.0), (0, 0, 0), True),
    ],
)
def test_a_child_that_was_found_infeasible_waits_no_longer(failure, counts, waits):
    before, after = state_of(1), state_of(2)
    child = before.add_child(Waiting(0, bytes(16), b"1", (), 0), ())
    after.merge(snapshot := before.snapshot(()))
    after.take_salvaged(snapshot.manifest, [Spooled(0, before.new_number(), child.id, failure)])
    assert (after.evaluations, after.failures, after.infeasible) == counts
    assert bool(after.children) == bool(after.inherited) == waits
