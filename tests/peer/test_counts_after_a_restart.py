"""A peer that restarts after the finish has the last counts as soon as it says "finished", and so have the others."""

import pytest

from evoring.model.errors import Unsure
from evoring.model.search import StopRules
from evoring.peer.api import PeerApi
from evoring.proving.faults import Kill
from tests.peer.watched import calm, events, watch


@pytest.mark.parametrize("disk", ["intact", "empty"])
def test_every_finished_status_has_one_count(disk):
    counted = []

    async def ask(peer):
        try:
            status = await PeerApi(peer).status(read_best=False)
        except Unsure:
            return
        counted.extend([status.evaluations] * (status.state == "finished"))

    def look(stage, machines):
        for process in (each for each in machines[3].processes if each.peer and each.peer.node.register.finished):
            stage.clock.post(stage.now(), process.loop, process.loop.create_task, ask(process.peer))

    kill = Kill(at_s=7, for_s=0.5, victims=(3,), disk=disk)
    run = watch(calm(8, stop=StopRules(evaluations=240), faults=(kill,), duration_s=10, settle_s=1), look, 0.002)
    assert events(run, "finished", 3)[0].time < events(run, "boot", 3)[1].time
    assert set(counted) == {240}
