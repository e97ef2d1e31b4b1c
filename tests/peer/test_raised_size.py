"""A floor that was raised under a smaller leaderboard displaces no leader of a larger one (P7, P8)."""

import asyncio

import pytest

from evoring.model.search import ArchiveSettings, IslandSettings
from evoring.proving.faults import Partition
from evoring.proving.history import Evaluation
from evoring.proving.workload import Shape
from tests.peer.fixtures.configure import follow
from tests.peer.fixtures.recover import held, insist
from tests.peer.watched import calm

SIZE = 2000
DISK_MB = 6  # room for all as leaders, and for few in the archive


@pytest.mark.parametrize(
    ("before", "change"),
    [
        (ArchiveSettings(size=5, disk_mb=DISK_MB), {"archive.size": SIZE}),
        (ArchiveSettings(size=SIZE, disk_mb=0.05), {"archive.disk_mb": DISK_MB}),
    ],
)
def test_a_side_that_has_not_heard_of_more_room_drops_no_leader_of_the_majority(before, change):
    async def script(stage, machines):
        await asyncio.sleep(8)
        await insist(machines[4], "configure", change)
        await asyncio.sleep(33 - stage.now())
        apart = await insist(machines[4], "top", SIZE)
        await asyncio.sleep(15)
        return apart, await insist(machines[0], "top", SIZE), await held(machines[0]), stage.now()

    islands, cut = IslandSettings(count=1, population=5), Partition(at_s=2, for_s=32, victims=(0, 1, 2))
    times = {"warm_up": 0, "duration_s": 52, "settle_s": 1, "finish_within_s": 1}
    workload = Shape(cost_s=0.3, weights_bytes=100, trend=5)
    run, (apart, top, weights, time) = follow(
        calm(7, islands, before, faults=(cut,), workload=workload, **times), script
    )
    listed = {each.id for each in top.candidates}
    assert apart.exact_to > 30 and {each.id for each in apart.candidates} <= listed & weights
    least = top.candidates[top.exact_to - 1].fitness
    results = [each for each in run.history.all(Evaluation) if each.end < time - 6]
    assert top.exact_to >= 5 and {each.id for each in results if each.fitness > least} <= listed
