"""The finish waits for the outbox, so it must not grow while a peer that is in touch delivers nothing."""

import asyncio

from evoring.model.search import ArchiveSettings
from evoring.peer.archive.writes import Writer
from evoring.peer.search import migration
from evoring.proving.faults import Partition, Stop
from evoring.proving.history import Evaluation
from evoring.proving.workload import Shape
from tests.peer.test_true_reasons import SMALL, Steps
from tests.peer.watched import calm, events, watch

ARCHIVE, QUICK = ArchiveSettings(size=5000), Shape(cost_s=0.01)


def test_a_run_finishes_within_30_seconds_of_a_stop_after_its_deliveries_have_stalled(monkeypatch):
    write, began = Writer.write, []

    async def slowly_and_at_first_not_at_all(*arguments, **named):
        began.append(asyncio.get_running_loop().time())
        await asyncio.sleep(max(1.0, began[0] + 20 - began[-1]))
        return await write(*arguments, **named)

    monkeypatch.setattr(Writer, "write", slowly_and_at_first_not_at_all)
    scenario = calm(1, SMALL, ARCHIVE, workload=QUICK, faults=(Stop(at_s=30),), duration_s=31, finish_within_s=200)
    run = watch(scenario, problem=Steps(1), must_pass=False)
    assert events(run, "finished")[0].time - events(run, "stopping")[0].time < 30


def test_a_peer_that_is_cut_off_goes_on_whatever_its_backlog(monkeypatch):
    monkeypatch.setattr(migration, "LEAST_BACKLOG", 10)
    cut = Partition(at_s=0, for_s=20, victims=(0,))
    scenario = calm(3, SMALL, ARCHIVE, workload=Shape(cost_s=0.2), faults=(cut,), warm_up=1, duration_s=20)
    run = watch(scenario, problem=Steps(1), must_pass=False)
    assert sum(each.peer == 0 and 15 < each.end < 20 for each in run.history.all(Evaluation)) > 20
