"""Whatever happens, `stop.cost` holds, the bill is counted once, and every paid child is evaluated."""

import asyncio
from functools import partial

import pytest
from msgspec.structs import replace

import evoring
from evoring.model.costs import Receipt
from evoring.model.errors import Unsure
from evoring.model.search import StopRules
from evoring.peer.island_replication.manifest import Waiting
from evoring.peer.island_replication.replica import SavedStateReplica
from evoring.peer.orders import Failed
from evoring.peer.search.outcomes import Outcomes
from evoring.peer.search.retries import KEPT_BYTES, UNCOUNTED, Retries
from evoring.peer.termination.shares import Shares
from evoring.peer.waiting import now
from evoring.proving.faults import Flood, Kill, Leave, Retire, SlowDisk
from evoring.proving.history import Evaluation
from evoring.proving.sim.evaluator import Evaluator
from tests.peer.fixtures import breeders
from tests.peer.fixtures.breeders import Model, play
from tests.peer.fixtures.configure import follow
from tests.peer.fixtures.submits import Inheriting, poor
from tests.peer.watched import calm, events, watch


def test_submits_do_not_overrun_the_cost():
    class Open(Model):
        def evaluate(self, structure, parents):
            if isinstance(structure, list):
                return super().evaluate(structure, parents)
            return evoring.Result(-1.0, cost=self.per_evaluation)

    model = Open(per_evaluation=1.0)
    run, (cost,) = play(model, StopRules(cost=150), 70, (Flood(at_s=3, per_second=12, timeout_s=3),), peers=3)
    assert sum(each.fitness == -1 for each in run.history.all(Evaluation)) > 20
    assert 150 <= cost <= 152
    assert model.new <= model.evaluated


def test_answers_that_a_crash_leaves_in_the_spool_count_once():
    faults = SlowDisk(sync_s=2.5, victims="everyone"), Kill(at_s=10, repeat=5, every_s=13.3, for_s=1)
    _, costs = play(model := Model(), StopRules(cost=500), 110, faults, peers=3, slots=8)
    assert max(costs) == sum(model.bill)


def test_the_run_does_not_end_between_a_retirement_and_the_adoption_of_paid_children(monkeypatch):
    faults = Leave(at_s=38, victims=(2,)), Retire(at_s=55, victims=(2,))
    waiting, take_over = set(), SavedStateReplica._take_over

    async def take_over_slowly(replica, owner):
        await asyncio.sleep(4)
        await take_over(replica, owner)

    monkeypatch.setattr(SavedStateReplica, "_take_over", take_over_slowly)

    def look(nodes):
        for node in (each for each in nodes if each.ctx.me == 2):
            waiting.clear()
            waiting.update(id.hex() for id, child in node.state.children.items() if child.receipt)

    run, _ = play(Model(), StopRules(cost=24), 110, faults, peers=3, slots=1, cost_s=4, look=look)
    assert waiting and waiting <= {each.id for each in run.history.all(Evaluation)}


def test_paid_children_outlast_an_outage_at_the_end_of_the_budget(monkeypatch):
    model, on_results, ended, counted = Model(), Outcomes.on_results, [], set()

    def fail_for_a_while(outcomes, outputs):
        outputs = list(outputs)
        if len(model.bill) == 4 and not ended:
            ended.append(now() + 150)
        for output in outputs:
            if ended and now() < ended[0]:
                for job in output.jobs:
                    outcomes.on_failure(Failed(job, "ConnectionRefusedError", "", 0.1, began=False))
            else:
                counted.update(outcomes._evaluations.child(job).structure for job in output.jobs)
                on_results(outcomes, [output])

    monkeypatch.setattr(Outcomes, "on_results", fail_for_a_while)
    run, _ = play(model, StopRules(cost=4), 220, peers=1, breeders=1, slots=1)
    assert {event.fields["reason"] for event in events(run, "done")} == {"the ring has spent its cost of 4"}
    assert model.new <= {int(each[1:].split(b",")[0]) for each in counted}


def test_paid_children_that_are_set_aside_are_not_dropped_for_room():
    retries, structure = Retries(), bytes(KEPT_BYTES // 10)
    for number in range(30):
        retries.add(
            Waiting(0, bytes([number]), structure, (), 0, receipt=None if number % 2 else Receipt(1.0)), UNCOUNTED
        )
    assert retries.paid == {bytes([number]) for number in range(0, 30, 2)}
    assert len(list(retries)) - len(retries.paid) == 10


@pytest.mark.parametrize(("refused", "is_said"), [(1.0, True), (0.3, False)])
def test_a_ring_says_so_once_every_call_has_long_been_refused(refused, is_said):
    said = set()

    def look(nodes):
        said.update(cause.error for node in nodes for cause in node.progress.causes)

    play(Model(refused=refused), replace(StopRules(), duration_s=100), 105, peers=1, breeders=4, look=look)
    assert any("has been refused" in each and "RateLimited" in each for each in said) == is_said


def test_a_machine_that_breaks_at_the_end_of_the_budget_passes_its_paid_children_on(monkeypatch):
    model, on_results, works, counted, broken = Model(), Outcomes.on_results, Evaluator.works, set(), []

    def fail_at_one_peer(outcomes, outputs):
        for output in outputs:
            children = [outcomes._evaluations.child(job) for job in output.jobs]
            if len(model.bill) == 6 and not broken and children[0].receipt and outcomes._failures._has_worked_here:
                broken.append(outcomes._passing_on._evaluator)
            if outcomes._passing_on._evaluator in broken:
                for job in output.jobs:
                    outcomes.on_failure(Failed(job, "ConnectionRefusedError", "", 0.1, began=False))
            else:
                counted.update(child.structure for child in children)
                on_results(outcomes, [output])

    async def works_unless_broken(evaluator):
        return evaluator not in broken and await works(evaluator)

    monkeypatch.setattr(Outcomes, "on_results", fail_at_one_peer)
    monkeypatch.setattr(Evaluator, "works", works_unless_broken)
    monkeypatch.setattr(breeders, "watch", partial(watch, must_pass=False))  # the checker sees those tries succeed
    run, _ = play(model, StopRules(cost=6), 90, peers=3, breeders=1, slots=1)
    assert broken and {event.fields["reason"] for event in events(run, "done")} == {"the ring has spent its cost of 6"}
    assert model.new <= {int(each[1:].split(b",")[0]) for each in counted}


def test_a_submit_that_the_cost_does_not_cover_is_refused_in_time(monkeypatch):
    monkeypatch.setattr(Shares, "affords_a_submit", lambda _: False)

    async def script(stage, machines):
        await asyncio.sleep(3)
        with pytest.raises(Unsure, match="spent its share"):
            await asyncio.wait_for(machines[0].request("submit", poor(1)[0]), 8)

    follow(calm(3, warm_up=0, duration_s=14, settle_s=1), script, Inheriting())
