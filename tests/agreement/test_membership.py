"""Founding and the choice of the next config keep their promises in every state, and each planted bug is found."""

import pytest
from msgspec.structs import replace

from evoring.peer.membership.members import Wish
from evoring.peer.reconfiguration import founding as real_founding
from evoring.peer.reconfiguration import next_config
from evoring.peer.reconfiguration.founding import Founding
from tests.agreement import choice, founding
from tests.agreement.scenes import CHOICE_SHORT, FOUNDING_SHORT

FOUND, FIRST_CONFIG, NEXT_CONFIG = Founding._found, real_founding.first_config, next_config.next_config


@pytest.mark.parametrize("name", FOUNDING_SHORT)
def test_one_ring_is_founded(name):
    outcome, states = founding.Model(FOUNDING_SHORT[name]).explore()
    assert not outcome.breach, "\n".join(outcome.trace)
    assert any(state.ring for state in states)


@pytest.mark.parametrize("name", CHOICE_SHORT)
def test_every_config_works_and_every_wish_is_met(name):
    outcome, states = choice.explore(CHOICE_SHORT[name])
    assert not outcome.breach, "\n".join(outcome.trace)
    assert any(len(peers) == 1 for peers, _ in states), "all but one can leave"


def test_an_application_is_granted_once():
    outcome, states = choice.explore_joins()
    assert not outcome.breach, "\n".join(outcome.trace)
    assert any(len(state.granted) == 3 for state in states)


def taking_any_ticket(own, request):
    return FOUND(own, replace(request, ticket=request.ticket and own.view.applicant.ticket))


def voting_alone(*arguments):
    config = FIRST_CONFIG(*arguments)
    return config.changed(list(config.by_id)[1:], voter=False)


def seeing(**changes):
    return lambda config, state, seen: NEXT_CONFIG(
        config, state, next_config.Seen(**vars(seen) | {name: change(seen) for name, change in changes.items()})
    )


def mistaking(wish, for_wish):
    return seeing(wishes=lambda seen: {peer: for_wish if own == wish else own for peer, own in seen.wishes.items()})


def starts(**scene):
    return lambda: founding.Model(founding.Scene(2, **scene)).explore()


def notices(*scene):
    return lambda: choice.explore(choice.Scene(*scene))


CHOOSES = next_config, "next_config"
BUGS = {
    "any ticket will do": (Founding, "_found", taking_any_ticket, starts(), founding.TWO_RINGS),
    "each operator has a file": (
        founding.Model,
        "keep_in_the_file",
        lambda model, tickets, offered: tickets | {offered},
        starts(),
        founding.TWO_RINGS,
    ),
    "a peer keeps the latest ticket": (
        Founding,
        "_keep",
        lambda own, request, sender: request.ticket,
        starts(has_file=False),
        founding.TWO_RINGS,
    ),
    "the founder votes alone": (real_founding, "first_config", voting_alone, starts(), founding.NO_VOTE),
    "leaving is going": (*CHOOSES, mistaking(Wish.LEAVE, Wish.GO), notices(3), choice.UNASKED),
    "a leaver keeps its vote": (*CHOOSES, mistaking(Wish.RESIGN, Wish.LEAVE), notices(3), choice.NO_MAJORITY),
    "a newcomer never votes": (*CHOOSES, mistaking(Wish.VOTE, Wish.NONE), notices(2, 1), choice.UNMET),
    "being up is enough": (*CHOOSES, seeing(caught_up=lambda seen: seen.up), notices(1, 2), choice.UNABLE),
    "a late application is granted": (next_config, "_is_fresh", lambda *_: True, choice.explore_joins, choice.TWICE),
}


@pytest.mark.parametrize("name", BUGS)
def test_a_planted_bug_is_found(name, monkeypatch):
    *bug, explore, breach = BUGS[name]
    monkeypatch.setattr(*bug)
    assert explore()[0].breach == breach
