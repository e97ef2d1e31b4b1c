"""A fork's import is never refused for want of budget, and the search does not wait for it."""

from evoring.model.search import ArchiveSettings, IslandSettings, StopRules
from evoring.proving.history import Evaluation
from evoring.proving.scenario import ForkSettings
from tests.known_issues.verdict import demand, known
from tests.peer.watched import calm, watch


def evaluations_of_a_fork(budget, seed):
    search = IslandSettings(count=1, population=3), ArchiveSettings(size=3), StopRules(evaluations=budget)
    run = watch(calm(4, *search, warm_up=0, duration_s=20, seed=seed, fork=ForkSettings(peers=4, fitness="same")))
    return len(run.history.all(Evaluation))


@known("the search spends budget that the import will need")
def test_a_fork_keeps_a_budget_that_is_enough_for_its_import():
    assert evaluations_of_a_fork(1, seed=0) < 13
    made = [evaluations_of_a_fork(13, seed) for seed in range(8)]
    demand(max(made) == 13, made)
