"""A node that stops says nothing of the requests that it had not begun on."""

import asyncio
import inspect
from random import Random

from evoring.peer.membership.config import Config
from evoring.peer.membership.members import Members
from evoring.peer.rpc.calls import Rpc
from evoring.peer.rpc.health import Health
from tests.peer.fixtures.overload import Slow, Wire


def test_the_work_of_a_handler_is_closed_if_its_task_never_begins():
    """Python would print that it was never awaited."""

    async def main():
        members, tasks = Members(Config.of_roster(1), 0, "0", "", Random(0), copies=3), []
        rpc = Rpc(Wire("0", {}, 0), members, Health(), lambda work: tasks.append(asyncio.create_task(work)), Random(0))
        work = asyncio.sleep(0, True)
        rpc.serve(Slow, lambda request, sender: work)
        rpc.call(0, Slow(), 1)
        rpc.close()
        tasks[0].cancel()
        await asyncio.wait(tasks)
        return inspect.getcoroutinestate(work)

    assert asyncio.run(main()) == inspect.CORO_CLOSED
