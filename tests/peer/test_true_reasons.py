"""The reason that a run gives for its end is true by the fitness function's own log."""

import pytest

from evoring import Infeasible, Result
from evoring.model.health import pressing
from evoring.model.search import StopRules
from evoring.peer import status
from evoring.peer.termination.shares import Use, share_out
from evoring.proving.faults import Drain, Join, Kill, Partition, Pause, Stop, Terminate
from evoring.proving.history import Evaluation
from evoring.proving.sim.evaluator import Logged
from evoring.proving.workload import Shape
from tests.peer.fixtures.true_reasons import SMALL, TENTH, Grid, Steps, made
from tests.peer.watched import calm, events, evolving, watch

LIMIT = 300
STALLED = f"the best has not improved in {LIMIT} evaluations"


def stall(peers, faults, problem, duration_s=45, look=None, **changes):
    rules = StopRules(evaluations_without_improvement=LIMIT)
    scenario = calm(peers, SMALL, stop=rules, workload=TENTH, duration_s=duration_s, faults=faults, **changes)
    return watch(scenario, look, problem=problem)


def reasons(run):
    return {each.fields["reason"] for each in events(run, "stopping")}


@pytest.mark.parametrize(
    ("peers", "fault"), [(5, Partition(at_s=3, for_s=25, victims=(3, 4))), (3, Kill(at_s=3, for_s=25, victims=(2,)))]
)
def test_a_run_that_improves_does_not_stall_at_a_heal_or_while_its_best_lacks_copies(peers, fault):
    assert STALLED not in reasons(stall(peers, (fault,), Steps(200), settle_s=10))


def test_a_run_that_improves_only_behind_a_cut_goes_on_and_asks_for_attention_meanwhile(monkeypatch):
    breed, problem, said = Logged.breed, Steps(200), set()

    def poorly_on_the_larger_side(logged, parents, rng):
        problem.every = 10**9 if logged._process[0] < 3 and problem.made < 2000 else 200
        return breed(logged, parents, rng)

    def ask(node):
        said.update(each.kind for each in pressing(status.of_ring(node, None, False)))

    def look(stage, machines):
        if node := evolving(machines).get(0):
            stage.clock.post(stage.now(), machines[0].processes[0].loop, ask, node)

    monkeypatch.setattr(Logged, "breed", poorly_on_the_larger_side)
    assert STALLED not in reasons(stall(5, (Partition(at_s=1, for_s=25, victims=(3, 4)),), problem, look=look))
    assert "down" in said


def test_a_stall_keeps_its_count_through_restarts_and_drains():
    faults = Drain(at_s=1, victims=(0,)), Terminate(at_s=4, for_s=1, victims="everyone"), Join(at_s=7, victims=(3,))
    run = stall(3, faults, Steps(10**9), duration_s=25, spare=1)
    assert STALLED in reasons(run)
    assert LIMIT <= len(run.history.all(Evaluation)) < LIMIT + 7 * 30


def test_a_run_with_nothing_feasible_stalls():
    class Nothing(Steps):
        def evaluate(self, structure, parents):
            raise Infeasible

    assert reasons(stall(2, (), Nothing(1), duration_s=30)) == {STALLED}


def test_a_run_stalls_only_once_its_violations_have_stopped_falling():
    class Nearing(Steps):
        def evaluate(self, structure, parents):
            return Result(0.0, violation=max(1, 7 - structure[0]))

    problem = Nearing(100)
    assert reasons(stall(2, (), problem, duration_s=70)) == {STALLED}
    assert problem.made >= 600 + LIMIT


def test_a_ring_that_is_suspended_does_not_spend_its_duration():
    faults = (Pause(at_s=3, for_s=35, victims="everyone"),)
    scenario = calm(3, SMALL, stop=StopRules(duration_s=20), workload=TENTH, duration_s=65, faults=faults)
    run = watch(scenario, problem=Steps(100))
    assert reasons(run) == {"the run has lasted its 20 s"}
    assert len(run.history.all(Evaluation)) == pytest.approx(20 * 30, rel=0.1)


def test_a_peer_that_missed_the_finish_adds_no_time_to_the_run(monkeypatch):
    lasted = []

    def look(stage, machines):
        if (node := evolving(machines).get(0)) and node.register.finished:
            stage.clock.post(stage.now(), machines[0].processes[0].loop, lambda: lasted.append(node.progress.elapsed_s))

    monkeypatch.setattr(Logged, "cost_s", lambda logged, _: 0.1 if logged._process[0] == 3 else 10.0)
    faults = Stop(at_s=1), Partition(at_s=5, for_s=40, victims=(3,))
    watch(calm(4, SMALL, duration_s=60, faults=faults), look, problem=Steps(100))
    assert len(lasted) > 40
    assert max(lasted) - min(lasted) < 1


def test_an_endless_space_with_few_feasible_points_does_not_run_out():
    class Sparse(Steps):
        def random(self, rng):
            self.draws += 1
            if self.draws % 10_000:
                raise Infeasible
            return super().random(rng)

        def breed(self, parents, rng):
            return super().random(rng)

    problem = Sparse(100)
    problem.draws = 0
    run = watch(calm(2, SMALL, stop=StopRules(evaluations=20), workload=TENTH, duration_s=20), problem=problem)
    assert reasons(run) == {"the ring has made its 20 evaluations"}


def test_children_that_wait_for_a_share_outlast_a_rolling_restart():
    faults = tuple(Terminate(at_s=1 + 3 * peer, for_s=1, victims=(peer,)) for peer in range(4))
    scenario = calm(
        4, SMALL, stop=StopRules(evaluations=1000), workload=Shape(cost_s=0.4), duration_s=45, faults=faults
    )
    assert len(made(watch(scenario, problem=Grid(200)))) == 200


@pytest.mark.parametrize("seed", range(4))
def test_a_budget_as_large_as_the_space_is_spent(seed, monkeypatch):
    monkeypatch.setattr(Logged, "cost_s", lambda logged, _: 0.05 + 0.02 * logged._process[0])
    run = watch(calm(6, SMALL, stop=StopRules(evaluations=60), duration_s=20, seed=seed), problem=Grid(60))
    assert reasons(run) == {"the ring has made its 60 evaluations"}


def test_the_last_evaluation_goes_to_a_slow_peer_that_has_a_child_for_it():
    uses = {0: Use(20, 0, 9.0, dryness=2), 1: Use(20, 0, 8.0, dryness=1), 2: Use(19, 0, 1.0)}
    assert share_out(1, uses, {}) == {0: 20, 1: 20, 2: 20}
