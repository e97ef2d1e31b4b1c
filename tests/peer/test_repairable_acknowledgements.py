"""Nothing is acknowledged that would have too few copies, or that its holders could not copy again in 30 s (P1)."""

import asyncio
from collections import Counter

import pytest
from msgspec.structs import replace

from evoring.model.candidate import structure_id
from evoring.model.search import ArchiveSettings
from evoring.peer.archive.link import Link, Padding
from evoring.peer.archive.repair import Repair
from evoring.peer.archive.room import Room, Verdict
from evoring.peer.rpc.calls import Rpc
from evoring.proving.faults import Preempt
from tests.peer.fixtures.configure import follow
from tests.peer.fixtures.narrow_uplinks import narrow
from tests.peer.fixtures.poor_links import acknowledged
from tests.peer.fixtures.repairable_acknowledgements import seconds_acknowledged_on_a_narrow_link
from tests.peer.fixtures.submits import ISLANDS, QUICK, Inheriting, poor, submit_all
from tests.peer.watched import calm, evolving


@pytest.mark.parametrize(("mb_s", "least", "most"), [(0.2, 10, 30), (2, 60, 60)])
def test_no_more_is_acknowledged_than_a_link_sends_in_30_s(mb_s, least, most):
    async def script(stage, machines):
        await asyncio.sleep(2)
        narrow(machines, mb_s)
        node = evolving(machines)[0]
        structures = [each for each in poor(250, size=200_000) if node.ctx.members.owner_of(structure_id(each)) == 0]
        for structure in structures[:60]:
            if await submit_all(machines, [structure]) != {"Acknowledged": 1}:
                break
        return len(acknowledged(node) & set(map(structure_id, structures)))

    scenario = calm(3, ISLANDS, ArchiveSettings(size=5), workload=QUICK, warm_up=0, duration_s=40 / mb_s + 20)
    assert least <= follow(scenario, script, Inheriting())[1] <= most


def test_no_submit_gets_two_copies_while_a_third_member_is_still_there(monkeypatch):
    async def script(stage, machines):
        with monkeypatch.context() as patch:
            patch.setattr(Repair, "has_handed_over", lambda *_: False)
            await asyncio.sleep(8)
            during = await submit_all(machines, poor(1))
        await asyncio.sleep(10)
        return during, await submit_all(machines, poor(1))

    notice = Preempt(at_s=3, victims=(2,), notice_s=30, leave_within_s=25)
    scenario = calm(3, ISLANDS, workload=QUICK, warm_up=0, duration_s=40, faults=(notice,))
    assert follow(scenario, script, Inheriting())[1] == ({"Unsure": 1}, {"Acknowledged": 1})


@pytest.mark.parametrize("mb_s", [0.125, 1])
def test_measuring_takes_little_of_a_link_that_stays_too_slow(monkeypatch, mb_s):
    """After that minute each peer measures its own link too, for its leaders."""
    call, sent = Rpc.call, Counter()

    def noting(rpc, peer, request, *rest, **more):
        sent[rpc] += len(request.content) if isinstance(request, Padding) else 0
        return call(rpc, peer, request, *rest, **more)

    async def script(stage, machines):
        narrow(machines, mb_s)
        link, loop, answers = evolving(machines)[0].writer.link, machines[0].processes[0].loop, set()
        for _ in range(120):
            stage.clock.post(stage.now(), loop, lambda: answers.add(link.sends_in_time(80_000_000)))
            await asyncio.sleep(0.5)
        return answers, sent.total()

    monkeypatch.setattr(Rpc, "call", noting)
    answers, in_a_minute = follow(calm(3, ISLANDS, workload=QUICK, warm_up=0, duration_s=70), script)[1]
    assert answers == {None, False}
    assert in_a_minute > 0 and max(in_a_minute, *sent.values()) < 0.15 * 60 * mb_s * 1e6


def test_a_quick_link_with_long_round_trips_is_quick_enough():
    async def script(stage, machines):
        narrow(machines, 100)
        link, loop, answers = evolving(machines)[0].writer.link, machines[0].processes[0].loop, set()
        for _ in range(20):
            stage.clock.post(stage.now(), loop, lambda: answers.add(link.sends_in_time(500_000_000)))
            await asyncio.sleep(0.5)
        return answers

    scenario = calm(3, ISLANDS, workload=QUICK, warm_up=0, duration_s=20)
    assert follow(replace(scenario, machines=replace(scenario.machines, latency_s=0.1)), script)[1] == {None, True}


@pytest.mark.parametrize("burst_bytes", [0, 140_000])
def test_the_link_must_send_all_the_segments_that_its_peer_holds(monkeypatch, burst_bytes):
    async def with_a_burst(link, size_bytes, *more, speed_of=Link._speed_of):
        return 1e8 if size_bytes < burst_bytes else await speed_of(link, size_bytes, *more)

    monkeypatch.setattr(Link, "_speed_of", with_a_burst)

    async def script(stage, machines):
        await asyncio.sleep(2)
        narrow(machines, 0.2)
        for structure in (structures := poor(50, size=200_000)):
            if await submit_all(machines, [structure]) != {"Acknowledged": 1}:
                break
        return len(acknowledged(evolving(machines)[0]) & set(map(structure_id, structures)))

    scenario = calm(3, ISLANDS, ArchiveSettings(size=5), workload=QUICK, warm_up=0, duration_s=220)
    assert 10 <= follow(scenario, script, Inheriting())[1] <= 30


@pytest.mark.parametrize("size_bytes", [5_000_000, 1_000_000_000])
def test_a_silent_receiver_does_not_make_a_link_slow(size_bytes):
    async def script(stage, machines):
        narrow(machines, 100)
        link, loop, answers = evolving(machines)[0].writer.link, machines[0].processes[0].loop, set()
        evolving(machines)[1].ctx.rpc._open = False
        for _ in range(5):
            stage.clock.post(stage.now(), loop, lambda: answers.add(link.sends_in_time(size_bytes)))
            await asyncio.sleep(0.5)
        return answers

    assert follow(calm(3, ISLANDS, workload=QUICK, warm_up=0, duration_s=10), script)[1] == {None, True}


@pytest.mark.parametrize(("peers", "zones"), [(4, False), (8, True)])
def test_neighbours_behind_the_same_uplink_do_not_vouch_for_it(monkeypatch, peers, zones):
    def only_near(rpc, peer, request, *rest, call=Rpc.call, **more):
        if isinstance(request, Padding) and peer >= peers / 2:
            return asyncio.ensure_future(asyncio.sleep(1.9, True))
        return call(rpc, peer, request, *rest, **more)

    async def script(stage, machines):
        link, loop, answers = evolving(machines)[0].writer.link, machines[0].processes[0].loop, set()
        for _ in range(40):
            stage.clock.post(stage.now(), loop, lambda: answers.add(link.sends_in_time(5_000_000)))
            await asyncio.sleep(0.5)
        return answers

    monkeypatch.setattr(Rpc, "call", only_near)
    scenario = calm(peers, ISLANDS, workload=QUICK, warm_up=0, duration_s=25)
    ring = replace(scenario.ring, sites=2, zones=zones)
    assert follow(replace(scenario, ring=ring), script)[1] == {None, False}


def test_quick_loans_to_a_neighbour_do_not_vouch_for_the_link(monkeypatch):
    monkeypatch.setattr("evoring.peer.replication.scheduler.Scheduler.bytes_per_s", 1e9)

    async def script(stage, machines):
        def ask():
            answers.add(node.writer.link.sends_in_time(80_000_000))

        narrow(machines, 1)
        node, answers = evolving(machines)[0], set()
        for _ in range(10):
            stage.clock.post(stage.now(), machines[0].processes[0].loop, ask)
            await asyncio.sleep(0.5)
        return answers

    assert follow(calm(3, ISLANDS, workload=QUICK, warm_up=0, duration_s=15), script)[1] == {None, False}


@pytest.mark.parametrize("late_s", [2, 20])
def test_a_large_result_waits_for_a_refusal_that_is_stuck_behind_other_weights(monkeypatch, late_s):
    async def late(verdict):
        return await asyncio.sleep(late_s, verdict)

    def on_reserve(room, request, sender, plain=Room._on_reserve):
        is_stuck = room._ctx.me == 2 and request.size_bytes
        return late(Verdict.LINK_IS_TOO_SLOW) if is_stuck else plain(room, request, sender)

    async def script(stage, machines):
        return await submit_all(machines, poor(1, size=400_000))

    monkeypatch.setattr(Room, "_on_reserve", on_reserve)
    scenario = calm(3, ISLANDS, workload=QUICK, warm_up=0, duration_s=25)
    assert follow(scenario, script, Inheriting())[1] == {"Unsure": 1}


@pytest.mark.parametrize("victim", [1, 2, 3])
def test_a_large_result_waits_for_a_dead_holder_only_until_that_is_found_out(victim):
    async def script(stage, machines):
        await asyncio.sleep(5)
        machines[victim].take_down("power_loss")
        began = stage.now()
        return await submit_all(machines[:1], poor(6, size=400_000)), stage.now() - began

    answers, took_s = follow(calm(5, ISLANDS, workload=QUICK, warm_up=0, duration_s=30), script, Inheriting())[1]
    assert answers == {"Acknowledged": 6} and took_s < 8


def test_no_more_is_acknowledged_than_a_very_narrow_link_sends_in_30_s():
    assert 10 <= seconds_acknowledged_on_a_narrow_link(0.05, 110) <= 30
