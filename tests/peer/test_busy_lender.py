"""A download does not wait behind the repair from one busy lender, if another peer has its weights."""

import asyncio

from evoring.model.record import Bundle
from evoring.peer.replication.lending import Turn
from evoring.peer.replication.priority import Priority
from evoring.peer.replication.scheduler import Scheduler
from evoring.proving.sim.files import File
from tests.peer.fixtures.bundles import heavy, rest
from tests.peer.fixtures.configure import follow


def test_a_fetch_turns_to_its_second_source_if_many_wait_for_the_first(monkeypatch):
    *queued, wanted = (Bundle(number.to_bytes(16), 5_000_000, is_folder=True) for number in range(1, 22))
    on_borrow = Scheduler._on_borrow

    async def keep_waiting(scheduler, request, borrower):
        if scheduler._ctx.me != 1 or request.bundle not in (*queued, wanted):
            return await on_borrow(scheduler, request, borrower)
        await asyncio.sleep(0.4)
        return Turn.WAIT

    async def script(stage, machines):
        nodes = await rest(machines, 3)
        ctx, lender = nodes[0].ctx, nodes[2].ctx.bundles
        with lender.holding([wanted]), ctx.bundles.holding([wanted]):
            machines[2].medium.files[wanted.name] = File(wanted.size)
            await lender.adopt(wanted)
            until = stage.now() + 8
            for each in queued:
                ctx.spawn(ctx.bundles.obtain(each, [1], Priority.ENTRIES, lambda: stage.now() < until))
            await asyncio.sleep(2)
            ctx.spawn(ctx.bundles.obtain(wanted, [1, 2], Priority.ENTRIES))
            await asyncio.sleep(4)
            return ctx.bundles.has(wanted.name)

    monkeypatch.setattr(Scheduler, "_on_borrow", keep_waiting)
    assert follow(heavy(3, duration_s=30), script)[1], "the weights have not come within 4 s"
