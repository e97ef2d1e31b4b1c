"""After a split two peers may hold grants for one structure. If a stop puts both off, they must not both give way."""

from evoring.peer.search.claims import Claims, Verdict
from evoring.proving.history import Evaluation
from evoring.proving.scenario import load
from evoring.proving.sim import simulate


def test_a_granted_child_is_evaluated_although_its_second_claim_meets_a_rivals_grant(monkeypatch):
    decide, granted = Claims._decide, set()

    def name_a_rival_the_second_time(claims, claim, sender):
        verdict = decide(claims, claim, sender)
        is_second = (sender, claim.id, claim.number) in granted
        granted.add((sender, claim.id, claim.number))
        return Verdict.IN_PROGRESS if is_second and verdict == Verdict.GRANTED else verdict

    monkeypatch.setattr(Claims, "_decide", name_a_rival_the_second_time)
    run = simulate(scenario := load("stopped-early-then-runs-out"))
    assert len({each.id for each in run.history.all(Evaluation)}) == scenario.workload.space
