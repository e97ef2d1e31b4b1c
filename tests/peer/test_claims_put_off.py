"""After a split two peers may hold grants for one structure. If a stop puts both off, they must not both give way."""

import asyncio

from evoring.peer.search.claims import Claims, Verdict
from evoring.peer.search.packed import unpack
from evoring.proving.history import Evaluation
from evoring.proving.scenario import load
from evoring.proving.sim import simulate


def test_a_granted_child_is_evaluated_although_its_second_claim_meets_a_rivals_grant(monkeypatch):
    decide, granted = Claims._decide, set()

    def name_a_rival_the_second_time(claims, grant, ids, known):
        refused = decide(claims, grant, ids, known)
        second = [id for id in ids if (grant, id) in granted]
        granted.update((grant, id) for id in ids)
        return dict.fromkeys(second, Verdict.IN_PROGRESS) | refused

    monkeypatch.setattr(Claims, "_decide", name_a_rival_the_second_time)
    run = simulate(scenario := load("stopped-early-then-runs-out"))
    assert len({each.id for each in run.history.all(Evaluation)}) == scenario.workload.space


def test_a_child_is_evaluated_if_its_grant_is_not_heard_and_the_next_replica_names_a_rival(monkeypatch):
    on_claim, lost = Claims._on_claim, []

    async def too_late(verdict):
        await asyncio.sleep(2)
        return verdict

    def grant_in_silence(claims, claim, sender):
        is_owner = claims._ctx.members.owner_of(claim.ids) == claims._ctx.me
        is_lost = lost == [(sender, claim.number, claim.ids)]
        if is_lost and not is_owner:
            return dict.fromkeys(unpack(claim.ids), Verdict.IN_PROGRESS)
        verdict = on_claim(claims, claim, sender)
        if not lost and is_owner and sender != claims._ctx.me and claim.evaluations > 5 and verdict == {}:
            lost.append((sender, claim.number, claim.ids))
        return too_late(verdict) if lost == [(sender, claim.number, claim.ids)] else verdict

    monkeypatch.setattr(Claims, "_on_claim", grant_in_silence)
    monkeypatch.setattr("evoring.peer.search.claimant.ANSWERS_PER_REFUSAL", 1000)  # so no claim goes in a notice
    run = simulate(scenario := load("stopped-early-then-runs-out"))
    assert lost
    assert len({each.id for each in run.history.all(Evaluation)}) == scenario.workload.space
