"""After a split two peers may hold grants for one structure. If a stop puts both off, they must not both give way."""

import asyncio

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


def test_a_child_is_evaluated_if_its_grant_is_not_heard_and_the_next_replica_names_a_rival(monkeypatch):
    on_claim, lost = Claims._on_claim, []

    async def too_late(verdict):
        await asyncio.sleep(2)
        return verdict

    def grant_in_silence(claims, claim, sender):
        is_owner = claims._ctx.members.owner_of(claim.id) == claims._ctx.me
        is_lost = lost == [(sender, claim.number)]
        if is_lost and not is_owner:
            return Verdict.IN_PROGRESS
        verdict = on_claim(claims, claim, sender)
        if not lost and is_owner and sender != claims._ctx.me and claim.evaluations > 5 and verdict == Verdict.GRANTED:
            lost.append((sender, claim.number))
        return too_late(verdict) if lost == [(sender, claim.number)] else verdict

    monkeypatch.setattr(Claims, "_on_claim", grant_in_silence)
    monkeypatch.setattr("evoring.peer.search.claimant.ANSWERS_PER_REFUSAL", 1000)  # so no claim goes in a notice
    run = simulate(scenario := load("stopped-early-then-runs-out"))
    assert lost
    assert len({each.id for each in run.history.all(Evaluation)}) == scenario.workload.space
