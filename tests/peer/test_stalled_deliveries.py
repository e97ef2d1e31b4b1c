"""The finish waits for the outbox, so it must not grow while a peer that is in touch delivers nothing."""

import asyncio

import pytest
from msgspec.structs import replace

from evoring import Result
from evoring.peer.archive.writes import Writer
from evoring.peer.search import migration
from evoring.proving.faults import Partition, SlowDisk, Stop
from evoring.proving.history import Evaluation
from evoring.proving.workload import Shape
from tests.peer.fixtures.stalled_deliveries import ARCHIVE, QUICK
from tests.peer.fixtures.true_reasons import SMALL, Steps
from tests.peer.watched import calm, events, watch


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
    made = sum(each.peer == 0 and 15 < each.end < 20 for each in run.history.all(Evaluation))
    repeats = sum(15 < each.time < 20 for each in events(run, "record_repeated", 0))  # of two evaluations each
    assert made + 2 * repeats > 20 and made > repeats


def test_a_smaller_side_goes_on_though_one_of_its_disks_is_too_slow_to_take_copies(monkeypatch):
    monkeypatch.setattr(migration, "LEAST_BACKLOG", 10)
    faults = Partition(at_s=0, for_s=30, victims=(0, 1, 2)), SlowDisk(at_s=0, for_s=30, sync_s=8, victims=(2,))
    scenario = calm(7, SMALL, ARCHIVE, workload=Shape(cost_s=0.2), faults=faults, warm_up=1, duration_s=30)
    run = watch(replace(scenario, settle_s=1), problem=Steps(1), must_pass=False)
    for peer in (0, 1):
        assert sum(each.peer == peer and 20 < each.end < 30 for each in run.history.all(Evaluation)) > 20


class Heavy(Steps):
    def __init__(self, weights_bytes):
        super().__init__(1)
        self.weights_bytes = weights_bytes

    def evaluate(self, structure, parents):
        return Result(structure[0], weights=bytes(self.weights_bytes))


def finish_with_one_slow_disk_s(sync_s, weights_bytes=50_000, cost_s=0.1):
    faults = SlowDisk(at_s=0, for_s=120, sync_s=sync_s, victims=(2,)), Stop(at_s=25)
    scenario = calm(3, SMALL, ARCHIVE, workload=Shape(cost_s=cost_s), faults=faults, warm_up=1, duration_s=120)
    run = watch(scenario, problem=Heavy(weights_bytes), must_pass=False)
    return events(run, "finished")[0].time - events(run, "stopping")[0].time


@pytest.mark.parametrize(("weights_bytes", "cost_s"), [(50_000, 0.1), (100, 0.02)])
def test_a_ring_of_three_with_one_slow_disk_finishes_within_30_seconds_of_a_stop(weights_bytes, cost_s):
    assert finish_with_one_slow_disk_s(1, weights_bytes, cost_s) < 30


def test_writes_do_not_keep_timing_out_on_a_holder_whose_disk_is_slower_than_the_writers():
    assert finish_with_one_slow_disk_s(3) < 30


def test_the_backlog_of_a_cut_is_delivered_within_15_seconds_of_a_stop_though_all_disks_are_slow():
    slow = SlowDisk(at_s=0, for_s=70, sync_s=3, victims="everyone")
    faults = slow, Partition(at_s=0, for_s=45, victims=(0,)), Stop(at_s=50)
    scenario = calm(3, SMALL, ARCHIVE, workload=Shape(cost_s=0.1), faults=faults, warm_up=1, duration_s=70)
    run = watch(scenario, problem=Steps(1), must_pass=False)
    after_s = [each.time - events(run, "stopping")[0].time for each in events(run, "replicated")]
    assert sum(each > 0 for each in after_s) > 500 and max(after_s) < 15
