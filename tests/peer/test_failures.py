"""Evaluations that give no fitness."""

from evoring import Infeasible
from evoring.proving.faults import Terminate
from evoring.proving.sim.evaluator import Logged
from tests.peer.fixtures.failures import Small, ran_out, scored, search
from tests.peer.watched import events


def test_infeasible_structures_are_no_failures_however_many():
    run, seen = search(Small(400, lambda n: n >= 4 and Infeasible("too large")))
    assert scored(run) == {0, 1, 2, 3} and not events(run, "evaluation_failed")
    assert (seen[0].failures, seen[0].infeasible, seen[0].failure_causes) == (0, 396, ())
    assert ran_out(run)


def test_a_structure_that_failed_once_is_scored_before_the_space_runs_out():
    once = set(range(0, 60, 3))
    run, _ = search(Small(60, lambda n: n in once and (once.remove(n) or OSError("no licence"))))
    assert scored(run) == set(range(60)) and ran_out(run)


def test_no_retry_is_spent_on_an_outage(monkeypatch):
    now, evaluate = [0.0], Logged.evaluate
    monkeypatch.setattr(Logged, "evaluate", lambda self, *given: now.append(self._now()) or evaluate(self, *given))
    run, _ = search(Small(60, lambda _: 2.5 < now[-1] < 40 and OSError("no licence")), 90, cost_s=0.2)
    assert events(run, "evaluation_failed") and scored(run) == set(range(60)) and ran_out(run)


def test_a_lasting_failure_is_given_up_and_every_peer_names_its_cause():
    run, seen = search(Small(30, lambda n: n == 7 and ValueError("seven")))
    assert len(events(run, "evaluation_failed")) == 4
    assert [[cause.error for cause in seen[peer].failure_causes] for peer in range(3)] == [["ValueError: seven"]] * 3
    assert ran_out(run)


def test_orderly_restarts_are_not_blamed_on_a_long_evaluation():
    faults = (Terminate(at_s=2, victims=(1,), for_s=1, repeat=8, every_s=7),)
    run, _ = search(Small(10**9), cost_s=20, faults=faults)
    assert len(events(run, "restart", 1)) == 9 and not events(run, "evaluation_failed")
