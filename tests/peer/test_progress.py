"""The figures that people watch are right soon after any fault: the throughput, and the history of the best."""

import asyncio
from types import SimpleNamespace
from unittest.mock import Mock

import pytest
from msgspec.structs import replace

from evoring.peer import status
from evoring.peer.membership.config import Config
from evoring.peer.termination.progress import ProgressSnapshot, ProgressTable, Sample
from evoring.proving.faults import FullDisk, Kill, Partition, Pause
from tests.peer.fixtures.progress import SMALL, Slope, true_rate
from tests.peer.watched import calm, evolving, watch, without_repeats

SETTLE_S = 15
FAULTS = {
    "pause": Pause(at_s=10, for_s=20, victims=(1,)),
    "crash": Kill(at_s=10, for_s=20, victims=(1, 2)),
    "empty disk": Kill(at_s=10, for_s=20, victims=(1,), disk="empty"),
    "partition": Partition(at_s=10, for_s=20, victims=(1,)),
}


def observe(faults, cost_s=0.2, duration_s=55):
    """The run, and what each peer that could answer said, every second."""
    said = []

    def ask(stage, peer, node):
        said.append((stage.now(), peer, status.of_ring(node, None, False), status.of_members(node)))

    def look(stage, machines):
        for peer, node in evolving(machines).items():  # on its own loop, which has its own clock and may be paused
            stage.clock.post(stage.now(), machines[peer].processes[0].loop, ask, stage, peer, node)

    scenario = calm(peers=5, islands=SMALL, duration_s=duration_s, faults=faults)
    run = watch(replace(scenario, workload=replace(scenario.workload, cost_s=cost_s)), look, problem=Slope())
    return run, [(time - run.zero_s, *rest) for time, *rest in said if 0 <= time - run.zero_s < duration_s]


@pytest.mark.parametrize("name", FAULTS)
def test_throughput_follows_a_change_and_the_charted_best_never_falls(name):
    run, said = observe((FAULTS[name],))
    said = [each for each in said if each[0] > 12]  # evaluations are faster while a scenario warms up
    warm_s = said[0][2].elapsed_s + 2
    others = set(range(5)) - set(FAULTS[name].victims)
    during, after = true_rate(run, 12, 30, others), true_rate(run, 35, 55)
    assert during < 0.85 * after
    for time, peer, told, ring in said:
        assert told.evaluations_per_minute < 1.1 * after, (time, peer)
        if 10 + SETTLE_S < time < 30 and peer in others:
            assert told.evaluations_per_minute == pytest.approx(during, rel=0.1), (time, peer)
        if time > 30 + SETTLE_S:
            assert told.evaluations_per_minute == pytest.approx(after, rel=0.1), (time, peer)
        bests = [sample.best for sample in ring.history if sample.best is not None]
        assert bests == sorted(bests), (time, peer)
        assert all(each.per_minute < 1.1 * after for each in ring.history if each.elapsed_s > warm_s), (time, peer)


def test_the_samples_of_both_sides_of_a_partition_merge_into_a_best_that_never_falls():
    _, said = observe((Partition(at_s=2, for_s=20, victims=(1,)), Kill(at_s=23, for_s=1, victims=(1,))), duration_s=30)
    for time, peer, _, ring in said:
        bests = [sample.best for sample in ring.history if sample.best is not None]
        assert bests == sorted(bests), (time, peer)
    assert len(set(bests)) > 5


def test_neither_a_stale_clock_nor_a_stale_best_gets_into_the_history():
    """A restarted peer may hear of the best before it hears how long the ring has run. A paused one, the reverse."""

    async def saved(*_):
        return ProgressSnapshot([], 10.0, [Sample(10.0, 100, 1.0)])

    async def restart():
        members, store = SimpleNamespace(by_peer=dict), SimpleNamespace(get=saved)
        ctx = SimpleNamespace(me=0, config=Config.of_roster(3), members=members, store=store)
        table = ProgressTable(ctx, Mock(news=lambda: None), lambda: None, lambda: None)
        await table.load()
        table.record_sample(100, 3.0)
        table.merge(ProgressSnapshot([], 50.0, [Sample(30.0, 300, 2.0), Sample(50.0, 500, 3.0)]))
        table.merge(ProgressSnapshot([], 40.0, [Sample(40.0, 100, 1.0)]))
        return [(sample.elapsed_s, sample.best_score) for sample in table.history]

    assert asyncio.run(restart()) == [(10.0, 1.0), (30.0, 2.0), (40.0, 2.0), (50.0, 3.0)]


def test_slow_evaluations_give_a_steady_throughput(monkeypatch):
    without_repeats(monkeypatch)  # or the true rate falls by a third, once every wave has a record
    run, said = observe((), cost_s=20, duration_s=300)
    rates = [told.evaluations_per_minute for time, _, told, _ in said if time > 100]
    assert rates == pytest.approx([true_rate(run, 100, 300)] * len(rates), rel=0.25)


def test_every_peer_can_say_what_a_restart_lost():
    disks = FullDisk(at_s=3, for_s=15, victims="everyone")
    run, said = observe((disks, Kill(at_s=11, for_s=8, victims=(1,))), duration_s=30)
    for *_, ring in said[-5:]:
        (member,) = [each for each in ring.members if each.outcome != "new"]
        assert (member.id, member.outcome) == (1, "recovered")
        assert member.started - member.state_time == pytest.approx(19 - 3, abs=3)
        unsaved = true_rate(run, 3, 11, [1]) * 8 / 60
        assert 0.5 * unsaved < member.lost_evaluations < unsaved + 10
