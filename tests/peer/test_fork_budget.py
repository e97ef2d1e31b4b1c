"""A fork's import is never refused for want of budget, so the search must leave it enough."""

import asyncio

import pytest

from evoring.model.search import ArchiveSettings, IslandSettings, StopRules
from evoring.peer.search.islands import LINEAGES
from evoring.proving.history import Evaluation
from evoring.proving.scenario import ForkSettings
from evoring.results.fork.importer import _Importer
from tests.peer.watched import calm, watch


def evaluations_of_a_fork(budget, seed=0, fitness="same", duration_s=20):
    search = IslandSettings(count=1, population=3), ArchiveSettings(size=3), StopRules(evaluations=budget)
    old = ForkSettings(peers=4, fitness=fitness)
    return watch(calm(4, *search, warm_up=0, duration_s=duration_s, seed=seed, fork=old)).history.all(Evaluation)


def test_a_fork_keeps_a_budget_that_is_enough_for_its_import():
    assert len(evaluations_of_a_fork(1)) < 13
    assert [len(evaluations_of_a_fork(13, seed)) for seed in range(8)] == [13] * 8


def test_so_does_a_fork_that_scores_everything_again():
    assert len(evaluations_of_a_fork(90, fitness="declared")) == 90


@pytest.mark.parametrize(
    ("step", "by_s", "lineages", "budget"),
    [("_await_the_samples", 10, 4, 400), ("_await_the_samples", 10, LINEAGES, 600), ("_look", 25, LINEAGES, 400)],
)
def test_the_search_does_not_wait_for_an_import_that_hangs(monkeypatch, step, by_s, lineages, budget):
    """The more lineages the old peers kept, the more results the import may have to score."""
    monkeypatch.setattr("evoring.peer.search.islands.LINEAGES", lineages)
    work = getattr(_Importer, step)

    async def late(*arguments):
        await asyncio.sleep(by_s)
        await work(*arguments)

    monkeypatch.setattr(_Importer, step, late)
    assert min(each.begin for each in evaluations_of_a_fork(budget, duration_s=by_s + 5)) < by_s - 2


def test_a_fork_keeps_its_budget_though_its_folders_are_late(monkeypatch):
    look = _Importer._look

    async def late(importer):
        await asyncio.sleep(30)
        await look(importer)

    monkeypatch.setattr(_Importer, "_look", late)
    assert len(evaluations_of_a_fork(13, duration_s=35)) == 13


@pytest.mark.parametrize("fitness", ["declared", "undeclared"])
def test_a_small_fork_scores_each_old_result_once(fitness):
    ids = [each.id for each in evaluations_of_a_fork(1, fitness=fitness)]
    assert len(ids) == len(set(ids)) > 12
