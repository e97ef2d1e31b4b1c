"""Long, lossy and narrow links are as harsh as real ones."""

from random import Random

import pytest

from evoring.proving.faults import BadNetwork
from evoring.proving.generate import generate
from evoring.proving.poor_links import FIRST_SEED, with_poor_links
from evoring.proving.scenario import Link, Machines, RingSettings
from evoring.proving.sim.network import Network
from evoring.proving.sim.tcp import Connection
from tests.proving.sim.fixtures.ports import World


def on(**machines):
    world = World()
    world.network = Network(world.clock, Machines(**machines), RingSettings(peers=4), Random(1))
    return world


def seconds_to_cross(world, sender, receiver, size_bytes):
    (socket, _), (_, heard), began = world.socket(sender), world.socket(receiver), world.network.clock.now
    socket.send(f"at{receiver}", bytes(size_bytes))
    while not heard:
        world.run(0.01)
    return world.network.clock.now - began


@pytest.mark.parametrize(
    ("round_trip_s", "loss", "size_bytes", "pause_s", "real_kb_s"),
    [
        (0.15, 0, 270_000, 3, 391),
        (1.0, 0, 100_000, 1, 64),
        (0.04, 0.01, 500_000, 0, 382),
        (0.04, 0.02, 500_000, 0, 280),
        (0.2, 0.02, 500_000, 0, 65),
        (0.2, 0.01, 25_000, 1, 59),
    ],
)
def test_the_window_carries_what_real_sockets_did(round_trip_s, loss, size_bytes, pause_s, real_kb_s):
    """The figures are those of `studies/links.py`."""
    connection, now, payloads = Connection(Random(0).random), 0.0, 500
    for _ in range(payloads):
        now = connection.send(size_bytes, now, round_trip_s, loss) + round_trip_s / 2 + pause_s
    assert size_bytes / (now / payloads - pause_s) / 1e3 == pytest.approx(real_kb_s, rel=0.25)


def test_a_stream_begins_slowly_on_a_long_path():
    assert seconds_to_cross(on(latency_s=0.1), 0, 1, 270_000) < 0.15
    assert 0.85 < seconds_to_cross(on(latency_s=0.1, tcp_window=True), 0, 1, 270_000) < 0.95


@pytest.mark.parametrize(("loss", "is_slow"), [(0.02, True), (0.05, False)])
def test_tcp_is_slow_under_light_loss_and_is_left_under_heavy_loss(loss, is_slow):
    world = on(latency_s=0.1, tcp_window=True)
    world.network.conditions[0].append(BadNetwork(loss=loss))
    assert (seconds_to_cross(world, 0, 1, 2_000_000) > 15) == is_slow


def test_a_link_of_its_own_has_a_speed_for_each_direction():
    links = (Link(peer=0, up_mb_s=0.5, down_mb_s=2),)
    times_s = [seconds_to_cross(on(links=links), *pair, 1_000_000) for pair in [(0, 1), (1, 0), (1, 2)]]
    assert times_s == pytest.approx([2, 0.5, 0.01], abs=0.02)


@pytest.mark.parametrize("size_bytes", [100, 10_000])
def test_a_fault_across_harms_both_directions_and_spares_the_links_within_each_side(size_bytes):
    def is_late(sender, receiver):
        world = on()
        for peer in (0, 1):
            world.network.conditions[peer].append(BadNetwork(across=True, delay_s=1))
        return seconds_to_cross(world, sender, receiver, size_bytes) >= 1

    assert [is_late(*pair) for pair in [(0, 2), (2, 0), (0, 1), (2, 3)]] == [True, True, False, False]


def test_new_seeds_draw_each_kind_of_poor_link_and_old_ones_stay_as_they_were():
    assert all(with_poor_links(generate(seed)) == generate(seed) for seed in range(20))
    drawn = [with_poor_links(generate(FIRST_SEED + n)) for n in range(50)]
    assert any(each.machines.latency_s > 0.1 and each.machines.tcp_window for each in drawn)
    assert any(each.machines.links for each in drawn)
    assert any(each.workload.weights_bytes >= 25_000 for each in drawn)
    assert any(getattr(fault, "across", False) for each in drawn for fault in each.faults)
