"""The checker catches a winner that is flattered, forgotten or too dear."""

import pytest
from msgspec.structs import replace

from evoring.model.search import StopRules
from evoring.peer.winner import budget
from evoring.peer.winner.contest import Contest
from evoring.proving.scenario import Load
from tests.peer.watched import calm
from tests.proving.check.planted import Bugs

CALM = calm(3, stop=StopRules(evaluations=1500), duration_s=20.0)
NOISY = replace(CALM, workload=replace(CALM.workload, noise=2.0, cost_s=0.02), clients=Load(per_second=5, status=1))
bug = Bugs({"noisy": NOISY})


@bug("winner", "noisy", "which its fresh repeats do not give")
def shows_the_mean_by_which_it_won(patch):
    def flattered(contest, *given, measure=Contest.after_measuring):
        ended = measure(contest, *given)
        return replace(ended, winner=replace(ended.winner, mean=contest.arms[0].mean))

    patch.setattr(Contest, "after_measuring", flattered)


@bug("winner", "noisy", "has forgotten the winner")
def forgets_it_at_the_finish(patch):
    def forgetful(contest, end=Contest.ended):
        return replace(end(contest), winner=None)

    patch.setattr(Contest, "ended", forgetful)
    patch.setattr(budget, "at_the_end", lambda *_: None)


@bug("winner", "noisy", "repeats for")
def spends_too_much(patch):
    patch.setattr(budget, "SHARE", 0.2)


@pytest.mark.parametrize("name", bug.planted)
def test_it_is_caught(name, monkeypatch):
    bug.assert_caught(name, monkeypatch)
