"""A fork's import is never refused for want of budget, and the search does not wait for a folder that is late."""

import asyncio

from evoring.results.fork.importer import _Importer
from tests.known_issues.verdict import demand, known
from tests.peer.test_fork_budget import evaluations_of_a_fork


@known("the search has spent the budget that the import will need")
def test_a_fork_keeps_its_budget_though_its_folders_are_late(monkeypatch):
    look = _Importer._look

    async def late(importer):
        await asyncio.sleep(30)
        await look(importer)

    monkeypatch.setattr(_Importer, "_look", late)
    made = len(evaluations_of_a_fork(13, duration_s=35))
    demand(made == 13, made)


@known("each holder of an old entry scores it, unless another's result is already there")
def test_a_small_fork_scores_each_old_result_once():
    ids = [each.id for each in evaluations_of_a_fork(1, fitness="declared")]
    demand(len(ids) == len(set(ids)), f"{len(ids)} evaluations of {len(set(ids))} results")
