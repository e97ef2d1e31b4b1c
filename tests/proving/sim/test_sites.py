from collections import Counter
from random import Random

import pytest

from evoring.proving.faults import Choice
from evoring.proving.scenario import Machines, RingSettings
from evoring.proving.schedule import pick
from evoring.proving.sim.loop import Clock, Stuck
from evoring.proving.sim.network import Network, Socket


@pytest.mark.parametrize("size", [10, 5000])
def test_only_a_payload_between_sites_takes_half_their_round_trip(size):
    clock, arrived = Clock(), {}
    network = Network(clock, Machines(site_round_trip_s=0.06), RingSettings(peers=3, sites=(2, 1)), Random(1))
    sockets = [Socket(network, clock.new_loop(pytest.fail), peer, f"at{peer}", "") for peer in range(3)]
    for socket in sockets[1:]:
        socket.attach(lambda _, peer=socket.peer: arrived.setdefault(peer, clock.now), print)
        sockets[0].send(socket.address, bytes(size))
    with pytest.raises(Stuck, match="nothing is left"):
        clock.run()
    assert arrived[1] < 0.002
    assert 0.03 < arrived[2] < 0.032


def test_shuffled_places_fill_the_same_hosts_and_sites_in_another_order():
    ring = RingSettings(peers=60, hosts=6, sites=(3, 2, 1), shuffle=1)
    sites = [ring.site_of(peer) for peer in range(60)]
    assert Counter(sites) == {0: 30, 1: 20, 2: 10}
    assert sites != sorted(sites)
    assert len({(ring.host_of(peer), ring.site_of(peer)) for peer in range(60)}) == 6
    smallest = tuple(peer for peer in range(60) if sites[peer] == 2)
    assert pick(Choice(choose="site", first=smallest[0]), ring, Random(0)) == smallest


@pytest.mark.parametrize("sites", [3, (1, 2)])
def test_sites_must_fit_the_hosts(sites):
    with pytest.raises(ValueError, match="the ring has 2"):
        RingSettings(peers=8, hosts=2, sites=sites)
