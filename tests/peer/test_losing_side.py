"""The rules and settings of a side that was recovered by mistake do not act on the reunited ring."""

import pytest

from evoring.proving.history import Evaluation
from tests.peer.fixtures.losing_side import SIZE, reunite
from tests.peer.fixtures.recover import held, insist
from tests.peer.watched import evolving


@pytest.mark.parametrize("winners_change", [None, ("change_stop_rules", ({"duration_s": 5000}, True))])
@pytest.mark.parametrize("seed", range(2))
def test_a_stop_rule_that_the_losing_side_met_does_not_end_the_run(seed, winners_change):
    async def then(stage, machines):
        assert {(await insist(each, "status")).state for each in machines} == {"running"}
        assert {each.peer for each in stage.history.all(Evaluation) if each.end > stage.now() - 3} == set(range(5))

    reunite(("change_stop_rules", ({"duration_s": 20}, True)), then, seed, winners_change)


@pytest.mark.parametrize("seed", range(2))
def test_the_losing_sides_smaller_leaderboard_displaces_no_leader_of_the_other(seed):
    async def then(stage, machines):
        assert {node.register.run_state.floor.leaders for node in evolving(machines).values()} == {SIZE}
        top = await insist(machines[0], "top", SIZE)
        ids = [each.id for each in top.candidates]
        assert len(ids) == SIZE and set(ids) <= await held(machines[2]) and top.exact_to >= 5
        least = top.candidates[top.exact_to - 1].fitness
        results = [each for each in stage.history.all(Evaluation) if each.end < stage.now() - 5]
        assert {each.id for each in results if each.fitness > least} <= set(ids)

    reunite(("configure", {"archive.size": 5}), then, seed)
