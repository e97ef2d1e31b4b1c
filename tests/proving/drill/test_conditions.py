import asyncio
import time
from random import Random

import pytest

from evoring.peer.ports import DiskError, Ports
from evoring.proving.drill.conditions import Board, Condition, Watcher, afflict
from evoring.proving.drill.layout import Layout
from evoring.proving.faults import BadNetwork, ClockJump, FullDisk, Partition, SlowDisk
from evoring.proving.scenario import RingSettings

LAYOUT = Layout(RingSettings(peers=4), 20_000, subnet=1)


class Recorder:
    """Stands in for the real network and the real disk."""

    address = host = ""

    def __init__(self):
        self.sent, self.work = [], []

    def attach(self, receive, hung_up):
        self.hang_up = hung_up

    def send(self, address, payload):
        self.sent.append((LAYOUT.peer_at(address), payload))
        return True

    def write(self, work, *, commit_delay_s=0.0):
        self.work.append(work)


@pytest.fixture
def peer_zero(tmp_path):
    """Peer 0's wrapped ports, what lies beneath them, and a function that sets the conditions."""
    path, real = tmp_path / "conditions.json", Recorder()

    def post(*conditions):
        Board(LAYOUT, tuple(Condition(*each) for each in conditions)).post(path)

    post()
    return afflict(Ports(real, real, None, Random(), lambda: 100.0, None), Watcher(path, 0)), real, post


def test_a_message_to_another_site_takes_half_the_round_trip(tmp_path):
    path, real = tmp_path / "conditions.json", Recorder()
    Board(Layout(RingSettings(peers=4, sites=2), 20_000, subnet=1), site_round_trip_s=0.2).post(path)
    ports = afflict(Ports(real, real, None, Random(), time.time, None), Watcher(path, 0))

    async def send():
        began = time.monotonic()
        for peer in (2, 1):
            ports.network.send(LAYOUT.address(peer, 0), b"")
        assert real.sent == [(1, b"")]
        while len(real.sent) < 2:
            await asyncio.sleep(0.005)
        assert time.monotonic() - began >= 0.099

    asyncio.run(asyncio.wait_for(send(), 10))


@pytest.mark.parametrize(
    ("fault", "victims", "reached", "heard"),
    [
        (Partition(), (0, 1), [1], [1]),
        (Partition(), (2,), [1, 3], [1, 3]),
        (Partition(lose="sent"), (0,), [], [1, 2, 3]),
        (Partition(lose="received"), (0,), [1, 2, 3], []),
        (Partition(bridges=(3,)), (0,), [3], [3]),
        (Partition(against=(1,)), (0,), [2, 3], [2, 3]),
    ],
)
def test_a_partition_cuts_messages_and_news_of_closed_connections(peer_zero, fault, victims, reached, heard):
    ports, real, post = peer_zero
    hung_up = []
    ports.network.attach(None, lambda address: hung_up.append(LAYOUT.peer_at(address)))
    post((fault, victims))
    for peer in (1, 2, 3):
        ports.network.send(LAYOUT.address(peer, seat=peer % 3), b"")
        real.hang_up(LAYOUT.address(peer, 0))
    assert ([peer for peer, _ in real.sent], hung_up) == (reached, heard)
    post()
    ports.network.send(LAYOUT.address(2, 0), b"healed")
    assert real.sent[-1] == (2, b"healed")


def test_a_bad_network_loses_repeats_and_reorders(peer_zero):
    ports, real, post = peer_zero
    post((BadNetwork(loss=0.3, duplicate=0.2, reorder=0.5, reorder_s=0.01), (0,)))

    async def send_all():
        for number in range(5000):
            ports.network.send(LAYOUT.address(1, 0), number)
        await asyncio.sleep(0.02)  # timers fire in order, so this one is the last

    asyncio.run(send_all())
    arrived = [number for _, number in real.sent]
    assert len(set(arrived)) == pytest.approx(3500, abs=200)
    assert len(arrived) - len(set(arrived)) == pytest.approx(700, abs=150)
    assert arrived != sorted(arrived)


def test_a_full_disk_writes_nothing_and_only_for_its_victims(peer_zero):
    ports, real, post = peer_zero

    async def write():
        post((FullDisk(), (1,)))
        ports.disk.write("passes")
        post((FullDisk(), (0,)))
        await ports.disk.write("refused")

    with pytest.raises(DiskError):
        asyncio.run(write())
    assert real.work == ["passes"]


def test_writes_that_wait_together_share_one_stall(peer_zero, monkeypatch):
    ports, real, post = peer_zero
    stalls = []
    monkeypatch.setattr(time, "sleep", stalls.append)
    post((SlowDisk(sync_s=0.5), (0,)))
    for _ in range(2):
        for number in range(3):
            ports.disk.write(lambda connection, number=number: number)
        assert [work(None) for work in real.work] == [0, 1, 2]
        real.work.clear()
    assert stalls == [0.5, 0.5]


def test_the_wall_clock_jumps_and_returns(peer_zero):
    ports, _, post = peer_zero
    post((ClockJump(by_s=-30), (0,)))
    assert ports.wall_clock() == 70
    post()
    assert ports.wall_clock() == 100
