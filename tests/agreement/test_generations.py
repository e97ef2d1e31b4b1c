"""Generations become one ring in every order of events, and each planted bug is found."""

import pytest

from evoring.peer.consensus import generations as real
from evoring.peer.consensus.generations import Move, move_for
from evoring.peer.membership.config import Config
from tests.agreement import generations
from tests.agreement.scenes import GENERATIONS_SHORT


@pytest.mark.parametrize("name", GENERATIONS_SHORT)
def test_a_generation_without_a_majority_undoes_nothing_and_joins_one_that_has(name):
    outcome, states = generations.Model(GENERATIONS_SHORT[name]).explore()
    assert not outcome.breach, "\n".join(outcome.trace)
    assert any(len(set(state.held)) == 1 and not any(state.left[1:]) for state in states)


def instead(move, other):
    return lambda *offer: other if move_for(*offer) == move else move_for(*offer)


def crossing_to_any_majority(mine, theirs, is_confirmed, mine_is_confirmed):
    is_rival = is_confirmed and mine.generation != theirs.generation and not mine.descends_from(theirs)
    return Move.CROSS_OVER if is_rival else move_for(mine, theirs, is_confirmed, mine_is_confirmed)


def inheriting_every_epoch(config, generation, epoch):
    return generation in dict(config.origins)


@pytest.mark.parametrize(
    ("bug", "breach"),
    [
        ((real, "move_for", instead(Move.OVERTAKE, Move.CROSS_OVER)), generations.UNDONE),  # the later epoch wins
        ((real, "move_for", instead(Move.OVERTAKE, Move.STAY)), generations.APART),
        ((real, "move_for", crossing_to_any_majority), generations.FALLS),
        ((Config, "has_inherited", inheriting_every_epoch), generations.UNDONE),
    ],
)
def test_a_planted_bug_is_found(monkeypatch, bug, breach):
    monkeypatch.setattr(*bug)
    assert generations.Model(generations.Scene(3, 2, 2, 1)).explore()[0].breach == breach
