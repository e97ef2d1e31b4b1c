"""The budget holds though the hub knows little, or does not answer."""

import asyncio

from evoring.model.search import StopRules
from evoring.peer.termination import shares
from evoring.proving.faults import Kill
from evoring.proving.history import Evaluation
from evoring.proving.workload import Shape
from tests.peer.watched import calm, watch


def test_a_hub_that_has_not_heard_of_an_absent_peer_asks_what_it_has_made(monkeypatch):
    freeze = shares.Shares._freeze

    async def as_a_newcomer(hub, request):
        frozen = await freeze(hub, request)
        if 2 not in frozen.uses:
            hub._progress.rows.pop(2, None)
            hub._claims.last_claims.pop(2, None)
        return frozen

    monkeypatch.setattr(shares.Shares, "_freeze", as_a_newcomer)
    faults = (Kill(at_s=1, for_s=20, victims=(2,)),)
    stop, workload = StopRules(evaluations=60), Shape(cost_s=0.5, fill_cost_s=0.5)
    run = watch(calm(3, stop=stop, workload=workload, duration_s=25, faults=faults))
    assert 60 <= len(run.history.all(Evaluation)) <= 61  # the last before the kill may not have been heard of


def test_peers_that_no_hub_answers_do_not_each_take_the_last_evaluation(monkeypatch):
    async def no_answer(*_, **__):
        await asyncio.sleep(3600)

    monkeypatch.setattr(shares, "ask_hub", no_answer)
    run = watch(calm(6, stop=StopRules(evaluations=2)))
    assert len(run.history.all(Evaluation)) == 2
