"""Every state of the small scenes keeps the promises, and the enumeration finds each bug that is planted."""

import pytest
from msgspec.structs import replace

from evoring.peer.consensus.agreement import Agreement
from evoring.peer.consensus.run_state import RunState
from evoring.peer.membership import peerset
from tests.agreement.model import BEST_FELL, REVIVED, TWO_CONFIGS, Model, Role, Scene
from tests.agreement.scenes import SETTING, SHORT, SWAP_ONE
from tests.agreement.search import explore

ADVANCE = Agreement.advance


@pytest.mark.parametrize("name", SHORT)
def test_no_state_has_a_breach(name):
    outcome = explore(Model(SHORT[name]))
    assert not outcome.breach, "\n".join(outcome.trace)
    assert outcome.epochs == len(SHORT[name].changes), "every change can be made"


def ignoring_the_accepted(self, number, config, propose):
    is_mine = self.accepted is not None and self.accepted.number == number
    return ADVANCE(self if is_mine else replace(self, accepted=None), number, config, propose)


def ignoring_higher_promises(self, number, config, propose):
    return ADVANCE(replace(self, promised=min(self.promised, number)), number, config, propose)


def never_writing_back_the_best(self, read, config):
    return replace(read, best=self.best, floor=self.floor)


def hearing_a_majority(self, config):
    return peerset.of(id - 1 for id in config.voters if id)


def forgetting_the_epoch(model, asker, disk):
    read = model.states.merge(asker.read, disk)
    is_later = model.states.views[read].epoch > model.states.views[asker.known].epoch
    return asker.read if is_later and asker.role == Role.READER else read


REPLACEMENT = SHORT["a voter is replaced while a best is written"]
LOST_DISK = Scene(3, best=True, restarts=1)
BUGS = {
    "no joint quorum": (Agreement, "electorates", lambda self, config: (config.voters,), REPLACEMENT),
    "transferred at once": (Agreement, "on", classmethod(lambda cls, config: cls(config.version)), REPLACEMENT),
    "the best is not brought across": (Model, "brought_across", lambda self, asker: asker.known, REPLACEMENT),
    "the accepted proposal is ignored": (Agreement, "advance", ignoring_the_accepted, SHORT["two proposers"]),
    "a higher promise is ignored": (Agreement, "advance", ignoring_higher_promises, SHORT["two proposers"]),
    "no crash vector": (Model, "register", lambda self, world, peer, restarted: world, LOST_DISK),
    "voting before catching up": (Model, "started", lambda self, world, peer: world, LOST_DISK),
    "catching up from any majority": (RunState, "must_answer", hearing_a_majority, Scene(3, 0, (SETTING,), restarts=1)),
    "voting in a superseded epoch": (Model, "answer", forgetting_the_epoch, Scene(3, 1, (SWAP_ONE,))),
    "any answer counts in the first pass": (Model, "counts_any_answer", True, LOST_DISK._replace(two_passes=True)),
    "a lost majority catches up": (
        Model,
        "_has_lost_a_majority",
        lambda self, world, asker, known: False,
        SHORT["a best loses any disks, and they say so"],
    ),
    "a founder's best is not written back": (
        RunState,
        "due_without_scores",
        never_writing_back_the_best,
        SHORT["a founder is joined and loses its disk"],
    ),
    "a founder catches up alone": (
        RunState,
        "must_answer",
        RunState.required_voters,
        SHORT["a founder is joined and loses its disk"],
    ),
}
BREACHES = {
    "the best is not brought across": {BEST_FELL},
    "a founder's best is not written back": {BEST_FELL},
    "the accepted proposal is ignored": {TWO_CONFIGS},
    "a higher promise is ignored": {TWO_CONFIGS},
    "no crash vector": {BEST_FELL},
    "voting before catching up": {BEST_FELL},
    "a lost majority catches up": {BEST_FELL},
    "voting in a superseded epoch": {REVIVED},
}


@pytest.mark.parametrize("name", BUGS)
def test_a_planted_bug_is_found(name, monkeypatch):
    *bug, scene = BUGS[name]
    monkeypatch.setattr(*bug)
    outcome = explore(Model(scene))
    print(f"{name}: {outcome.states:,} states, {len(outcome.trace) - 1} steps", *outcome.trace, sep="\n    ")
    assert outcome.breach in BREACHES.get(name, {BEST_FELL, REVIVED})


def test_the_scenes_have_proposers_that_skip_the_write_back_of_a_best():
    model = Model(SHORT["a founder is joined and loses its disk"])
    asked, answers = model.states.may_skip_the_write_back, set()
    model.states.may_skip_the_write_back = lambda *states: answers.add((states, asked(*states))) or asked(*states)
    explore(model)
    assert {may for (written, read), may in answers if written != read} == {True, False}


def test_the_known_limit_takes_four_snapshots_during_one_recovery():
    """docs/guarantees.md states it. With three there is no breach, which the long form shows."""
    outcome = explore(Model(Scene(5, best=True, restarts=4, two_passes=True)))
    assert outcome.breach == BEST_FELL
    assert sum("loses its disk" in step for step in outcome.trace) == 4
