"""The simulated world must be as harsh as it claims, or a passing scenario means nothing."""

import asyncio
from random import Random

import pytest

from evoring.peer.orders import WITHDRAWN, Bred, Breed, Evaluate, Failed
from evoring.peer.ports import DiskDamaged, DiskError
from evoring.proving.faults import BadNetwork, FullDisk
from evoring.proving.sim.disk import Disk, Health, Medium
from evoring.proving.sim.evaluator import Evaluator
from evoring.proving.sim.loop import Stuck
from evoring.proving.workload import Landscape, Shape
from tests.proving.sim.fixtures.ports import World


@pytest.fixture
def world():
    return World()


async def tick(ticks):
    while True:
        await asyncio.sleep(1)
        ticks.append(round(asyncio.get_running_loop().time(), 1))


def test_a_pause_freezes_one_process_while_its_clock_runs_on(world):
    frozen, other, paused = [], [], world.new_loop()
    paused.create_task(tick(frozen))
    world.loop.create_task(tick(other))
    world.run(1.5)
    paused.pause()
    world.run(3)
    paused.resume()
    world.run(1.2)
    assert (frozen, other) == ([1, 4.5, 5.5], [1, 2, 3, 4, 5])


def test_a_killed_process_gets_no_further_timer_and_its_clean_up_reaches_nothing(world):
    (socket, _), (_, heard), ticks = world.socket(0), world.socket(1), []

    async def polite():
        try:
            await tick(ticks)
        finally:
            socket.send("at1", b"goodbye")
            ticks.append("finally")

    world.loop.create_task(polite())
    world.run(1.5)
    socket.close(silently=True)
    world.loop.kill()
    world.run(5)
    assert (ticks, heard, world.errors) == ([1, "finally"], [], [])


def test_timers_that_fell_due_in_a_pause_die_with_the_process(world):
    fired = []
    world.loop.create_task(tick([]))
    world.loop.call_later(1, fired.append, "late")
    world.run(0.5)
    world.loop.pause()
    world.run(2)
    world.loop.kill()
    assert fired == []


def test_exceptions_that_nobody_handles_are_reported(world):
    async def fail(error):
        raise error

    async def handle():
        with pytest.raises(KeyError):
            await asyncio.create_task(fail(KeyError()))

    world.loop.call_soon(lambda: 1 / 0)
    world.loop.create_task(fail(IndexError()))
    world.loop.create_task(handle())
    world.run(1)
    world.loop.kill()
    assert [type(error) for error in world.errors] == [ZeroDivisionError, IndexError]


def test_a_process_that_spins_is_stopped(world, monkeypatch):
    async def spin():
        while True:
            await asyncio.sleep(0)

    monkeypatch.setattr("evoring.proving.sim.loop.SPIN_CALLBACKS", 1000)
    world.loop.create_task(spin())
    with pytest.raises(Stuck, match="spin"):
        world.run(1)
    world.loop.kill()


def test_datagrams_overtake_a_stream_which_takes_its_bandwidth(world):
    (socket, _), (_, heard) = world.socket(0), world.socket(1)
    socket.send("at1", bytes(1_000_000))
    socket.send("at1", b"ping")
    world.run(0.9)
    assert heard == [b"ping"]
    world.run(0.2)
    assert len(heard) == 2


def test_a_bad_network_loses_repeats_and_reorders_datagrams_but_only_delays_streams(world):
    (socket, _), (_, small), (_, large) = world.socket(0), world.socket(1), world.socket(2)
    world.network.conditions[0].append(BadNetwork(loss=0.2, duplicate=0.2, reorder=0.2))
    payloads = [number.to_bytes(2) for number in range(1000)]
    for payload in payloads:
        socket.send("at1", payload)
    for payload in payloads[:30]:
        socket.send("at2", payload * 1000)
    world.run(20)
    assert 750 < len(set(small)) < 850 < len(small)
    assert small != sorted(small)
    assert large == [payload * 1000 for payload in payloads[:30]]


def test_a_one_way_cut_stops_datagrams_one_way_and_streams_both_ways_until_it_heals(world):
    (one, at_one), (other, at_other) = world.socket(0), world.socket(1)
    world.network.cuts[0].append(frozenset({1}))
    one.send("at1", b"lost")
    other.send("at0", b"heard")
    other.send("at0", bytes(2000))
    world.run(3)
    assert (at_one, at_other) == ([b"heard"], [])
    world.network.cuts[0].clear()
    world.run(3)
    assert (at_one, at_other) == ([b"heard", bytes(2000)], [])


@pytest.mark.parametrize(("power_loss", "expected"), [(False, ["at1", "at1"]), (True, [])])
def test_a_dead_process_hangs_up_but_a_dead_machine_is_silent(world, power_loss, expected):
    (dialer, heard), (victim, _) = world.socket(0), world.socket(1)
    dialer.send("at1", bytes(2000))
    world.run(1)
    victim.close(silently=power_loss)
    dialer.send("at1", bytes(2000))
    world.run(1)
    assert heard == expected


@pytest.fixture
def disk(world):
    medium, health = Medium(), Health(sync_s=0.1)
    medium.connection.execute("CREATE TABLE t (n)")
    return Disk(medium, health, world.loop, Random(1)), medium, health


def insert(number):
    return lambda connection: connection.execute("INSERT INTO t VALUES (?)", (number,))


def rows(connection):
    return [number for (number,) in connection.execute("SELECT n FROM t")]


def test_a_crash_drops_what_was_not_synced(world, disk):
    port, medium, _ = disk
    synced = port.write(insert(1))
    world.run(1)
    syncing = port.write(insert(2))
    world.run(0.01)
    waiting = port.write(insert(3))
    port.cut(keep_unsynced=False)
    world.loop.kill()
    world.run(1)
    assert (synced.done(), syncing.done(), waiting.done(), rows(medium.connection)) == (True, False, False, [1])


def test_work_runs_in_order_and_a_failing_write_harms_no_other(world, disk):
    port, _, _ = disk
    patient = port.write(insert(1), commit_delay_s=5)
    world.run(2)
    assert not patient.done()
    failing = port.write(lambda connection: (insert(2)(connection), 1 / 0))
    port.write(insert(3))
    world.run(1)
    read = port.read(rows)
    world.run(1)
    assert (read.result(), type(failing.exception()), patient.done()) == ([1, 3], ZeroDivisionError, True)


def test_a_full_disk_refuses_writes_and_serves_reads(world, disk):
    port, _, health = disk
    health.faults.append(FullDisk())
    write, read = port.write(insert(1)), port.read(rows)
    world.run(1)
    assert (type(write.exception()), read.result()) == (DiskError, [])


def test_damage_reaches_sqlite(world):
    outcomes = []
    for seed in range(20):
        medium = Medium()
        medium.connection.executescript("CREATE TABLE t (n); INSERT INTO t VALUES (zeroblob(50000))")
        medium.damage(Random(seed))
        read = Disk(medium, Health(0), world.loop, Random(1)).read(rows)
        world.run(1)
        outcomes.append(type(read.exception()) if read.exception() else read.result() == [bytes(50000)])
    assert {DiskDamaged, False} <= set(outcomes)


def test_the_evaluator_serves_urgent_work_first_withdraws_and_leaves_its_results_for_the_next(world):
    medium, outputs = Medium(), []
    problem = Landscape(Shape(cost_s=1, weights_bytes=10), 0, 1, lambda item: None, lambda: world.clock.now)
    evaluator = Evaluator(problem, medium, world.loop)

    async def collect():
        while True:
            outputs.extend(await evaluator.outputs())

    def evaluation(job, urgent=False):
        return Evaluate.one(job, bytes([job]) * 16, b'{"kind":"new","n":%d}' % job, (), urgent)

    world.loop.create_task(collect())
    evaluator.submit([evaluation(1), evaluation(2), evaluation(3)])
    evaluator.submit([Breed(4, 7, [()]), evaluation(5, urgent=True)])
    world.run(2.5)
    evaluator.withdraw()
    world.run(5)
    assert [output.job for output in outputs] == [1, 5, 4, 3, 2]
    assert isinstance(outputs[2], Bred)
    assert outputs[3].error == WITHDRAWN
    assert [each.id[0] for each in Evaluator(problem, medium, world.new_loop()).salvaged] == [1, 5, 2]
    world.loop.kill()


def test_workers_evaluate_side_by_side_and_one_that_is_killed_fails_only_its_running_job(world):
    problem = Landscape(Shape(cost_s=1, weights_bytes=10), 0, 1, lambda item: None, lambda: world.clock.now)
    evaluator = Evaluator(problem, Medium(), world.loop, slots=4)
    evaluator.submit([Evaluate.one(job, bytes([job]) * 16, b'{"kind":"new","n":%d}' % job, ()) for job in range(8)])
    world.run(0.5)
    evaluator.kill_workers(1, Random(0), launch_s=0.2)
    world.run(1.6)
    outputs = world.loop.create_task(evaluator.outputs())
    world.run(0.01)
    assert sorted(output.job for output in outputs.result()) == list(range(8))
    assert [output.seconds for output in outputs.result() if isinstance(output, Failed)] == [0.5]
    world.loop.kill()


def test_every_large_payload_arrives_though_two_packets_in_five_are_lost_each_way(world):
    (socket, _), (_, heard) = world.socket(0), world.socket(1)
    for peer in (0, 1):
        world.network.conditions[peer].append(BadNetwork(loss=0.4))
    assert all(socket.send("at1", bytes(10_000)) for _ in range(1000))
    world.run(15)
    assert len(heard) < 1000, "what is sent again takes bandwidth too"
    world.run(3)
    assert len(heard) == 1000


def test_a_short_payload_overtakes_a_full_queue_of_long_ones(world):
    (socket, _), (_, heard) = world.socket(0), world.socket(1)
    assert [socket.send("at1", bytes(size)) for size in (40_000_000, 1_000_000, 5000)] == [True, False, True]
    world.run(1)
    assert list(map(len, heard)) == [5000]


def test_payloads_that_loss_has_held_up_arrive_soon_after_it_ends_once_and_in_order(world):
    (socket, _), (_, heard) = world.socket(0), world.socket(1)
    bad = BadNetwork(loss=0.9, delay_s=0.5)
    for peer in (0, 1):
        world.network.conditions[peer].append(bad)
    for size in (6000, 5000):
        socket.send("at1", bytes(size))
    world.run(1)
    for peer in (0, 1):
        world.network.mend(peer, bad)
    socket.send("at1", bytes(4000))
    for seconds in (3, 1000):
        world.run(seconds)
        assert list(map(len, heard)) == [6000, 5000, 4000]
