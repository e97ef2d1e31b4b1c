"""Every peer may fetch the same large entry for its clients at once, so a holder reads only a few at a time."""

import asyncio

from evoring.model.search import ArchiveSettings, IslandSettings
from evoring.peer.archive.lookup import FOUND
from evoring.peer.replication.transfer import Pull
from evoring.proving.faults import Stop
from evoring.proving.workload import Shape
from tests.peer.watched import calm, evolving, watch


def test_a_holder_has_few_large_records_in_memory_however_many_are_asked_for():
    tasks, reading, most = [], [], []

    async def fetch_many(node):
        get, id = node.archive.get, node.register.run_state.best.id

        async def counted(ids, *room):
            reading.append(ids)
            most.append(len(reading))
            await asyncio.sleep(0.01)
            records = await get(ids, *room)
            reading.pop()
            return records

        node.archive.get = counted
        pulls = {number: Pull(number, (FOUND, 0), [id], 0, 1000) for number in range(30)}
        answers = await asyncio.gather(*(node.transfer._on_pull(pull, 100 + number) for number, pull in pulls.items()))
        node.archive.get = get
        return [batch.blobs[0].name for batch in answers] == [id] * 30

    def look(stage, machines):
        if (node := evolving(machines).get(0)) and node.register.finished and not tasks:
            tasks.append(node.ctx.spawn(fetch_many(node)))

    small = IslandSettings(count=1, population=2), ArchiveSettings(size=2)
    workload = Shape(cost_s=1.0, weights_bytes=2_100_000)
    watch(calm(3, *small, workload=workload, warm_up=0, duration_s=20, faults=(Stop(at_s=3),)), look)
    assert tasks[0].result() and max(most) <= 5  # one may be the scrub's
