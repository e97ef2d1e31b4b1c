"""What `status` says of stuck peers, hung imports, the time left and the source of the gains."""

import asyncio

import pytest

from evoring.model.health import health
from evoring.model.search import ArchiveSettings, IslandSettings, StopRules
from evoring.peer import status
from evoring.proving.faults import Kill, Pause, Stop
from evoring.proving.scenario import ForkSettings
from evoring.proving.sim.evaluator import _Worker
from evoring.results.fork.importer import _Importer
from tests.peer.fixtures.progress import SMALL, Slope
from tests.peer.watched import calm, evolving, watch, without_repeats


def follow(scenario, **options):
    """What peer 0 says at each second."""
    said = {}

    def ask(time, node):
        said[time] = status.of_ring(node, None, False)

    def look(stage, machines):
        if node := evolving(machines).get(0):
            stage.clock.post(stage.now(), machines[0].processes[0].loop, ask, round(stage.now()), node)

    watch(scenario, look, problem=Slope(), **options)
    return said


def with_costs(monkeypatch, cost_s):
    """`cost_s(peer, time)` replaces the problem's."""
    began = []

    def begin(worker, job):
        began.append(worker._loop.clock.now)
        worker._running, worker._evaluation_s = [job], cost_s(worker._pool.peer, began[-1] - began[0])
        worker._pool.call_after(worker._evaluation_s, worker._finish, worker._kills)

    monkeypatch.setattr(_Worker, "_begin", begin)


@pytest.mark.parametrize(("peers", "blocked"), [(3, [1]), (3, [0, 1, 2]), (36, [7])])
def test_a_blocked_peer_is_named_within_15_s(monkeypatch, peers, blocked):
    with_costs(monkeypatch, lambda peer, time: 50 - time if peer in blocked and 20 <= time < 49 else 0.4)
    said = follow(calm(peers, SMALL, duration_s=65), must_pass=False)
    stuck = {time: [each.peers for each in found.obstacles if each.kind == "stuck"] for time, found in said.items()}
    assert all(stuck[time] == [blocked] for time in range(36, 50))
    assert health(said[40]).level == "degraded" and said[40].recent_waste["stuck"] > 0
    assert not any(stuck[time] for time in stuck if not 20 < time < 60)


def test_rare_long_jobs_are_remembered_across_restarts(monkeypatch):
    ends = {0: 45, 1: 75, 2: 150}
    with_costs(monkeypatch, lambda peer, time: 25 if 25 >= ends[peer] - time > 20 else 0.4)
    restarts = tuple(Kill(at_s=85 + 10 * peer, victims=(peer,), for_s=2) for peer in range(3))
    said = follow(calm(3, SMALL, duration_s=155, faults=restarts), must_pass=False)
    stuck = [time for time, found in said.items() if any(each.kind == "stuck" for each in found.obstacles)]
    assert 40 in stuck and max(stuck) < 85 and said[148].state == "running"


def test_children_that_take_far_longer_than_the_founders_are_not_stuck(monkeypatch):
    begin = _Worker._begin

    def by_kind(worker, job):
        worker._pool.problem.cost_s = lambda _: 120.0 if job.parents[0] else 0.01
        begin(worker, job)

    monkeypatch.setattr(_Worker, "_begin", by_kind)
    said = follow(calm(12, SMALL, duration_s=400), must_pass=False)
    assert {each.kind for found in said.values() for each in found.obstacles} <= {"held_back", "not_done"}
    assert said[100].goodput > 0.9


def test_the_time_left_is_that_of_the_slowest_peer(monkeypatch):
    without_repeats(monkeypatch)
    with_costs(monkeypatch, lambda peer, time: 2.0 if peer == 1 else 0.2)
    said = follow(calm(3, SMALL, stop=StopRules(evaluations_per_peer=50), duration_s=120), must_pass=False)
    end = min(time for time, found in said.items() if found.state == "finished")
    times = range(20, end - 10)
    assert [time + said[time].remaining_s for time in times] == pytest.approx([end] * len(times), abs=8)


def test_no_time_left_is_named_while_a_stopped_run_waits_for_a_paused_peer():
    faults = Pause(at_s=10, for_s=40, victims=(1,)), Stop(at_s=20)
    said = follow(calm(3, SMALL, stop=StopRules(duration_s=1000), duration_s=70, faults=faults))
    assert said[15].remaining_s > 900 and said[69].remaining_s == 0
    assert {(said[time].state, said[time].remaining_s) for time in range(30, 50)} == {("running", None)}


@pytest.mark.parametrize(("peers", "wide"), [(3, True), (3, False), (36, True)])
def test_the_gains_are_credited_to_the_islands_that_bred_them(peers, wide):
    found = follow(calm(peers, IslandSettings(count=2, population=8, wide=wide), duration_s=32))[30]
    assert sum(found.gains.values()) == pytest.approx(1)
    if wide:
        assert found.gains["wide"] > 0.8 and found.wide_share > 0.8
    else:
        assert found.gains["open"] > 0.5 and "wide" not in found.gains and found.wide_share is None


@pytest.mark.parametrize("step", ["_await_the_samples", "_look"])
def test_status_tells_of_an_import_that_has_hung_for_ten_minutes(monkeypatch, step):
    async def hang(importer, *part):
        for pause_s in () if shown else (200, 400):
            await asyncio.sleep(pause_s)
            shown.append([each.kind for each in status.of_ring(importer._intake._node, None, False).obstacles])
        await work(importer, *part)

    work, shown = getattr(_Importer, step), []
    monkeypatch.setattr(_Importer, step, hang)
    search = IslandSettings(count=1, population=3), ArchiveSettings(size=3), StopRules(evaluations=20)
    watch(calm(1, *search, warm_up=0, duration_s=620, fork=ForkSettings(peers=1, fitness="same")))
    assert shown[0] == ["importing"] and "not_imported" in shown[1]
