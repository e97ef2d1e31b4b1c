"""A ring that is stuck is not called healthy, whatever the cause, and one that is merely slow is."""

import asyncio
from itertools import pairwise

import pytest

from evoring.model.search import ArchiveSettings, StopRules
from evoring.peer.archive.writes import Writer
from evoring.peer.search import migration
from evoring.peer.search.breeder import Breeder
from evoring.peer.termination import watchdog
from evoring.peer.termination.shares import Share, Shares
from evoring.proving.faults import Partition, Stop, Terminate
from evoring.proving.history import Evaluation
from evoring.proving.sim.evaluator import Evaluator
from evoring.proving.workload import Shape
from tests.peer.fixtures.imports import follow, fork, obstacles
from tests.peer.fixtures.no_progress import SMALL, Padded, block_streams, observe
from tests.peer.fixtures.true_reasons import Steps
from tests.peer.watched import calm, events, watch


@pytest.mark.parametrize("mute", [0, 4])
def test_a_peer_that_cannot_send_streams_does_not_trap_the_token(mute, monkeypatch):
    hops = []

    def note(stage, nodes):
        if stage.now() > 5 and 2 in nodes:
            hops.append((stage.now(), nodes[2].token._visited))

    block_streams(monkeypatch, lambda sender, _, time: sender == mute and 8 < time < 55)
    observe(calm(7, SMALL, duration_s=55, settle_s=5), Padded(100), must_pass=False, also=note)
    visits = [time for (_, before), (time, after) in pairwise(hops) if after != before]
    assert max(later - earlier for earlier, later in pairwise(visits)) < 20


def test_a_peer_without_streams_is_named_until_they_pass_again(monkeypatch):
    block_streams(monkeypatch, lambda sender, receiver, time: 3 in (sender, receiver) and 8 < time < 70)
    _, said = observe(calm(4, SMALL, duration_s=85, settle_s=5), must_pass=False)
    assert said[62][0] == "attention"
    assert {peer for each in said[62][1] for peer in each.peers} == {3}
    assert said[84] == ("healthy", [])


def test_a_peer_that_stops_evaluating_for_no_known_cause_is_named_until_it_is_restarted(monkeypatch):
    feed = Breeder.feed

    def unless_hung(breeder):
        if breeder._ctx.me != 2 or breeder._state.vector.earlier or breeder._state.evaluations < 20:
            feed(breeder)

    monkeypatch.setattr(Breeder, "feed", unless_hung)
    faults = (Terminate(at_s=85, for_s=1, victims=(2,)),)
    _, said = observe(calm(3, SMALL, duration_s=100, settle_s=5, faults=faults), must_pass=False)
    assert (said[84][0], [each.peers for each in said[84][1]]) == ("attention", [[2]])
    assert said[99] == ("healthy", [])


def test_a_ring_in_which_every_peer_waits_for_another_is_not_healthy(monkeypatch):
    async def nothing_for_anybody(shares):
        return Share(shares._progress.sharing, 100)

    monkeypatch.setattr(Shares, "_ask", nothing_for_anybody)
    _, said = observe(calm(3, SMALL, stop=StopRules(evaluations=100), duration_s=75, settle_s=5), must_pass=False)
    assert (said[74][0], [sorted(each.peers) for each in said[74][1]]) == ("attention", [[0, 1, 2]])


@pytest.mark.parametrize("budget", [None, 4])
def test_slow_evaluations_raise_no_alarm(budget):
    shape = Shape(cost_s=200, cost_spread=0.5)
    scenario = calm(3, SMALL, stop=StopRules(evaluations=budget), workload=shape, duration_s=300, finish_within_s=400)
    run, said = observe(scenario, Steps(2))
    assert events(run, "finished")
    assert {level for time, (level, _) in said.items() if time > 5} == {"healthy", "finished"}


def test_a_peer_that_finds_leaders_faster_than_it_delivers_them_still_finishes_soon(monkeypatch):
    write = Writer.write

    async def slowly(*arguments, **named):
        await asyncio.sleep(1.0)
        return await write(*arguments, **named)

    monkeypatch.setattr(Writer, "write", slowly)
    monkeypatch.setattr(migration, "LEAST_BACKLOG", 100, raising=False)
    scenario = calm(
        1, SMALL, ArchiveSettings(size=5000), workload=Shape(cost_s=0.01), faults=(Stop(at_s=25),), duration_s=26
    )
    run = watch(scenario, problem=Steps(1), must_pass=False)
    assert events(run, "finished")[0].time - events(run, "stopping")[0].time < 30
    assert len(run.history.all(Evaluation)) > 25 * 25


def test_a_peer_that_the_token_passes_by_spends_its_share_all_the_same():
    """It reaches only its bridge, and hears that the token is alive."""
    faults = (Partition(at_s=1, victims=(2,), bridges=(0,)),)
    scenario = calm(
        6, SMALL, stop=StopRules(evaluations=2400), workload=Shape(cost_s=0.1), duration_s=45, faults=faults
    )
    run = watch(scenario, problem=Steps(100))
    ends = [each.end for each in run.history.all(Evaluation) if each.peer == 2]
    assert max(later - earlier for earlier, later in pairwise([*ends, events(run, "stopping")[0].time])) < 10


def test_an_import_whose_evaluators_never_answer_is_named_while_the_run_is_finishing(monkeypatch):
    async def script(stage, machines):
        monkeypatch.setattr(Evaluator, "submit", lambda *_: None)
        await asyncio.sleep(135)
        assert (await obstacles(machines[0])).keys() >= {"importing", "no_progress"}

    monkeypatch.setattr(watchdog, "TIMEOUTS", 0)  # three of them take long to simulate
    follow(fork(3, 3, fitness="declared", duration_s=150), script)
