"""A disk that hangs while its peer answers holds up no submit, download or finish."""

import asyncio

import pytest
from msgspec.structs import replace

from evoring.model.candidate import structure_id
from evoring.model.errors import Unsure
from evoring.peer.waiting import within
from evoring.proving.sim import bundles
from evoring.proving.workload import submission
from tests.peer.fixtures.bundles import heavy, rest
from tests.peer.fixtures.founding import play
from tests.peer.watched import evolving


def with_a_hung_peer(monkeypatch, step, work):
    """That step never ends at peer 0, until `work(machines)` has."""
    is_over, usual = [], getattr(bundles.Bundles, step)

    async def hanging(port, *arguments):
        while port._socket.peer == 0 and not is_over:
            await asyncio.sleep(1)
        return await usual(port, *arguments)

    async def script(stage, machines):
        await rest(machines, 5)
        monkeypatch.setattr(bundles.Bundles, step, hanging)
        outcome = await within(58, work(machines))
        is_over.append(True)
        return outcome

    scenario = heavy(5, duration_s=70)
    search = replace(scenario.search, archive=replace(scenario.search.archive, disk_mb=5000))
    return play(replace(scenario, search=search), script, must_pass=False)[1]


async def finishes(machines):
    await machines[1].request("stop", None)
    await asyncio.sleep(30)
    return evolving(machines)[1].register.finished


@pytest.mark.parametrize("step", ["_sync", "_write", "free_bytes"])
def test_another_peer_stands_in_for_a_holder_whose_disk_hangs(monkeypatch, step):
    async def work(machines):
        nearest = evolving(machines)[1].writer.nearest
        structure = next(each for each in map(submission, range(99)) if 0 in nearest(structure_id(each)))
        assert 0 not in (await machines[1].request("submit", structure)).holders
        return await finishes(machines)

    assert with_a_hung_peer(monkeypatch, step, work)


def test_a_submit_at_a_peer_whose_disk_hangs_is_refused(monkeypatch):
    async def work(machines):
        with pytest.raises(Unsure, match="try another"):
            await machines[0].request("submit", submission(1))
        return await finishes(machines)

    assert with_a_hung_peer(monkeypatch, "_sync", work)


@pytest.mark.parametrize("step", ["_sync", "_write", "free_bytes"])
def test_so_is_a_download(monkeypatch, step):
    async def work(machines):
        id = (await machines[1].request("submit", submission(1))).id
        with pytest.raises(Unsure):
            await machines[0].request("weights", id)
        return True

    assert with_a_hung_peer(monkeypatch, step, work)
