"""No timeout may multiply work. The scenarios `crowded-*` and `heavy-loss` show the whole ring; these, each rule."""

import asyncio
from random import Random

import pytest
from msgspec.structs import replace

from evoring.model.errors import Unsure
from evoring.peer.archive import leaderboard
from evoring.peer.consensus.recovery import Recovery
from evoring.peer.membership.config import Config
from evoring.peer.membership.members import Members, MemberState
from evoring.peer.rpc import calls
from evoring.peer.rpc.health import MAX_SLACK_S, Health
from evoring.peer.waiting import Batcher, in_turn, now
from evoring.proving.check.facts import Facts
from evoring.proving.check.overload import lasting_overload
from evoring.proving.faults import BadNetwork, Pause
from evoring.proving.history import Call, Evaluation
from evoring.proving.scenario import Load, load
from evoring.proving.sim import simulate
from tests.peer.fixtures.overload import Slow, Wire
from tests.peer.fixtures.waiting import run
from tests.peer.watched import calm, events, watch


class Quick(calls.Request[bool], frozen=True):
    pass


def pair(delay_s):
    """A caller, and the times at which its server began on a `Slow`."""
    ends, rpcs, begun = {}, [], []
    for me in (0, 1):
        members = Members(Config.of_roster(2), me, str(me), "", Random(me), copies=3)
        members.merge([MemberState(1 - me, 1, 0, str(1 - me), "")])
        rpcs.append(calls.Rpc(Wire(str(me), ends, delay_s), members, Health(), asyncio.create_task, Random(me)))
        rpcs[me].open(None)
    rpcs[1].serve(Slow, lambda request, sender: begun.append(now()) or asyncio.sleep(2, True))
    rpcs[1].serve(Quick, lambda request, sender: True)
    return rpcs[0], begun


def test_a_reply_that_comes_too_late_lengthens_the_next_timeout():
    async def main():
        caller, _ = pair(delay_s=0.3)
        first = await caller.call(1, Quick(), 0.1)
        await asyncio.sleep(1)
        return first, await caller.call(1, Quick(), 0.1)

    assert run(main()) == (None, True)


def test_a_retry_does_not_start_its_handler_again_and_a_slow_handler_is_no_slow_ring():
    async def main():
        caller, begun = pair(delay_s=0.001)
        return await caller.call(1, Slow(), 0.3, tries=10), len(begun), caller._health.slack_s < 0.02

    assert run(main()) == (True, 1, True)


def test_a_flood_of_one_kind_of_request_keeps_no_other_out():
    async def main():
        caller, begun = pair(delay_s=0.001)
        for _ in range(calls.MAX_HANDLERS_WAITING + 10):
            caller.call(1, Slow(), 5)
        return await caller.call(1, Quick(), 0.1), len(begun)

    assert run(main()) == (True, calls.MAX_HANDLERS_WAITING)


def test_large_requests_that_wait_for_their_handlers_take_bounded_memory():
    async def main():
        caller, begun = pair(delay_s=0.001)
        await asyncio.gather(*(caller.call(1, Slow(bytes(2_000_000)), 5) for _ in range(40)))
        return len(begun), await caller.call(1, Slow(bytes(40_000_000)), 5)

    assert run(main()) == (17, True)


def test_one_slow_peer_one_dead_peer_and_one_pause_change_no_timeout_for_long():
    async def main():
        health = Health()
        for peer in (1, 2, *[3] * 50):
            health.note_answer(peer, 5.0 if peer == 3 else 0.001)
            health.note_timeout(4)
        assert health.slack_s < 0.01 and health.tries(5) == 5
        health.note_lag(30.0)
        assert health.slack_s == MAX_SLACK_S and not health.is_overloaded
        health.note_lag(0.0)
        assert health.slack_s < 0.01

    run(main())


def test_only_a_few_rounds_overlap_however_slow_they_are():
    running, most = set(), []

    async def work(wishes):
        running.add(wishes[0])
        most.append(len(running))
        await asyncio.sleep(5)
        running.remove(wishes[0])

    async def main():
        rounds = Batcher(asyncio.create_task, work, spacing_s=lambda: 0.05)
        for caller in range(1000):
            rounds.join(caller)
            await asyncio.sleep(0.03)

    run(main())
    assert max(most) <= 15 and most[-1] <= 4  # by the spacing alone it would be 100


def test_work_that_would_queue_for_long_is_refused():
    async def read(turns):
        async with in_turn(turns):
            return await asyncio.sleep(0.9, "read")

    async def main():
        turns = asyncio.Semaphore(1)
        return [*await asyncio.gather(*(read(turns) for _ in range(4)), return_exceptions=True), await read(turns)]

    assert [type(each) for each in run(main())] == [str, str, str, Unsure, str]


def test_heavy_loss_costs_few_evaluations_and_few_accusations():
    scenario = calm(peers=12, duration_s=30, faults=(BadNetwork(at_s=0, loss=0.4),))
    simulation = watch(replace(scenario, workload=replace(scenario.workload, cost_s=0.1)))
    began = simulation.zero_s + 5
    evaluations = [each for each in simulation.history.all(Evaluation) if began < each.end < began + 25]
    assert len(evaluations) > 0.9 * 12 * 25 / 0.1
    assert len([event for event in events(simulation, "peer_down") if event.time > began]) <= 3


def test_late_heartbeats_make_readers_ask_for_polls_only_while_the_ring_is_quick(monkeypatch):
    monkeypatch.setattr(leaderboard, "REFRESH_AFTER_S", 0)
    scenario, asked = calm(duration_s=14, faults=(BadNetwork(at_s=4, delay_s=0.06),), settle_s=1), []

    def tap(time, sender, receiver, payload, fate):
        if calls._decode_envelope(payload).kind == "AskToPoll":
            asked.append(time)

    run = simulate(replace(scenario, clients=Load(per_second=10, best=0, top=1, get=0, submit=0, zipf=0)), tap=tap)
    assert run.passed, run.failure
    assert sum(0 < time - run.zero_s < 4 for time in asked) > 10
    assert sum(9 < time - run.zero_s < 14 for time in asked) < 3


def test_heavy_loss_does_not_make_every_reader_poll_the_ring():
    scenario = calm(peers=12, duration_s=12, faults=(BadNetwork(at_s=0, loss=0.4),), settle_s=1)
    reads, sent = Load(per_second=60, best=0.8, top=0.2, get=0, submit=0, zipf=0), []

    def tap(time, sender, receiver, payload, fate):
        if calls._decode_envelope(payload).kind in ("QuorumRound", "PollLeaders"):
            sent.append(time)

    simulation = simulate(replace(scenario, clients=reads), tap=tap)
    assert simulation.passed, simulation.failure
    assert sum(6 < time - simulation.zero_s < 12 for time in sent) < 3000  # each of the 360 reads would cost 50


@pytest.mark.parametrize("seed", range(3))
def test_reads_are_quick_again_soon_after_most_peers_were_paused(seed):
    pauses = Pause(at_s=2, for_s=8, victims=(2, 5)), Pause(at_s=12, for_s=8, victims=(0, 1, 2, 3, 4))
    reads = Load(per_second=30, best=0.5, top=0.5, get=0, submit=0, zipf=0)
    simulation = watch(replace(calm(peers=8, duration_s=35, seed=seed, faults=pauses), clients=reads))
    later = [call for call in simulation.history.all(Call) if 21.5 < call.begin - simulation.zero_s < 35]
    assert len(later) > 300 and max(call.end - call.begin for call in later) < 0.5


def test_a_start_waits_while_slow_peers_keep_catching_up_so_that_none_says_lost(monkeypatch):
    recover = Recovery.run

    async def recover_late(recovery):
        await asyncio.sleep(3 * max(0, recovery._ctx.me - 3))
        await recover(recovery)

    monkeypatch.setattr(Recovery, "run", recover_late)
    assert [event.fields["outcome"] for event in events(watch(calm(peers=7, duration_s=5)), "restart")] == ["new"] * 7


def test_the_checker_catches_timeouts_that_ignore_the_load(monkeypatch):
    monkeypatch.setattr(Health, "slack_s", 0.0)
    monkeypatch.setattr(Health, "distance_s", lambda health, peer: 0.0)
    history = simulate(replace(load("crowded-reads"), finish_within_s=1)).history
    assert any("over 30 s after" in breach.message for breach in lasting_overload(Facts(history)))
