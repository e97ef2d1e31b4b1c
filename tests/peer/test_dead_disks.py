"""A peer whose disk has died or hangs runs on. It stands for no copy, and holds nobody up (P1, P5)."""

import asyncio

import pytest
from msgspec.structs import replace

from evoring.model.search import ArchiveSettings
from evoring.peer.membership.placement import ring_order
from evoring.proving.faults import Drain, Kill, Leave, Retire, StalledDisk, Stop, UnreadableDisk
from evoring.proving.sim.network import Socket
from evoring.proving.workload import Shape
from tests.peer.fixtures.founding import play
from tests.peer.fixtures.history_copies import SMALL, disks  # noqa: F401
from tests.peer.fixtures.notice import notice
from tests.peer.watched import calm, events, evolving

FLAT = Shape(cost_s=0.3, weights_bytes=100, trend=0, noise=0)
BEFORE, SICK = ring_order(7)[:2]
dead_or_hung = pytest.mark.parametrize("fault", [UnreadableDisk, StalledDisk])


def ring(*faults, duration_s):
    return calm(7, SMALL, ArchiveSettings(size=30), workload=FLAT, warm_up=0, duration_s=duration_s, faults=faults)


def sound(machines):
    return [node for id, node in evolving(machines).items() if id != SICK]


def stop_evaluating(machines):
    """As late in a long run, when a segment seldom gets a new entry."""
    for node in evolving(machines).values():
        node.breeder.pause()


@dead_or_hung
def test_entries_get_another_copy_within_30_s_though_none_is_added(fault):
    async def script(ask, machines):
        await asyncio.sleep(15)
        stop_evaluating(machines)
        await asyncio.sleep(20)
        held = [label.id for label in evolving(machines)[SICK].archive.ranking]
        await asyncio.sleep(32)
        return [sum(node.archive.score(id) is not None for node in sound(machines)) for id in held]

    _, copies = play(ring(fault(at_s=38, for_s=35, victims=(SICK,)), duration_s=75), script, must_pass=False)
    assert len(copies) > 5 and min(copies) >= 3


def test_the_islands_of_a_peer_that_is_down_get_another_copy():
    async def script(ask, machines):
        await asyncio.sleep(45)
        return sum(bool(node.snapshots.of(BEFORE)) for node in sound(machines))

    faults = Kill(at_s=10, for_s=40, victims=(BEFORE,)), UnreadableDisk(at_s=25, for_s=25, victims=(SICK,))
    assert play(ring(*faults, duration_s=55), script)[1] >= 3


def test_old_files_of_the_history_get_another_copy(disks):  # noqa: F811
    async def script(ask, machines):
        await asyncio.sleep(15)
        stop_evaluating(machines)
        await asyncio.sleep(20)
        held = list(disks[evolving(machines)[SICK].ctx.history])
        await asyncio.sleep(50)
        return [sum(name in disks[node.ctx.history] for node in sound(machines)) for name in held]

    _, copies = play(ring(UnreadableDisk(at_s=38, for_s=50, victims=(SICK,)), duration_s=90), script, must_pass=False)
    assert len(copies) > 2 and min(copies) >= 2


async def idle(ask, machines):
    pass


@dead_or_hung
def test_the_run_finishes_though_a_copy_of_a_retired_peer_cannot_be_read(fault):
    async def script(ask, machines):
        await asyncio.sleep(65)
        return [node.register.finished for node in sound(machines)]

    gone = Leave(at_s=10, victims=(BEFORE,)), Retire(at_s=20, victims=(BEFORE,))
    faults = *gone, fault(at_s=14, for_s=56, victims=(SICK,)), Stop(at_s=25)
    run, finished = play(ring(*faults, duration_s=75), script)
    assert finished == [True] * 5 and events(run, "adopted")


@pytest.mark.parametrize(
    "leaves", [Drain(at_s=32, victims=(BEFORE,)), notice([BEFORE], at_s=32)], ids=["drain", "notice"]
)
def test_the_neighbour_of_a_hung_disk_can_leave(leaves):
    run, _ = play(ring(StalledDisk(at_s=10, for_s=50, victims=(SICK,)), leaves, duration_s=65), idle)
    assert [each.time < 50 for each in events(run, "left", BEFORE)] == [True]


@dead_or_hung
def test_the_peer_itself_can_be_drained_as_status_advises(fault):
    faults = fault(at_s=10, for_s=70, victims=(SICK,)), Drain(at_s=32, victims=(SICK,))
    run, _ = play(ring(*faults, duration_s=85), idle)
    assert [each.time < 75 for each in events(run, "left", SICK)] == [True]


def test_the_neighbour_of_a_peer_that_takes_no_stream_can_leave(monkeypatch):
    take, deaf = Socket._take_stream, []

    def take_unless_deaf(socket, *arguments):
        return None if deaf and socket.peer == SICK else take(socket, *arguments)

    async def script(ask, machines):
        await asyncio.sleep(10)
        deaf.append(True)
        await asyncio.sleep(70)
        deaf.clear()

    monkeypatch.setattr(Socket, "_take_stream", take_unless_deaf)
    scenario = replace(ring(Drain(at_s=30, victims=(BEFORE,)), duration_s=90), workload=Shape(cost_s=0.3))
    run, _ = play(scenario, script, must_pass=False)
    assert [each.time < 75 for each in events(run, "left", BEFORE)] == [True]
