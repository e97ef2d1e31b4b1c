"""Traffic between peers can be recorded, and sent again, without the secret."""

import asyncio
import socket

from evoring.host.network.addresses import parse_address
from tests.host.fixtures.network import free_address, node  # noqa: F401
from tests.host.support import on_uvloop, until
from tests.known_issues.verdict import demand, known


@known("a restarted peer has forgotten which envelopes it has opened")
@on_uvloop
async def test_a_recorded_message_is_not_delivered_again_after_a_restart(free_address):  # noqa: F811
    async with node() as sender:
        recorded, delivered = sender._postmaster.seal(free_address, b"once"), []
        for _ in range(2):
            async with node(free_address) as receiver:
                with socket.socket(type=socket.SOCK_DGRAM) as tap:
                    for datagram in (recorded, sender._postmaster.seal(free_address, b"end")):
                        tap.sendto(datagram, parse_address(free_address))
                await until(lambda: b"end" in receiver.got)
                delivered += receiver.got
            await asyncio.sleep(0.1)  # the loop closes its sockets
    assert b"once" in delivered
    demand(delivered.count(b"once") == 1, delivered)
