"""A peer that delivers nothing goes on evaluating, since it may be cut off (P7). The finish waits for that backlog."""

import asyncio

from evoring.model.search import ArchiveSettings
from evoring.peer.archive.writes import Writer
from evoring.proving.faults import Stop
from evoring.proving.workload import Shape
from tests.known_issues.verdict import demand, known
from tests.peer.test_true_reasons import SMALL, Steps
from tests.peer.watched import calm, events, watch


@known("the finish waits for all the leaders that were found while none could be delivered")
def test_a_run_finishes_within_30_seconds_of_a_stop_after_its_deliveries_have_stalled(monkeypatch):
    write, began = Writer.write, []

    async def slowly_and_at_first_not_at_all(*arguments, **named):
        began.append(asyncio.get_running_loop().time())
        await asyncio.sleep(max(1.0, began[0] + 20 - began[-1]))
        return await write(*arguments, **named)

    monkeypatch.setattr(Writer, "write", slowly_and_at_first_not_at_all)
    archive, faults = ArchiveSettings(size=5000), (Stop(at_s=30),)
    scenario = calm(1, SMALL, archive, workload=Shape(cost_s=0.01), faults=faults, duration_s=31, finish_within_s=200)
    run = watch(scenario, problem=Steps(1), must_pass=False)
    took_s = events(run, "finished")[0].time - events(run, "stopping")[0].time
    demand(took_s < 30, took_s)
