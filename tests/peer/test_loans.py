"""Weights that a peer fetches for a client make room for the next once nobody reads them."""

import pytest

from evoring.model.candidate import Result
from evoring.model.record import Bundle, seal
from evoring.peer.loans import Loans
from evoring.peer.replication.bundles import RESERVE_BYTES
from evoring.proving.sim.files import File
from tests.peer.fixtures.bundles import MB, heavy, rest
from tests.peer.fixtures.configure import follow, sleep


@pytest.mark.parametrize("size", [MB, 100])
def test_a_peer_serves_more_weights_in_a_row_than_its_disk_has_room_for(size):
    some, served = [Bundle(bytes([at]) * 16, MB, is_folder=False) for at in range(5)], []

    async def script(stage, machines):
        nodes, loans = await rest(machines, 0), Loans()
        ctx = nodes[0].ctx

        async def free_bytes():
            return RESERVE_BYTES + MB * (2 - sum(each.name in machines[0].medium.files for each in some))

        async def read(bundle, offset, size):
            return bytes(size)

        async def export():
            for each in some:
                while not await loans.read(ctx, seal(each.name, b"1", (), Result(1.0), bundle=each), each, 72, size):
                    continue
                served.append(each)

        ctx.bundles.port.free_bytes, ctx.bundles.port.read = free_bytes, read
        with nodes[1].ctx.bundles.holding(some):
            for each in some:
                machines[1].medium.files[each.name] = File(each.size)
                await nodes[1].ctx.bundles.port.adopt(each)
            ctx.spawn(export())
            await sleep(stage, 20)

    follow(heavy(duration_s=30), script)
    assert served == some
