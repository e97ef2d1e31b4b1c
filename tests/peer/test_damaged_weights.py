"""Damaged files pass for copies until they are read, so a disk that has shown damage is read without pauses (P1)."""

import asyncio

from msgspec.structs import replace

from evoring.model.search import ArchiveSettings
from evoring.proving.faults import Kill
from evoring.proving.workload import submission
from tests.peer.fixtures.bundles import MB, heavy, rest
from tests.peer.fixtures.configure import follow


def test_all_the_damaged_weights_of_a_disk_are_replaced_within_30_s():
    async def script(stage, machines):
        ids = [(await machines[0].request("submit", submission(number))).id for number in range(30)]
        archive = (await rest(machines, 0))[0].archive
        names, files = [archive.bundles[bytes.fromhex(id)].name for id in ids], machines[1].medium.files
        assert stage.now() < 60
        while machines[1].processes:
            await asyncio.sleep(0.1)
        stage.harmed.update(names)
        for name in names:
            files[name].is_damaged = True
        await asyncio.sleep(30)
        return sum(map(files.is_whole, names))

    scenario = heavy(3, 30 * MB, cost_s=0.3, duration_s=95, faults=(Kill(at_s=60, for_s=1, victims=(1,)),))
    search = replace(scenario.search, archive=ArchiveSettings(size=3, disk_mb=30_000))
    assert follow(replace(scenario, search=search), script)[1] == 30
