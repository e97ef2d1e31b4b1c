"""No read goes back while the committee changes. Here it is one of three voters, so a majority can miss it."""

import pytest

from evoring.peer.consensus import committee as quorums
from evoring.peer.consensus.agreement import Agreement
from evoring.peer.membership import peerset
from tests.agreement.model import BEST_FELL, REVIVED, Model, Scene
from tests.agreement.search import explore
from tests.agreement.states import Change

VOTERS = 3  # five take two minutes
COMMITTEES = Agreement.committees


@pytest.fixture
def scene(monkeypatch):
    """The whole committee is replaced, though it is up, while a best is written."""
    monkeypatch.setattr(quorums, "READ_QUORUM", VOTERS // 2)
    monkeypatch.setattr(quorums, "SPARE", 0)
    quorums.committee.cache_clear()
    others = (voters := peerset.of(range(VOTERS))) - quorums.committee(voters)
    yield Scene(VOTERS, changes=(Change(committee=tuple(quorums.committee(others))[:1]),), best=True)
    quorums.committee.cache_clear()


def test_no_state_has_a_breach(scene):
    outcome = explore(Model(scene))
    print(f"{outcome.states:,} states")
    assert not outcome.breach, "\n".join(outcome.trace)
    assert outcome.epochs == 1


BUGS = {
    "the epoch is not joint": ("on", classmethod(lambda cls, config: cls(config.version))),
    "the old committee is not met": (
        "committees",
        lambda self, config: COMMITTEES(self, config)[:1] * len(self.electorates(config)),
    ),
    "the new committee is not met": (
        "committees",
        lambda self, config: COMMITTEES(self, config)[-1:] * len(self.electorates(config)),
    ),
}


@pytest.mark.parametrize("name", BUGS)
def test_a_planted_bug_is_found(name, scene, monkeypatch):
    monkeypatch.setattr(Agreement, *BUGS[name])
    assert explore(Model(scene)).breach in (BEST_FELL, REVIVED)
