"""Copies stay current on links that are narrow from the start, or that narrow without warning (P2)."""

import asyncio

import pytest
from msgspec.structs import replace

from evoring.peer.island_replication.replica import SavedStateReplica
from evoring.peer.replication.offers import Answer, Stored
from evoring.proving.workload import Shape
from tests.peer.fixtures.founding import play
from tests.peer.fixtures.narrow_uplinks import ages_and_activity, both_ways, greatest_age_and_evaluations
from tests.peer.watched import calm, evolving


@both_ways
@pytest.mark.parametrize("seed", range(3))
def test_the_newest_copy_stays_current_though_the_first_results_fill_the_link_for_two_seconds_each(work, seed):
    age_s, _ = greatest_age_and_evaluations(mb_s=0.2, evaluators=3, cost_s=1, duration_s=52, work=work, seed=seed)
    assert age_s < 15


def test_the_newest_copy_stays_current_though_the_lists_of_leaders_fill_the_link():
    ages_s, have_evaluated = zip(*ages_and_activity(0.02, 60), strict=True)
    assert max(ages_s) < 15 and any(have_evaluated[30:])


def test_a_peer_pauses_while_sound_holders_take_no_copy_for_whatever_reason(monkeypatch):
    """A holder that refuses is not healthy, so no other rule waits for it."""

    async def script(ask, machines):
        async def made_in(seconds):
            before = evolving(machines)[0].state.evaluations
            await asyncio.sleep(seconds)
            return evolving(machines)[0].state.evaluations - before

        await asyncio.sleep(8)
        with monkeypatch.context() as patch:
            patch.setattr(SavedStateReplica, "_on_offer", lambda *_: Answer(Stored.CANNOT))
            made = [await made_in(13), await made_in(10)]
        return [*made, await made_in(8)]

    scenario = calm(4, workload=Shape(cost_s=0.2, fill_cost_s=0.2, weights_bytes=100), warm_up=0, duration_s=42)
    at_first, meanwhile, afterwards = play(replace(scenario, settle_s=1), script, must_pass=False)[1]
    assert at_first and not meanwhile and afterwards
