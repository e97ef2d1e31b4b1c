import asyncio
import socket

import pytest

from evoring.host.network import resolver
from evoring.host.network.resolver import Resolver
from tests.host.support import on_uvloop


class World:
    """Stands in for the resolver's loop, with a clock and a name server that the test sets."""

    def __init__(self):
        self.now, self.ip, self.lookups = 0.0, "192.0.2.1", 0
        self.create_task = asyncio.create_task
        self.resolver = Resolver(socket.AF_INET)
        self.resolver._loop = self

    def time(self):
        return self.now

    async def getaddrinfo(self, *_, **__):
        self.lookups += 1
        if self.ip is None:
            raise socket.gaierror
        return [(0, 0, 0, "", (ip, 0)) for ip in self.ip.split()]

    async def talk(self, seconds, heard=None):
        """Send once a second, and get replies from the process `heard` at the first address."""
        for _ in range(int(seconds)):
            self.now += 1
            self.resolver.known("host7:7000")
            await asyncio.sleep(0)
            if heard:
                self.resolver.heard("192.0.2.1", heard)
        return self.resolver.known("host7:7000")[0]


@on_uvloop
async def test_all_ports_of_a_host_share_one_lookup():
    world, reached = World(), []
    for port in range(7000, 7100):
        assert world.resolver.known(f"host7:{port}") is None
        world.resolver.when_known(f"host7:{port}", reached.append)
    await asyncio.sleep(0)
    assert reached == [("192.0.2.1", port) for port in range(7000, 7100)]
    assert (world.resolver.known("host7:9"), world.lookups) == (("192.0.2.1", 9), 1)


@pytest.mark.parametrize(("heard", "lookups"), [(None, 120), (b"steady", 8)])
@on_uvloop
async def test_a_host_that_keeps_talking_is_seldom_looked_up(heard, lookups):
    world = World()
    await world.talk(3600, heard)
    assert world.lookups == lookups


@pytest.mark.parametrize("newcomer", [None, b"newcomer"])
@on_uvloop
async def test_a_host_that_moves_is_followed_even_if_another_takes_its_address(newcomer):
    world = World()
    await world.talk(200, b"steady")
    await world.talk(30, newcomer)  # the name server is behind
    world.ip = "192.0.2.2"
    assert await world.talk(resolver.REFRESH_S, newcomer) == "192.0.2.2"


@on_uvloop
async def test_the_last_answer_outlasts_the_name_server():
    world = World()
    await world.talk(1)
    world.ip = None
    assert await world.talk(2 * resolver.LONGEST_S) == "192.0.2.1"


@on_uvloop
async def test_a_fleet_s_addresses_are_tried_in_turn_until_one_answers():
    world = World()
    world.ip = "192.0.2.7 192.0.2.1 192.0.2.9"
    assert await world.talk(1) == "192.0.2.7"
    assert await world.talk(8, b"alive") == "192.0.2.1"
    assert {await world.talk(1, b"alive") for _ in range(700)} == {"192.0.2.1"}


@on_uvloop
async def test_all_of_a_fleet_s_addresses_are_offered_though_one_answers():
    world = World()
    world.ip = "192.0.2.1 192.0.2.9"
    await world.talk(8, b"a newcomer that knows of no ring")
    assert world.resolver.all_behind("host7:7000") == ["192.0.2.1:7000", "192.0.2.9:7000"]
